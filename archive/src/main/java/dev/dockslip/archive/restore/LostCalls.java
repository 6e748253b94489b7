package dev.dockslip.archive.restore;

import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CallRecordStore;
import dev.dockslip.archive.LogPoint;
import dev.dockslip.engine.call.CallRecord;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The recorded calls that the cut of a plan lacks. A call whose record was not stored in time is
 * missing, so they never prove that no other call is lost. See journal/call-records.md.
 */
public final class LostCalls {
  /** Allows for a record's time and that of the cut being different lower bounds. */
  private static final Duration CLOCK_MARGIN = Duration.ofSeconds(10);

  /** Planning needs this much memory per partition. */
  private static final int FULL_CHUNK_BYTES = 256 << 10;

  private interface CallVisitor {
    void visitCall(PartitionPlan owner, CallRecord call) throws IOException;
  }

  private final RestorePlan plan;
  private final Archive source;
  private final Executor readExecutor;
  private final Map<Integer, PartitionPlan> partitionsById = new HashMap<>();
  private final NavigableMap<Long, PartitionPlan> partitionsByFirstHash = new TreeMap<>();
  private final Map<Integer, LaterErasures> erasuresByPartition = new HashMap<>();
  private final Map<Integer, Long> stateTimesByPartition = new HashMap<>();

  private LostCalls(RestorePlan plan, Archive source, Executor readExecutor) {
    this.plan = plan;
    this.source = source;
    this.readExecutor = readExecutor;
    plan.partitions().forEach(partition -> partitionsById.put(partition.partition(), partition));
    plan.source().partitions().forEach(range -> addRange(range.id(), range.firstHash()));
    for (PartitionPlan parent : plan.partitions()) {
      parent
          .point()
          .summary()
          .getChildren()
          .forEach((id, child) -> addRange(id, child.firstHash()));
    }
  }

  /** Returns the lowest {@link CallRecordStore.Item#endTime} with calls after {@code cutTime}. */
  public static long getMinEndTime(Instant cutTime) {
    return cutTime.minus(CLOCK_MARGIN).toEpochMilli();
  }

  /** Passes the calls that {@code plan} would store now to {@code consumer}, some repeatedly. */
  public static void findCalls(
      RestorePlan plan, Archive source, Executor readExecutor, Consumer<CallRecord> consumer)
      throws IOException {
    new LostCalls(plan, source, readExecutor).visitCalls((_, call) -> consumer.accept(call));
  }

  /**
   * Passes the calls that the stored {@code plan} has for {@code partition} to {@code consumer}.
   */
  public static void readCalls(
      RestorePlan plan, PartitionPlan partition, Archive destination, Consumer<CallRecord> consumer)
      throws IOException {
    CallRecordStore store = destination.getCallRecords();
    int id = partition.partition();
    for (int number = 0; number < plan.lostCallChunkCounts().getOrDefault(id, 0); number++) {
      store.readRecords(store.getChunkName(plan.timelineId(), id, number)).forEach(consumer);
    }
  }

  /**
   * Copies the calls to {@code destination}, because the source may grow or expire between the
   * restores of two nodes. Returns the {@link RestorePlan#lostCallChunkCounts}.
   */
  static Map<Integer, Integer> storeCalls(
      RestorePlan plan, Archive source, Archive destination, Executor readExecutor)
      throws IOException {
    Map<Integer, ByteWriter> openChunks = new TreeMap<>();
    Map<Integer, Integer> chunkCounts = new TreeMap<>();
    new LostCalls(plan, source, readExecutor)
        .visitCalls(
            (owner, call) -> {
              int partition = owner.partition();
              ByteWriter chunk = openChunks.computeIfAbsent(partition, _ -> new ByteWriter());
              if (chunk.getSize() >= FULL_CHUNK_BYTES) {
                writeChunk(plan, destination, partition, chunk, chunkCounts);
                chunk.clear();
              }
              call.writeTo(chunk);
            });
    for (Map.Entry<Integer, ByteWriter> chunk : openChunks.entrySet()) {
      writeChunk(plan, destination, chunk.getKey(), chunk.getValue(), chunkCounts);
    }
    return chunkCounts;
  }

