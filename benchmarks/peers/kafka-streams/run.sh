#!/usr/bin/env bash
# Starts three KRaft brokers and one Streams process, applies load, verifies the output and
# deletes the data directory. README.md describes the arguments and environment variables.
set -euo pipefail
source "$(dirname "$0")/../../../bin/common.sh"
cd "$(dirname "$0")"
export_java_home

if [[ $# -lt 6 || ! $4 =~ ^(fleet|skewed|uniform|hub)$ || ! $6 =~ ^(default|fsync)(-no-calls)?$ ]]; then
  echo "usage: $0 SERVER_CORES CLIENT_CORES RATE[,RATE...] fleet|skewed|uniform|hub DURATION_SECONDS" \
    "default|fsync|default-no-calls|fsync-no-calls ['NAME=VALUE ...' ...]" >&2
  exit 2
fi
server_cores=$1 client_cores=$2
set -a
RATES=$3 WORKLOAD=$4 DURATION_SECONDS=$5 MODE=$6
shift 6

# Broker settings, fixed for all trials.
: "${REPLICA_FETCHERS:=1}" "${IO_THREADS:=4}" "${NETWORK_THREADS:=1}" "${COORDINATOR_PARTITIONS:=1}"
# Trial settings.
: "${PARTITIONS:=4}" "${COMMIT_INTERVAL_MS:=30}" "${LINGER_MS:=100}" "${INPUT_LINGER_MS:=10}"
: "${COMPRESSION:=lz4}" "${CACHE_MIB:=0}" "${MAX_POLL_RECORDS:=500}" "${TIMER_UPDATE:=lazy}"
: "${EMIT_FETCH_WAIT_MS:=10}" "${STREAMS_GC:=ParallelGC}" "${MAX_IN_FLIGHT:=300000}"
: "${WARMUP_SECONDS:=15}" "${MAX_DISK_MIB:=60000}"
: "${BLOCK_CACHE_MIB:=1024}" "${MEMTABLE_MIB:=16}" "${SHIPMENT_STORE:=rocksdb}" "${STREAMS_HEAP:=2g}"
# Trial settings of the fleet workload.
: "${FLEET_OPTIONS:=}" "${PUNCTUATION_MS:=250}"
set +a

java=$JAVA_HOME/bin/java
libraries="$LAUNCHER_DIRECTORY/benchmarks/*:target/dependency/*"
java_options=(-cp "target/classes:$libraries" -XX:+UseCompactObjectHeaders -XX:-UsePerfData
  -XX:+UseTransparentHugePages --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  -Djava.net.preferIPv4Stack=true -Djava.io.tmpdir=target/data -Dorg.slf4j.simpleLogger.defaultLogLevel=warn)
data_directory=target/data
log_directory=target/logs
broker_pids=()
trial_pids=()

# The fleet workload uses Dockslip's jars, which no repository holds, so Maven only fetches Kafka.
build_project() {
  build_module benchmarks
  if [[ pom.xml -nt target/built ]]; then
    mvn -q -B dependency:copy-dependencies >&2
    touch target/built
  fi
  "$JAVA_HOME/bin/javac" -proc:none -cp "$libraries" -d target/classes src/main/java/benchmark/*.java
}

stop_processes() {
  if (($#)); then
    kill -KILL "$@" || true
    wait "$@" || true
  fi 2>/dev/null
}

write_broker_config() {
  local node_id=$1
  cat <<END
node.id=$node_id
process.roles=broker,controller
listeners=PLAINTEXT://127.0.0.1:2200$node_id,CONTROLLER://127.0.0.1:2201$node_id
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:22011,2@127.0.0.1:22012,3@127.0.0.1:22013
log.dirs=$data_directory/broker-$node_id
default.replication.factor=3
min.insync.replicas=2
auto.create.topics.enable=false
offsets.topic.num.partitions=1
transaction.state.log.num.partitions=$COORDINATOR_PARTITIONS
group.initial.rebalance.delay.ms=1000
add.partitions.to.txn.retry.backoff.ms=2
num.replica.fetchers=$REPLICA_FETCHERS
num.io.threads=$IO_THREADS
num.network.threads=$NETWORK_THREADS
log.segment.delete.delay.ms=1000
log.initial.task.delay.ms=1000
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
END
  if [[ $MODE == fsync* ]]; then
    echo "log.flush.interval.messages=1"
  fi
}

start_broker() {
  local config=$data_directory/broker-$1.properties
  write_broker_config "$1" >"$config"
  taskset -c "$server_cores" "$java" "${java_options[@]}" kafka.tools.StorageTool format \
    --cluster-id ZnJlaWdodC1iZW5jaG1hcg --config "$config"
  exec taskset -c "$server_cores" "$java" "${java_options[@]}" -Xms1g -Xmx1g -Xmn600m -XX:+UseParallelGC \
    kafka.Kafka "$config"
}

# Waits for the driver, and fails if the data directory exceeds MAX_DISK_MIB.
wait_for_driver() {
  local driver_pid=$1 disk_mib
  while kill -0 "$driver_pid" 2>/dev/null; do
    disk_mib=$(taskset -c "$client_cores" du -sm "$data_directory" 2>/dev/null | cut -f1) || true
    if ((disk_mib > MAX_DISK_MIB)); then
      echo "data directory size $disk_mib MiB exceeds MAX_DISK_MIB=$MAX_DISK_MIB" >&2
      return 1
    fi
    sleep 0.5
  done
  wait "$driver_pid"
}

# Runs one Streams process on new topics. The arguments are NAME=VALUE overrides for this trial.
run_trial() {
  local -x TRIAL_INDEX=$((++trial_count)) "$@"
  local -x STREAM_THREADS=${STREAM_THREADS:-$PARTITIONS}
  if [[ $MODE == *-no-calls ]]; then
    local -x FLEET_OPTIONS="$FLEET_OPTIONS --no-calls"
  fi
  echo "# $WORKLOAD $MODE ${DURATION_SECONDS}s $*" >&2
  taskset -c "$client_cores" "$java" "${java_options[@]}" benchmark.Driver create-topics \
    2>"$log_directory/create-topics.log"

  taskset -c "$server_cores" "$java" "${java_options[@]}" "-Xms$STREAMS_HEAP" "-Xmx$STREAMS_HEAP" -Xmn1g \
    "-XX:+Use$STREAMS_GC" -Dhttp.maxConnections=512 "-Xlog:gc:$log_directory/streams-gc-$TRIAL_INDEX.log" \
    benchmark.StreamsApplication "$data_directory/streams" >"$log_directory/streams-$TRIAL_INDEX.log" 2>&1 &
  trial_pids=($!)
  local driver=(-Xms2g -Xmx2g benchmark.Driver "$RATES" "$WORKLOAD" "$DURATION_SECONDS" $! "${broker_pids[@]}")
  if [[ $WORKLOAD == fleet ]]; then
    driver=(-Xms4g -Xmx4g benchmark.FleetDriver "$data_directory/services" "$!=$data_directory/streams")
    for node_id in 1 2 3; do
      driver+=("${broker_pids[node_id - 1]}=$data_directory/broker-$node_id")
    done
  fi
  taskset -c "$client_cores" "$java" "${java_options[@]}" -XX:-UseTransparentHugePages \
    -XX:+UseZGC -XX:+AlwaysPreTouch -Dsun.net.httpserver.nodelay=true -Dsun.net.httpserver.maxIdleConnections=512 \
    "${driver[@]}" &
  trial_pids+=($!)
  wait_for_driver "${trial_pids[1]}"
  stop_processes "${trial_pids[0]}"
  trial_pids=()
  rm -rf "$data_directory/streams" "$data_directory/services"
}

build_project
trap 'stop_processes "${trial_pids[@]}" "${broker_pids[@]}"; rm -rf "$data_directory"' EXIT
rm -rf "$data_directory" "$log_directory"
mkdir -p "$data_directory" "$log_directory"
for node_id in 1 2 3; do
  start_broker "$node_id" >"$log_directory/broker-$node_id.log" 2>&1 &
  broker_pids+=($!)
done

trial_count=0
for overrides in "${@:-}"; do
  read -ra assignments <<<"$overrides"
  run_trial "${assignments[@]}"
done
