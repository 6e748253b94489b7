#!/usr/bin/env python3
"""Runs saturated `fleet` on three nodes, and records where its time goes.

Usage: record.py OUTPUT_DIRECTORY PROFILER_LIBRARY BASE_PORT SERVER_CORES CLIENT_CORES [BENCH_OPTION...]

samples.jsonl gets the kernel's and the nodes' counters twice per second. The measured minute is
profiled by async-profiler: CPU for 30 s, then wall clock for 8 s, then allocations for 5 s.
"""
import glob
import json
import os
import subprocess
import sys
import threading
import time
import urllib.request

WARM_UP_SECONDS = 20
PROFILES = [("cpu", "event=cpu,interval=2ms", 30), ("wall", "event=wall,interval=20ms", 8), ("alloc", "event=alloc,total", 5)]

output_directory, profiler_library, base_port, server_cores, client_cores, *bench_options = sys.argv[1:]
os.makedirs(output_directory, exist_ok=True)
bench = subprocess.Popen(
    ["bin/bench", "--workload", "fleet", "--server-cores", server_cores, "--client-cores", client_cores,
     "--base-port", base_port, "--data-directory", output_directory, "--read-back-interval", "2000",
     "--rate", "max", "--nominal-rate", "400000", "--warm-up", str(WARM_UP_SECONDS), "--duration", "50", "--json",
     "--server-jvm-option=-XX:+UnlockDiagnosticVMOptions", "--server-jvm-option=-XX:+DebugNonSafepoints",
     f"--server-jvm-option=-Xlog:gc,safepoint:file={output_directory}/gc-%p.log:time", *bench_options],
    stdout=open(f"{output_directory}/result.json", "w"), stderr=subprocess.PIPE, text=True)
phase = "start"


def read_file(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def fetch_text(node_index, path):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{int(base_port) + 3 * node_index + 1}{path}", timeout=2).read().decode()
    except OSError:
        return ""


def list_node_pids():
    return sorted(int(path.split("gc-")[-1].split(".")[0]) for path in glob.glob(f"{output_directory}/gc-*.log"))


def record_samples():
    with open(f"{output_directory}/samples.jsonl", "w") as file:
        while phase != "verify" and bench.poll() is None:
            sample = {"time": time.time(), "phase": phase, "stat": read_file("/proc/stat").split("intr")[0],
                      "diskstats": read_file("/proc/diskstats"), "cluster": fetch_text(0, "/v1/cluster")}
            sample["metrics"] = [
                [line for line in fetch_text(index, "/metrics").splitlines() if line.startswith("dockslip_")]
                for index in range(3)]
            sample["threads"] = {
                task: [read_file(task + "/comm").strip(), read_file(task + "/schedstat").split()]
                for pid in list_node_pids() for task in glob.glob(f"/proc/{pid}/task/*")}
            file.write(json.dumps(sample) + "\n")
            time.sleep(0.5)


def command_profilers(name, command):
    processes = [
        subprocess.Popen(["jcmd", str(pid), "JVMTI.agent_load", profiler_library,
                          f'"{command},threads,ann,collapsed,file={output_directory}/{name}-{pid}.txt"'], stdout=subprocess.DEVNULL)
        for pid in list_node_pids() + ([bench.pid] if name == "cpu" else [])]
    for process in processes:
        process.wait()


def record_profiles():
    global phase
    time.sleep(WARM_UP_SECONDS)
    for name, options, seconds in PROFILES:
        command_profilers(name, "start," + options)
        phase = name
        time.sleep(seconds)
        phase = "between"
        command_profilers(name, "stop" + (",total" if name == "alloc" else ""))


for line in bench.stderr:
    print(line, end="", file=sys.stderr, flush=True)
    if line.startswith("Preloading"):
        phase = "preload"
        threading.Thread(target=record_samples).start()
    elif line.startswith("Rate"):
        phase = "warm-up"
        threading.Thread(target=record_profiles).start()
    elif line.startswith("Verifying"):
        phase = "verify"
sys.exit(bench.wait())
