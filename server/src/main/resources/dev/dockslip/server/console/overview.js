// The cluster's health and load. Each source is polled by itself, so a slow one delays no other.

import { fetchJson } from "./api.js";
import { LiveChart } from "./chart.js";
import {
  createBadge, createBox, createElement, createKeyLink, createNote, createPanel, createTable, setContent,
} from "./elements.js";
import { formatBytes, formatCount, formatMillis, formatTotal } from "./format.js";
import { startCostlyPolling, startPolling } from "./polling.js";

/** A service's state describes the attempts that finished within this time. */
const SERVICE_WINDOW_MILLIS = 10_000;

/** The threshold of the example alert DockslipTimersLate. */
const MAX_TIMER_LAG_MILLIS = 5000;

const CONTROL_GROUP_ID = 65_535;

// The charts outlive the page, so that they keep their samples during a visit to another one.
const runChart = new LiveChart("Handler runs per second", formatCount);
const timerChart = new LiveChart("Timer backlog (oldest due)", formatMillis);
const lagChart = new LiveChart("Unacknowledged emits", formatCount);
const backlogChart = new LiveChart("Backlog size", formatBytes);

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

export function createOverviewPage(signal) {
  const [health, pausedKeys, deadLetters, nodes, hotKeys, services, subscriptions, partitions] =
    Array.from({ length: 8 }, () => createBox(""));
  const charts = createBox("charts", [runChart, timerChart, lagChart, backlogChart].map((chart) => chart.element));
  let serviceSamples = [];

  const clusterError = startPolling(signal, [health, pausedKeys, nodes, services, hotKeys, subscriptions, partitions, charts], async () => {
    const cluster = await fetchJson("/v1/cluster");
    const statuses = cluster.partitions.flatMap((partition) => partition.status ?? []);
    const lags = statuses.flatMap((status) => status.subscriptions);
    runChart.addSample(sumValues(cluster.nodes, (node) => node.runs_per_second));
    // A total without some of the partitions would look like an improvement.
    const getIfComplete = (value) => (cluster.serving ? value : undefined);
    timerChart.addSample(getIfComplete(cluster.oldest_overdue_timer_millis));
    lagChart.addSample(getIfComplete(sumValues(lags, (lag) => lag.emit_count)));
    backlogChart.addSample(getIfComplete(sumValues(statuses, (status) => status.backlog_bytes)));
    setContent(health, createHealthBadges(cluster));
    setContent(pausedKeys, createFailureLink("Paused keys", { count: cluster.paused_key_count, is_partial: !cluster.serving }));
    setContent(nodes, createNodeTable(cluster.nodes));
    const now = performance.now();
    serviceSamples = [...serviceSamples, { time: now, totals: cluster.services }].filter(({ time }) => now - time <= SERVICE_WINDOW_MILLIS);
    setContent(services, createServiceTable(cluster.services, serviceSamples[0].totals));
    setContent(hotKeys, createHotKeyTable(cluster.hot_keys));
    setContent(subscriptions, cluster.serving ? createSubscriptionTable(lags) : createNote("Not all partitions answered."));
    setContent(partitions, createPartitionTable(cluster.partitions));
  }, () => setContent(health, createBox("row", createBadge("Health unknown", "muted"))));
  const deadLetterError = startCostlyPolling(signal, [deadLetters], async () => {
    setContent(deadLetters, createFailureLink("Dead letters", await fetchJson("/v1/dead-letters?limit=1&count=true")));
  });

  return [
    createElement("div", { id: "health", className: "row" }, createElement("h1", {}, "Cluster"), health, pausedKeys, deadLetters, deadLetterError),
    clusterError,
    charts,
    createBox(
      "columns",
      createPanel("nodes", "Nodes", nodes),
      createPanel("services", "Services", services),
      createPanel("hot-keys", "Hot keys", hotKeys),
      createPanel("subscriptions", "Subscriptions", subscriptions),
    ),
    createPanel("partitions", "Partitions", partitions),
  ];
}

function createFailureLink(label, total) {
  return createElement("a", { href: "#failures" }, createBadge(`${label}: ${formatTotal(total)}`, total.count > 0 ? "warning" : "muted"));
}

