#!/usr/bin/env bash
# Measures the leader's cost of a fleet event (journal/leader-path.md). Pin it with taskset.
# Usage: run.sh [CLASS_PATH...], with the class paths that this script has printed for other commits.
set -euo pipefail
source "$(dirname "${BASH_SOURCE[0]}")/../../bin/common.sh"
cd "$ROOT_DIRECTORY/experiments/leader-path"

export_java_home
build_module benchmarks
class_path="$PWD/target/classes:$LAUNCHER_DIRECTORY/benchmarks/*"
"$JAVA_HOME/bin/javac" -proc:none -cp "$class_path" -d target/classes ./*.java \
  "$ROOT_DIRECTORY/engine/src/test/java/dev/dockslip/engine/processor/LeaderFixture.java"
echo "$class_path"
PATH="$JAVA_HOME/bin:$PATH" ./compare.py "$class_path" "$@"
