package dev.dockslip.engine.processor;

import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.call.CallOwner;
import dev.dockslip.engine.call.PendingCall;
import dev.dockslip.engine.history.LogScan;
import dev.dockslip.engine.invocation.UnboundedWaitWarnings;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.limit.PartitionShortage;
import dev.dockslip.engine.message.OutboxReports;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.output.ConsumerGroups;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a {@link PartitionProcessor} needs from its partition and node. */
public interface LeaderHost extends CallOwner {
  /** Proposes a log entry in the leader's term. {@code command} is called on the event loop. */
  void propose(Supplier<byte[]> command);

  /** Asks that the entry which is being sealed does not wait for those of other partitions. */
  default void expediteProposal() {}

  /** Runs {@code action} once the next proposal has committed, even after the end of this term. */
  default void runIfNextEntryCommits(Runnable action) {}

  /** Returns whether a planned handover waits for call attempts or for their results. */
  default boolean isDrainingCalls() {
    return false;
  }

  /** Returns whether a planned end of this term is imminent. */
  default boolean isHandingOver() {
    return false;
  }

  /** Sends {@code response} at once. Most answers must wait for a commit instead. */
  default void respond(Caller caller, Response response) {
    prepareResponse(caller, response).run();
  }

  /**
   * Sends {@code response} at once if no later leader can have committed. Otherwise {@code
   * fallback} gets the action that sends it, in a later round.
   */
  default void respondUnderLease(Caller caller, Response response, Consumer<Runnable> fallback) {
    respond(caller, response);
  }

  /** Encodes {@code response}, and returns the action that sends it. */
  Runnable prepareResponse(Caller caller, Response response);

  /** Like {@link #prepareResponse} for each caller and the response at its index, in order. */
  default Runnable prepareBatchResponses(List<Caller> callers, List<Response> responses) {
    List<Runnable> actions = new ArrayList<>();
    for (Caller caller : callers) {
      actions.add(prepareResponse(caller, responses.get(actions.size())));
    }
    return () -> actions.forEach(Runnable::run);
  }

  /** Returns the account of the responses and messages that have not reached their connections. */
  MemoryAccount getResponseMemory();

  /** Opens an account with the node's budget for {@code use}. It is closed when the term ends. */
  MemoryAccount openAccount(MemoryUse use);

  /** Starts to read committed entries that {@code scan} is going to need. It is only a hint. */
  default void prefetchLog(LogScan scan) {}

  /** Runs {@code scan} outside the partition, and sends its answer to {@code caller}. */
  void scanLog(Caller caller, LogScan scan);

  default boolean hasArchive() {
    return false;
  }

  /**
   * Runs {@code query} on the event loop, and then one of the handlers in a later round. Requires
   * {@link #hasArchive}.
   */
  default <T> void queryArchive(
      Function<LogArchive, CompletableFuture<T>> query,
      Consumer<T> resultHandler,
      Consumer<Throwable> failureHandler) {
    throw new IllegalStateException("the node has no archive");
  }

  /** Sends a request to another node, or to this one. It may be lost. */
  void sendToNode(int nodeId, Frame frame);

  OutboxReports getOutboxReports();

  /**
   * Returns how many nanoseconds ago no later leader had been elected yet, or -1 unless this one
   * holds the lease. Called on the event loop.
   */
  long findConfirmationAge();

  default UnboundedWaitWarnings getWaitWarnings() {
    return new UnboundedWaitWarnings();
  }

  /** Hands a committed call to the node's scheduler. */
  void submitCall(PendingCall call);

  /** Runs {@code task} in a later round, unless the leadership has ended by then. Thread-safe. */
  void post(Runnable task);

  /** Returns the rows for handler threads, which must not race with the partition's. */
  RowReader getSynchronizedRows();

  /** Returns the node's current placement. */
  Placement getPlacement();

  /** Returns the id of the last forced recovery or restore before this term, or 0. */
  int getRecoveryId();

  long getTerm();

  void setCallsSuspended(boolean areSuspended);

  /**
   * Returns whether {@code subscriber} must not read {@code stream} yet, because the parent of this
   * partition has earlier emits or messages of the same keys for it.
   */
  default boolean isStreamHeld(String stream, String subscriber) {
    return false;
  }

  /** Makes {@link #isStreamHeld} forget an earlier subscriber with the name of a new one. */
  default void onSubscriptionCreated(String stream, String subscriber) {}

  long getNanoTime();

  /**
   * Returns whether the point rows with {@code keys} are in memory. If not, other threads read them
   * up to the one that reaches {@code maxBytes}, and {@code completion} runs in a later round.
   */
  boolean loadRows(List<byte[]> keys, long maxBytes, Runnable completion);

  /** Returns the node's memory for rows, divided by the number of partitions that it leads. */
  long getRowBytesPerLeader();

  /**
   * Returns how long this replica has seen no leader serve, or {@link Long#MAX_VALUE} if it never
   * has.
   */
  long getLeaderlessNanos();

  /** Returns the lack of disk space or memory that restricts the partition, or null. */
  @Nullable PartitionShortage getShortage();

  /** Returns the member lists, which the leaders of one term share. */
  ConsumerGroups getConsumerGroups();

  default Response.ArchiveStatus getArchiveStatus() {
    return Response.ArchiveStatus.DISABLED;
  }

  EngineMetrics getMetrics();

  default InvocationTracer getTracer() {
    return InvocationTracer.OFF;
  }

  BackgroundBudget getBackgroundBudget();

  /** Returns whether only obligations may run, so that the copy of a split catches up. */
  default boolean isThrottled() {
    return false;
  }

  /** Returns whether clients are to be slowed, so that a follower catches up. */
  default boolean isInputPaced() {
    return false;
  }

  /** Records that a request has waited long in the partition's queue. */
  default void recordSaturation() {}

  /**
   * Records the time from the arrival of a batch or single event until it was durable.
   *
   * @param pacingNanos the deliberate part of that time, which is no sign of overload
   */
  default void recordCommitLatency(long nanos, long pacingNanos) {
    getMetrics().recordCommitLatency(nanos);
    getBackgroundBudget().recordCommitLatency(nanos - pacingNanos);
  }
}
