#!/usr/bin/env python3
"""Summarizes the output of monitor.py between two UTC times, such as 14:05:00.

  machines    one row per machine, with its means
  timeline    one row per sample, with the sums and extremes over all machines
  threads     the cores that each thread group ran on and waited for, as a mean over the machines
  packets     the TCP segments per second on each listening port, as a mean over the machines
  partitions  one row per partition, with its means and its longest mean commit time
  finish      when half, 90% and all of the nodes had processed 99% of their events, and had their final replicas
"""

import argparse
import collections
import json
import math
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from statistics import mean
from typing import Any

Sample = dict[str, Any]
Machines = dict[str, list[Sample]]
FINISHED_SHARE = 0.99
SAMPLE_SECONDS = 2


def format_time(seconds: float) -> str:
    return time.strftime("%T", time.gmtime(seconds))


def print_table(rows: list[dict[str, Any]]) -> None:
    lines = [list(rows[0])] + [[f"{v:.2f}" if isinstance(v, float) else str(v) for v in row.values()] for row in rows]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print(" ".join(map(str.rjust, line, widths)))


def compute_rate(samples: list[Sample], *prefixes: str) -> float:
    """Returns the mean sum of the rates whose names start with one of `prefixes`."""
    total = sum(v * s["seconds"] for s in samples for name, v in s["rates"].items() if name.startswith(prefixes))
    return float(total / sum(sample["seconds"] for sample in samples))


def compute_ratio(samples: list[Sample], numerator: str, denominator: str) -> float:
    return compute_rate(samples, numerator) / (compute_rate(samples, denominator) or math.inf)


def list_gauges(samples: Iterable[Sample], name: str) -> list[float]:
    return [sample["gauges"].get(name, 0.0) for sample in samples]


def describe_samples(samples: list[Sample]) -> dict[str, Any]:
    commit_rate = compute_rate(samples, "commit_latency.count")
    return {
        "events": round(compute_rate(samples, "invocations.event")),
        "leaders": float(mean(list_gauges(samples, "leaders"))),
        "process": compute_rate(samples, "process.measured"),
        "user": compute_rate(samples, "cpu.user"),
        "kernel": compute_rate(samples, "cpu.system", "cpu.irq"),
        "iowait": compute_rate(samples, "cpu.iowait"),
        "steal": compute_rate(samples, "cpu.steal"),
        "idle": compute_rate(samples, "cpu.idle"),
        "runnable": compute_rate(samples, "runnable."),
        "gc_pause": compute_rate(samples, "gc_pause.sum"),
        "write_mb": round(compute_rate(samples, "disk.write_mb")),
        "read_mb": round(compute_rate(samples, "disk.read_mb")),
        "disk_busy": compute_rate(samples, "disk.busy"),
        "sent_mb": round(compute_rate(samples, "network.sent_mb")),
        "rtt_ms": float(mean(list_gauges(samples, "median_rtt_ms"))),
        "fsync_ms": 1e3 * compute_ratio(samples, "log_fsync.sum", "log_fsync.count"),
        "commit_ms": 1e3 * compute_ratio(samples, "commit_latency.sum", "commit_latency.count"),
        "over_50ms_%": 100 * (commit_rate - compute_rate(samples, "commit_latency.0.05")) / (commit_rate or math.inf),
        "timer_lag_s": max(list_gauges(samples, "timer_lag_seconds")),
    }


def print_machines(machines: Machines) -> None:
    print_table([{"machine": name} | describe_samples(samples) for name, samples in machines.items()])


