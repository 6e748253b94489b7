package dev.dockslip.engine.call;

import dev.dockslip.protocol.message.PermitMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The cluster's one token bucket for a service. It turns tokens into permits for the nodes that
 * have calls waiting, so the whole rate goes to wherever the calls are.
 *
 * <p>It issues only under a partition's lease, and starts each term empty, so two issuers never
 * spend the same time. The attempts of any second use the tokens of that second, of the {@link
 * #VALIDITY_NANOS} before it and of one full bucket; the refill rate is lowered by that much.
 */
final class PermitIssuer {
  /** How long after its demand was sent a permit may be used. It bounds the round trip. */
  static final long VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A node repeats an unanswered demand this often. */
  static final long DEMAND_INTERVAL_NANOS = VALIDITY_NANOS / 2;

  /** An older demand is dropped, because its node is gone and the permits would be wasted. */
  private static final long MAX_DEMAND_AGE_NANOS = VALIDITY_NANOS * 3 / 4;

  static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record WaitingDemand(PermitMessage.Demand demand, long arrivalNanos) {}

  private final String service;
  private final PermitNetwork network;

  /** By node, in order of arrival. A repeated demand keeps its position. */
  private final Map<Integer, WaitingDemand> liveDemands = new LinkedHashMap<>();

  private final Map<Integer, WaitingDemand> backlogDemands = new LinkedHashMap<>();
  private long term;
  private double tokensPerNano;
  private double tokens;
  private long refillNanos;

  /** The permits that the backlog is owed, in units of 1/{@code BACKLOG_TURN_INTERVAL}. */
  private long backlogCredit;

  PermitIssuer(String service, PermitNetwork network) {
    this.service = service;
    this.network = network;
  }

  /** Answers a live demand at once if it competes with no other, and queues any other. */
  void handleDemand(int nodeId, PermitMessage.Demand demand, long nowNanos) {
    if (!refillTokens(nowNanos)) {
      return;
    }
    tokensPerNano = demand.ratePerSecond() / (WINDOW_NANOS + VALIDITY_NANOS + BURST_NANOS);
    (demand.isBacklog() ? backlogDemands : liveDemands)
        .put(nodeId, new WaitingDemand(demand, nowNanos));
    if (backlogDemands.isEmpty() && liveDemands.size() == 1 && tokens >= demand.permitCount()) {
      issuePermits(liveDemands, (long) tokens);
    }
  }

  void tick(long nowNanos) {
    for (Map<Integer, WaitingDemand> demands : List.of(liveDemands, backlogDemands)) {
      demands
          .values()
          .removeIf(waiting -> nowNanos - waiting.arrivalNanos() > MAX_DEMAND_AGE_NANOS);
    }
    if (!refillTokens(nowNanos)) {
      return;
    }
    // A grant ends its demand, so the backlog's single grant must include what live calls leave.
    if (!backlogDemands.isEmpty()) {
      backlogCredit += (long) tokens;
      long liveCount =
          liveDemands.values().stream().mapToLong(waiting -> waiting.demand().permitCount()).sum();
      issuePermits(
          backlogDemands,
          Math.max(backlogCredit / ServiceQueue.BACKLOG_TURN_INTERVAL, (long) tokens - liveCount));
      backlogCredit %= ServiceQueue.BACKLOG_TURN_INTERVAL;
    }
    issuePermits(liveDemands, (long) tokens);
  }

  /** Returns false if this node may not issue now. */
  private boolean refillTokens(long nowNanos) {
    long leaseTerm = network.getLeaseTerm(service);
    if (leaseTerm == 0) {
      return false;
    }
    tokens =
        leaseTerm == term
            ? Math.min(
                1 + tokensPerNano * BURST_NANOS, tokens + (nowNanos - refillNanos) * tokensPerNano)
            : 0;
    term = leaseTerm;
    refillNanos = nowNanos;
    return true;
  }

  /** Shares up to {@code maxPermitCount} permits equally. A node that gets none stays in front. */
  private void issuePermits(Map<Integer, WaitingDemand> demands, long maxPermitCount) {
    long remainingCount = maxPermitCount;
    var iterator = demands.entrySet().iterator();
    while (remainingCount > 0 && iterator.hasNext()) {
      Map.Entry<Integer, WaitingDemand> entry = iterator.next();
      PermitMessage.Demand demand = entry.getValue().demand();
      int permitCount =
          (int) Math.min(demand.permitCount(), Math.ceilDiv(remainingCount, demands.size()));
      network.sendMessage(
          entry.getKey(),
          new PermitMessage.Grant(service, demand.isBacklog(), permitCount, demand.timestamp()));
      iterator.remove();
      remainingCount -= permitCount;
      tokens -= permitCount;
    }
  }
}
