package dev.dockslip.engine.call;

import dev.dockslip.protocol.message.PermitMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The cluster's one token bucket for a service. It turns tokens into permits for the nodes that
 * have calls waiting, so the whole rate goes to wherever the calls are.
 *
 * <p>It issues only under a partition's lease, and starts each term empty, so two issuers never
 * spend the same time. The attempts of any second use the tokens of that second, of the {@link
 * #VALIDITY_NANOS} before it and of one full bucket; the refill rate is lowered by that much. While
 * a permit with a longer validity can fall into such a second, it is lowered further.
 */
final class PermitIssuer {
  /** How long after its demand was sent a permit may be used, unless the demand is extended. */
  static final long VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bounds the round trip. A longer one would prolong each change of the issuer. */
  static final long MAX_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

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

  /** Until when each extended validity lowers the refill rate. */
  private final NavigableMap<Long, Long> endTimesByValidity = new TreeMap<>();

  private final RateShares shares;
  private double ratePerSecond;
  private long epoch;
  private double tokensPerNano;
  private double tokens;
  private long refillNanos;

  /** The permits that the backlog is owed, in units of 1/{@code BACKLOG_TURN_INTERVAL}. */
  private long backlogCredit;

  /** {@code ratePerSecond} holds until a demand names another. */
  PermitIssuer(String service, double ratePerSecond, PermitNetwork network, long nowNanos) {
    this.ratePerSecond = ratePerSecond;
    shares = new RateShares(service, network, nowNanos);
    this.service = service;
    this.network = network;
  }

  void handleLoanRequest(
      int issuerId, PermitMessage.LoanRequest request, boolean hasExtendedPermits, long nowNanos) {
    shares.lendShares(issuerId, request, hasExtendedPermits, nowNanos);
  }

  void acceptLoan(int lenderId, PermitMessage.Loan loan, long nowNanos) {
    shares.acceptLoan(lenderId, loan, nowNanos);
    refillTokens(nowNanos);
  }

  void handleExtendedDemand(int nodeId, PermitMessage.ExtendedDemand extended, long nowNanos) {
    long validityNanos = extended.validityNanos();
    endTimesByValidity.put(validityNanos, nowNanos + validityNanos + WINDOW_NANOS);
    handleDemand(nodeId, extended.demand(), nowNanos);
  }

  /** Answers a live demand at once if it competes with no other, and queues any other. */
  void handleDemand(int nodeId, PermitMessage.Demand demand, long nowNanos) {
    ratePerSecond = demand.ratePerSecond();
    if (!refillTokens(nowNanos)) {
      return;
    }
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
    if (!refillTokens(nowNanos) || tokens < 1) {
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
    boolean mayIssue = shares.refreshShares(nowNanos);
    if (shares.getEpoch() != epoch) {
      epoch = shares.getEpoch();
      tokens = 0;
      tokensPerNano = 0;
    }
    if (!mayIssue) {
      return false;
    }
    tokens += (nowNanos - refillNanos) * tokensPerNano;
    refillNanos = nowNanos;
    endTimesByValidity.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    long validityNanos =
        endTimesByValidity.isEmpty() ? VALIDITY_NANOS : endTimesByValidity.lastKey();
    tokensPerNano =
        shares.computeUsableRate(ratePerSecond) / (WINDOW_NANOS + validityNanos + BURST_NANOS);
    tokens = Math.min(tokens, tokensPerNano > 0 ? 1 + tokensPerNano * BURST_NANOS : 0);
    tokens -= shares.takeRoundingDebt(ratePerSecond);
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
