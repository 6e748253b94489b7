package dev.dockslip.engine.message;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionRows;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An <em>orphan</em> is a message that this partition has admitted, and whose sending a recovery of
 * its sender has lost. That invocation may run again. So this class logs the {@link MessageOrigins}
 * of all messages, looks up those of the orphans after such a recovery, and drops one later message
 * with each. See journal/messages-after-recovery.md.
 */
public final class OrphanMessages {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** An upper bound on the encoding of an {@link OriginList}'s row, apart from its items. */
  private static final int LIST_OVERHEAD_BYTES = 48;

  /** The search for one outbox's orphans. It has no scan until the sender has answered. */
  private static final class Search {
    final int senderRecoveryId;

    /** The later positions are covered by the search for an earlier recovery. */
    final long lastPosition;

    @Nullable OrphanScan scan;

    Search(int senderRecoveryId, long lastPosition) {
      this.senderRecoveryId = senderRecoveryId;
      this.lastPosition = lastPosition;
    }
  }

  /**
   * A {@link Table#ORPHAN_SEARCH} row.
   *
   * @param restoreId that of a restore which has requested another search, or 0
   */
  private record SearchRow(int senderRecoveryId, long lastSentPosition, int restoreId) {
    static SearchRow decode(byte @Nullable [] value) {
      if (value == null) {
        return new SearchRow(0, Long.MAX_VALUE, 0);
      }
      ByteReader reader = new ByteReader(value);
      return new SearchRow(
          reader.readVarintAsInt(),
          reader.readVarint(),
          reader.hasRemaining() ? reader.readVarintAsInt() : 0);
    }

    byte[] encode() {
      ByteWriter writer =
          new ByteWriter().writeVarint(senderRecoveryId).writeVarint(lastSentPosition);
      return (restoreId == 0 ? writer : writer.writeVarint(restoreId)).toByteArray();
    }
  }

  private final LeaderContext context;
  private final Journal journal;
  private final ByteWriter scratch = new ByteWriter();

  /** By outbox, the messages of the open entry. */
  private final Map<Long, List<OriginList.Item>> openItems = new TreeMap<>();

  /** By outbox, the {@link OriginList#estimatedIndex} of its row. */
  private final Map<Long, Long> listIndexes = new HashMap<>();

  private final Map<Long, Search> searchesByOutboxId = new TreeMap<>();
  private boolean mayHaveOrphans;
  private long placementVersion = -1;
  private long nextQueryNanos;

  public OrphanMessages(LeaderContext context) {
    this.context = context;
    journal = context.journal();
    nextQueryNanos = context.host().getNanoTime();
    byte[] prefix = Table.ORPHAN_MESSAGE.getPrefix();
    journal.scan(
        prefix,
        prefix,
        (_, _) -> {
          mayHaveOrphans = true;
          return false;
        });
  }

  /**
   * Makes the leader of restored rows search for the orphans after {@code lastSentPosition}, unless
   * they are stored. Its placement lacks the recoveries before {@code restoreId}.
   */
  public static void requestSearch(
      RowCache cache, long outboxId, long lastSentPosition, int restoreId) {
    PartitionRows rows = new PartitionRows(cache);
    SearchRow row = SearchRow.decode(rows.get(createSearchKey(outboxId)));
    if (lastSentPosition < row.lastSentPosition()
        && rows.get(OriginList.createRowKey(outboxId)) != null) {
      rows.put(
          createSearchKey(outboxId),
          new SearchRow(row.senderRecoveryId(), row.lastSentPosition(), restoreId).encode());
    }
  }

  /** Refuses the messages of {@code outboxId} while they could repeat an unknown orphan. */
  public void checkOutbox(long outboxId) {
    if (Outbox.getRecoveryId(outboxId) == 0) {
      return;
    }
    updateSearches();
    for (long searchedId : searchesByOutboxId.keySet()) {
      int senderId = Outbox.getPartition(searchedId);
      if (RecoveredSenders.streamLineage(context, Outbox.getPartition(outboxId))
          .anyMatch(partition -> partition.id() == senderId)) {
        throw new RequestException(
            ErrorCode.OVERLOADED,
            "partition %d is looking up the messages that the recovery of partition %d may repeat"
                .formatted(context.partition(), senderId));
      }
    }
  }

