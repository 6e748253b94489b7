#!/usr/bin/env bash
# Compares the engine's design with its alternatives. Pin it with taskset.
#   run.sh scheduling   journal/handler-threads.md
#   run.sh followers    journal/follower-state.md
#   run.sh records      journal/record-encoding.md
#   run.sh build        only compiles
set -euo pipefail
source "$(dirname "${BASH_SOURCE[0]}")/../../bin/common.sh"
cd "$ROOT_DIRECTORY/experiments/engine-trade-offs"

export_java_home
build_module benchmarks
if [[ ! -d target/lib ]]; then
  run_maven --quiet --non-recursive dependency:copy -Dartifact=com.github.luben:zstd-jni:1.5.7-9 \
    -DoutputDirectory="$PWD/target/lib"
fi
class_path="target/classes:target/lib/*:$LAUNCHER_DIRECTORY/benchmarks/*"
"$JAVA_HOME/bin/javac" -proc:none -cp "$class_path" -d target/classes src/*.java

run_class() {
  "$JAVA_HOME/bin/java" "@$JVM_OPTIONS_DIRECTORY/jvm.options" -XX:+UseTransparentHugePages \
    -Xms4g -Xmx4g -Xmn1g -XX:+AlwaysPreTouch -cp "$class_path" "$@"
}

case "${1:-}" in
  build) ;;
  scheduling)
    run_class dev.dockslip.experiments.SchedulingBenchmark inline
    # JsonCodec's thread-local buffers would be allocated for every virtual thread.
    mkdir -p target/shared-pool
    sed 's/new ThreadBufferPool/tools.jackson.core.util.JsonRecyclerPools.newConcurrentDequePool/' \
      "$ROOT_DIRECTORY/api/src/main/java/dev/dockslip/api/JsonCodec.java" >target/shared-pool/JsonCodec.java
    "$JAVA_HOME/bin/javac" -proc:none -cp "$class_path" -d target/shared-pool target/shared-pool/JsonCodec.java
    class_path="target/shared-pool:$class_path"
    for scheduler in virtual virtual-one-carrier; do
      run_class dev.dockslip.experiments.SchedulingBenchmark "$scheduler"
    done
    ;;
  followers)
    trap 'rm -rf target/stores' EXIT
    mkdir target/stores
    run_class dev.dockslip.storage.state.FollowerBenchmark target/stores
    ;;
  records) run_class dev.dockslip.engine.journal.RecordBenchmark ;;
  *) exit_with_error "usage: $0 scheduling|followers|records|build" ;;
esac
