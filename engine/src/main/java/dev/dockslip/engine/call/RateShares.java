package dev.dockslip.engine.call;

import dev.dockslip.protocol.message.PermitMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which part of a service's rate limit this node may issue. Each founding partition owns a
 * share, which its leader lends to the leader of the issuing partition. A node that gets no more
 * requests for loans issues its own shares. See journal/rate-limit-permits.md.
 *
 * <p>A share is named by its index in {@link PermitNetwork#listSharePartitions}. Share 0 is that of
 * the issuing partition, and is never lent. A node is <em>settled</em> if it has recently neither
 * issued its own shares nor used extended permits. Unless all are, a share rests between two
 * issuers.
 */
final class RateShares {
  /** A permit that was demanded this long ago falls into no window of a second with a new one. */
  static final long SETTLING_NANOS = PermitIssuer.MAX_VALIDITY_NANOS + TimeUnit.SECONDS.toNanos(1);

  private static final long OWN_SHARES_EPOCH = -1;

  /** How long after its request was sent a loan holds. It outlasts the lender's failover. */
  private static final long LOAN_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long RECLAIM_NANOS = LOAN_NANOS + SETTLING_NANOS;
  private static final long REST_NANOS =
      PermitIssuer.MAX_VALIDITY_NANOS - PermitIssuer.VALIDITY_NANOS;
  private static final long RENEWAL_INTERVAL_NANOS = LOAN_NANOS / 5;
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** {@code startNanos} is when this node first saw that it held the lease in {@code term}. */
  private record Lease(long term, long startNanos) {}

  private final String service;
  private final PermitNetwork network;
  private final Map<Integer, Lease> leasesByShare = new HashMap<>();

  /** The times of the requests that each share's loan, and each settled node, last answered. */
  private final Map<Integer, Long> loanTimesByShare = new HashMap<>();

  private final Map<Integer, Long> settledTimesByNode = new HashMap<>();
  private final Map<Integer, Long> restEndTimesByShare = new HashMap<>();

  /** The shares that were usable at the last {@link #refreshShares}. */
  private final BitSet usableShares = new BitSet();

  /** The shares that have become usable after a rest, since {@link #takeRoundingDebt}. */
  private final BitSet restedShares = new BitSet();

  private List<Integer> partitionIds = List.of();
  private long epoch;
  private long termStartNanos;
  private long sentRequestNanos;
  private long receivedRequestNanos;
  private long ownUseNanos;

  RateShares(String service, PermitNetwork network, long nowNanos) {
    this.service = service;
    this.network = network;
    receivedRequestNanos = nowNanos;
    ownUseNanos = nowNanos - SETTLING_NANOS;
  }

  /** Returns a number that changes when a refresh finds that this node issues in a new role. */
  long getEpoch() {
    return epoch;
  }

  /** Returns whether this node may issue any share now. */
  boolean refreshShares(long nowNanos) {
    if (partitionIds.isEmpty()) {
      partitionIds = network.listSharePartitions(service);
      receivedRequestNanos = nowNanos;
    }
    long term = network.getLeaseTerm(service);
    if (term == 0) {
      return refreshOwnShares(nowNanos);
    }
    if (epoch != term) {
      startEpoch(term);
      termStartNanos = nowNanos;
      restEndTimesByShare.put(0, partitionIds.isEmpty() ? nowNanos : nowNanos + REST_NANOS);
      sentRequestNanos = nowNanos - RENEWAL_INTERVAL_NANOS;
    }
    renewLoans(nowNanos);
    if (!restEndTimesByShare.isEmpty()) {
      endRests(nowNanos);
    }
    return usableShares.get(0);
  }

  private void startEpoch(long newEpoch) {
    epoch = newEpoch;
    usableShares.clear();
    restedShares.clear();
    loanTimesByShare.clear();
    settledTimesByNode.clear();
    restEndTimesByShare.clear();
  }

  private boolean refreshOwnShares(long nowNanos) {
    if (nowNanos - receivedRequestNanos < RENEWAL_INTERVAL_NANOS) {
      return false;
    }
    List<Integer> shares = listLeasedShares(RECLAIM_NANOS, nowNanos);
    if (shares.isEmpty() || nowNanos - receivedRequestNanos < RECLAIM_NANOS) {
      return false;
    }
    startEpoch(OWN_SHARES_EPOCH);
    shares.forEach(usableShares::set);
    ownUseNanos = nowNanos;
    return true;
  }

  /** Also drops the loans that could end before the next renewal. */
  private void renewLoans(long nowNanos) {
    boolean isComplete = usableShares.cardinality() == partitionIds.size();
    if (partitionIds.isEmpty()
        || nowNanos - sentRequestNanos
            < (isComplete ? RENEWAL_INTERVAL_NANOS : RETRY_INTERVAL_NANOS)) {
      return;
    }
    sentRequestNanos = nowNanos;
    long oldestNanos = nowNanos + RENEWAL_INTERVAL_NANOS - LOAN_NANOS;
    settledTimesByNode.values().removeIf(nanos -> nanos - oldestNanos < 0);
    loanTimesByShare.forEach(
        (share, nanos) -> {
          if (nanos - oldestNanos < 0) {
            usableShares.clear(share);
            restEndTimesByShare.remove(share);
          }
        });
    for (int nodeId : network.listMemberIds()) {
      network.sendMessage(nodeId, new PermitMessage.LoanRequest(service, nowNanos));
    }
  }

  private void endRests(long nowNanos) {
    boolean areAllSettled = settledTimesByNode.keySet().containsAll(network.listMemberIds());
    restEndTimesByShare.forEach(
        (share, endNanos) -> {
          if (areAllSettled || nowNanos - endNanos >= 0) {
            usableShares.set(share);
            restedShares.set(share, !areAllSettled && share > 0);
          }
        });
    restEndTimesByShare.keySet().removeIf(usableShares::get);
  }

  /** Returns a token for each share that has rested, which its last issuer may have rounded up. */
  int takeRoundingDebt(double ratePerSecond) {
    if (restedShares.isEmpty()) {
      return 0;
    }
    int tokenCount = restedShares.get(0, (int) ratePerSecond).cardinality();
    restedShares.clear();
    return tokenCount;
  }

  void lendShares(
      int issuerId, PermitMessage.LoanRequest request, boolean hasExtendedPermits, long nowNanos) {
    if (partitionIds.isEmpty()) {
      partitionIds = network.listSharePartitions(service);
    }
    receivedRequestNanos = nowNanos;
    boolean isSettled = !hasExtendedPermits && nowNanos - ownUseNanos >= SETTLING_NANOS;
    network.sendMessage(
        issuerId,
        new PermitMessage.Loan(
            service, listLeasedShares(0, nowNanos), isSettled, request.timestamp()));
  }

  void acceptLoan(int lenderId, PermitMessage.Loan loan, long nowNanos) {
    long ageNanos = nowNanos - loan.timestamp();
    if (epoch <= 0
        || loan.timestamp() - termStartNanos < 0
        || ageNanos < 0
        || ageNanos >= RENEWAL_INTERVAL_NANOS) {
      return;
    }
    settledTimesByNode.compute(lenderId, (_, _) -> loan.isSettled() ? loan.timestamp() : null);
    for (int share : loan.shares()) {
      loanTimesByShare.put(share, loan.timestamp());
      if (!usableShares.get(share)) {
        restEndTimesByShare.putIfAbsent(share, nowNanos + REST_NANOS);
      }
    }
  }

  /**
   * Returns the usable part of {@code ratePerSecond}. Shares are whole numbers, because each issuer
   * can round its own up within a second. Share 0 has the fraction.
   */
  double computeUsableRate(double ratePerSecond) {
    int shareCount = partitionIds.size();
    if (shareCount == 0 || usableShares.cardinality() == shareCount) {
      return ratePerSecond;
    }
    long wholeRate = (long) ratePerSecond;
    long rateOfEach = wholeRate / shareCount;
    return (double) rateOfEach * usableShares.cardinality()
        + usableShares.get(0, (int) (wholeRate % shareCount)).cardinality()
        + (usableShares.get(0) ? ratePerSecond - (double) wholeRate : 0);
  }

  /** Returns the shares after 0 whose partitions this node has led for {@code minNanos}. */
  private List<Integer> listLeasedShares(long minNanos, long nowNanos) {
    List<Integer> shares = new ArrayList<>();
    for (int share = 1; share < partitionIds.size(); share++) {
      long term = network.getPartitionLeaseTerm(partitionIds.get(share));
      if (term == 0) {
        continue;
      }
      Lease lease =
          leasesByShare.merge(
              share, new Lease(term, nowNanos), (old, fresh) -> old.term() == term ? old : fresh);
      if (nowNanos - lease.startNanos() >= minNanos) {
        shares.add(share);
      }
    }
    return shares;
  }
}
