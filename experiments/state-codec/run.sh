#!/usr/bin/env bash
# Runs the comparison behind journal/state-codec.md. Needs JDK 25 in JAVA_HOME, and a build.
#   run.sh CANDIDATE...   (Candidates lists them; each gets a JVM of its own)
# JAVA_OPTIONS adds JVM options. Pin it with taskset.
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

mvn -q -B -f experiments/state-codec/pom.xml -Dmdep.outputFile="$work/classpath" \
  org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath
classpath=$work:api/target/classes:benchmarks/target/classes
classpath+=:examples/freight/target/classes:$(cat "$work/classpath")
"$JAVA_HOME/bin/javac" -proc:none -cp "$classpath" -d "$work" experiments/state-codec/src/*.java
read -ra java_options <<<"${JAVA_OPTIONS:-}"
for candidate in "$@"; do
  "$JAVA_HOME/bin/java" -Xms1g -Xmx1g -XX:+UseG1GC -XX:+AlwaysPreTouch "${java_options[@]}" \
    --sun-misc-unsafe-memory-access=allow --add-opens=java.base/java.lang.invoke=ALL-UNNAMED \
    -cp "$classpath" dev.dockslip.benchmarks.fleet.CodecBenchmark "$candidate"
done