  /** Logs a new message, and returns whether it repeats an orphan and must not be applied. */
  public boolean admitMessage(long outboxId, long position, long origin) {
    List<OriginList.Item> items = openItems.computeIfAbsent(outboxId, _ -> new ArrayList<>());
    journal.reserveBytes(OriginList.MAX_ITEM_BYTES + (items.isEmpty() ? LIST_OVERHEAD_BYTES : 0));
    long hash = MessageOrigins.getHash(origin);
    items.add(new OriginList.Item(position, hash));
    if (!mayHaveOrphans || journal.get(createOrphanKey(hash)) == null) {
      return false;
    }
    journal.delete(createOrphanKey(hash));
    return (origin & MessageOrigins.NEW_FLAG) == 0;
  }

  /** Writes the origins into the open entry. */
  public void flush() {
    if (openItems.isEmpty()) {
      return;
    }
    long index = journal.estimateOpenIndex();
    openItems.forEach(
        (outboxId, items) -> {
          byte[] rowKey = OriginList.createRowKey(outboxId);
          Long previousIndex = listIndexes.put(outboxId, index);
          OriginList list =
              new OriginList(
                  index, previousIndex == null ? readListIndex(rowKey) : previousIndex, items);
          journal.put(rowKey, list.writeTo(scratch.clear()));
        });
    openItems.clear();
  }

