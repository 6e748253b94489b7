#!/usr/bin/env python3
"""Usage: timeline.py OUTPUT_FILE COMMAND...

Runs COMMAND, which is bin/bench or bin/chaos, and follows the node processes that it starts.
OUTPUT_FILE gets one row per second and node: for each thread group, the cores that it used and
the time that it waited for a core. Standard output ends with the phases of each restart, in seconds
from the start of the process. Needs Linux.
"""

import collections
import datetime
import json
import os
import pathlib
import subprocess
import sys
import time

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
            f"{group}={seconds:.1f}/{wait[group]:.1f}"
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


def main():
    process = subprocess.Popen(sys.argv[2:])
    nodes = {}
    while process.poll() is None:
        time.sleep(SAMPLE_SECONDS)
        try:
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
                print(node.pid, age, node.describe_interval(age, age + 1, 0.05), file=output)
    if len(nodes) == 4:
        for node in list(nodes.values())[:3]:
            print_failover(node)
    for index, node in enumerate(list(nodes.values())[3:]):
        print_restart(node, prints_threads=index == 0)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
