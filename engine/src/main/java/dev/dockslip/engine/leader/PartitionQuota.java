package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.BacklogParts;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.PartitionShortage;
import dev.dockslip.engine.limit.PartitionShortage.Restriction;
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
  private final LeaderContext context;
  private final InboxQuota inboxQuota;
  private final Streams streams;

  PartitionQuota(LeaderContext context, InboxQuota inboxQuota, Streams streams) {
    this.context = context;
    this.inboxQuota = inboxQuota;
    this.streams = streams;
  }

  void checkCapacity() {
    checkCapacity(/* isRepeat= */ () -> false, /* addsKey= */ () -> true);
  }

  /** A repeated input adds nothing to the backlog, but still needs memory and disk space. */
  void checkCapacity(BooleanSupplier isRepeat, BooleanSupplier addsKey) {
    context.checkUnsentResponses(/* isRead= */ false);
    long backlogBytes = context.journal().getHeader().backlogBytes;
    if (backlogBytes >= context.settings().maxBacklogBytes() && !isRepeat.getAsBoolean()) {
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
