#!/usr/bin/env python3
"""Usage: monitor.py PID [NODE_CONFIG CLIENT_CONFIG]

Prints the resource use of a Linux machine and of one process as one JSON object every 2 s, until
that process exits. With the two files, it adds the node's metrics, and on node 1 the load of each
partition. `rates` are per second, so times are in cores or threads. summarize.py reads the output.
"""

import collections
import json
import re
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterable, Iterator
from pathlib import Path

INTERVAL_SECONDS = 2
REQUEST_TIMEOUT_SECONDS = 1
TICKS_PER_SECOND = 100
BYTES_PER_SECTOR = 512
MIN_RATE = 0.0005
CPU_COLUMNS = ["user", "user", "system", "idle", "iowait", "irq", "irq", "steal"]
SEGMENT_COUNTERS = ["segs_out", "data_segs_out", "segs_in", "data_segs_in"]
COUNTER_PATTERN = re.compile(
    r"(?:dockslip|jvm)_(invocations|refusals|call_attempts|commit_latency|log_fsync|gc_pause)"
    r'_(?:seconds_)?(total|sum|count|bucket)(?:\{.*(?:kind|reason|service|le)="([^"]+)")?'
)
GAUGE_PATTERN = re.compile(r"dockslip_(leaders|replicas|ready|calls_waiting|(?:timer|archive)_lag_seconds)\b")

# A counter's key is the name under which it is summed, and an id that is unique within that name.
Counters = dict[tuple[str, object], float]


def read_files(paths: Iterable[Path]) -> Iterator[tuple[Path, str]]:
    """Yields the path and content of each file that still exists."""
    for path in paths:
        try:
            yield path, path.read_text()
        except OSError:
            continue


def read_properties(path: Path) -> dict[str, str]:
    return dict(re.findall(r"^([\w.-]+)=(.*)$", path.read_text(), re.MULTILINE))


def read_cpu_counters(process: Path) -> Counters:
    """`steal` is the wait for the machine's host, and `runnable` the threads' wait for a core."""
    counters: Counters = {}
    for index, ticks in enumerate(Path("/proc/stat").read_text().split()[1 : len(CPU_COLUMNS) + 1]):
        counters[f"cpu.{CPU_COLUMNS[index]}", index] = int(ticks) / TICKS_PER_SECOND
    for path, content in read_files(Path("/proc").glob("[0-9]*/stat")):
        name, _, fields = content.partition("(")[2].rpartition(") ")
        name = "measured" if path.parent == process else re.split(r"[/:]", name)[0]
        counters[f"process.{name}", path] = sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND
    for path, name in read_files(process.glob("task/*/comm")):
        group = re.sub(r"[-#\d]*\n", "", name)
        for _, content in read_files([path.with_name("schedstat")]):
            running_nanos, runnable_nanos, _ = map(int, content.split())
            counters[f"thread.{group}", path] = running_nanos / 1e9
            counters[f"runnable.{group}", path] = runnable_nanos / 1e9
    return counters


def read_disk_counters() -> Counters:
    counters: Counters = {}
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"(vd|sd)[a-z]|nvme\d+n\d+", fields[2]):
            counters["disk.read_mb", fields[2]] = int(fields[5]) * BYTES_PER_SECTOR / 1e6
            counters["disk.write_mb", fields[2]] = int(fields[9]) * BYTES_PER_SECTOR / 1e6
            counters["disk.busy", fields[2]] = int(fields[12]) / 1e3
    return counters


