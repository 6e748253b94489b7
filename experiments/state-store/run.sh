#!/usr/bin/env bash
# Runs the benchmarks behind journal/state-store.md. Needs JDK 25 in JAVA_HOME.
#   run.sh cache|checkpoint REPETITIONS VARIANT...   (each benchmark class lists its variants)
#   run.sh memory
# JAVA_OPTIONS adds JVM options; KEY_COUNT sets the cache benchmark's keys. Pin it with taskset.
set -euo pipefail
cd "$(dirname "$0")/../.."
benchmark=$1 repetitions=${2:-1} variants=("${@:3}")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

mvn -q -B -pl storage -am compile dependency:build-classpath -Dmdep.outputFile="$work/classpath"
classpath=$work:storage/target/classes:$(cat "$work/classpath")
"$JAVA_HOME/bin/javac" -cp "$classpath" -d "$work" experiments/state-store/src/*.java
read -ra java_options <<<"${JAVA_OPTIONS:-}"
java=("$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -Xms6g -Xmx6g -XX:+UseG1GC
  -XX:+AlwaysPreTouch "${java_options[@]}" -cp "$classpath")

if [[ $benchmark == memory ]]; then
  "${java[@]}" dev.dockslip.storage.state.MemoryBenchmark
fi
for _ in $(seq "$repetitions"); do
  for variant in "${variants[@]}"; do
    printf '%s: ' "$variant"
    if [[ $benchmark == cache ]]; then
      "${java[@]}" dev.dockslip.storage.state.CacheBenchmark "$variant" "${KEY_COUNT:-4000000}"
    else
      "${java[@]}" dev.dockslip.storage.state.CheckpointBenchmark "$work/store" "$variant"
      rm -rf "$work/store"
    fi
  done
done