  /** Asks the recovered senders how far they have sent, and continues the scans. */
  public void tick(long nowNanos) {
    updateSearches();
    if (searchesByOutboxId.isEmpty()) {
      return;
    }
    searchesByOutboxId.values().forEach(OrphanMessages::continueScan);
    if (nowNanos - nextQueryNanos >= 0) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      Placement placement = context.host().getPlacement();
      searchesByOutboxId.keySet().stream()
          .map(Outbox::getPartition)
          .distinct()
          .map(placement::findPartitionById)
          .filter(sender -> sender != null)
          .forEach(sender -> RecoveredSenders.sendQuery(context, requireNonNull(sender)));
    }
  }

  /** Takes the answer to any earlier query of {@link RecoveredSenders#sendQuery}. */
  public void handleReport(OutboxRoute route, Response.PartitionLoss report) {
    Placement placement = context.placement();
    int targetId = placement.getFoundingAncestor(placement.getGroup(context.partition())).id();
    searchesByOutboxId.forEach(
        (outboxId, search) -> {
          if (Outbox.getPartition(outboxId) != Outbox.getPartition(route.outboxId())
              || report.recoveryId() < search.senderRecoveryId) {
            return;
          }
          if (search.scan == null) {
            long lastSentPosition =
                report.sent().stream()
                    .filter(flow -> flow.partition() == targetId)
                    .filter(flow -> flow.recoveryId() == Outbox.getRecoveryId(outboxId))
                    .mapToLong(Response.MessageFlow::lastSequence)
                    .findAny()
                    .orElse(0);
            search.scan = new OrphanScan(context, outboxId, lastSentPosition, search.lastPosition);
          }
          search.scan.setLossAccepted(!report.callsSuspended());
        });
  }

  public boolean hasWork() {
    return !searchesByOutboxId.isEmpty()
        && searchesByOutboxId.values().stream().anyMatch(OrphanMessages::hasResult);
  }

  /** Stores a page of one search's orphans, or its end. Requires {@link #hasWork}. */
  public void runStep() {
    long outboxId =
        searchesByOutboxId.entrySet().stream()
            .filter(search -> hasResult(search.getValue()))
            .findFirst()
            .orElseThrow()
            .getKey();
    Search search = requireNonNull(searchesByOutboxId.get(outboxId));
    OrphanScan scan = requireNonNull(search.scan);
    for (int count = context.limits().pageRowCount();
        count > 0 && !scan.origins.isEmpty();
        count--) {
      journal.put(createOrphanKey(scan.origins.remove()), RowWriter.EMPTY_VALUE);
      mayHaveOrphans = true;
    }
    if (scan.origins.isEmpty() && scan.isDone()) {
      searchesByOutboxId.remove(outboxId);
      journal.put(
          createSearchKey(outboxId),
          new SearchRow(search.senderRecoveryId, scan.lastSentPosition, /* restoreId= */ 0)
              .encode());
    } else {
      continueScan(search);
    }
  }

  private static boolean hasResult(Search search) {
    OrphanScan scan = search.scan;
    return scan != null && !scan.isRunning() && (scan.isDone() || !scan.origins.isEmpty());
  }

  private static void continueScan(Search search) {
    if (search.scan != null && !hasResult(search)) {
      search.scan.startPage(() -> {});
    }
  }

  /** A restore has no source. It calls {@link #requestSearch} for the orphans of its cut. */
  private void updateSearches() {
    Placement placement = context.host().getPlacement();
    if (placement.version() == placementVersion) {
      return;
    }
    placementVersion = placement.version();
    Map<Integer, Integer> recoveryIdsBySender = new HashMap<>();
    for (Placement.Partition sender : placement.partitions()) {
      sender.recoveries().stream()
          .filter(recovery -> recovery.sourceId() != 0 && sender.id() != context.partition())
          .forEach(recovery -> recoveryIdsBySender.merge(sender.id(), recovery.id(), Math::max));
    }
    Map<Long, Integer> restoreIdsByOutboxId = readRequestedSearches(placement);
    searchesByOutboxId
        .keySet()
        .removeIf(
            id ->
                !recoveryIdsBySender.containsKey(Outbox.getPartition(id))
                    && !restoreIdsByOutboxId.containsKey(id));
    if (recoveryIdsBySender.isEmpty() && restoreIdsByOutboxId.isEmpty()) {
      return;
    }
    List<Long> outboxIds = new ArrayList<>();
    byte[] prefix = Table.MESSAGE_ORIGINS.getPrefix();
    journal.scan(prefix, prefix, (key, _) -> outboxIds.add(Table.readFields(key).readLong()));
    for (long outboxId : outboxIds) {
      addSearchIfNeeded(
          outboxId,
          Math.max(
              recoveryIdsBySender.getOrDefault(Outbox.getPartition(outboxId), 0),
              restoreIdsByOutboxId.getOrDefault(outboxId, 0)));
    }
  }

  /**
   * Returns the {@link SearchRow#restoreId} of each outbox that has one, and whose sender exists.
   */
  private Map<Long, Integer> readRequestedSearches(Placement placement) {
    Map<Long, Integer> restoreIds = new HashMap<>();
    if (journal.getHeader().recoveryId != 0) {
      byte[] prefix = Table.ORPHAN_SEARCH.getPrefix();
      journal.scan(
          prefix,
          prefix,
          (key, value) -> {
            long outboxId = Table.readFields(key).readLong();
            int restoreId = SearchRow.decode(value).restoreId();
            if (restoreId != 0
                && placement.findPartitionById(Outbox.getPartition(outboxId)) != null) {
              restoreIds.put(outboxId, restoreId);
            }
            return true;
          });
    }
    return restoreIds;
  }

  private void addSearchIfNeeded(long outboxId, int senderRecoveryId) {
    Search search = searchesByOutboxId.get(outboxId);
    if (senderRecoveryId <= Outbox.getRecoveryId(outboxId)
        || (search != null && search.senderRecoveryId == senderRecoveryId)) {
      return;
    }
    SearchRow finished = SearchRow.decode(journal.get(createSearchKey(outboxId)));
    if (finished.senderRecoveryId() < senderRecoveryId) {
      searchesByOutboxId.put(outboxId, new Search(senderRecoveryId, finished.lastSentPosition()));
    }
  }

  private long readListIndex(byte[] rowKey) {
    byte[] value = journal.get(rowKey);
    return value == null ? 0 : OriginList.decode(value).estimatedIndex();
  }

  private static byte[] createOrphanKey(long origin) {
    return Table.ORPHAN_MESSAGE.startKey().writeLong(origin).toByteArray();
  }

  private static byte[] createSearchKey(long outboxId) {
    return Table.ORPHAN_SEARCH.startKey().writeLong(outboxId).toByteArray();
  }
}
