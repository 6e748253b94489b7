package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.Timeline;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The cut at which a new timeline starts. It is chosen once and stored, so that all nodes restore
 * the same rows.
 *
 * @param sourceLocation the archive that holds {@code source}, or empty for that of the plan
 * @param isComplete whether the cut has every call that waited for the archive before it was sent
 * @param erasures null until {@link #addErasures}, and in a stored plan of object format 1
 * @param lostCallChunkCounts by partition, the objects with its {@link LostCalls}. Empty until the
 *     plan is stored
 */
public record RestorePlan(
    long timelineId,
    String sourceLocation,
    Timeline source,
    boolean isComplete,
    List<PartitionPlan> partitions,
    @Nullable PlannedErasures erasures,
    Map<Integer, Integer> lostCallChunkCounts) {
  RestorePlan(
      long timelineId,
      String sourceLocation,
      Timeline source,
      boolean isComplete,
      List<PartitionPlan> partitions) {
    this(
        timelineId, sourceLocation, source, isComplete, partitions, /* erasures= */ null, Map.of());
  }

  /** Reads the plan of {@code timelineId}, and verifies its cut. */
  public static RestorePlan load(Archive archive, long timelineId) throws IOException {
    ByteReader reader = archive.readPlan(timelineId);
    RestorePlan plan =
        new RestorePlan(
            timelineId,
            reader.readString(),
            Timeline.readFrom(reader),
            reader.readBoolean(),
            reader.readList(PartitionPlan::readFrom),
            reader.hasRemaining() ? PlannedErasures.readFrom(reader) : null,
            readChunkCounts(reader));
    plan.verifyCut();
    return plan;
  }

  /**
   * Returns this plan with the erasures that its cut lacks, which it needs before it is stored. See
   * {@link #verifyObjects} for the executors.
   */
  public RestorePlan addErasures(Archive archive, Executor partitionExecutor, Executor readExecutor)
      throws IOException {
    return new RestorePlan(
        timelineId,
        sourceLocation,
        source,
        isComplete,
        partitions,
        PlannedErasures.findErasures(this, archive, partitionExecutor, readExecutor),
        lostCallChunkCounts);
  }

  RestorePlan withLostCalls(Map<Integer, Integer> chunkCounts) {
    return new RestorePlan(
        timelineId, sourceLocation, source, isComplete, partitions, erasures, chunkCounts);
  }

  private static Map<Integer, Integer> readChunkCounts(ByteReader reader) {
    Map<Integer, Integer> counts = new TreeMap<>();
    while (reader.hasRemaining()) {
      counts.put(reader.readVarintAsInt(), reader.readVarintAsInt());
    }
    return counts;
  }

  PlannedErasures requireErasures() throws ArchiveException {
    if (erasures == null) {
      throw new ArchiveException(
          "plan %s is of an earlier release, whose nodes restore other rows; empty all data directories, and run 'restore' without --plan"
              .formatted(Timeline.formatId(timelineId)));
    }
    return erasures;
  }

  public int getRecoveryId() {
    return Placement.getRecoveryId(timelineId);
  }

  /** Returns the time before which nothing is lost. */
  public Instant getCompleteTime() {
    return Instant.ofEpochMilli(
        partitions.stream().mapToLong(PartitionPlan::completeTimeMillis).min().orElseThrow());
  }

  /**
   * Returns the founding placement of the new timeline, on the replicas of {@code configured}. The
   * children of splits take the replicas of its partitions in turn.
   *
   * @param formatVersion the newest of the release that restores. The rows may have that format, so
   *     no earlier release may join
   * @throws ArchiveException if that has another number of founding partitions
   */
  public Placement createPlacement(Placement configured, int formatVersion)
      throws ArchiveException {
    int foundingCount = source.partitions().size();
    if (configured.partitions().size() != foundingCount) {
      throw new ArchiveException(
          "the archive has %d partitions and the configuration %d; set cluster.partitions = %d on every node"
              .formatted(foundingCount, configured.partitions().size(), foundingCount));
    }
    List<Placement.Partition> groups = new ArrayList<>();
    for (Timeline.PartitionRange range : source.partitions()) {
      groups.add(
          new Placement.Partition(
              range.id(),
              range.firstHash(),
              configured.partitions().get(groups.size()).replicas()));
    }
    List<Placement.Partition> children = new ArrayList<>();
    for (PartitionPlan parent : partitions) {
      parent
          .point()
          .summary()
          .getChildren()
          .forEach(
              (childId, child) ->
                  children.add(
                      new Placement.Partition(
                              childId,
                              child.firstHash(),
                              groups.get(children.size() % foundingCount).replicas())
                          .withOrigin(
                              new Placement.Origin(
                                  parent.partition(), /* recoveryId= */ 0, /* pending= */ false))));
    }
    return new Placement(
            configured.clusterId(),
            timelineId,
            configured.version(),
            formatVersion,
            configured.members(),
            groups,
            configured.controlGroup())
        .addPartitions(children)
        .mapGroups(group -> group.withRecovery(getRecoveryId()));
  }

  /**
   * Reads and checks every object that the restores of all nodes read, and writes nothing.
   *
   * @param partitionExecutor runs one long task per partition
   * @param readExecutor runs the requests that those wait for
   */
  public void verifyObjects(Archive archive, Executor partitionExecutor, Executor readExecutor)
      throws IOException {
    List<CompletableFuture<PartitionSummary>> results =
        partitions.stream()
            .map(partition -> new PartitionReader(this, partition, archive, readExecutor))
            .map(reader -> ReadAhead.startTask(reader::verifyObjects, partitionExecutor))
            .toList();
    for (CompletableFuture<PartitionSummary> result : results) {
      var _ = ReadAhead.awaitResult(result);
    }
  }

  void save(Archive archive) throws IOException {
    ByteWriter writer =
        requireErasures()
            .writeTo(
                source
                    .writeTo(new ByteWriter().writeString(sourceLocation))
                    .writeBoolean(isComplete)
                    .writeList(partitions, PartitionPlan::writeTo));
    lostCallChunkCounts.forEach(
        (partition, count) -> writer.writeVarint(partition).writeVarint(count));
    archive.writePlan(timelineId, writer);
  }

  /** Returns the state of each partition in the cut, by id. */
  Map<Integer, PartitionSummary> collectSummaries() {
    Map<Integer, PartitionSummary> summaries = new TreeMap<>();
    partitions.forEach(plan -> summaries.put(plan.partition(), plan.point().summary()));
    return summaries;
  }

  void verifyCut() throws ArchiveException {
    Map<Integer, PartitionSummary> summaries = collectSummaries();
    CutRules rules = new CutRules(summaries);
    for (int partition : summaries.keySet()) {
      String violation = rules.findViolation(partition);
      if (violation != null) {
        throw new ArchiveException("the cut is not consistent: " + violation);
      }
    }
  }
}
