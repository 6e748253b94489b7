#!/usr/bin/env python3
"""Usage: monitor.py PID

Prints the resource use of a Linux machine and of one process every 10 s, until that process exits.
CPU time is in cores; `steal` is the time that the machine has waited for its host.
"""

import collections
import heapq
import re
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

INTERVAL_SECONDS = 10
TICKS_PER_SECOND = 100
SECTORS_PER_MIB = 2048
CPU_COLUMNS = ["user", "user", "system", "idle", "iowait", "irq", "irq", "steal"]


def read_cpu_times(paths: Iterable[Path]) -> Iterator[tuple[Path, str, float]]:
    """Yields the path, name and CPU seconds of each task that still exists."""
    for path in paths:
        try:
            name, _, fields = path.read_text().partition("(")[2].rpartition(") ")
        except OSError:
            continue
        yield path, name, sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND


def read_counters(process: Path) -> dict[tuple[str, str, object], float]:
    """Returns each counter by its section, its name and an id that is unique within that name."""
    counters: dict[tuple[str, str, object], float] = {}
    for index, ticks in enumerate(Path("/proc/stat").read_text().split()[1 : len(CPU_COLUMNS) + 1]):
        counters["machine", CPU_COLUMNS[index], index] = int(ticks) / TICKS_PER_SECOND
    for path, name, seconds in read_cpu_times(Path("/proc").glob("[0-9]*/stat")):
        counters["processes", "measured" if path.parent == process else name.split("/")[0], path] = seconds
    for path, name, seconds in read_cpu_times(process.glob("task/*/stat")):
        counters["threads", re.sub(r"[-#\d]+$", "", name), path] = seconds
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"(vd|sd)[a-z]|nvme\d+n\d+", fields[2]):
            counters["disk", "read_mib", fields[2]] = int(fields[5]) / SECTORS_PER_MIB
            counters["disk", "write_mib", fields[2]] = int(fields[9]) / SECTORS_PER_MIB
    return counters


def read_round_trips(pid: str) -> list[float]:
    """Returns the smoothed round trips, in milliseconds, of the process's connections that carry load."""
    output = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout
    pattern = rf"pid={pid},.* rtt:([\d.]+)/.*bytes_sent:\d{{8}}"
    return sorted(float(match[1]) for match in re.finditer(pattern, output))


def print_usage(pid: str) -> None:
    process = Path("/proc", pid)
    previous, previous_time = read_counters(process), time.time()
    while process.exists():
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        current, now = read_counters(process), time.time()
        sections: dict[str, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
        for key, value in current.items():
            sections[key[0]][key[1]] += (value - previous.get(key, 0)) / (now - previous_time)
        parts = [
            " ".join(
                f"{name}={rates[name]:.2f}"
                for name in heapq.nlargest(8, rates, key=rates.__getitem__)
                if rates[name] >= 0.05
            )
            for rates in sections.values()
        ]
        if round_trips := read_round_trips(pid):
            parts.append(f"median_rtt_ms={round_trips[len(round_trips) // 2]:.1f} max_rtt_ms={round_trips[-1]:.1f}")
        print(time.strftime("%T"), " | ".join(parts), flush=True)
        previous, previous_time = current, now


if __name__ == "__main__":
    print_usage(sys.argv[1])
