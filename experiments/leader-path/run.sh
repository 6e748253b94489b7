#!/usr/bin/env bash
# Measures the leader's cost of a fleet event (journal/leader-path.md). Pin it with taskset.
# Usage: run.sh KEY_COUNT PASS_COUNT
set -euo pipefail
source "$(dirname "${BASH_SOURCE[0]}")/../../bin/common.sh"
cd "$ROOT_DIRECTORY/experiments/leader-path"

export_java_home
build_module benchmarks
class_path="target/classes:$LAUNCHER_DIRECTORY/benchmarks/*"
"$JAVA_HOME/bin/javac" -proc:none -cp "$class_path" -d target/classes LeaderBenchmark.java \
  "$ROOT_DIRECTORY/engine/src/test/java/dev/dockslip/engine/processor/LeaderFixture.java"
"$JAVA_HOME/bin/java" "@$JVM_OPTIONS_DIRECTORY/jvm.options" -XX:+UseTransparentHugePages \
  -Xms3g -Xmx3g -Xmn1g -XX:+AlwaysPreTouch -cp "$class_path" \
  dev.dockslip.experiments.LeaderBenchmark "$@"
