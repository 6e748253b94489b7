#!/usr/bin/env bash
# Usage: start.sh SETUP_DIRECTORY LOG_DIRECTORY founder|node NODE_ID
#        start.sh SETUP_DIRECTORY LOG_DIRECTORY generator INDEX LISTEN_ADDRESS [BENCH_OPTION...]
# Starts one process and its monitor in the background. A founder is bootstrapped first.
set -euo pipefail
bin="$(dirname "$0")"
setup="${1:?expected SETUP_DIRECTORY}" logs="${2:?expected LOG_DIRECTORY}" role="${3:?expected a role}"
mkdir -p "$logs"
monitor_arguments=()

case "$role" in
  founder | node)
    config="$setup/node-${4:?expected NODE_ID}/node.properties"
    if [[ "$role" == founder ]]; then
      "$bin/dockslip" bootstrap --config "$config" >/dev/null
    fi
    "$bin/dockslip" server --config "$config" >>"$logs/node.log" 2>&1 &
    monitor_arguments=("$config" "$setup/clients/admin.properties")
    ;;
  generator)
    "$bin/bench" "@$setup/bench.options" --client-config "$setup/clients/admin.properties" --json \
      --generator-index "${4:?expected INDEX}" --service-host "${5:?expected LISTEN_ADDRESS}" "${@:6}" \
      >"$logs/result.json" 2>"$logs/generator.log" &
    ;;
  *)
    echo "error: the role is '$role'; expected founder, node or generator" >&2
    exit 2
    ;;
esac
echo $! >"$logs/pid"
python3 "$bin/monitor.py" $! "${monitor_arguments[@]}" >>"$logs/monitor.jsonl" 2>>"$logs/monitor.log" &
