package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.BacklogParts;
import dev.dockslip.engine.journal.BacklogSamples;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.PartitionShortage;
import dev.dockslip.engine.limit.PartitionShortage.Restriction;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.message.ErrorCode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides whether a partition takes external input, and names what fills it. The backlog never
 * refuses messages, so partitions that message each other cannot deadlock.
 */
final class PartitionQuota {
  /**
   * One key's emits, messages, calls and dead letters take this fraction of the others' quota at
   * most.
   */
  private static final int KEY_SHARE_DIVISOR = 4;

  private static final int SAMPLES_PER_QUOTA = 256;
  private static final int MIN_SAMPLE_INTERVAL_BYTES = 4 << 10;

  private final LeaderContext context;
  private final BacklogSamples samples;
  private final InboxQuota inboxQuota;
  private final Streams streams;

  PartitionQuota(LeaderContext context, InboxQuota inboxQuota, Streams streams) {
    this.context = context;
    this.inboxQuota = inboxQuota;
    this.streams = streams;
    samples = context.journal().getBacklogSamples();
    long intervalBytes =
        Math.max(
            MIN_SAMPLE_INTERVAL_BYTES, context.settings().maxBacklogBytes() / SAMPLES_PER_QUOTA);
    samples.startSampling(
        () ->
            context.host().getPlacement().formatVersion() >= FormatVersions.BACKLOG_SAMPLES
                ? intervalBytes
                : 0);
  }

  void checkCapacity() {
    checkCapacity(/* isRepeat= */ () -> false, /* addsKey= */ () -> true, List.of());
  }

  /** A repeated input adds nothing to the backlog, but still needs memory and disk space. */
  void checkCapacity(BooleanSupplier isRepeat, BooleanSupplier addsKey, List<KeyId> keyIds) {
    context.checkUnsentResponses(/* isRead= */ false);
    long backlogBytes = context.journal().getHeader().backlogBytes;
    if (backlogBytes >= context.settings().maxBacklogBytes()
        && !isRepeat.getAsBoolean()
        && !isFilledByOtherKeys(keyIds)) {
      throw createRefusal(
          "holds a backlog of %d bytes, and its quota is %d"
              .formatted(backlogBytes, context.settings().maxBacklogBytes()));
    }
    PartitionShortage shortage = context.host().getShortage();
    if (shortage != null
        && (shortage.restriction() != Restriction.NEW_KEYS
            || (addsKey.getAsBoolean() && !isRepeat.getAsBoolean()))) {
      throw createRefusal(shortage.description());
    }
  }

  /** Refuses messages while no handler runs. Their sender keeps them, and tries again. */
  void checkMessageCapacity() {
    if (areHandlersStopped()) {
      checkCapacity();
    }
  }

  boolean areHandlersStopped() {
    PartitionShortage shortage = context.host().getShortage();
    return shortage != null && shortage.stopsHandlers();
  }

  /** Returns whether the quota is reached only by what other keys hold beyond their shares. */
  private boolean isFilledByOtherKeys(List<KeyId> keyIds) {
    long maxBytes = context.settings().maxBacklogBytes();
    long shareBytes = Math.max(MIN_SAMPLE_INTERVAL_BYTES, maxBytes / KEY_SHARE_DIVISOR);
    long excessBytes =
        samples.listEstimates().stream()
            .mapToLong(byteCount -> Math.max(0, byteCount - shareBytes))
            .sum();
    return !keyIds.isEmpty()
        && context.journal().getHeader().backlogBytes - excessBytes < maxBytes
        && keyIds.stream().allMatch(keyId -> samples.estimateBytes(keyId) < shareBytes);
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
