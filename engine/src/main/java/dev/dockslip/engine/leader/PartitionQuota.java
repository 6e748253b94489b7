package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.BacklogParts;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.message.ErrorCode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides whether a partition takes external input, and names what fills it. Messages are never
 * refused here, so partitions that message each other cannot deadlock.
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
    checkCapacity(() -> false);
  }

  /** A repeated input adds nothing to the backlog, but still needs memory and disk space. */
  void checkCapacity(BooleanSupplier isRepeat) {
    context.checkUnsentResponses(/* isRead= */ false);
    long backlogBytes = context.journal().getHeader().backlogBytes;
    if (backlogBytes >= context.settings().maxBacklogBytes() && !isRepeat.getAsBoolean()) {
      throw createRefusal(
          "holds a backlog of %d bytes, and its quota is %d"
              .formatted(backlogBytes, context.settings().maxBacklogBytes()));
    }
    String shortage = context.host().getShortageDescription();
    if (shortage != null) {
      throw createRefusal(shortage);
    }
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
