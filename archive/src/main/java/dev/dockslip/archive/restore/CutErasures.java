package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.ErasureLedger;
import dev.dockslip.engine.admin.ErasureRequest;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.journal.KeyId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;

/**
 * Tells which items of a ledger name an erasure that the cut of a plan has already. A later
 * timeline records an erasure once more if it archives the same log entry, as after a recovery, or
 * if it has inherited the unfinished request. The entry behind an item tells both.
 */
final class CutErasures {
  /** What identifies a log entry, and the requests that it finishes. */
  private record FinishingEntry(long term, int payloadHash, List<ErasureRequest> requests) {}

  /** The name of an item, which a copy of its entry has too. */
  private record ItemId(long index, Instant time) {}

  private record History(Set<ItemId> itemIds, Set<ErasureRequest> requests) {}

  private static final int MAX_ITEMS_PER_TASK = 256;

  private final RestorePlan plan;
  private final Archive archive;
  private final Executor readExecutor;

  CutErasures(RestorePlan plan, Archive archive, Executor readExecutor) {
    this.plan = plan;
    this.archive = archive;
    this.readExecutor = readExecutor;
  }

  /** Reads the keys of {@code items}, in their order. */
  Map<ErasureLedger.Item, List<KeyId>> readKeys(
      ArchiveStream stream, List<ErasureLedger.Item> items) throws IOException {
    ErasureLedger ledger = stream.getErasures();
    // An object is so small that a task for each would cost more than its read from a directory.
    int groupSize = Math.clamp(items.size() / ReadAhead.MAX_PENDING_COUNT, 1, MAX_ITEMS_PER_TASK);
    ReadAhead<Map<ErasureLedger.Item, List<KeyId>>> groups =
        new ReadAhead<>(
            Math.ceilDiv(items.size(), groupSize),
            number -> {
              Map<ErasureLedger.Item, List<KeyId>> group = new LinkedHashMap<>();
              for (ErasureLedger.Item item :
                  items.subList(
                      number * groupSize, Math.min(items.size(), (number + 1) * groupSize))) {
                group.put(item, ledger.readKeys(item));
              }
              return group;
            },
            readExecutor);
    Map<ErasureLedger.Item, List<KeyId>> keysByItem = new LinkedHashMap<>();
    while (groups.hasNext()) {
      keysByItem.putAll(groups.readNext());
    }
    return keysByItem;
  }

  /**
   * Removes the erasures that the cut has from {@code keysByItem}.
   *
   * @param stream has the items. It follows the cut of {@code recorder}
   * @param owner the partition that would repeat them: {@code recorder}, or a descendant of it
   */
  void removeKnownErasures(
      ArchiveStream stream,
      Map<ErasureLedger.Item, List<KeyId>> keysByItem,
      PartitionPlan recorder,
      PartitionPlan owner)
      throws IOException {
    Set<KeyId> keyIds = new HashSet<>();
    keysByItem.values().forEach(keyIds::addAll);
    if (keyIds.isEmpty()) {
      return;
    }
    History history = new History(new HashSet<>(), new HashSet<>());
    addHistory(recorder, keyIds, history);
    if (!owner.equals(recorder)) {
      addHistory(owner, keyIds, history);
    }
    Map<Long, FinishingEntry> entries = readEntries(stream, listIndexes(keysByItem.keySet()));
    Set<Long> sharedIndexes = findSharedIndexes(entries, recorder);
    keysByItem.replaceAll(
        (item, keys) -> {
          FinishingEntry entry = entries.get(item.index());
          if (entry == null) {
            return history.itemIds.contains(new ItemId(item.index(), item.time()))
                ? List.of()
                : keys;
          }
          return entry.requests.stream()
              .filter(
                  request ->
                      !sharedIndexes.contains(item.index()) && !history.requests.contains(request))
              .map(ErasureRequest::keyId)
              .toList();
        });
  }

  /**
   * Returns the indexes of the {@code entries} that precede the cut in its own history. The archive
   * may no longer have that part of the history, so only a different entry disproves it.
   */
  private Set<Long> findSharedIndexes(Map<Long, FinishingEntry> entries, PartitionPlan partition)
      throws IOException {
    ArchivedEntry cut = partition.point().entry();
    NavigableSet<Long> indexes = new TreeSet<>();
    entries.forEach(
        (index, entry) -> {
          if (index <= cut.index() && entry.term <= cut.term()) {
            indexes.add(index);
          }
        });
    Map<Long, FinishingEntry> ownEntries =
        readEntries(
            archive.getStream(plan.source().id(), partition.partition(), partition.recoveryId()),
            indexes);
    indexes.removeIf(
        index ->
            ownEntries.containsKey(index)
                && !Objects.equals(ownEntries.get(index), entries.get(index)));
    return indexes;
  }

  /**
   * Adds the erasures of {@code keyIds} up to the cut of {@code partition}. That includes all of
   * earlier timelines, which the restores since then have repeated.
   */
  private void addHistory(PartitionPlan partition, Set<KeyId> keyIds, History history)
      throws IOException {
    for (long timelineId : archive.listTimelineIds()) {
      if (timelineId > plan.source().id()) {
        break;
      }
      for (ArchiveStream stream : archive.listStreams(timelineId, partition.partition())) {
        int order =
            timelineId < plan.source().id()
                ? -1
                : Integer.compare(stream.getRecoveryId(), partition.recoveryId());
        List<ErasureLedger.Item> items = new ArrayList<>(stream.getErasures().listItems());
        items.removeIf(
            item -> order > 0 || (order == 0 && item.index() > partition.point().entry().index()));
        Map<ErasureLedger.Item, List<KeyId>> keysByItem = readKeys(stream, items);
        keysByItem.values().removeIf(keys -> keys.stream().noneMatch(keyIds::contains));
        keysByItem
            .keySet()
            .forEach(item -> history.itemIds.add(new ItemId(item.index(), item.time())));
        readEntries(stream, listIndexes(keysByItem.keySet()))
            .values()
            .forEach(entry -> history.requests.addAll(entry.requests));
      }
    }
  }

  /** Omits the entries that {@code stream} lacks. */
  private Map<Long, FinishingEntry> readEntries(ArchiveStream stream, NavigableSet<Long> indexes)
      throws IOException {
    Map<Long, FinishingEntry> entries = new HashMap<>();
    if (!indexes.isEmpty()) {
      LostLogReader.readEntries(
          stream,
          range -> !indexes.subSet(range.previousIndex() + 1, range.lastIndex() + 1).isEmpty(),
          readExecutor,
          entry -> {
            if (indexes.contains(entry.index())) {
              entries.put(
                  entry.index(),
                  new FinishingEntry(
                      entry.term(),
                      Arrays.hashCode(entry.payload()),
                      ErasureRequest.listFinished(entry)));
            }
          });
    }
    return entries;
  }

  private static NavigableSet<Long> listIndexes(Collection<ErasureLedger.Item> items) {
    return new TreeSet<>(items.stream().map(ErasureLedger.Item::index).toList());
  }
}
