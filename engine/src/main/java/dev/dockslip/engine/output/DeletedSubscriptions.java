package dev.dockslip.engine.output;

import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Remembers recent deletions, so that a delayed HTTP claim cannot create its subscription again.
 * One row has the hash of each output and name with the time of its deletion, oldest first.
 */
final class DeletedSubscriptions {
  private static final int FORMAT_VERSION = 5;

  /** Outlasts a proxy's timeouts and TCP's retransmissions. */
  private static final Duration RETENTION = Duration.ofHours(1);

  private static final int MAX_DELETION_COUNT = 4096;

  private final LeaderContext context;

  DeletedSubscriptions(LeaderContext context) {
    this.context = context;
  }

  void recordDeletion(Request.ToSubscription request) {
    if (context.host().getPlacement().formatVersion() < FORMAT_VERSION) {
      return;
    }
    SequencedMap<Long, Long> timesByHash = readRecentDeletions();
    timesByHash.putLast(computeHash(request), context.clock().getTime());
    if (timesByHash.size() > MAX_DELETION_COUNT) {
      timesByHash.pollFirstEntry();
    }
    ByteWriter row = new ByteWriter();
    for (Map.Entry<Long, Long> deletion : timesByHash.entrySet()) {
      row.writeLong(deletion.getKey()).writeVarint(deletion.getValue());
    }
    context.journal().put(Table.DELETED_SUBSCRIPTIONS.getPrefix(), row.toByteArray());
  }

  /** Returns 0 unless the subscription was deleted recently. */
  long getDeletionTime(Request.ToSubscription request) {
    return readRecentDeletions().getOrDefault(computeHash(request), 0L);
  }

  private SequencedMap<Long, Long> readRecentDeletions() {
    SequencedMap<Long, Long> timesByHash = new LinkedHashMap<>();
    byte[] row = context.journal().get(Table.DELETED_SUBSCRIPTIONS.getPrefix());
    if (row != null) {
      for (ByteReader reader = new ByteReader(row); reader.hasRemaining(); ) {
        timesByHash.put(reader.readLong(), reader.readVarint());
      }
    }
    long minTime = context.clock().getTime() - RETENTION.toMillis();
    timesByHash.values().removeIf(time -> time < minTime);
    return timesByHash;
  }

  private static long computeHash(Request.ToSubscription request) {
    return Placement.hashKey(request.output() + "/" + request.subscription());
  }
}
