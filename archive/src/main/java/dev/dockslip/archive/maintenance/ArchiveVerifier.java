package dev.dockslip.archive.maintenance;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CallRecordStore;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.archive.ErasureLedger;
import dev.dockslip.archive.RetainedErasures;
import dev.dockslip.archive.Segment;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.restore.PartitionPlan;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads all objects of all timelines, and names each one that is damaged, foreign or missing. */
public final class ArchiveVerifier {
  /**
   * The result of a verification.
   *
   * @param restorableUntil the start of the lost interval of a restore at the latest point, or null
   *     if that restore would fail
   */
  public record Report(
      long objectCount, @Nullable Instant restorableUntil, List<String> problems) {}

  private interface Check {
    void run() throws IOException;
  }

  private final Archive archive;
  private final Instant minErasureTime;
  private final Set<String> problems = new LinkedHashSet<>();
  private long objectCount;
  private @Nullable Instant restorableUntil;
  private @Nullable Segment previousSegment;

  private ArchiveVerifier(Archive archive, Instant minErasureTime) {
    this.minErasureTime = minErasureTime;
    this.archive = archive;
  }

  /** See {@link RestorePlan#verifyObjects} for the executors. A failure of the store is thrown. */
  public static Report verifyArchive(
      Archive archive, Executor partitionExecutor, Executor readExecutor) throws IOException {
    return verifyArchive(archive, Instant.MIN, partitionExecutor, readExecutor);
  }

  /**
   * Also names each key's data that is still stored although it was erased before {@code
   * minErasureTime}.
   */
  public static Report verifyArchive(
      Archive archive, Instant minErasureTime, Executor partitionExecutor, Executor readExecutor)
      throws IOException {
    ArchiveVerifier verifier = new ArchiveVerifier(archive, minErasureTime);
    verifier.problems.addAll(archive.describeRenamedObjects());
    for (long planId : archive.listPlanIds()) {
      verifier.checkObject(() -> RestorePlan.load(archive, planId));
    }
    for (long timelineId : archive.listTimelineIds()) {
      verifier.verifyTimeline(timelineId);
    }
    verifier.verifyCallRecords();
    if (minErasureTime.isAfter(Instant.MIN)) {
      verifier.verifyVersions();
    }
    verifier.runCheck(
        () -> {
          RestorePlan plan = RestorePlanner.previewPlan(archive, RestoreTarget.LATEST);
          verifier.verifyChildren(plan);
          plan.verifyObjects(archive, partitionExecutor, readExecutor);
          verifier.restorableUntil = plan.getCompleteTime();
        });
    return new Report(
        verifier.objectCount, verifier.restorableUntil, List.copyOf(verifier.problems));
  }

  private void verifyTimeline(long timelineId) throws IOException {
    checkObject(() -> archive.readTimeline(timelineId));
    runCheck(() -> objectCount += archive.readReceipts(timelineId).size());
    runCheck(() -> objectCount += archive.readForeignIndexes(timelineId).size());
    for (long sequence : archive.listDeploymentSequences(timelineId)) {
      checkObject(() -> archive.readActiveVersion(timelineId, sequence));
    }
    for (ArchiveStream stream : archive.listStreams(timelineId)) {
      runCheck(() -> verifyStream(stream));
      runCheck(() -> verifyErasures(stream));
    }
  }

  private void verifyCallRecords() throws IOException {
    CallRecordStore records = archive.getCallRecords();
    for (CallRecordStore.Item item : records.listItems(0, 0)) {
      checkObject(() -> records.readRecords(item.name()));
    }
    for (CallRecordStore.Chunk chunk : records.listChunks()) {
      checkObject(() -> records.readRecords(chunk.name()));
    }
  }

  /** A restore does not fail for a child without a backup, but goes back before its split. */
  private void verifyChildren(RestorePlan plan) throws IOException {
    long timelineId = plan.source().id();
    for (PartitionPlan parent : plan.partitions()) {
      ArchiveStream stream = archive.getStream(timelineId, parent.partition(), parent.recoveryId());
      for (int childId :
          stream.readLastSegment().computeEndPoint().summary().getChildren().keySet()) {
        if (archive.findLastStream(timelineId, childId) == null) {
          problems.add(
              ArchiveException.forObject(
                      archive.getPartitionDirectory(timelineId, childId) + "*",
                      "is missing: partition %d has no backup, so a restore ends before its split from partition %d"
                          .formatted(childId, parent.partition()))
                  .getMessage());
        }
      }
    }
  }

  private void verifyStream(ArchiveStream stream) throws IOException {
    // A base precedes its segments, so in this order a running cluster causes no false gap.
    List<SegmentRange> ranges = stream.listAllSegments().reversed();
    List<Long> checkpointIndexes = stream.listCheckpointIndexes();
    List<Long> baseIndexes = new ArrayList<>();
    for (long index : checkpointIndexes) {
      checkObject(
          () -> {
            CheckpointManifest manifest = stream.readCheckpoint(index);
            if (manifest.isBase()) {
              baseIndexes.add(index);
            }
            verifyChunks(stream, manifest);
          });
    }
    long firstIndex = checkpointIndexes.isEmpty() ? Long.MAX_VALUE : checkpointIndexes.getLast();
    Set<Long> connectedIndexes = new HashSet<>(baseIndexes);
    ranges.stream()
        .filter(range -> !range.isEmpty())
        .forEach(range -> connectedIndexes.add(range.lastIndex()));
    previousSegment = null;
    for (SegmentRange range : ranges) {
      if (range.previousIndex() > firstIndex && !connectedIndexes.contains(range.previousIndex())) {
        problems.add(stream.createMissingSegmentException(range.previousIndex()).getMessage());
      }
      checkObject(() -> verifySegment(stream, range));
    }
  }

  private void verifyErasures(ArchiveStream stream) throws IOException {
    for (ErasureLedger.Item item : stream.getErasures().listItems()) {
      checkObject(() -> stream.getErasures().readKeys(item));
      if (item.time().isBefore(minErasureTime)) {
        problems.add(
            "%s still has a key that was erased at %s, which misses erasure.deadline; run 'dockslip backup expire' with fewer days"
                .formatted(stream, item.time()));
      }
    }
  }

  private void verifyVersions() throws IOException {
    for (String name : RetainedErasures.listNamesBefore(archive, minErasureTime)) {
      problems.add(
          "the bucket still has a noncurrent version of %s, and so of erased data, which misses erasure.deadline; add a lifecycle rule that expires noncurrent versions"
              .formatted(name));
    }
  }

  private void verifyChunks(ArchiveStream stream, CheckpointManifest manifest) throws IOException {
    for (int index = 0; index < manifest.chunkCount(); index++) {
      int number = index;
      checkObject(() -> stream.readChunk(manifest, number));
    }
  }

  private void verifySegment(ArchiveStream stream, SegmentRange range) throws IOException {
    Segment segment = stream.readSegment(range);
    Segment previous = previousSegment;
    if (!range.isEmpty()) {
      previousSegment = segment;
    }
    if (previous != null && previous.getRange().lastIndex() == range.previousIndex()) {
      stream.checkFollows(segment, previous);
    }
  }

  private void checkObject(Check check) throws IOException {
    objectCount++;
    runCheck(check);
  }

  private void runCheck(Check check) throws IOException {
    try {
      check.run();
    } catch (ArchiveException exception) {
      problems.add(exception.getMessage());
    }
  }
}
