package dev.dockslip.archive.restore;

import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.Timeline;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.engine.replication.RecoveryIds;
import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Terms;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest consistent cut of a timeline. Each partition starts at its end, or at the given
 * time, and moves back while it reflects something that another one lacks.
 */
public final class RestorePlanner {
  /** Changes with each upload of a partition, even of an idle one. */
  private record StreamEnd(ArchiveStream stream, SegmentRange range, long completeTimeMillis) {}

  private final Archive source;
  private final Archive destination;
  private final RestoreTarget target;
  private final Timeline timeline;
  private final boolean isLatestPoint;
  private final FirstBackup firstBackup;

  /** A cluster that still runs is in the last timeline, whichever one is restored. */
  private final Map<Integer, StreamEnd> lastTimelineEnds;

  private final Map<Integer, StreamEnd> streamEnds = new TreeMap<>();

  /** Whether the cut precedes a split only because the child's first backup is too late for it. */
  private boolean hasOmittedChild;

  /**
   * Chooses the timeline, and finds the ends of its streams.
   *
   * @param destination the archive of the restored cluster; {@code source} unless {@code target}
   *     has a location
   */
  public RestorePlanner(Archive source, Archive destination, RestoreTarget target)
      throws IOException {
    this.source = source;
    this.destination = destination;
    this.target = target;
    timeline = chooseTimeline();
    lastTimelineEnds = findStreamEnds(source.findLastTimelineId());
    isLatestPoint =
        target.sourceLocation() == null
            && target.time() == null
            && timeline.id() == source.findLastTimelineId();
    if (isLatestPoint) {
      LostObjectCheck.checkTimeline(source, timeline.id());
    }
    firstBackup = new FirstBackup(source, timeline);
    // An operator who names the timeline gets what it has, with all calls suspended.
    if (target.timelineId() == null) {
      firstBackup.checkComplete();
    }
    for (Timeline.PartitionRange partition : timeline.partitions()) {
      streamEnds.put(partition.id(), readStreamEnd(partition.id()));
    }
  }

  /** Returns a plan that only describes the cut of {@code target}, and is never stored. */
  public static RestorePlan previewPlan(Archive archive, RestoreTarget target) throws IOException {
    return new RestorePlanner(archive, archive, target).createPlan(Instant.EPOCH, new Random(0));
  }

  /** Returns the plan, without writing it. {@code now} and {@code random} make its timeline id. */
  public RestorePlan createPlan(Instant now, RandomGenerator random) throws IOException {
    if (target.sourceLocation() != null && !destination.listTimelineIds().isEmpty()) {
      throw new ArchiveException(
          "the archive already has %s; a restore from another archive needs a new archive.uri"
              .formatted(destination));
    }
    Map<Integer, StreamCursor> cursors = findCut();
    List<PartitionPlan> partitions = new ArrayList<>();
    for (StreamCursor cursor : cursors.values()) {
      partitions.add(firstBackup.limitCompleteTime(cursor.createPlan()));
    }
    boolean isComplete =
        isLatestPoint
            && firstBackup.isCoveredBy(partitions)
            && !hasOmittedChild
            && !LostObjectCheck.isBehindOtherArchive(source, timeline.id())
            && cursors.values().stream().noneMatch(StreamCursor::hasCrossedGap)
            && partitions.stream()
                .noneMatch(partition -> partition.point().summary().areArchivedCallsSuspended());
    RestorePlan plan =
        new RestorePlan(
            Placement.createTimelineId(createRecoveryId(now), random),
            Objects.requireNonNullElse(target.sourceLocation(), ""),
            timeline,
            isComplete,
            partitions);
    plan.verifyCut();
    return plan;
  }

