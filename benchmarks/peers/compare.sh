#!/usr/bin/env bash
# Runs one system on the skewed or the fleet workload with its best known settings, for 60 s per rate.
# docs/performance.md has the results. Needs Linux and 16 cores.
set -euo pipefail
source "$(dirname "${BASH_SOURCE[0]}")/../../bin/common.sh"
cd "$ROOT_DIRECTORY/benchmarks/peers"
export_java_home

readonly SERVER_CORES=${SERVER_CORES:-0-7} CLIENT_CORES=${CLIENT_CORES:-8-15}
readonly LONG_COMMITS="COMMIT_INTERVAL_MS=1000 LINGER_MS=1000 INPUT_LINGER_MS=100 EMIT_FETCH_WAIT_MS=100"

# Usage: run_kafka_fleet MODE NOMINAL_RATE TRIAL_SETTINGS
# DURATION_SECONDS, FLEET_OPTIONS, NOMINAL_RATE and SHIPMENT_STORE may be set in the environment.
run_kafka_fleet() {
  local memory="SHIPMENT_STORE=memory STREAMS_HEAP=7g BLOCK_CACHE_MIB=4096"
  if [[ ${SHIPMENT_STORE:-} == rocksdb ]]; then
    memory="STREAMS_HEAP=4g BLOCK_CACHE_MIB=6144"
  fi
  local batches="COMMIT_INTERVAL_MS=3000 LINGER_MS=3000 INPUT_LINGER_MS=1000 EMIT_FETCH_WAIT_MS=300"
  FLEET_OPTIONS="--nominal-rate ${NOMINAL_RATE:-$2} ${FLEET_OPTIONS:-}" \
    kafka-streams/run.sh $SERVER_CORES $CLIENT_CORES max fleet "${DURATION_SECONDS:-60}" "$1" \
    "$memory $batches MAX_IN_FLIGHT=1500000 WARMUP_SECONDS=20 $3"
}

# The first Kafka trial has a longer warm-up, because it also warms up the brokers.
case "${1:-}" in
  dockslip)
    "$ROOT_DIRECTORY/bin/bench" --server-cores $SERVER_CORES --client-cores $CLIENT_CORES \
      --rate 150000,300000,400000,max --warm-up 30 --json
    ;;
  kafka-streams)
    kafka-streams/run.sh $SERVER_CORES $CLIENT_CORES max skewed 60 default \
      "PARTITIONS=96 $LONG_COMMITS MAX_IN_FLIGHT=800000 WARMUP_SECONDS=40" \
      "MODE=default-no-calls PARTITIONS=8 COMMIT_INTERVAL_MS=300 INPUT_LINGER_MS=50 MAX_IN_FLIGHT=500000" \
      "MODE=default-no-calls PARTITIONS=6 COMMIT_INTERVAL_MS=30 RATES=80000,100000" \
      "PARTITIONS=8 COMMIT_INTERVAL_MS=10 INPUT_LINGER_MS=2 RATES=3000,6000"
    ;;
  kafka-streams-fsync)
    REPLICA_FETCHERS=2 IO_THREADS=8 \
      kafka-streams/run.sh $SERVER_CORES $CLIENT_CORES max skewed 60 fsync \
      "PARTITIONS=64 $LONG_COMMITS MAX_IN_FLIGHT=500000 WARMUP_SECONDS=40" \
      "PARTITIONS=2 COMMIT_INTERVAL_MS=10 INPUT_LINGER_MS=5 RATES=1000"
    ;;
  fleet-kafka-streams)
    FLEET_OPTIONS="--senders 2 ${FLEET_OPTIONS:-}" \
      run_kafka_fleet default-no-calls 280000 "PARTITIONS=12 MEMTABLE_MIB=64 COMMIT_INTERVAL_MS=1000"
    ;;
  fleet-kafka-streams-fsync)
    REPLICA_FETCHERS=2 IO_THREADS=8 run_kafka_fleet fsync 220000 "PARTITIONS=128"
    ;;
  restate)
    WARMUP_SECONDS=30 restate/run.sh $SERVER_CORES $CLIENT_CORES 1000,1500,max skewed 60
    ;;
  *) exit_with_error "usage: $0 dockslip|[fleet-]kafka-streams|[fleet-]kafka-streams-fsync|restate" ;;
esac
