#!/usr/bin/env python3
"""Usage: alternate.py VARIANTS CYCLES BASE_PORT BENCH_OPTION...

Runs fleet and switches between the comma-separated VARIANTS every second. See README.md.
"""

import collections
import ctypes
import os
import re
import struct
import subprocess
import sys
import time
import urllib.request

SYS_SCHED_SETATTR = 314  # x86-64
SCHED_BATCH = 3
BACKGROUND_NAMES = ("background", "C1", "C2", "rocksdb", "G1 Conc")
REPORTED_NAMES = ("node", "worker", "log-sync")
LATENCY = "dockslip_commit_latency_seconds"
libc = ctypes.CDLL(None)


def read_file(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def list_threads(pids):
    for pid in pids:
        for tid in os.listdir(f"/proc/{pid}/task"):
            directory = f"/proc/{pid}/task/{tid}"
            yield directory, int(tid), re.sub(r"-\d+", "", read_file(directory + "/comm").strip())


def apply_policies(pids, flags):
    for _, tid, name in list_threads(pids):
        policy, nice, slice_nanos = 0, 0, 0
        if "s" in flags and name in ("node", "log-sync"):
            slice_nanos = 500_000 if name == "node" else 100_000
        if "b" in flags and name == "worker":
            policy = SCHED_BATCH
        if "n" in flags and name.startswith(BACKGROUND_NAMES):
            policy, nice = SCHED_BATCH, 7
        attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_nanos, 0, 0)
        libc.syscall(SYS_SCHED_SETATTR, tid, attributes, 0)


def read_counters(pids, base_port):
    counters = collections.Counter({("time", ""): time.time()})
    for directory, tid, name in list_threads(pids):
        for kind, value in zip(("run", "wait", "switch"), read_file(directory + "/schedstat").split()):
            counters[kind, name, tid] = int(value)
    for index in range(len(pids)):
        with urllib.request.urlopen(f"http://127.0.0.1:{base_port + 1 + 3 * index}/metrics") as page:
            for line in page.read().decode().splitlines():
                if line.startswith(LATENCY):
                    name, value = line.rsplit(" ", 1)
                    counters["metric", name] += float(value)
    return counters


def format_totals(totals):
    seconds, count = totals["time", ""], totals["metric", LATENCY + "_count"]
    cells = [
        f"{name} {totals['run', name] / seconds / 1e6:.0f}/{totals['wait', name] / seconds / 1e6:.0f}"
        f"/{totals['switch', name] / seconds:.0f}"
        for name in REPORTED_NAMES
    ]
    cells.append(f"commit {totals['metric', LATENCY + '_sum'] / count * 1e3:.1f}")
    for key, value in totals.items():
        bound = re.search(r'le="(0\.025|0\.05|0\.1)"', key[1])
        if bound:
            cells.append(f">{bound[1]}:{100 - 100 * value / count:.1f}%")
    return " ".join(cells)


def main():
    variants, cycle_count, base_port = sys.argv[1].split(","), int(sys.argv[2]), int(sys.argv[3])
    variants_file = os.path.abspath("target/variants")
    with open(variants_file, "w") as file:
        file.write(sys.argv[1])
    bench = subprocess.Popen(
        ["bin/bench", "--workload=fleet", f"--base-port={base_port}", *sys.argv[4:]]
        + [f"--duration={len(variants) * cycle_count + 2}"]
        + [f"--server-jvm-option=-Dvariants={variants_file}"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    start_line = next(line for line in bench.stdout if line.startswith("Rate "))
    time.sleep(int(re.search(r"(\d+) s of warm-up", start_line)[1]))
    children = subprocess.check_output(["pgrep", "-P", str(bench.pid), "-f", "cluster/node-"])
    pids = children.decode().split()
    totals = [collections.Counter() for _ in variants]
    first_second, previous = int(time.time()) + 1, None
    for second in range(first_second, first_second + len(variants) * cycle_count + 1):
        time.sleep(max(0, second - time.time()))
        apply_policies(pids, variants[second % len(variants)])
        current = read_counters(pids, base_port)
        if previous:
            for key, value in current.items():
                totals[(second - 1) % len(variants)][key[:2]] += value - previous[key]
        previous = current
    apply_policies(pids, "")
    for flags, variant_totals in zip(variants, totals):
        print(flags, format_totals(variant_totals))
    for line in bench.stdout:
        if re.match("events/s|commit|servers|generator|verified|Verification", line):
            print(" ".join(line.split()))


main()
