package dev.dockslip.engine.input;

import dev.dockslip.engine.journal.BacklogParts;
import dev.dockslip.engine.journal.BacklogSamples;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.PartitionShortage;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.message.ErrorCode;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a partition takes external input, and names what fills it. The backlog never
 * refuses messages, so partitions that message each other cannot deadlock.
 */
public final class PartitionQuota {
  /** A key is full once its backlog is this many times the unused part of the quota. */
  private static final int FULL_KEY_FACTOR = 3;

  /** No key is blamed for less than this fraction of the quota, which has too few samples. */
  private static final int MIN_FULL_KEY_DIVISOR = 32;

  private static final int SAMPLES_PER_QUOTA = 256;
  private static final int MIN_SAMPLE_INTERVAL_BYTES = 4 << 10;

  private final LeaderContext context;
  private final BacklogSamples samples;
  private final InboxQuota inboxQuota;
  private final Streams streams;
  private final long minFullKeyBytes;

  public PartitionQuota(LeaderContext context, InboxQuota inboxQuota, Streams streams) {
    this.context = context;
    this.inboxQuota = inboxQuota;
    this.streams = streams;
    samples = context.journal().getBacklogSamples();
    long intervalBytes =
        Math.max(
            MIN_SAMPLE_INTERVAL_BYTES, context.settings().maxBacklogBytes() / SAMPLES_PER_QUOTA);
    minFullKeyBytes =
        Math.max(2 * intervalBytes, context.settings().maxBacklogBytes() / MIN_FULL_KEY_DIVISOR);
    samples.startSampling(intervalBytes);
  }

  /** Throws the refusal that new input for some key would get. */
  void checkCapacity() {
    checkCapacity(/* isRepeat= */ () -> false, samples.listOwners());
  }

  /** A repeated input adds nothing to the backlog, but still needs memory and disk space. */
  void checkCapacity(BooleanSupplier isRepeat, Collection<KeyId> keyIds) {
    context.checkUnsentResponses(/* isRead= */ false);
    String condition = describeFullBacklog(keyIds);
    if (condition != null && !isRepeat.getAsBoolean()) {
      throw createRefusal(condition);
    }
    PartitionShortage shortage = context.host().getShortage();
    if (shortage != null) {
      throw createRefusal(shortage.description());
    }
  }

  /** Refuses input that an operator generates, unless half of the quota is left for producers. */
  public void checkBulkCapacity() {
    checkCapacity(/* isRepeat= */ () -> false, List.of());
    if (context.journal().getHeader().backlogBytes > context.settings().maxBacklogBytes() / 2) {
      throw createRefusal(describeBacklog() + ", of which a broadcast may use half");
    }
  }

  /** Refuses messages while no handler runs. Their sender keeps them, and tries again. */
  void checkMessageCapacity() {
    if (areHandlersStopped()) {
      checkCapacity(/* isRepeat= */ () -> false, List.of());
    }
  }

  public boolean areHandlersStopped() {
    PartitionShortage shortage = context.host().getShortage();
    return shortage != null && shortage.stopsHandlers();
  }

  /** Returns why the backlog has no room for input to all of {@code keyIds}, or null if it has. */
  private @Nullable String describeFullBacklog(Collection<KeyId> keyIds) {
    long backlogBytes = context.journal().getHeader().backlogBytes;
    long maxBytes = context.settings().maxBacklogBytes();
    if (backlogBytes >= maxBytes) {
      return describeBacklog();
    }
    long freeBytes = maxBytes - backlogBytes;
    if (backlogBytes / FULL_KEY_FACTOR < freeBytes) {
      return null;
    }
    for (KeyId keyId : keyIds) {
      long keyBytes = samples.estimateBytes(keyId);
      if (keyBytes >= Math.max(minFullKeyBytes, FULL_KEY_FACTOR * freeBytes)) {
        return "%s; the rest is reserved for other keys than %s, which has about %d bytes of emits, messages, open calls and dead letters"
            .formatted(describeBacklog(), keyId, keyBytes);
      }
    }
    return null;
  }

  private String describeBacklog() {
    return "holds a backlog of %d bytes, and its quota is %d"
        .formatted(
            context.journal().getHeader().backlogBytes, context.settings().maxBacklogBytes());
  }

  private RequestException createRefusal(String condition) {
    return new RequestException(
        ErrorCode.OVERLOADED,
        "partition %d %s; %s".formatted(context.partition(), condition, describeLargestPart()));
  }

  private String describeLargestPart() {
    BacklogParts parts = context.journal().getHeader().backlogParts;
    Table table =
        Collections.max(List.of(Table.values()), Comparator.comparingLong(parts::getBytes));
    if (parts.getBytes(table) == 0) {
      return streams.describeLargestLag();
    }
    String description =
        switch (table) {
          case INBOX -> "inboxes: " + inboxQuota.describeLargestInbox();
          case STREAM_BLOCK -> "emits and messages: " + streams.describeLargestLag();
          case DEAD_LETTER -> "dead letters";
          case OPEN_INVOCATION -> "the invocations of keys that are paused or wait for a call";
          default -> "open calls";
        };
    return "with %d bytes, the backlog's largest part is %s"
        .formatted(parts.getBytes(table), description);
  }
}