def print_timeline(machines: Machines) -> None:
    rows_by_time: dict[int, dict[str, dict[str, Any]]] = collections.defaultdict(dict)
    for name, samples in machines.items():
        for sample in samples:
            rows_by_time[sample["time"] // SAMPLE_SECONDS * SAMPLE_SECONDS][name] = describe_samples([sample])
    table = []
    for seconds, rows in sorted(rows_by_time.items()):
        line: dict[str, Any] = {"time": format_time(seconds), "machines": len(rows)}
        line |= {column: round(sum(row[column] for row in rows.values())) for column in ("events", "leaders")}
        line["mean_commit_ms"] = mean(row["commit_ms"] for row in rows.values())
        for column in ("commit_ms", "steal", "process", "gc_pause", "fsync_ms", "rtt_ms", "timer_lag_s"):
            value, name = max((row[column], name) for name, row in rows.items())
            line[f"max_{column}"] = f"{value:.2f} {name}"
        table.append(line)
    print_table(table)


def print_threads(machines: Machines) -> None:
    samples = [sample for each in machines.values() for sample in each]
    names = {name for sample in samples for name in sample["rates"] if name.startswith(("thread.", "process."))}
    means = {
        name: [mean(sample["rates"].get(key, 0.0) for sample in samples) for key in (name, waiting_name)]
        for name in names
        for waiting_name in ["runnable." + name.removeprefix("thread.")]
    }
    rows = [{"name": name, "running": run, "runnable": wait} for name, (run, wait) in means.items() if run >= 0.01]
    print_table(sorted(rows, key=lambda row: row["running"], reverse=True))


def print_packets(machines: Machines) -> None:
    samples = [sample for each in machines.values() for sample in each]
    names = {name for sample in samples for name in sample["rates"] if name.startswith("packets.")}
    print_table([{"name": name, "per_second": round(compute_rate(samples, name))} for name in sorted(names)])


def print_partitions(machines: Machines) -> None:
    loads = collections.defaultdict(list)
    for sample in (sample for each in machines.values() for sample in each):
        for partition, load in sample.get("partitions", {}).items():
            loads[int(partition)].append(load)
    print_table(
        [
            {
                "partition": partition,
                "leaders": ",".join(map(str, dict.fromkeys(leaders))),
                "runs": round(mean(runs)),
                "busy_%": round(mean(busy)),
                "commit_ms": round(mean(commits)),
                "max_commit_ms": max(commits),
            }
            for partition, each in sorted(loads.items())
            for leaders, runs, commits, busy in [zip(*each, strict=True)]
        ]
    )


def find_event_end(samples: list[Sample]) -> float:
    counts = [sample["rates"].get("invocations.event", 0) * sample["seconds"] for sample in samples]
    return float(next(s["time"] for n, s in enumerate(samples, 1) if sum(counts[:n]) >= FINISHED_SHARE * sum(counts)))


def find_layout_end(samples: list[Sample]) -> float:
    layouts = list(zip(list_gauges(samples, "replicas"), list_gauges(samples, "leaders"), strict=True))
    return float(next(sample["time"] for index, sample in enumerate(samples) if len(set(layouts[index:])) == 1))


def print_finish(machines: Machines) -> None:
    start = min(samples[0]["time"] - samples[0]["seconds"] for samples in machines.values())
    rows = []
    for subject, find_end in (("events", find_event_end), ("replicas and leaders", find_layout_end)):
        ends = sorted((round(find_end(samples) - start), name) for name, samples in machines.items())
        half, most = (ends[math.ceil(share * len(ends)) - 1][0] for share in (0.5, 0.9))
        rows.append({"subject": subject, "half_s": half, "90%_s": most, "last_s": ends[-1][0], "last": ends[-1][1]})
    print_table(rows)


VIEWS: dict[str, Callable[[Machines], None]] = {
    "machines": print_machines,
    "timeline": print_timeline,
    "threads": print_threads,
    "packets": print_packets,
    "partitions": print_partitions,
    "finish": print_finish,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("view", choices=VIEWS)
    parser.add_argument("start", type=lambda text: time.strftime("%T", time.strptime(text, "%H:%M:%S")))
    parser.add_argument("end", type=lambda text: time.strftime("%T", time.strptime(text, "%H:%M:%S")))
    parser.add_argument("log_directories", type=Path, nargs="+", help="one per machine, which is named after it")
    arguments = parser.parse_args()
    machines: Machines = {}
    for directory in arguments.log_directories:
        # A power loss can leave a partial line.
        lines = [line for line in (directory / "monitor.jsonl").read_text().splitlines() if line.endswith("}}")]
        if samples := [s for s in map(json.loads, lines) if arguments.start < format_time(s["time"]) <= arguments.end]:
            machines[directory.name] = samples
    if not machines:
        parser.error(f"no sample lies between {arguments.start} and {arguments.end}")
    VIEWS[arguments.view](machines)


if __name__ == "__main__":
    main()
