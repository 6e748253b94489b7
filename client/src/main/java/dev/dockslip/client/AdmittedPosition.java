package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.concurrent.TimeUnit;

/**
 * The position up to which no input of one producer will still run on one partition. It can be
 * ahead of the answers, if a batch is slow or its resend is refused, and no timer must wait for
 * those inputs.
 */
final class AdmittedPosition {
  /** Credit keeps the leader's queue far shorter, so a younger batch is about to be answered. */
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Router router;
  private final Route route;
  private final String producerName;
  private long position;

  /** The answered position at the previous call of {@link #queryIfDue}. */
  private long answeredPosition = -1;

  private long nextQueryNanos;

  AdmittedPosition(Router router, Route route, String producerName, long position) {
    this.router = router;
    this.route = route;
    this.producerName = producerName;
    this.position = position;
  }

  long getPosition() {
    return position;
  }

  void raisePosition(long newPosition) {
    position = Math.max(position, newPosition);
  }

  /** Asks the leader if the oldest batch stays unanswered. Called while timers wait. */
  void queryIfDue(InputLedger ledger) {
    long nowNanos = router.getLoop().getNanoTime();
    if (ledger.getAnsweredPosition() != answeredPosition) {
      answeredPosition = ledger.getAnsweredPosition();
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
    } else if (nowNanos - nextQueryNanos >= 0
        && position < ledger.getLastBatchedPosition()
        && route.isConnected()
        && router.getPlacement().formatVersion() >= Request.GetLastPosition.MIN_FORMAT_VERSION) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      route.send(
          new Request.GetLastPosition(route.getPartition(), producerName, answeredPosition),
          response -> {
            if (response instanceof Response.Positions answer) {
              answer.positions().forEach(this::raisePosition);
            }
          });
    }
  }
}
