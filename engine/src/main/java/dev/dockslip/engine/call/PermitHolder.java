package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.PermitMessage;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's permits from a {@link PermitIssuer}, for the calls of one priority. */
final class PermitHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(PermitHolder.class);
  private static final int NO_ISSUER = 0;
  private static final int LATE_GRANTS_BEFORE_WARNING = 100;

  /** The issuer's bucket overflows unless demands arrive more often than it fills. */
  private static final long PIPELINE_INTERVAL_NANOS = PermitIssuer.BURST_NANOS / 4;

  /** Validities are multiples of this, which bounds the number that the issuer keeps. */
  private static final long VALIDITY_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record OpenDemand(long nanos, long validityNanos) {}

  private final String service;
  private double ratePerSecond;
  private final boolean isBacklog;
  private final PermitNetwork network;

  /** The demands that a grant may still answer, oldest first. */
  private final ArrayDeque<OpenDemand> openDemands = new ArrayDeque<>();

  /** The time that a grant needs to arrive, with a margin. It is 0 until grants are late. */
  private long neededValidityNanos;

  /** When the first of the consecutive late grants arrived. */
  private long firstLateGrantNanos;

  private @Nullable Long extendedDemandNanos;
  private int silenceCount;

  private int issuerId = NO_ISSUER;
  private boolean isDemandOpen;
  private long demandNanos;
  private int permitCount;
  private long expiryNanos;
  private long lateGrantCount;

  PermitHolder(Application.ServiceBinding service, boolean isBacklog, PermitNetwork network) {
    this.service = service.name();
    this.ratePerSecond = service.policy().maxRatePerSecond();
    this.isBacklog = isBacklog;
    this.network = network;
  }

  void setRate(double newRatePerSecond) {
    ratePerSecond = newRatePerSecond;
    permitCount = 0;
  }

  /** Returns whether an attempt may start. Without a rate limit, it always may. */
  boolean hasPermit(long nowNanos) {
    return Double.isInfinite(ratePerSecond) || (permitCount > 0 && nowNanos - expiryNanos < 0);
  }

  /** Returns whether a permit with a longer validity can still count against the limit. */
  boolean hasExtendedPermits(long nowNanos) {
    return extendedDemandNanos != null
        && nowNanos - extendedDemandNanos < RateShares.SETTLING_NANOS;
  }

  void usePermit() {
    permitCount = Math.max(0, permitCount - 1);
  }

  /** Asks for {@code count} permits, unless the recent demands can yield as many. */
  void requestPermits(int count, long nowNanos) {
    while (!openDemands.isEmpty()
        && nowNanos - openDemands.element().nanos() >= openDemands.element().validityNanos()) {
      openDemands.remove();
    }
    if (isDemandOpen && nowNanos - demandNanos < PermitIssuer.DEMAND_INTERVAL_NANOS) {
      if (issuerId != NO_ISSUER && needsFurtherDemand(count, nowNanos)) {
        sendDemand(List.of(issuerId), count, nowNanos);
      }
      return;
    }
    List<Integer> nodeIds =
        isDemandOpen || issuerId == NO_ISSUER ? listPossibleIssuers() : List.of(issuerId);
    isDemandOpen = true;
    demandNanos = nowNanos;
    sendDemand(nodeIds, count, nowNanos);
  }

  /**
   * Silence may mean that another replica has taken over, or that the nodes issue their own {@link
   * RateShares}. This node may have none, so it asks one more member each time.
   */
  private List<Integer> listPossibleIssuers() {
    Set<Integer> nodeIds = new LinkedHashSet<>(network.listIssuerCandidates(service));
    List<Integer> memberIds = network.listMemberIds();
    if (!memberIds.isEmpty()) {
      nodeIds.add(memberIds.get(Math.floorMod(silenceCount++, memberIds.size())));
    }
    if (issuerId != NO_ISSUER) {
      nodeIds.add(issuerId);
    }
    return List.copyOf(nodeIds);
  }

  /** Returns how long the permits of a new demand are valid. */
  long getValidityNanos() {
    return Math.clamp(
        Math.ceilDiv(neededValidityNanos, VALIDITY_STEP_NANOS) * VALIDITY_STEP_NANOS,
        PermitIssuer.VALIDITY_NANOS,
        PermitIssuer.MAX_VALIDITY_NANOS);
  }

  /** A grant has at most one bucket of permits, so a long round trip needs several in transit. */
  private boolean needsFurtherDemand(int count, long nowNanos) {
    double permitsPerDemand = Math.max(1, ratePerSecond * PIPELINE_INTERVAL_NANOS / 1e9);
    return openDemands.isEmpty()
        || (nowNanos - openDemands.getLast().nanos() >= PIPELINE_INTERVAL_NANOS
            && count > openDemands.size() * permitsPerDemand);
  }

  private void sendDemand(List<Integer> nodeIds, int count, long nowNanos) {
    long validityNanos = getValidityNanos();
    openDemands.add(new OpenDemand(nowNanos, validityNanos));
    if (validityNanos > PermitIssuer.VALIDITY_NANOS) {
      extendedDemandNanos = nowNanos;
    }
    var demand = new PermitMessage.Demand(service, ratePerSecond, isBacklog, count, nowNanos);
    for (int nodeId : nodeIds) {
      network.sendMessage(
          nodeId,
          validityNanos == PermitIssuer.VALIDITY_NANOS
              ? demand
              : new PermitMessage.ExtendedDemand(demand, validityNanos));
    }
  }

  /** Replaces the permits held. */
  void acceptGrant(int senderId, PermitMessage.Grant grant, long nowNanos) {
    long ageNanos = nowNanos - grant.timestamp();
    long validityNanos =
        openDemands.stream()
            .filter(demand -> demand.nanos() == grant.timestamp())
            .mapToLong(OpenDemand::validityNanos)
            .min()
            .orElse(PermitIssuer.VALIDITY_NANOS);
    long marginNanos = ageNanos / 4;
    if (ageNanos >= 0 && ageNanos < validityNanos) {
      issuerId = senderId;
      isDemandOpen = false;
      openDemands.removeIf(demand -> demand.nanos() - grant.timestamp() <= 0);
      permitCount = grant.permitCount();
      expiryNanos = grant.timestamp() + validityNanos;
      lateGrantCount = 0;
      neededValidityNanos -= Math.max(0, neededValidityNanos - ageNanos - marginNanos) / 16;
      return;
    }
    if (lateGrantCount == 0) {
      firstLateGrantNanos = nowNanos;
    } else if (grant.timestamp() - firstLateGrantNanos >= 0 && network.supportsLoans()) {
      // An extended demand lowers the whole cluster's rate, so one stall does not cause it.
      neededValidityNanos = Math.min(PermitIssuer.MAX_VALIDITY_NANOS, ageNanos + marginNanos);
    }
    if (++lateGrantCount == LATE_GRANTS_BEFORE_WARNING) {
      LOGGER.warn(
          "The calls to service '{}' wait, because its permits from node {} expire in transit: the last took {} ms",
          service,
          senderId,
          TimeUnit.NANOSECONDS.toMillis(ageNanos));
    }
  }
}
