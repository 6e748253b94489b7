package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.LogPoint;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.Terms;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads single entries for journals. A restore continues the indexes of its source, so an index up
 * to the cut is read from the source's timeline. So does a recovery. Thread-safe; methods block.
 */
public final class ArchivedLogReader {
  /** About 6 MiB. */
  private static final int MAX_CACHED_RANGE_COUNT = 100_000;

  private record StreamId(long timelineId, int partition, int recoveryId) {}

  /** The stream that has the entries up to {@code lastIndex} of a recovered one. */
  private record Predecessor(StreamId id, long lastIndex) {}

  private final Archive archive;
  private final Map<StreamId, Predecessor> predecessorsByStream = new ConcurrentHashMap<>();
  private final Map<Long, Optional<RestorePlan>> plansByTimelineId = new ConcurrentHashMap<>();

  /** The listed segments of each stream, by last index. */
  private final Map<StreamId, NavigableMap<Long, SegmentRange>> rangesByStream =
      new ConcurrentHashMap<>();

  private final AtomicInteger cachedRangeCount = new AtomicInteger();

  /** Saves a scan the listings of the other timelines. */
  private volatile @Nullable StreamId lastDiscardedStream;

  public ArchivedLogReader(Archive archive) {
    this.archive = archive;
  }

  /**
   * Returns the entry at {@code index}, or null if it has expired or was never uploaded.
   *
   * @param isInHistory whether the partition is known to have a committed entry of an earlier
   *     timeline
   */
  public @Nullable Entry readEntry(
      long timelineId, int partition, int recoveryId, long index, Predicate<EntryId> isInHistory)
      throws IOException {
    RestorePlan plan = findPlan(timelineId);
    if (plan != null) {
      for (PartitionPlan source : plan.partitions()) {
        if (source.partition() == partition && index == source.point().entry().index() + 1) {
          // The restore's checkpoint has this index. Null would end a scan before the source's log.
          return new Entry(
              index, Terms.getFirstTerm(plan.getRecoveryId()), Entry.Type.NO_OP, new byte[0]);
        }
        if (source.partition() == partition && index <= source.point().entry().index()) {
          return plan.sourceLocation().isEmpty()
              ? readEntry(plan.source().id(), partition, source.recoveryId(), index, isInHistory)
              : null;
        }
      }
    }
    StreamId id = new StreamId(timelineId, partition, recoveryId);
    Predecessor predecessor = predecessorsByStream.get(id);
    if (predecessor == null || index > predecessor.lastIndex()) {
      Entry entry = readFromStream(id, index);
      if (entry != null || plan != null || predecessor != null) {
        return entry;
      }
      predecessor = findPredecessor(id, isInHistory);
    }
    return predecessor == null || index > predecessor.lastIndex()
        ? null
        : readEntry(
            predecessor.id().timelineId(),
            partition,
            predecessor.id().recoveryId(),
            index,
            isInHistory);
  }

  /** Returns the entry at {@code index} of any timeline's stream with {@code recoveryId}. */
  public @Nullable Entry readDiscardedEntry(int partition, int recoveryId, long index)
      throws IOException {
    StreamId last = lastDiscardedStream;
    if (last != null && last.partition() == partition && last.recoveryId() == recoveryId) {
      Entry entry = readFromStream(last, index);
      if (entry != null) {
        return entry;
      }
    }
    for (long timelineId : archive.listTimelineIds().reversed()) {
      StreamId id = new StreamId(timelineId, partition, recoveryId);
      Entry entry = readFromStream(id, index);
      if (entry != null) {
        lastDiscardedStream = id;
        return entry;
      }
    }
    return null;
  }

  /** Finds the newest stream of an earlier timeline that {@code id} is proven to continue. */
  private @Nullable Predecessor findPredecessor(StreamId id, Predicate<EntryId> isInHistory)
      throws IOException {
    for (long timelineId : archive.listTimelineIds().reversed()) {
      ArchiveStream earlier =
          timelineId < id.timelineId() ? archive.findLastStream(timelineId, id.partition()) : null;
      long lastIndex = earlier == null ? 0 : findSharedIndex(id, earlier, isInHistory);
      if (earlier != null && lastIndex > 0) {
        Predecessor predecessor =
            new Predecessor(
                new StreamId(timelineId, id.partition(), earlier.getRecoveryId()), lastIndex);
        predecessorsByStream.put(id, predecessor);
        return predecessor;
      }
    }
    return null;
  }

  /**
   * Returns an index up to which {@code earlier} has the entries of {@code id}, or 0. That is its
   * end if the placement proves it, or else a checkpoint of {@code id} with the same term and
   * summary. The placement knows neither discarded entries nor the recoveries before a restore.
   */
  private long findSharedIndex(StreamId id, ArchiveStream earlier, Predicate<EntryId> isInHistory)
      throws IOException {
    ArchivedEntry last = earlier.readLastSegment().computeEndPoint().entry();
    if (isInHistory.test(new EntryId(last.index(), last.term()))) {
      return last.index();
    }
    ArchiveStream stream = archive.getStream(id.timelineId(), id.partition(), id.recoveryId());
    // An abandoned upload can have left a checkpoint without a segment.
    for (long index : stream.listCheckpointIndexes().reversed()) {
      LogPoint start = stream.findPoint(index);
      if (start != null) {
        LogPoint point = earlier.findPoint(index);
        boolean isShared =
            point != null
                && point.entry().term() == start.entry().term()
                && point.summary().equals(start.summary());
        return isShared ? index : 0;
      }
    }
    return 0;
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
