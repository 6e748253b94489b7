#!/usr/bin/env python3
"""Prints the figures of journal/time-breakdown.md. Usage: summarize.py OUTPUT_DIRECTORY_OF_RECORD"""
import collections
import glob
import json
import math
import re
import sys

CORE_COUNT = 8

# A CPU sample belongs to the first stage whose pattern matches its stack.
STAGES = [
    ("waking and sleeping", r"finish_task_switch|try_to_wake_up|futex|eventfd_write|do_epoll_wait|reschedule_ipi"),
    ("sending and receiving, in the kernel", r"tcp_sendmsg|tcp_recvmsg|sys_sendto|sys_recvfrom|SocketDispatcher"),
    ("disk, in the kernel", r"sys_p(read|write)|sys_f(data)?sync|ext4_|UnixNativeDispatcher"),
    ("garbage collection", r"^\[(GC Thread|G1 |VM Thread)"),
    ("JIT compiler", r"CompileBroker"),
    ("checkpoints", r"^\[(background|rocksdb)"),
    ("log", r"^\[log-sync"),
    ("calls", r"^\[service-|recordIntent|CallQueues|ServiceQueue|CallScheduler"),
    ("event loop", r"^\[node"),
    ("LZ4 compression", r"EntryFormat.encode"),
    ("followers", r"DecodedEntry|ReplicatedRows.prepareEntries"),
    ("reading rows that are not resident", r"SynchronizedRows|RowLoad"),
    ("event JSON", r"InvocationContext.decodeEvent"),
    ("handler, state and emit codecs", r"Execution.execute"),
    ("record and delta", r"InvocationRecorder"),
    ("main row look-up", r"KeyStore.load|Journal.prefetchKeys"),
    ("admission", r"InputAdmission|InputPrefetcher|ProducerTable|BatchResponses"),
    ("timer index", r"TimerIndex"),
    ("rounds, fetches", r"PartitionEngine|RunQueue|RunMonitor.<init>"),
    ("guards, metrics, the profiler", r""),
]

directory = sys.argv[1]
samples = [json.loads(line) for line in open(f"{directory}/samples.jsonl")]
result = json.loads(open(f"{directory}/result.json").readlines()[-1])
node_pids = [re.search(r"gc-(\d+)", path)[1] for path in sorted(glob.glob(f"{directory}/gc-*.log"))]
measured = [sample for sample in samples if sample["phase"] == "cpu"]
seconds = measured[-1]["time"] - measured[0]["time"]


def sum_metric(lines, prefix):
    return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))


def get_increase(prefix):
    return sum(sum_metric(last, prefix) - sum_metric(first, prefix) for first, last in zip(measured[0]["metrics"], measured[-1]["metrics"]))


def print_finish_times(name, phase_samples, read_counts):
    """Prints when each counter had reached 99.9% of its increase in the phase."""
    series = [(sample["time"] - phase_samples[0]["time"], read_counts(sample)) for sample in phase_samples]
    first, last = series[0][1], series[-1][1]
    times = sorted(
        next(time for time, counts in series if counts[index] - first[index] >= 0.999 * (last[index] - first[index]))
        for index in range(len(last)))
    print(name, "half, 90%, last, s:", [round(times[math.ceil(share * len(times)) - 1], 1) for share in (0.5, 0.9, 1)])


def list_partitions(sample):
    return json.loads(sample["cluster"])["partitions"]


def count_invocations(sample):
    return [(partition.get("status") or {}).get("invocation_count", 0) for partition in list_partitions(sample)]


def count_events(sample):
    return [sum_metric(lines, 'dockslip_invocations_total{kind="event"') for lines in sample["metrics"]]


print({name: value for name, value in result.items() if re.search("^events_per|^commit_p[59].?_ms|^cpu_us_per|send_delay|generator|verified$", name)})
complete = [sample for sample in samples if sample["cluster"] and all(sample["metrics"])]
print_finish_times("preload, partitions", [sample for sample in complete if sample["phase"] == "preload"], count_invocations)
print_finish_times("saturation, nodes", [sample for sample in complete if sample["phase"] != "preload"], count_events)

event_count = get_increase('dockslip_invocations_total{kind="event"')
batch_count = get_increase("dockslip_commit_latency_seconds_count")
print(f"while profiled: {event_count / seconds:.0f} events/s, {event_count / batch_count:.1f} per batch,",
      f"mean commit {get_increase('dockslip_commit_latency_seconds_sum') / batch_count * 1e3:.0f} ms,",
      f"{get_increase('dockslip_log_fsync_seconds_count') / seconds:.0f} log fsyncs/s,",
      f"a node in one {get_increase('dockslip_log_fsync_seconds_sum') / seconds / 3:.0%} of the time")

measured_complete = [sample for sample in complete if sample["phase"] == "cpu"]
increases = [last - first for first, last in zip(count_invocations(measured_complete[0]), count_invocations(measured_complete[-1]))]
print("partition:leader:share of invocations:mean queued KiB", *(
    "%d:%d:%.1f%%:%d" % (index, partition["leader_id"], 100 * increases[index] / sum(increases), sum(
        sum_metric(lines, f'dockslip_queue_bytes{{partition="{index}"') for sample in measured for lines in sample["metrics"]) / len(measured) / 1024)
    for index, partition in enumerate(list_partitions(measured_complete[-1]))))

times_by_group = collections.defaultdict(lambda: [0, 0, 0])
for task, (name, counters) in measured[-1]["threads"].items():
    start_counters = measured[0]["threads"].get(task, ["", [0, 0, 0]])[1]
    group = next((group for group in ("worker", "node", "log-sync", "service", "background") if name.startswith(group)), "other")
    for index, (start, end) in enumerate(zip(start_counters, counters)):
        times_by_group[group][index] += int(end) - int(start)
print("threads: cores running, cores' worth waiting for a core, switches/s:", *(
    f"{group} {running / seconds / 1e9:.2f} {waiting / seconds / 1e9:.2f} {switches / seconds:.0f};"
    for group, (running, waiting, switches) in times_by_group.items()))
cpu_nanos = sum(times[0] for times in times_by_group.values())
print(f"the nodes ran on {cpu_nanos / seconds / 1e9 / CORE_COUNT:.0%} of their cores, {cpu_nanos / event_count / 1e3:.1f} us per event")

counts_by_stage = collections.Counter()
for pid in node_pids:
    for line in open(f"{directory}/cpu-{pid}.txt"):
        stack, count = line.rsplit(" ", 1)
        counts_by_stage[next(name for name, pattern in STAGES if re.search(pattern, stack))] += int(count)
print(*(f"{name} {100 * counts_by_stage[name] / counts_by_stage.total():.1f}%;" for name, _ in STAGES))