  private static void writeChunk(
      RestorePlan plan,
      Archive destination,
      int partition,
      ByteWriter chunk,
      Map<Integer, Integer> chunkCounts)
      throws IOException {
    CallRecordStore store = destination.getCallRecords();
    int number = chunkCounts.merge(partition, 1, Integer::sum) - 1;
    store.writeRecords(store.getChunkName(plan.timelineId(), partition, number), chunk);
  }

  private void addRange(int partition, long firstHash) {
    partitionsByFirstHash.put(firstHash, requireNonNull(partitionsById.get(partition)));
  }

  private void visitCalls(CallVisitor visitor) throws IOException {
    // A recovered timeline that has not caught up lacks calls of its predecessor too.
    List<CallRecordStore.Item> items =
        source
            .getCallRecords()
            .listItems(/* minTimelineId= */ 0, getMinEndTime(plan.getCompleteTime()));
    ReadAhead<List<CallRecord>> objects =
        new ReadAhead<>(
            items.size(),
            number -> source.getCallRecords().readIntactRecords(items.get(number).name()),
            readExecutor);
    for (CallRecordStore.Item item : items) {
      for (CallRecord call : objects.readNext()) {
        long hash = Placement.hashKey(call.keyId().getKey());
        PartitionPlan owner = requireNonNull(partitionsByFirstHash.floorEntry(hash)).getValue();
        if (!isInCut(call, item.timelineId(), owner)
            // A complete cut has each such call that has passed the barrier.
            && !(call.hasArchivedIntent() && plan.isComplete())
            && !isErased(call, owner)) {
          visitor.visitCall(owner, call);
        }
      }
    }
  }

  /**
   * A leader also records the open calls of its predecessor, its parent or an earlier timeline,
   * under its own index. Their start time decides, since no later intent has an earlier one.
   */
  private boolean isInCut(CallRecord call, long timelineId, PartitionPlan owner)
      throws IOException {
    PartitionPlan recorder =
        timelineId == plan.source().id() ? partitionsById.get(call.partition()) : null;
    return (recorder != null && call.commitIndex() <= recorder.point().entry().index())
        || call.startTime() < getStateTime(owner);
  }

  /** An inactive child gets the state of its parent's cutover, which is later than its own time. */
  private long getStateTime(PartitionPlan owner) throws IOException {
    Long time = stateTimesByPartition.get(owner.partition());
    if (time == null) {
      time = owner.point().summary().getTimeMillis();
      for (PartitionPlan parent : plan.partitions()) {
        if (!owner.point().summary().getImportProgress().isActive()
            && hasChild(parent.point(), owner)) {
          time = Math.max(time, findCutoverTime(parent, owner));
        }
      }
      stateTimesByPartition.put(owner.partition(), time);
    }
    return time;
  }

  /** Returns 0 unless the cutover follows the checkpoint, whose earlier log may have expired. */
  private long findCutoverTime(PartitionPlan parent, PartitionPlan child) throws IOException {
    ArchiveStream stream =
        source.getStream(plan.source().id(), parent.partition(), parent.recoveryId());
    LogPoint earlier;
    try {
      earlier = stream.findPoint(parent.checkpointIndex());
    } catch (ArchiveException _) {
      // The restore needs no segment that ends with the checkpoint.
      return 0;
    }
    if (earlier == null || hasChild(earlier, child)) {
      return 0;
    }
    LogPoint later = parent.point();
    while (later.entry().index() - earlier.entry().index() > 1) {
      LogPoint middle = stream.findPoint((earlier.entry().index() + later.entry().index()) / 2);
      if (middle == null) {
        return 0;
      } else if (hasChild(middle, child)) {
        later = middle;
      } else {
        earlier = middle;
      }
    }
    return later.summary().getTimeMillis();
  }

  private static boolean hasChild(LogPoint point, PartitionPlan child) {
    return point.summary().getChildren().containsKey(child.partition());
  }

  /** The restore drops the inputs that precede an erasure, and must not store the key's name. */
  private boolean isErased(CallRecord call, PartitionPlan owner) throws IOException {
    LaterErasures erasures = erasuresByPartition.get(owner.partition());
    if (erasures == null) {
      erasures = new LaterErasures(plan, owner, source, readExecutor);
      erasuresByPartition.put(owner.partition(), erasures);
    }
    return call.startTime() < erasures.getLastErasureTime(call.keyId());
  }
}
