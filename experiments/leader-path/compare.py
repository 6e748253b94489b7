#!/usr/bin/env python3
"""Alternates LeaderBenchmark processes every 30 ms or so, so that a busy machine slows them alike.

Usage: compare.py CLASS_PATH...
"""
import statistics
import subprocess
import sys

JAVA_OPTIONS = (
    "-XX:+UseG1GC -XX:+UseCompactObjectHeaders -XX:MaxTenuringThreshold=1 -XX:+UseTransparentHugePages"
    " -Xms1500m -Xmx1500m -Xmn700m -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED"
).split()
WARM_UP_TURN_COUNT = 300
TURN_COUNT = 150


def run_turn(process):
    print(50, file=process.stdin, flush=True)
    return [int(field) for field in process.stdout.readline().strip("[]\n").split(",")]


processes = [
    subprocess.Popen(
        ["java", *JAVA_OPTIONS, "-cp", class_path, "dev.dockslip.experiments.LeaderBenchmark", "100000"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for class_path in sys.argv[1:]
]
turns = [[run_turn(process) for process in processes] for _ in range(WARM_UP_TURN_COUNT + TURN_COUNT)]
print("ns per event, and bytes: allocated, logged, compressed, in a main row")
for index, process in enumerate(processes):
    process.stdin.close()
    process.wait()
    columns = zip(*(turn[index] for turn in turns[WARM_UP_TURN_COUNT:]))
    print(sys.argv[index + 1].split(":")[0], [round(statistics.median(column)) for column in columns])
