package dev.dockslip.engine.message;

import dev.dockslip.engine.input.InboxQuota;
import dev.dockslip.engine.input.ProducerRow;
import dev.dockslip.engine.invocation.Effects;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyLogging;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Emit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts an invocation's messages into the outboxes. Messages cannot be refused, so their sender is
 * controlled instead. A key that sends faster than an outbox delivers is throttled, which keeps the
 * queue short for other keys. A key in a growing message loop is paused.
 */
public final class MessageSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageSender.class);

  /** The delay of a key's next invocation, per multiple of its limit of undelivered bytes. */
  private static final long THROTTLE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MAX_THROTTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A full inbox may grow by this fraction of the backlog quota before a loop is suspected. */
  private static final int GROWTH_QUOTA_DIVISOR = 16;

  private final LeaderContext context;
  private final Streams streams;
  private final RunnableKeys runQueue;
  private final InboxQuota inboxQuota;
  private final MessageOrigins origins = new MessageOrigins();

  /** For each key that forwards messages from a full inbox, the inbox's lowest size since. */
  private final Map<KeyId, Long> minInboxBytesByKey = new HashMap<>();

  public MessageSender(
      LeaderContext context, Streams streams, RunnableKeys runQueue, InboxQuota inboxQuota) {
    this.context = context;
    this.streams = streams;
    this.runQueue = runQueue;
    this.inboxQuota = inboxQuota;
  }

  /** The caller must save {@code row} afterwards. */
  public void sendMessages(
      KeyRow row,
      Invocation invocation,
      List<Effects.KeyMessage> messages,
      @Nullable TraceContext traceContext) {
    if (messages.isEmpty()) {
      return;
    }
    long limitMultiple = 0;
    long[] messageOrigins =
        context.host().getPlacement().formatVersion() >= MessageOrigins.FORMAT_VERSION
            ? origins.computeOrigins(context.journal(), row.id, invocation, messages)
            : new long[messages.size()];
    for (int index = 0; index < messages.size(); index++) {
      Effects.KeyMessage message = messages.get(index);
      Outbox outbox =
          streams.getOutbox(context.placement().findFoundingPartition(message.key()).id());
      Emit emit =
          new Emit(
              message.keyType(),
              message.key(),
              invocation.id(),
              message.payload(),
              traceContext,
              /* isLegacy= */ false,
              messageOrigins[index]);
      limitMultiple = Math.max(limitMultiple, outbox.appendMessage(row.id, emit));
    }
    if (limitMultiple > 0) {
      long delayNanos = Math.min(MAX_THROTTLE_NANOS, limitMultiple * THROTTLE_STEP_NANOS);
      runQueue.startBackoff(row.id, context.clock().getNanoTime() + delayNanos);
    }
    if (!inboxQuota.isFull(row)) {
      minInboxBytesByKey.remove(row.id);
    } else if (invocation.trigger() instanceof Trigger.Event event
        && ProducerRow.isOutbox(event.producerId())
        && row.inboxBytes - minInboxBytesByKey.merge(row.id, row.inboxBytes, Math::min)
            > getMaxGrowthBytes()) {
      pauseKey(row);
    }
  }

  private long getMaxGrowthBytes() {
    return Math.max(
        Limits.MAX_PAYLOAD_BYTES, context.settings().maxBacklogBytes() / GROWTH_QUOTA_DIVISOR);
  }

  private void pauseKey(KeyRow row) {
    KeyId keyId = row.id;
    String error =
        "suspected message loop: the key answers messages with messages, and its full inbox has grown to %d inputs of %d bytes"
            .formatted(row.getInboxSize(), row.inboxBytes);
    minInboxBytesByKey.remove(keyId);
    row.isPausedUntilCommand = true;
    row.error = error;
    context
        .journal()
        .afterCommit(
            () -> KeyLogging.addKey(LOGGER.atWarn(), keyId).log("Paused key {}: {}", keyId, error));
  }
}