def read_connections(pid: str) -> tuple[Counters, dict[str, float]]:
    """Returns the traffic of the process's connections, and the round trips of those that carry load."""
    output = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout
    counters: Counters = {}
    round_trips = []
    for line in output.splitlines():
        if f"pid={pid}," in line:
            addresses, values = tuple(line.split()[3:5]), dict(re.findall(r"(\w+):([\d.]+)", line))
            counters["network.sent_mb", addresses] = int(values.get("bytes_sent", 0)) / 1e6
            counters["network.received_mb", addresses] = int(values.get("bytes_received", 0)) / 1e6
            # The listening port is lower than the ephemeral one, and identifies the protocol.
            port = min(int(address.rpartition(":")[2]) for address in addresses)
            for name in SEGMENT_COUNTERS:
                counters[f"packets.{port}.{name}", addresses] = int(values.get(name, 0))
            if counters["network.sent_mb", addresses] >= 10:
                round_trips.append(float(values["rtt"]))
    round_trips.sort()
    gauges = {"median_rtt_ms": round_trips[len(round_trips) // 2], "max_rtt_ms": round_trips[-1]} if round_trips else {}
    return counters, gauges


class NodeApi:
    """The HTTP API of a secured node."""

    def __init__(self, node_config: Path, client_config: Path) -> None:
        node, client = read_properties(node_config), read_properties(client_config)
        self.node_id = int(node["node.id"])
        host = node[f"member.{self.node_id}.client-address"].rpartition(":")[0]
        self.url = f"https://{host}:{node['listen.http'].rpartition(':')[2]}"
        self.headers = {"Authorization": f"Bearer {client['token']}"}
        context = ssl.create_default_context(cafile=client_config.with_name(client["ca-certificate"]))
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def fetch_text(self, path: str) -> str:
        request = urllib.request.Request(self.url + path, headers=self.headers)
        with self.opener.open(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
            return str(response.read().decode())

    def read_metrics(self) -> tuple[Counters, dict[str, float]]:
        """Returns the node's counters, and the maximum of each gauge over its partitions."""
        counters: Counters = {}
        gauges: dict[str, float] = {}
        for line in self.fetch_text("/metrics").splitlines():
            series, _, value = line.rpartition(" ")
            if match := COUNTER_PATTERN.match(series):
                counters[f"{match[1]}.{match[3] or match[2]}", series] = float(value)
            elif match := GAUGE_PATTERN.match(series):
                gauges[match[1]] = max(gauges.get(match[1], 0), float(value))
        return counters, gauges

    def read_partitions(self) -> dict[int, list[int]]:
        """Returns each partition's leader, handler runs per second, mean commit time in ms, and busy percentage."""
        return {
            partition["id"]: [
                partition["leader_id"],
                round(load["runs_per_second"]),
                round(load["commit_latency_micros"] / 1e3),
                round(load["busy_share"] * 100),
            ]
            for partition in json.loads(self.fetch_text("/v1/cluster"))["partitions"]
            if (load := partition.get("replication"))
        }


def compute_rates(previous: Counters, current: Counters, seconds: float) -> dict[str, float]:
    rates: dict[str, float] = collections.defaultdict(float)
    for key, value in current.items():
        rates[key[0]] += max(0, value - previous.get(key, 0)) / seconds
    return {name: round(rate, 3) for name, rate in rates.items() if rate >= MIN_RATE}


def print_samples(pid: str, api: NodeApi | None) -> None:
    process = Path("/proc", pid)
    previous: Counters = {}
    metrics: Counters = {}
    previous_time = time.time()
    while process.exists():
        now = time.time()
        traffic, gauges = read_connections(pid)
        counters = read_cpu_counters(process) | read_disk_counters() | traffic
        sample: dict[str, object] = {"time": round(now, 1), "seconds": round(now - previous_time, 2), "gauges": gauges}
        if api:
            try:
                metrics, node_gauges = api.read_metrics()
                gauges.update(node_gauges)
                if api.node_id == 1:
                    sample["partitions"] = api.read_partitions()
            except OSError as error:
                sample["error"] = str(error)
        counters |= metrics
        if previous:
            sample["rates"] = compute_rates(previous, counters, now - previous_time)
            print(json.dumps(sample, separators=(",", ":")), flush=True)
        previous, previous_time = counters, now
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


if __name__ == "__main__":
    print_samples(sys.argv[1], NodeApi(Path(sys.argv[2]), Path(sys.argv[3])) if len(sys.argv) > 2 else None)
