package dev.dockslip.engine.archive;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ArchiveMessage;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Message;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out when all partitions have archived what they had committed at some instant. The states
 * at a real instant are a consistent cut, and a restore takes the latest cut, so it keeps
 * everything from before that instant. The upload of one partition would not suffice: a restore
 * moves it back if it has received a message whose sending is not archived.
 *
 * <p>Each round asks all nodes for the commit index and the archived index of the partitions that
 * they lead. A round is complete once each partition's archived index has reached a commit index
 * from that round or a later one, and the archive then shows no restore, and has this node's
 * receipt for those uploads. If they are in several archives, each must also know what it lacks.
 * Runs on the event loop.
 */
public final class ArchiveBarrier {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveBarrier.class);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** While a partition's uploads fail, its newest target is replaced instead of followed. */
  private static final int MAX_TARGET_COUNT = 32;

  private record Target(long round, long commitIndex) {}

  private static final class PartitionProgress {
    final Deque<Target> targets = new ArrayDeque<>();
    long archivedRound;
    long archivedIndex;

    /** The node whose upload has completed {@link #archivedRound}, and its archive. */
    int uploaderId;

    int locationId;

    void recordUploads(Response.ArchivePosition position) {
      archivedIndex = Math.max(archivedIndex, position.archivedIndex());
    }
  }

  private final LogArchive archive;
  private final int nodeId;
  private final BiConsumer<Integer, byte[]> peerSender;

  /** Distinguishes the responses to this process from those to an earlier one. */
  private final long instanceId;

  private final ForeignIndexExchange foreignIndexes;
  private final Map<Integer, PartitionProgress> progressByPartition = new HashMap<>();
  private long timelineId;
  private long lastRound;
  private long completedRound;
  private long nextRoundNanos;
  private long lastProgressNanos;
  private boolean isCheckingArchive;
  private boolean isSuperseded;

  public ArchiveBarrier(
      LogArchive archive,
      int nodeId,
      BiConsumer<Integer, byte[]> peerSender,
      long instanceId,
      long nowNanos) {
    this.archive = archive;
    this.nodeId = nodeId;
    this.peerSender = peerSender;
    this.instanceId = instanceId;
    foreignIndexes = new ForeignIndexExchange(archive, peerSender, instanceId);
    nextRoundNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }

  /** Returns the round whose completion covers everything that has committed by now. */
  public long getNextRound() {
    return lastRound + 1;
  }

  public long getCompletedRound() {
    return completedRound;
  }

  /** Starts the next round, if one is due and {@code isNeeded}. */
  public void tick(long nowNanos, Placement placement, boolean isNeeded) {
    if (placement.timelineId() != timelineId) {
      timelineId = placement.timelineId();
      progressByPartition.clear();
    }
    if (!isNeeded) {
      lastProgressNanos = nowNanos;
    } else if (nowNanos - nextRoundNanos >= 0) {
      nextRoundNanos = nowNanos + ROUND_INTERVAL_NANOS;
      startRound(placement);
      if (foreignIndexes.isWaiting()) {
        foreignIndexes.sendRequests(listUploads());
      }
      checkArchive(placement, nowNanos);
      warnIfStalled(placement, nowNanos);
    }
  }

  /** Returns this node's {@code progress} in the form that {@code placement} allows. */
  public Message addLocation(Response.ArchiveProgress progress, Placement placement) {
    return placement.formatVersion() < ArchiveMessage.FORMAT_VERSION
        ? progress
        : new ArchiveMessage.LocatedProgress(archive.getLocationId(), progress);
  }

  public void handleMessage(
      int peerId, ArchiveMessage message, Placement placement, long nowNanos) {
    switch (message) {
      case ArchiveMessage.LocatedProgress(int locationId, Response.ArchiveProgress progress) ->
          recordProgress(peerId, locationId, progress, placement, nowNanos);
      case ArchiveMessage.StoreForeignIndexes request ->
          foreignIndexes.handleRequest(peerId, request);
      case ArchiveMessage.ForeignIndexesStored stored -> foreignIndexes.handleConfirmation(stored);
    }
  }

  /** An answer of format 4 names no archive, so it counts as one of this node's. */
  public void handleProgress(
      Response.ArchiveProgress response, Placement placement, long nowNanos) {
    recordProgress(nodeId, archive.getLocationId(), response, placement, nowNanos);
  }

  private void recordProgress(
      int uploaderId,
      int locationId,
      Response.ArchiveProgress response,
      Placement placement,
      long nowNanos) {
    // A parent's cutover is in a cut only together with the batches that its child has imported.
    if (response.instanceId() != instanceId
        || response.timelineId() != timelineId
        || response.partitionCount() > placement.partitions().size()) {
      return;
    }
    long previousRound = findArchivedRound(placement);
    for (Response.ArchivePosition position : response.positions()) {
      PartitionProgress progress = getProgress(position.partition());
      progress.recordUploads(position);
      if (progress.targets.size() == MAX_TARGET_COUNT) {
        progress.targets.removeLast();
      }
      progress.targets.add(new Target(response.round(), position.commitIndex()));
      while (!progress.targets.isEmpty()
          && progress.targets.element().commitIndex() <= position.archivedIndex()) {
        progress.archivedRound =
            Math.max(progress.archivedRound, progress.targets.remove().round());
        progress.uploaderId = uploaderId;
        progress.locationId = locationId;
      }
    }
    if (findArchivedRound(placement) > previousRound) {
      checkArchive(placement, nowNanos);
    }
  }

  private void startRound(Placement placement) {
    byte[] query =
        FrameCodec.encode(
            new Frame(Frame.NOTIFICATION_ID, new Response.ArchiveQuery(instanceId, ++lastRound)));
    placement.partitions().stream()
        .flatMap(partition -> partition.replicas().stream())
        .distinct()
        .forEach(nodeId -> peerSender.accept(nodeId, query));
  }

  /** A failed check is repeated with the next round. */
  private void checkArchive(Placement placement, long nowNanos) {
    long round = findArchivedRound(placement);
    if (round <= completedRound || isCheckingArchive) {
      return;
    }
    isCheckingArchive = true;
    Map<Integer, Long> archivedIndexes = new TreeMap<>();
    progressByPartition.forEach((id, progress) -> archivedIndexes.put(id, progress.archivedIndex));
    var _ =
        archive
            .hasSuccessor(timelineId)
            .thenCombine(
                archive.writeReceipt(timelineId, nodeId, archivedIndexes),
                (hasSuccessor, _) -> hasSuccessor)
            .thenCombine(
                foreignIndexes.storeIndexes(timelineId, listUploads()),
                (hasSuccessor, _) -> hasSuccessor)
            .whenComplete(
                (hasSuccessor, failure) -> {
                  isCheckingArchive = false;
                  isSuperseded = failure == null && hasSuccessor;
                  if (failure == null && !hasSuccessor) {
                    completedRound = round;
                    lastProgressNanos = nowNanos;
                  }
                });
  }

  private List<ForeignIndexExchange.Upload> listUploads() {
    return progressByPartition.entrySet().stream()
        .filter(entry -> entry.getValue().archivedRound > 0)
        .map(
            entry -> {
              PartitionProgress progress = entry.getValue();
              return new ForeignIndexExchange.Upload(
                  entry.getKey(), progress.archivedIndex, progress.uploaderId, progress.locationId);
            })
        .toList();
  }

  private long findArchivedRound(Placement placement) {
    return placement.partitions().stream()
        .mapToLong(partition -> getProgress(partition.id()).archivedRound)
        .min()
        .orElse(0);
  }

  private PartitionProgress getProgress(int partition) {
    return progressByPartition.computeIfAbsent(partition, _ -> new PartitionProgress());
  }

  private void warnIfStalled(Placement placement, long nowNanos) {
    if (nowNanos - lastProgressNanos < WARNING_INTERVAL_NANOS) {
      return;
    }
    lastProgressNanos = nowNanos;
    if (isSuperseded) {
      LOGGER.warn(
          "Calls with archived intents are not sent, because the archive has a restore of this cluster; see docs/backup.md#abandoning-a-restore");
    } else {
      LOGGER.warn(
          "Calls with archived intents wait for the store, and for the uploads of partitions {}",
          placement.partitions().stream()
              .map(Placement.Partition::id)
              .filter(id -> getProgress(id).archivedRound <= completedRound)
              .toList());
    }
  }
}
