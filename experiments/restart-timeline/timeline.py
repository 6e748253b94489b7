#!/usr/bin/env python3
"""Usage: timeline.py OUTPUT_FILE COMMAND...

Runs COMMAND, which is bin/bench or bin/chaos, and follows the node processes that it starts.
OUTPUT_FILE gets one row per second and node: for each thread group, the cores that it used and
the time that it waited for a core. Standard output ends with the phases of each restart, in seconds
from the start of the process. OUTPUT_FILE.cluster gets one row per second for all nodes together,
with their metrics. Needs Linux.
"""

import collections
import datetime
import json
import os
import pathlib
import re
import subprocess
import sys
import threading
import time
import urllib.request

GROUPS = {
    "C2": "c2",
    "C1": "c1",
    "GC": "gc",
    "G1": "gc",
    "heap-pop": "populate",
    "scan": "scan",
    "worker": "worker",
    "node": "loop",
    "log": "log",
    "background": "checkpoint",
    "rocksdb": "checkpoint",
    "warm-up": "warm-up",
    "java": "main",
}
LOG_EVENTS = {
    "listens": "listens",
    "replayed": "has replayed",
    "leads": " in term ",
    "disconnected": "is disconnected",
}
SAMPLE_SECONDS = 0.25
COUNTERS = {
    "events": 'dockslip_invocations_total{kind="event"',
    "timers": 'dockslip_invocations_total{kind="timer"',
    "texts": 'dockslip_call_attempts_total{result="response",service="texts"',
    "commits": "dockslip_commit_latency_seconds_count",
    "commit_seconds": "dockslip_commit_latency_seconds_sum",
    "pause_seconds": "jvm_gc_pause_seconds_sum",
}
GAUGES = {
    "waiting_calls": "dockslip_calls_waiting",
    "backlog_bytes": "dockslip_backlog_bytes",
    "queue_bytes": "dockslip_queue_bytes",
    "leaders": "dockslip_leaders",
}


def list_descendants(pid):
    for file in pathlib.Path(f"/proc/{pid}/task").glob("*/children"):
        for child in file.read_text().split():
            yield child
            yield from list_descendants(child)


def count_group_seconds(samples, start_age, end_age, column):
    return sum(
        (sample[column] for sample in samples if start_age < sample[0] <= end_age),
        collections.Counter(),
    )


class Node:
    def __init__(self, pid, configuration_file):
        self.pid = pid
        fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
        self.start_time = boot_time + int(fields[19]) / os.sysconf("SC_CLK_TCK")
        self.log = open(configuration_file.replace(".properties", ".log"))
        self.thread_times = {}
        self.samples = []
        self.metric_samples = {}
        address = re.search("listen.http=(.*)", pathlib.Path(configuration_file).read_text())[1]
        threading.Thread(target=self.poll_metrics, args=[address], daemon=True).start()

    def poll_metrics(self, address):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        totals = collections.Counter()
        while os.path.exists(f"/proc/{self.pid}"):
            time.sleep(1 - time.time() % 1)
            second = round(time.time())
            try:
                lines = opener.open(f"http://{address}/metrics", timeout=5).read().decode()
            except OSError:
                continue
            rows = [line.rsplit(" ", 1) for line in lines.splitlines() if line[0] != "#"]
            sample = collections.Counter()
            for name, prefix in (COUNTERS | GAUGES).items():
                value = sum(float(row[1]) for row in rows if row[0].startswith(prefix))
                sample[name] = value - totals[name] if name in COUNTERS else value
                totals[name] = value
            lags = [float(row[1]) for row in rows if row[0].startswith("dockslip_timer_lag")]
            sample["timer_lag"] = max(lags, default=0)
            self.metric_samples[second] = sample

    def take_sample(self):
        run, wait = collections.Counter(), collections.Counter()
        for task in pathlib.Path(f"/proc/{self.pid}/task").iterdir():
            try:
                name = (task / "comm").read_text()
                run_ns, wait_ns, _ = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue
            group = next((group for part, group in GROUPS.items() if part in name), "other")
            old_run_ns, old_wait_ns = self.thread_times.get(task.name, (0, 0))
            run[group] += (run_ns - old_run_ns) / 1e9
            wait[group] += (wait_ns - old_wait_ns) / 1e9
            self.thread_times[task.name] = run_ns, wait_ns
        self.samples.append((time.time() - self.start_time, run, wait))

    def describe_interval(self, start_age, end_age, min_seconds):
        run = count_group_seconds(self.samples, start_age, end_age, 1)
        wait = count_group_seconds(self.samples, start_age, end_age, 2)
        return f"{run.total():.1f}: " + " ".join(
            f"{group}={seconds:.2f}/{wait[group]:.1f}"
            for group, seconds in run.most_common()
            if seconds >= min_seconds
        )

    def read_event_ages(self):
        ages = collections.defaultdict(list)
        for record in (json.loads(line) for line in self.log if line.startswith("{")):
            age = datetime.datetime.fromisoformat(record["time"]).timestamp() - self.start_time
            if 0 < age < self.samples[-1][0] and "65535" not in record["message"]:
                for event, text in LOG_EVENTS.items():
                    if text in record["message"]:
                        ages[event].append(age)
        return ages


