package dev.dockslip.engine.call;

import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.recovery.RecoveryLoss;
import dev.dockslip.engine.replication.GroupHistory;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.Terms;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the calls that a partition's recovery has lost among the archive's {@link CallRecord}s, and
 * stores them for {@link LostCallPauses}. A restore does that in its plan. An operator can end an
 * unfinished search by accepting the loss, but only while the archive fails.
 */
final class LostCallSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostCallSearch.class);

  private static final byte[] ROW_KEY = Table.LOST_CALL_SEARCH.getPrefix();
  private static final int MAX_PAGE_OBJECT_COUNT = 16;

  /** How long the partition waits for the search, which then continues beside its other work. */
  private static final long MAX_BLOCKING_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final CallQueries openCalls;
  private final long startTime;
  private final long startNanos;
  private final Queue<CallRecord> foundCalls = new ArrayDeque<>();

  /** Null until they are listed. */
  private @Nullable List<String> unreadNames;

  private boolean isQuerying;
  private boolean hasFailed;
  private boolean isFailing;
  private long nextQueryNanos;

  private LostCallSearch(LeaderContext context, CallQueries openCalls, long startTime) {
    this.context = context;
    this.openCalls = openCalls;
    this.startTime = startTime;
    startNanos = context.clock().getNanoTime();
    nextQueryNanos = startNanos;
  }

  /**
   * Returns null unless the partition has a recovery whose search is unfinished. It runs at every
   * format version, because a copy from before an upgrade brings its version back.
   */
  static @Nullable LostCallSearch resume(LeaderContext context, CallQueries openCalls) {
    Journal journal = context.journal();
    if (!journal.getHeader().areMessagesSuspended() || !context.host().hasArchive()) {
      return null;
    }
    RecoveryLoss loss = RecoveryLoss.loadLoss(journal);
    return loss == null || isComplete(journal)
        ? null
        : new LostCallSearch(context, openCalls, loss.startTime());
  }

  /** Returns whether a search or a restore's plan has covered the header's recovery. */
  static boolean isComplete(Journal journal) {
    PartitionHeader header = journal.getHeader();
    byte[] value = journal.get(ROW_KEY);
    return header.isRestored()
        || (value != null && new ByteReader(value).readVarint() == header.recoveryId);
  }

  /** Returns whether the last query that has ended has failed. */
  boolean isFailing() {
    return isFailing;
  }

  boolean isBlocking() {
    return !hasFailed && context.clock().getNanoTime() - startNanos < MAX_BLOCKING_NANOS;
  }

  boolean hasWork() {
    return !isQuerying && context.clock().getNanoTime() - nextQueryNanos >= 0;
  }

  /** Stores found calls or starts a query, and returns whether the search has ended. */
  boolean runStep() {
    Journal journal = context.journal();
    List<String> names = unreadNames;
    if (!foundCalls.isEmpty()) {
      for (int count = context.limits().pageRowCount();
          count > 0 && !foundCalls.isEmpty() && !journal.isEntryFull();
          count--) {
        storeIfLost(foundCalls.remove());
      }
    } else if (!journal.getHeader().areCallsSuspended) {
      return true;
    } else if (names == null) {
      long timelineId = context.placement().timelineId();
      startQuery(
          archive -> archive.listCallObjects(timelineId, startTime),
          listed -> unreadNames = new ArrayList<>(listed.reversed()));
    } else if (names.isEmpty()) {
      journal.put(ROW_KEY, new ByteWriter().writeVarint(journal.getHeader().recoveryId));
      return true;
    } else {
      readPage(names.subList(Math.max(0, names.size() - MAX_PAGE_OBJECT_COUNT), names.size()));
    }
    return false;
  }

  private void readPage(List<String> page) {
    List<String> names = List.copyOf(page);
    startQuery(
        archive -> archive.readCallRecords(names),
        calls -> {
          page.clear();
          foundCalls.addAll(calls);
        });
  }

  /** A call of the last surviving entry has {@link #startTime} too, and is still open. */
  private void storeIfLost(CallRecord call) {
    if (call.startTime() >= startTime
        && !(startTime == 0 && isInSurvivingLog(call))
        && context.ownsKey(call.keyId().getKey())
        && !openCalls.hasCall(call.keyId(), call.callId())) {
      LostCallPauses.putRow(context.journal(), call);
    }
  }

  /** Decides in an interval without a known start. It is false for an ancestor's record. */
  private boolean isInSurvivingLog(CallRecord call) {
    Placement.Partition group = context.placement().getGroup(context.partition());
    return call.partition() == group.id()
        && Terms.getRecoveryId(call.term()) < group.getLastRecoveryId()
        && GroupHistory.includesEntry(group, new EntryId(call.commitIndex(), call.term()));
  }

  private <T> void startQuery(
      Function<LogArchive, CompletableFuture<T>> query, Consumer<T> handler) {
    isQuerying = true;
    context
        .host()
        .queryArchive(
            query,
            result -> {
              isQuerying = false;
              isFailing = false;
              handler.accept(result);
            },
            this::handleFailure);
  }

  private void handleFailure(Throwable failure) {
    if (!hasFailed) {
      LOGGER.warn(
          "Partition {} serves without pausing the keys of its lost calls, until it can read the archive or calls are enabled: {}",
          context.partition(),
          failure.getMessage());
    }
    isQuerying = false;
    hasFailed = true;
    isFailing = true;
    nextQueryNanos = context.clock().getNanoTime() + RETRY_DELAY_NANOS;
  }
}