  /**
   * Stores {@code plan} with its {@link LostCalls}, and returns that. If it supersedes a cluster in
   * the same archive, that must have stopped.
   *
   * @param silenceWaiter returns once a running cluster would have made an upload since the
   *     construction of this planner
   */
  public RestorePlan savePlan(RestorePlan plan, Runnable silenceWaiter, Executor readExecutor)
      throws IOException {
    if (target.sourceLocation() == null) {
      silenceWaiter.run();
      checkUnchanged();
    }
    RestorePlan stored =
        plan.withLostCalls(LostCalls.storeCalls(plan, source, destination, readExecutor));
    stored.save(destination);
    if (target.sourceLocation() != null) {
      ActiveVersions.copyVersion(stored, source, destination);
      return stored;
    }
    // A node looks for a plan after its uploads, and this looks for uploads after the plan. So a
    // call that waits for the archive is either in the cut, or is never sent by the old cluster.
    try {
      checkUnchanged();
    } catch (IOException exception) {
      destination.deletePlan(plan.timelineId());
      throw exception;
    }
    return stored;
  }

  private Timeline chooseTimeline() throws IOException {
    List<Long> ids = source.listTimelineIds();
    if (ids.isEmpty()) {
      throw new ArchiveException("the archive has no backup of " + source);
    }
    Long requestedId = target.timelineId();
    if (requestedId != null && !ids.contains(requestedId)) {
      throw new ArchiveException(
          "the archive has no timeline %s; it has %s"
              .formatted(Timeline.formatId(requestedId), formatIds(ids)));
    }
    if (requestedId != null || target.time() == null) {
      return source.readTimeline(Objects.requireNonNullElse(requestedId, ids.getLast()));
    }
    List<Timeline> candidates = TimelineHistory.listCandidates(source, target.time());
    if (candidates.size() > 1) {
      throw new ArchiveException(
          "the timelines %s may each have run at %s; choose one with --timeline"
              .formatted(formatIds(candidates.stream().map(Timeline::id).toList()), target.time()));
    }
    if (!candidates.isEmpty()) {
      return candidates.getFirst();
    }
    throw new ArchiveException(
        "the archive starts at %s, after %s"
            .formatted(
                Instant.ofEpochMilli(source.readTimeline(ids.getFirst()).startTimeMillis()),
                target.time()));
  }

  private StreamEnd readStreamEnd(int partition) throws IOException {
    StreamEnd end = findStreamEnd(timeline.id(), partition);
    if (end == null) {
      throw ArchiveException.forObject(
          source.getPartitionDirectory(timeline.id(), partition) + "*",
          "is missing: partition %d has no backup in this timeline. The archive has the timelines %s"
              .formatted(partition, formatIds(source.listTimelineIds())));
    }
    return end;
  }

  private @Nullable StreamEnd findStreamEnd(long timelineId, int partition) throws IOException {
    ArchiveStream stream = source.findLastStream(timelineId, partition);
    SegmentRange range = stream == null ? null : stream.findSegment(Long.MAX_VALUE);
    return stream == null || range == null
        ? null
        : new StreamEnd(stream, range, StreamCursor.readCompleteTime(stream, range));
  }

  private Map<Integer, StreamEnd> findStreamEnds(long timelineId) throws IOException {
    Map<Integer, StreamEnd> ends = new TreeMap<>();
    for (int partition : source.listPartitionIds(timelineId)) {
      StreamEnd end = findStreamEnd(timelineId, partition);
      if (end != null) {
        ends.put(partition, end);
      }
    }
    return ends;
  }

  private void checkUnchanged() throws IOException {
    for (Map.Entry<Integer, StreamEnd> end :
        findStreamEnds(source.findLastTimelineId()).entrySet()) {
      StreamEnd expected = lastTimelineEnds.get(end.getKey());
      if (expected == null
          || !expected.range().equals(end.getValue().range())
          || expected.completeTimeMillis() != end.getValue().completeTimeMillis()) {
        throw new ArchiveException(
            "partition %d of %s is still uploading. Stop all nodes of that cluster, or give the restored one another archive.uri"
                .formatted(end.getKey(), source));
      }
    }
  }