def print_restart(node, prints_threads):
    ages = node.read_event_ages()
    for event in ("listens", "replayed", "leads"):
        print(event, *(f"{age:.1f}" for age in ages[event][:12]), end="; ")
    print()
    if prints_threads:
        bounds = [0, ages["listens"][0], max(ages["replayed"], default=ages["listens"][0])]
        bounds += [bounds[-1] + 10, bounds[-1] + 20]
        for start_age, end_age in zip(bounds, bounds[1:]):
            print(f"to {end_age:.1f}", node.describe_interval(start_age, end_age, 0.3))


def print_failover(node):
    ages = node.read_event_ages()
    for disconnect_age in ages["disconnected"][:1]:
        delays = [age - disconnect_age for age in ages["leads"] if 0 < age - disconnect_age < 3]
        print("elected ms after the disconnect:", *(round(1000 * delay) for delay in delays))


def read_cpu_seconds(pid):
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def describe_cluster(nodes, second, generator_cores):
    samples = [node.metric_samples[second] for node in nodes if second in node.metric_samples]
    total = sum(samples, collections.Counter())
    run = collections.Counter()
    for node in nodes:
        age = second - node.start_time
        run += count_group_seconds(node.samples, age - 1, age, 1)
    return (
        f"events={total['events'] / 1e3:.0f}k timers={total['timers'] / 1e3:.0f}k"
        f" texts={total['texts']:.0f} waiting={total['waiting_calls']:.0f}"
        f" inbox={total['backlog_bytes'] / 1e6:.1f}M queue={total['queue_bytes'] / 1e6:.1f}M"
        f" lag={max((sample['timer_lag'] for sample in samples), default=0):.1f}"
        f" commit={1e3 * total['commit_seconds'] / max(1, total['commits']):.0f}ms"
        f" pauses={1e3 * total['pause_seconds']:.0f}ms"
        f" leaders={'/'.join(str(int(sample['leaders'])) for sample in samples)}"
        f" generator={generator_cores:.1f} nodes={run.total():.1f}: "
    ) + " ".join(f"{group}={seconds:.1f}" for group, seconds in run.most_common() if seconds > 0.15)


def main():
    process = subprocess.Popen(sys.argv[2:])
    nodes = {}
    generator_seconds = {}
    while process.poll() is None:
        time.sleep(SAMPLE_SECONDS)
        try:
            generator_seconds[int(time.time()) + 1] = read_cpu_seconds(process.pid)
            for pid in list(list_descendants(process.pid)):
                words = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if "--config" in words and "server" in words:
                    if pid not in nodes:
                        nodes[pid] = Node(pid, words[words.index("--config") + 1])
                    nodes[pid].take_sample()
        except OSError:
            continue
    with open(sys.argv[1], "w") as output:
        for node in nodes.values():
            for age in range(int(node.samples[-1][0])):
                print(node.pid, age, node.describe_interval(age, age + 1, 0.005), file=output)
    with open(sys.argv[1] + ".cluster", "w") as output:
        origin = round(list(nodes.values())[-1].start_time)
        for second, cpu_seconds in generator_seconds.items():
            cores = cpu_seconds - generator_seconds.get(second - 1, cpu_seconds)
            print(second - origin, describe_cluster(nodes.values(), second, cores), file=output)
    if len(nodes) == 4:
        for node in list(nodes.values())[:3]:
            print_failover(node)
    for index, node in enumerate(list(nodes.values())[3:]):
        print_restart(node, prints_threads=index == 0)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
