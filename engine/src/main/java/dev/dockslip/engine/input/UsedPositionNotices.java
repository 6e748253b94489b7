package dev.dockslip.engine.input;

import dev.dockslip.engine.input.InputAdmission.QueuedRequest;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A client reports an input until its whole batch is answered, so timers would wait for inputs that
 * have run. This tells it how far a slow batch has come.
 */
final class UsedPositionNotices {
  /** Credit keeps the queue far shorter, so a younger batch is about to be answered. */
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private UsedPositionNotices() {}

  /** Notifies each producer of {@code session} whose first queued batch has a used position. */
  static void sendNotices(
      LeaderContext context,
      ProducerTable producers,
      Collection<QueuedRequest> queue,
      Session session) {
    long nowNanos = context.host().getNanoTime();
    Set<String> producerNames = new HashSet<>();
    for (QueuedRequest queued : queue) {
      if (queued.caller().session().equals(session)
          && nowNanos - queued.arrivalNanos() >= MIN_WAIT_NANOS
          && queued.request() instanceof Request.Produce batch
          && !batch.inputs().isEmpty()
          && producerNames.add(batch.producer())) {
        ProducerRow producer =
            producers.getProducer(ProducerRow.createId(batch.producer(), session));
        // A refused input must keep the watermark behind until its caller has learned of it.
        if (producer.lastPosition >= batch.inputs().getFirst().position()
            && producer.lastRefusedPosition <= batch.answeredPosition()) {
          context.respondAfterCommit(
              new Caller(session, Frame.NOTIFICATION_ID),
              Response.InputsCompleted.forUsedPosition(
                  context.partition(), batch.producer(), producer.lastPosition));
        }
      }
    }
  }
}
