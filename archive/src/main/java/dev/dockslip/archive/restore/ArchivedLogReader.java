package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.raft.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads single entries for journals. A restore continues the indexes of its source, so an index up
 * to the cut is read from the source's timeline. Thread-safe; methods block.
 */
public final class ArchivedLogReader {
  /** About 6 MiB. */
  private static final int MAX_CACHED_RANGE_COUNT = 100_000;

  private record StreamId(long timelineId, int partition, int recoveryId) {}

  private final Archive archive;
  private final Map<Long, Optional<RestorePlan>> plansByTimelineId = new ConcurrentHashMap<>();

  /** The listed segments of each stream, by last index. */
  private final Map<StreamId, NavigableMap<Long, SegmentRange>> rangesByStream =
      new ConcurrentHashMap<>();

  private final AtomicInteger cachedRangeCount = new AtomicInteger();

  public ArchivedLogReader(Archive archive) {
    this.archive = archive;
  }

  /** Returns the entry at {@code index}, or null if it has expired or was never uploaded. */
  public @Nullable Entry readEntry(long timelineId, int partition, int recoveryId, long index)
      throws IOException {
    RestorePlan plan = findPlan(timelineId);
    if (plan != null) {
      for (PartitionPlan source : plan.partitions()) {
        if (source.partition() == partition && index <= source.point().entry().index()) {
          return plan.sourceLocation().isEmpty()
              ? readEntry(plan.source().id(), partition, source.recoveryId(), index)
              : null;
        }
      }
    }
    return readFromStream(new StreamId(timelineId, partition, recoveryId), index);
  }

  private @Nullable Entry readFromStream(StreamId id, long index) throws IOException {
    ArchiveStream stream = archive.getStream(id.timelineId(), id.partition(), id.recoveryId());
    NavigableMap<Long, SegmentRange> ranges =
        rangesByStream.computeIfAbsent(id, _ -> new ConcurrentSkipListMap<>());
    Map.Entry<Long, SegmentRange> cached = ranges.ceilingEntry(index);
    if (cached != null && cached.getValue().contains(index)) {
      Entry entry = stream.readEntry(cached.getValue(), index);
      if (entry != null) {
        return entry;
      }
      ranges.remove(cached.getKey());
    }
    List<SegmentRange> listed = stream.listSegmentsAround(index);
    if (cachedRangeCount.addAndGet(listed.size()) > MAX_CACHED_RANGE_COUNT) {
      cachedRangeCount.set(0);
      rangesByStream.clear();
    }
    listed.stream()
        .filter(range -> !range.isEmpty())
        .forEach(range -> ranges.put(range.lastIndex(), range));
    SegmentRange range =
        listed.stream().filter(candidate -> candidate.contains(index)).findFirst().orElse(null);
    Entry entry = range == null ? null : stream.readEntry(range, index);
    if (entry == null) {
      // This fails on an empty mount point, whose entries have not expired.
      var _ = archive.listTimelineIds();
    }
    return entry;
  }

  private @Nullable RestorePlan findPlan(long timelineId) throws IOException {
    Optional<RestorePlan> plan = plansByTimelineId.get(timelineId);
    if (plan == null) {
      plan =
          archive.listPlanIds().contains(timelineId)
              ? Optional.of(RestorePlan.load(archive, timelineId))
              : Optional.empty();
      if (plan.isPresent() || archive.listTimelineIds().contains(timelineId)) {
        plansByTimelineId.put(timelineId, plan);
      }
    }
    return plan.orElse(null);
  }
}
