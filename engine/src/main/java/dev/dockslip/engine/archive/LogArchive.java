package dev.dockslip.engine.archive;

import dev.dockslip.engine.call.CallRecord;
import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A node's access to the archive. Methods are called, and futures complete, on the event loop. A
 * future fails if the store does, or if an object is damaged.
 */
public interface LogArchive {
  /** Returns the size of one partition's unarchived log at which it refuses input. */
  long getMaxBacklogBytes();

  /** Returns a hash of the store's location. */
  int getLocationId();

  /**
   * Makes an archive without any timeline a failure from now on, because it is known to have had
   * one.
   */
  void requireTimeline();

  /** Creates the uploader of one term of leadership in {@code placement}'s timeline. */
  LogUploader createUploader(Placement placement, int partition, long term, UploadSource source);

  /** Finds the last entry of {@code partition}, among those of its highest recovery id. */
  CompletableFuture<Optional<ArchivedEntry>> findLastEntry(long timelineId, int partition);

  /** Reads an entry of a partition's history, unless it has expired or was never uploaded. */
  CompletableFuture<Optional<Entry>> readEntry(
      long timelineId, Placement.Partition group, int recoveryId, long index);

  /** Reads an entry that any timeline has uploaded under {@code recoveryId}, which has ended. */
  CompletableFuture<Optional<Entry>> readDiscardedEntry(int partition, int recoveryId, long index);

  /** Finds the highest timeline in which a cluster has run, or 0 if there is none. */
  CompletableFuture<Long> findLastTimelineId();

  /** Fails if the archive has no timeline, even if this node does not know that it had one. */
  CompletableFuture<?> checkHasTimeline();

  /**
   * Returns the latest result of {@link #findLastTimelineId}, or 0 before the first. It starts the
   * next query if an upload interval has passed.
   */
  long pollLastTimelineId();

  /**
   * Stores that {@code nodeId} relies on the uploads up to {@code archivedIndexes}, by partition,
   * so that a restore notices their loss.
   */
  CompletableFuture<?> writeReceipt(
      long timelineId, int nodeId, Map<Integer, Long> archivedIndexes);

  /**
   * Stores that {@code partition}'s leader of {@code index} uploads to another location, so that a
   * restore does not take this archive for complete.
   */
  CompletableFuture<?> writeForeignIndex(long timelineId, int partition, long index);

  /**
   * Stores the active application version of {@code placement}, which is the node's {@code
   * configuredVersion} from a restore until the next deployment. Called at each tick.
   */
  void recordDeployment(Placement placement, String configuredVersion, long nowNanos);

  /** Returns how long a call waits for {@link #writeCallRecord}, or zero if none is recorded. */
  Duration getCallRecordTimeout();

  /** Stores {@code record}, and then runs {@code callback}. It gives up if the store stays down. */
  void writeCallRecord(long timelineId, CallRecord record, Runnable callback);

  /** Lists the objects before {@code timelineId} that can have calls from {@code minTime} on. */
  CompletableFuture<List<String>> listCallObjects(long timelineId, long minTime);

  /** Reads the records of the objects with {@code names}, except those of damaged ones. */
  CompletableFuture<List<CallRecord>> readCallRecords(List<String> names);

  /**
   * Finds the highest {@link CallRecord#commitIndex} of {@code group} and {@code recoveryId} among
   * its replicas' newest records, or 0.
   */
  CompletableFuture<Long> findLastCallIndex(
      long timelineId, Placement.Partition group, int recoveryId);

  /** Finds whether a restore has been planned, or a cluster has run, after {@code timelineId}. */
  CompletableFuture<Boolean> hasSuccessor(long timelineId);
}
