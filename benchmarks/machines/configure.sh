#!/usr/bin/env bash
# Usage: configure.sh SETUP_DIRECTORY GENERATORS FOUNDERS JOINERS [INIT_OPTION...] -- BENCH_OPTION...
# Writes the files of one fleet run. Hosts are separated by commas; JOINERS may be empty.
set -euo pipefail
bin="$(dirname "$0")"
readonly SERVICE_PORT=7190
setup="${1:?expected SETUP_DIRECTORY}" founders="${3:?expected FOUNDERS}" joiners="${4?expected JOINERS}"
IFS=, read -ra generators <<<"$2"
shift 4
init_options=()
while [[ "${1:?expected -- before the options of bench}" != -- ]]; do
  init_options+=("$1")
  shift
done
bench_options=(--workload fleet --generators "${#generators[@]}" --service-port "$SERVICE_PORT" "${@:2}")

export DOCKSLIP_JAVA_OPTIONS=-Xmx2g
rules="$("$bin/bench" "${bench_options[@]}" --print-rules)"
urls="$(printf "http://%s:$SERVICE_PORT," "${generators[@]}")"
"$bin/dockslip" init --directory "$setup" "${init_options[@]}" \
  --setting application.provider=dev.dockslip.benchmarks.fleet.application.FleetApplication \
  --setting "application.property.rules=$rules" \
  --setting "application.property.services.url=${urls%,}" "$founders" >/dev/null
if [[ -n "$joiners" ]]; then
  "$bin/dockslip" init-nodes --directory "$setup" "$joiners" >/dev/null
fi
printf '%s\n' "${bench_options[@]}" >"$setup/bench.options"