  private Map<Integer, StreamCursor> findCut() throws IOException {
    Map<Integer, StreamCursor> cursors = new TreeMap<>();
    for (Timeline.PartitionRange partition : timeline.partitions()) {
      cursors.put(
          partition.id(),
          requireNonNull(
              openCursor(
                  partition.id(),
                  /* isChild= */ false,
                  requireNonNull(streamEnds.get(partition.id())))));
    }
    for (Timeline.PartitionRange partition : timeline.partitions()) {
      openChildren(partition.id(), cursors);
    }
    Map<Integer, PartitionSummary> summaries = new TreeMap<>();
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = false;
      summaries.clear();
      timeline
          .partitions()
          .forEach(partition -> collectSummaries(partition.id(), cursors, summaries));
      CutRules rules = new CutRules(summaries);
      List<Integer> exhaustedChildIds = new ArrayList<>();
      for (int partition : List.copyOf(summaries.keySet())) {
        StreamCursor cursor = requireNonNull(cursors.get(partition));
        for (String violation; (violation = rules.findViolation(partition)) != null; ) {
          if (rules.isChild(partition) && cursor.isAtStart()) {
            exhaustedChildIds.add(partition);
            break;
          }
          cursor.moveBack(violation);
          summaries.put(partition, cursor.getPoint().summary());
          hasMoved = true;
        }
      }
      // Unless other moves remove such a child, its parent must go back before the cutover.
      if (!hasMoved && !exhaustedChildIds.isEmpty()) {
        exhaustedChildIds.forEach(cursors::remove);
        hasOmittedChild = true;
        hasMoved = true;
      }
    }
    cursors.keySet().retainAll(summaries.keySet());
    return cursors;
  }

  /**
   * A child without a backup of that time has no cursor, so its parent moves back before the
   * cutover.
   */
  private void openChildren(int parentId, Map<Integer, StreamCursor> cursors) throws IOException {
    for (int childId :
        requireNonNull(cursors.get(parentId)).getPoint().summary().getChildren().keySet()) {
      StreamEnd end = findStreamEnd(timeline.id(), childId);
      StreamCursor cursor = end == null ? null : openCursor(childId, /* isChild= */ true, end);
      if (end != null && cursor != null) {
        streamEnds.put(childId, end);
        cursors.put(childId, cursor);
        openChildren(childId, cursors);
      }
    }
  }

  private @Nullable StreamCursor openCursor(int partition, boolean isChild, StreamEnd end)
      throws IOException {
    return target.time() == null
        ? StreamCursor.openAtEnd(partition, end.stream(), end.range())
        : StreamCursor.openAtTime(partition, isChild, end.stream(), end.range(), target.time());
  }

  /** Adds the state of {@code partition}, and of the descendants to which it has cut over. */
  private static void collectSummaries(
      int partition, Map<Integer, StreamCursor> cursors, Map<Integer, PartitionSummary> summaries) {
    StreamCursor cursor = cursors.get(partition);
    if (cursor != null) {
      summaries.put(partition, cursor.getPoint().summary());
      cursor
          .getPoint()
          .summary()
          .getChildren()
          .keySet()
          .forEach(childId -> collectSummaries(childId, cursors, summaries));
    }
  }

  /** The id exceeds every one in both archives, even if this machine's clock is behind. */
  private int createRecoveryId(Instant now) throws IOException {
    long lastTimelineId =
        Math.max(source.findLastUsedTimelineId(), destination.findLastUsedTimelineId());
    int lastId =
        streamEnds.values().stream()
            .mapToInt(end -> end.stream().getRecoveryId())
            .reduce(Placement.getRecoveryId(lastTimelineId), Math::max);
    return Terms.getRecoveryId(RecoveryIds.createFirstTerm(Terms.getFirstTerm(lastId), now));
  }

  private static List<String> formatIds(List<Long> timelineIds) {
    return timelineIds.stream().map(Timeline::formatId).toList();
  }
}
