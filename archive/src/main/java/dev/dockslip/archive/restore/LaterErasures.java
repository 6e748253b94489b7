package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.ErasureLedger;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.engine.input.ErasedInputs;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.raft.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The keys that one partition has erased after the cut of a restore, in any later history. */
public final class LaterErasures {
  private static final Logger LOGGER = LoggerFactory.getLogger(LaterErasures.class);

  /**
   * The part of a stream that follows the cut.
   *
   * @param lastIndexesByKey for each erased key, the last entry that may have an erased input
   */
  private record LostLog(ArchiveStream stream, long cutIndex, Map<KeyId, Long> lastIndexesByKey) {}

  private final RestorePlan plan;
  private final PartitionPlan partition;
  private final Archive archive;
  private final Set<KeyId> keyIds = new LinkedHashSet<>();

  /** Reads the partition's ledgers from {@code archive}, which has the source of {@code plan}. */
  public LaterErasures(RestorePlan plan, PartitionPlan partition, Archive archive)
      throws IOException {
    this.plan = plan;
    this.partition = partition;
    this.archive = archive;
    listLostLogs(/* includesChildren= */ false)
        .forEach(log -> keyIds.addAll(log.lastIndexesByKey().keySet()));
  }

  public Set<KeyId> getKeys() {
    return Collections.unmodifiableSet(keyIds);
  }

  /** Passes the row key of each of those keys' {@link ErasedInputs} to {@code consumer}. */
  void readInputs(Executor readExecutor, Consumer<byte[]> consumer) throws IOException {
    if (keyIds.isEmpty()) {
      return;
    }
    for (LostLog log : listLostLogs(/* includesChildren= */ true)) {
      log.lastIndexesByKey().keySet().retainAll(keyIds);
      if (!log.lastIndexesByKey().isEmpty()) {
        readLog(log, readExecutor, consumer);
      }
    }
  }

  /**
   * Lists the newest first, since an erasure also covers the whole of each earlier stream.
   *
   * @param includesChildren whether to add the partitions that the cut lacks. A split may have
   *     moved a key there
   */
  private List<LostLog> listLostLogs(boolean includesChildren) throws IOException {
    List<LostLog> logs = new ArrayList<>();
    for (long timelineId : archive.listTimelineIds().stream().sorted().toList().reversed()) {
      // A node that restores late must not read what the others have uploaded since.
      if (timelineId < plan.source().id() || timelineId == plan.timelineId()) {
        continue;
      }
      SortedSet<Integer> partitionIds = new TreeSet<>();
      if (includesChildren) {
        partitionIds.addAll(archive.listPartitionIds(timelineId));
        plan.partitions().forEach(restored -> partitionIds.remove(restored.partition()));
      }
      partitionIds.add(partition.partition());
      if (timelineId > plan.source().id()) {
        addAncestors(partition.partition(), partitionIds);
      }
      Set<KeyId> laterKeyIds = new HashSet<>();
      logs.forEach(log -> laterKeyIds.addAll(log.lastIndexesByKey().keySet()));
      for (int partitionId : partitionIds) {
        logs.addAll(listLostLogs(timelineId, partitionId, new HashSet<>(laterKeyIds)));
      }
    }
    return logs;
  }

  /** A later timeline may lack the split that has created {@code childId}. */
  private void addAncestors(int childId, Set<Integer> partitionIds) {
    for (PartitionPlan parent : plan.partitions()) {
      if (parent.point().summary().getChildren().containsKey(childId)) {
        partitionIds.add(parent.partition());
        addAncestors(parent.partition(), partitionIds);
      }
    }
  }

  private List<LostLog> listLostLogs(long timelineId, int partitionId, Set<KeyId> laterKeyIds)
      throws IOException {
    List<LostLog> logs = new ArrayList<>();
    List<ArchiveStream> streams = new ArrayList<>(archive.listStreams(timelineId, partitionId));
    streams.sort(Comparator.comparingInt(ArchiveStream::getRecoveryId).reversed());
    boolean hasCut = timelineId == plan.source().id() && partitionId == partition.partition();
    for (ArchiveStream stream : streams) {
      int order = hasCut ? Integer.compare(stream.getRecoveryId(), partition.recoveryId()) : 1;
      if (order < 0) {
        break;
      }
      long cutIndex = order == 0 ? partition.point().entry().index() : 0;
      Map<KeyId, Long> lastIndexesByKey = new HashMap<>();
      laterKeyIds.forEach(keyId -> lastIndexesByKey.put(keyId, Long.MAX_VALUE));
      for (ErasureLedger.Item item : stream.getErasures().listItems()) {
        if (item.index() > cutIndex) {
          for (KeyId keyId : stream.getErasures().readKeys(item)) {
            lastIndexesByKey.merge(keyId, item.index(), Math::max);
            laterKeyIds.add(keyId);
          }
        }
      }
      logs.add(new LostLog(stream, cutIndex, lastIndexesByKey));
    }
    return logs;
  }

  private static void readLog(LostLog log, Executor readExecutor, Consumer<byte[]> consumer)
      throws IOException {
    long lastIndex = Collections.max(log.lastIndexesByKey().values());
    List<SegmentRange> ranges =
        log.stream().listAllSegments().stream()
            .filter(range -> !range.isEmpty())
            .filter(
                range -> range.lastIndex() > log.cutIndex() && range.previousIndex() < lastIndex)
            .toList();
    ReadAhead<List<Entry>> segments =
        new ReadAhead<>(
            ranges.size(), number -> readEntries(log.stream(), ranges.get(number)), readExecutor);
    while (segments.hasNext()) {
      findInputs(log, segments.readNext(), consumer);
    }
  }

  /** A damaged segment can be the reason for the earlier cut, so it must not stop the restore. */
  private static List<Entry> readEntries(ArchiveStream stream, SegmentRange range)
      throws IOException {
    try {
      return stream.readSegment(range).entries();
    } catch (ArchiveException damage) {
      LOGGER.warn(
          "Resent inputs of this segment can create erased keys again: {}", damage.getMessage());
      return List.of();
    }
  }

  private static void findInputs(LostLog log, List<Entry> entries, Consumer<byte[]> consumer) {
    for (Entry entry : entries) {
      if (entry.type() == Entry.Type.COMMAND && entry.index() > log.cutIndex()) {
        ErasedInputs.listRowKeys(
                entry.payload(),
                keyId -> entry.index() <= log.lastIndexesByKey().getOrDefault(keyId, 0L))
            .forEach(consumer);
      }
    }
  }
}
