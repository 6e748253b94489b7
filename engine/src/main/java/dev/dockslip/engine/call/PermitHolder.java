package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.PermitMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's permits from a {@link PermitIssuer}, for the calls of one priority. */
final class PermitHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(PermitHolder.class);
  private static final int NO_ISSUER = 0;
  private static final int LATE_GRANTS_BEFORE_WARNING = 100;

  /** The issuer's bucket overflows unless demands arrive more often than it fills. */
  private static final long PIPELINE_INTERVAL_NANOS = PermitIssuer.BURST_NANOS / 4;

  private final String service;
  private double ratePerSecond;
  private final boolean isBacklog;
  private final PermitNetwork network;

  /** The times of the demands that a grant may still answer, oldest first. */
  private final ArrayDeque<Long> openDemandTimes = new ArrayDeque<>();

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

  void usePermit() {
    permitCount = Math.max(0, permitCount - 1);
  }

  /** Asks for {@code count} permits, unless the recent demands can yield as many. */
  void requestPermits(int count, long nowNanos) {
    while (!openDemandTimes.isEmpty()
        && nowNanos - openDemandTimes.element() >= PermitIssuer.VALIDITY_NANOS) {
      openDemandTimes.remove();
    }
    if (isDemandOpen && nowNanos - demandNanos < PermitIssuer.DEMAND_INTERVAL_NANOS) {
      if (issuerId != NO_ISSUER && needsFurtherDemand(count, nowNanos)) {
        sendDemand(List.of(issuerId), count, nowNanos);
      }
      return;
    }
    // Silence may mean that another replica has taken over.
    List<Integer> nodeIds =
        isDemandOpen || issuerId == NO_ISSUER
            ? network.listIssuerCandidates(service)
            : List.of(issuerId);
    isDemandOpen = true;
    demandNanos = nowNanos;
    sendDemand(nodeIds, count, nowNanos);
  }

  /** A grant has at most one bucket of permits, so a long round trip needs several in transit. */
  private boolean needsFurtherDemand(int count, long nowNanos) {
    double permitsPerDemand = Math.max(1, ratePerSecond * PIPELINE_INTERVAL_NANOS / 1e9);
    return openDemandTimes.isEmpty()
        || (nowNanos - openDemandTimes.getLast() >= PIPELINE_INTERVAL_NANOS
            && count > openDemandTimes.size() * permitsPerDemand);
  }

  private void sendDemand(List<Integer> nodeIds, int count, long nowNanos) {
    openDemandTimes.add(nowNanos);
    for (int nodeId : nodeIds) {
      network.sendMessage(
          nodeId, new PermitMessage.Demand(service, ratePerSecond, isBacklog, count, nowNanos));
    }
  }

  /** Replaces the permits held. */
  void acceptGrant(int senderId, PermitMessage.Grant grant, long nowNanos) {
    long ageNanos = nowNanos - grant.timestamp();
    if (ageNanos >= 0 && ageNanos < PermitIssuer.VALIDITY_NANOS) {
      issuerId = senderId;
      isDemandOpen = false;
      openDemandTimes.removeIf(time -> time - grant.timestamp() <= 0);
      permitCount = grant.permitCount();
      expiryNanos = grant.timestamp() + PermitIssuer.VALIDITY_NANOS;
      lateGrantCount = 0;
    } else if (++lateGrantCount == LATE_GRANTS_BEFORE_WARNING) {
      LOGGER.warn(
          "The calls to service '{}' wait, because its permits from node {} expire in transit: the last took {} ms",
          service,
          senderId,
          TimeUnit.NANOSECONDS.toMillis(ageNanos));
    }
  }
}
