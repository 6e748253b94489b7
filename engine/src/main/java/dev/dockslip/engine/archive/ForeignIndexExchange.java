package dev.dockslip.engine.archive;

import dev.dockslip.protocol.message.ArchiveMessage;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * While leaders upload to different archives, none is complete. This has each other archive store
 * the indexes that it lacks, so that a restore from it suspends the calls. The node's own archive
 * learns that from its receipt. Runs on the event loop.
 */
final class ForeignIndexExchange {
  /** A partition's log up to {@code index}, which node {@code nodeId} has in its archive. */
  record Upload(int partition, long index, int nodeId, int locationId) {}

  private record Write(long timelineId, long index, CompletableFuture<?> completion) {}

  private final LogArchive archive;
  private final BiConsumer<Integer, byte[]> peerSender;
  private final Map<Integer, ArchiveMessage.StoreForeignIndexes> requestsByLocation =
      new TreeMap<>();

  /** The latest that other nodes have requested, so that a repeated request costs none. */
  private final Map<Integer, Write> writesByPartition = new HashMap<>();

  private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
  private long requestId;

  ForeignIndexExchange(LogArchive archive, BiConsumer<Integer, byte[]> peerSender, long firstId) {
    this.archive = archive;
    this.peerSender = peerSender;
    requestId = firstId;
  }

  /**
   * Completes once each other archive of {@code uploads} has the indexes of the rest. The previous
   * call's result must be complete.
   */
  CompletableFuture<Void> storeIndexes(long timelineId, List<Upload> uploads) {
    requestId++;
    for (int locationId : uploads.stream().map(Upload::locationId).distinct().toList()) {
      List<ArchiveMessage.ForeignIndex> indexes =
          uploads.stream()
              .filter(upload -> upload.locationId() != locationId)
              .map(upload -> new ArchiveMessage.ForeignIndex(upload.partition(), upload.index()))
              .toList();
      if (locationId != archive.getLocationId() && !indexes.isEmpty()) {
        requestsByLocation.put(
            locationId,
            new ArchiveMessage.StoreForeignIndexes(requestId, timelineId, locationId, indexes));
      }
    }
    if (isWaiting()) {
      completion = new CompletableFuture<>();
      sendRequests(uploads);
      return completion;
    }
    return CompletableFuture.completedFuture(null);
  }

  boolean isWaiting() {
    return !requestsByLocation.isEmpty();
  }

  /**
   * Sends each unconfirmed request to a node of its archive. Fails the exchange if none of {@code
   * uploads}, the latest ones, is in that archive any more.
   */
  void sendRequests(List<Upload> uploads) {
    for (ArchiveMessage.StoreForeignIndexes request : List.copyOf(requestsByLocation.values())) {
      Upload upload =
          uploads.stream()
              .filter(candidate -> candidate.locationId() == request.locationId())
              .findFirst()
              .orElse(null);
      if (upload == null) {
        requestsByLocation.clear();
        completion.completeExceptionally(
            new IllegalStateException("no leader uploads to location " + request.locationId()));
        return;
      }
      sendMessage(upload.nodeId(), request);
    }
  }

  void handleConfirmation(ArchiveMessage.ForeignIndexesStored stored) {
    if (stored.requestId() == requestId
        && requestsByLocation.remove(stored.locationId()) != null
        && !isWaiting()) {
      completion.complete(null);
    }
  }

  /** A failed write has no answer, and the next request repeats it. */
  void handleRequest(int peerId, ArchiveMessage.StoreForeignIndexes request) {
    if (request.locationId() != archive.getLocationId()) {
      return;
    }
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (ArchiveMessage.ForeignIndex foreign : request.indexes()) {
      writes.add(writeIndex(request.timelineId(), foreign));
    }
    var stored = new ArchiveMessage.ForeignIndexesStored(request.requestId(), request.locationId());
    var _ =
        CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> sendMessage(peerId, stored));
  }

  private CompletableFuture<?> writeIndex(long timelineId, ArchiveMessage.ForeignIndex foreign) {
    Write write = writesByPartition.get(foreign.partition());
    if (write == null
        || write.timelineId() != timelineId
        || write.index() < foreign.index()
        || write.completion().isCompletedExceptionally()) {
      write =
          new Write(
              timelineId,
              foreign.index(),
              archive.writeForeignIndex(timelineId, foreign.partition(), foreign.index()));
      writesByPartition.put(foreign.partition(), write);
    }
    return write.completion();
  }

  private void sendMessage(int nodeId, ArchiveMessage message) {
    peerSender.accept(nodeId, FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message)));
  }
}