function createHealthBadges(cluster) {
  const countPartitions = (hasProblem) => cluster.partitions.filter(({ status }) => status && hasProblem(status)).length;
  const problems = [
    ["Unavailable partitions", cluster.partitions.filter((partition) => !partition.status).length, "bad"],
    ["Partitions that refuse input", countPartitions((status) => status.input_refusal), "bad"],
    ["Partitions with late timers", countPartitions((status) => status.timer_lag_millis > MAX_TIMER_LAG_MILLIS), "bad"],
    ["Failing services", cluster.services.filter((service) => service.is_failing).length, "bad"],
    ["Unreachable nodes", cluster.nodes.filter((node) => !node.reachable).length, "warning"],
    ["Control groups without a leader", Number(cluster.controller_id === 0), "warning"],
    ["Under-replicated partitions", cluster.under_replicated_partitions.filter((id) => id !== CONTROL_GROUP_ID).length, "warning"],
    ["Under-replicated control groups", Number(cluster.under_replicated_partitions.includes(CONTROL_GROUP_ID)), "warning"],
    ["Partitions with suspended calls", cluster.partitions_with_calls_suspended.length, "warning"],
    ["Moving partitions", cluster.moving_partitions.length, "accent"],
  ];
  const badges = problems.filter(([, count]) => count > 0).map(([text, count, tone]) => createBadge(`${text}: ${count}`, tone));
  return createBox("row", badges.length > 0 ? badges : createBadge("Healthy", "good"));
}

function createNodeTable(nodes) {
  const createStateBadge = ({ reachable, member: { state } }) =>
    reachable ? createBadge(state, state === "active" ? "good" : "warning") : createBadge("unreachable", "bad");
  return createTable(nodes, "No nodes.", [
    ["Node", ({ member }) => [member.id, " ", createNote(`${member.client_address} ${member.zone}`)]],
    ["State", (node) => [createStateBadge(node), ...node.wait_reasons.map((reason) => createElement("div", { className: "error" }, reason))]],
    ["Leaders", (node) => node.leader_count, "number"],
    ["Replicas", (node) => node.replica_count, "number"],
    ["Runs/s", (node) => formatCount(node.runs_per_second), "number"],
  ]);
}

function createHotKeyTable(hotKeys) {
  return createTable(hotKeys, "No key stands out.", [
    ["Key", createKeyLink],
    ["Runs/s (estimated)", (hotKey) => formatCount(hotKey.runs_per_second), "number"],
  ]);
}

function createServiceTable(services, earlierServices) {
  const createStateBadge = (service) => {
    if (service.is_circuit_open) {
      return createBadge("circuit open", "bad");
    }
    const earlier = earlierServices.find((sample) => sample.service === service.service);
    const hasIncreased = (field) => service[field] > earlier?.[field];
    if (service.is_failing || hasIncreased("ambiguous_count")) {
      return createBadge("retrying", "warning");
    }
    if (hasIncreased("response_count") || hasIncreased("refusal_count")) {
      return createBadge("answering", "good");
    }
    return createBadge(service.in_flight_count + service.waiting_count > 0 ? "waiting" : "idle", "muted");
  };
  const createColumn = (heading, field) => [heading, (service) => formatCount(service[field]), "number"];
  return createTable(services, "No services.", [
    ["Service", (service) => service.service],
    ["State", createStateBadge],
    createColumn("In flight", "in_flight_count"),
    createColumn("Waiting (at least)", "waiting_count"),
    createColumn("Answered", "response_count"),
    createColumn("Refused", "refusal_count"),
    createColumn("Retried", "ambiguous_count"),
  ]);
}

function createSubscriptionTable(lags) {
  const groups = Map.groupBy(lags, (lag) => JSON.stringify([lag.output, lag.subscription]));
  return createTable([...groups.keys()].sort().map((name) => groups.get(name)), "No subscriptions.", [
    ["Output", ([lag]) => lag.output],
    ["Subscription", ([lag]) => lag.subscription || createNote("none yet")],
    ["Lag (emits)", (group) => formatCount(sumValues(group, (lag) => lag.emit_count)), "number"],
  ]);
}

function createPartitionTable(partitions) {
  const createColumn = (heading, field, formatValue) =>
    [heading, ({ status }) => (status ? formatValue(status[field]) : "–"), "number"];
  return createTable(partitions, "No partitions.", [
    ["Partition", (partition) => partition.id],
    ["Leader", (partition) => partition.leader_id ?? createElement("span", { className: "error" }, partition.error)],
    ["Replicas", (partition) => partition.replicas.join(", ")],
    ["In sync", (partition) => partition.replication?.in_sync_replicas.join(", ") ?? "–"],
    createColumn("Invocations", "invocation_count", formatCount),
    createColumn("Timer lag", "timer_lag_millis", formatMillis),
    createColumn("Backlog", "backlog_bytes", formatBytes),
    ["Input", ({ status }) => (status?.input_refusal ? createBox("error", status.input_refusal) : status ? "accepted" : "–")],
  ]);
}
