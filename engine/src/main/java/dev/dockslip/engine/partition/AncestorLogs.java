package dev.dockslip.engine.partition;

import dev.dockslip.engine.replication.GroupHistory;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.engine.split.Ancestry;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogWindow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Continues the journals of a split's child in the logs of its ancestors. It asks their replicas
 * for one entry at a time, and answers such queries of its own descendants. Runs on the event loop.
 */
final class AncestorLogs {
  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the entries that are read for descendants at a time. Further queries time out. */
  private static final int MAX_READ_COUNT = 64;

  private final class Query {
    final Placement.Partition ancestor;
    final long index;
    final Consumer<@Nullable Entry> onResult;
    final Runnable onUnavailable;
    final Queue<Integer> remainingNodeIds;
    int refusalCount;

    Query(
        Placement.Partition ancestor,
        long index,
        Consumer<@Nullable Entry> onResult,
        Runnable onUnavailable) {
      this.ancestor = ancestor;
      this.index = index;
      this.onResult = onResult;
      this.onUnavailable = onUnavailable;
      remainingNodeIds =
          ancestor.replicas().stream()
              .sorted(
                  Comparator.comparing(
                      nodeId -> nodeId != services.nodeId() && nodeId != lastSourceId))
              .collect(Collectors.toCollection(ArrayDeque::new));
    }
  }

  private final int partitionId;
  private final Replica replica;
  private final NodeServices services;
  private final EventLoop eventLoop;
  private final Map<Long, Query> queries = new HashMap<>();
  private Ancestry ancestry = Ancestry.NONE;
  private long lastQueryId;
  private int lastSourceId;
  private int readCount;

  AncestorLogs(int partitionId, Replica replica, NodeServices services) {
    this.partitionId = partitionId;
    this.replica = replica;
    this.services = services;
    eventLoop = services.environment().eventLoop();
    // An answer to an earlier process must match no query.
    lastQueryId = eventLoop.getNanoTime();
  }

  void setAncestry(Ancestry newAncestry) {
    ancestry = newAncestry;
  }

  /** See {@link LogScanner.AncestorReader}. */
  void readEntry(long recordIndex, Consumer<@Nullable Entry> onResult, Runnable onUnavailable) {
    Ancestry.Ancestor ancestor = ancestry.findAncestor(recordIndex);
    Placement.Partition partition =
        services.placementSupplier().get().getGroup(ancestor.partitionId());
    long index = recordIndex - ancestor.recordIndexOffset();
    Ancestry.CutoverPoint point = ancestry.findCutoverPoint(partition.id());
    Runnable askReplicas =
        () -> askNextReplica(new Query(partition, index, onResult, onUnavailable));
    if (point == null) {
      askReplicas.run();
      return;
    }
    int recoveryId = Terms.getRecoveryId(point.term());
    boolean isDiscarded = GroupHistory.hasDiscardedEntry(partition, recoveryId, index);
    if (!isDiscarded && !GroupHistory.hasUnknownSourceAfter(partition, recoveryId)) {
      askReplicas.run();
      return;
    }
    // The ancestor's replicas have, or may have, another entry at this index.
    var _ =
        replica
            .readDiscardedEntry(partition.id(), recoveryId, index)
            .whenComplete(
                (entry, failure) -> {
                  if (failure != null) {
                    eventLoop.execute(onUnavailable);
                  } else if (entry.isPresent() || isDiscarded) {
                    eventLoop.execute(() -> onResult.accept(entry.orElse(null)));
                  } else {
                    eventLoop.execute(askReplicas);
                  }
                });
  }

  void handleResponse(int nodeId, SplitMessage.EntryResponse response) {
    Query query = queries.remove(response.queryId());
    if (query == null) {
      return;
    }
    if (response.isRetained()) {
      lastSourceId = nodeId;
      Entry.Type type = response.command().length == 0 ? Entry.Type.NO_OP : Entry.Type.COMMAND;
      query.onResult.accept(new Entry(query.index, /* term= */ 0, type, response.command()));
    } else {
      query.refusalCount++;
      askNextReplica(query);
    }
  }

  void answerQuery(int nodeId, SplitMessage.EntryQuery query) {
    if (readCount == MAX_READ_COUNT) {
      return;
    }
    readCount++;
    LogWindow window = replica.openCommittedWindow(query.index(), query.index());
    services
        .environment()
        .scanExecutor()
        .execute(
            () -> {
              Entry entry = window.readEntry(query.index());
              eventLoop.execute(
                  () -> {
                    window.close();
                    // After a failure of the archive, the query times out.
                    var _ =
                        (entry != null
                                ? CompletableFuture.completedFuture(Optional.of(entry))
                                : replica.readArchivedEntry(query.index()))
                            .whenComplete(
                                (found, failure) ->
                                    eventLoop.execute(
                                        () -> {
                                          readCount--;
                                          if (failure == null) {
                                            sendEntry(nodeId, query, found.orElse(null));
                                          }
                                        }));
                  });
            });
  }

  private void sendEntry(int nodeId, SplitMessage.EntryQuery query, @Nullable Entry entry) {
    byte[] command =
        entry != null && entry.type() == Entry.Type.COMMAND ? entry.payload() : new byte[0];
    services
        .peerSender()
        .accept(
            nodeId,
            encodeMessage(
                new SplitMessage.EntryResponse(
                    query.descendantId(), query.queryId(), entry != null, command)));
  }

  private void askNextReplica(Query query) {
    Integer nodeId = query.remainingNodeIds.poll();
    if (nodeId != null) {
      long queryId = ++lastQueryId;
      queries.put(queryId, query);
      services
          .peerSender()
          .accept(
              nodeId,
              encodeMessage(
                  new SplitMessage.EntryQuery(
                      query.ancestor.id(), partitionId, queryId, query.index)));
      eventLoop.schedule(
          QUERY_TIMEOUT_NANOS,
          () -> {
            if (queries.remove(queryId) != null) {
              askNextReplica(query);
            }
          });
    } else if (2 * query.refusalCount > query.ancestor.getTarget().size()) {
      query.onResult.accept(null);
    } else {
      query.onUnavailable.run();
    }
  }

  private static byte[] encodeMessage(SplitMessage message) {
    return FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message));
  }
}
