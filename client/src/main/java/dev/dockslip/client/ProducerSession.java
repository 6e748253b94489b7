package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loop's side of a producer: its senders, its settled position, and how it ends. */
final class ProducerSession implements ClientLoop.Activity, Router.NodeObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerSession.class);

  /** An accepted input that is unprocessed for this long counts as waiting for a blocked key. */
  private static final long MIN_BLOCKED_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long BROADCAST_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private record Flush(long position, RefusedInputs refusals, CompletableFuture<Void> result) {}

  /** When a batch was sent, and when its partition's acceptance arrived. */
  record Acceptance(long sendTimeNanos, long timeNanos) {}

  private final Router router;
  private final ProducerSettings settings;
  private final ProducerIdentity identity;
  private final ProducerBuffer buffer;
  private final UsedPositionCheck positionCheck;
  private final Map<Integer, PartitionSender> senders = new LinkedHashMap<>();
  private final ArrayDeque<Flush> flushes = new ArrayDeque<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final SourceTimes sourceTimes = new SourceTimes();

  /** A node's connection delays only its own batches, so each node has an entry. */
  private final Map<Integer, Acceptance> lastAcceptanceByNodeId = new LinkedHashMap<>();

  private long settledPosition;

  /** The highest settled position that the cluster is known to have. */
  private long storedPosition;

  private PositionToken token;
  private boolean hasLoggedUsedPosition;
  private long lastBroadcastTimeNanos;
  private boolean closing;
  private @Nullable DockslipException failure;

  /** The refused inputs that no flush covers yet. */
  private final RefusedInputs unflushedRefusals = new RefusedInputs();

  ProducerSession(
      Router router, ProducerSettings settings, ProducerIdentity identity, ProducerBuffer buffer) {
    this.router = router;
    this.settings = settings;
    this.identity = identity;
    this.buffer = buffer;
    positionCheck = new UsedPositionCheck(router, this, identity, buffer);
    settledPosition = identity.resumePosition();
    storedPosition = settledPosition;
    token = identity.getInheritedToken();
    lastBroadcastTimeNanos = router.getLoop().getNanoTime();
  }

  void start() {
    router.getInputReporter().addProducer(this);
    for (Route route : router.getRoutes()) {
      PartitionSender sender = new PartitionSender(router, route, this, buffer);
      senders.put(route.getPartition(), sender);
      sender.start();
    }
    router.getLoop().addActivity(this);
    router.addObserver(this);
  }

  ProducerSettings getSettings() {
    return settings;
  }

  ProducerIdentity getIdentity() {
    return identity;
  }

  UsedPositionCheck getPositionCheck() {
    return positionCheck;
  }

  /** Refuses the inputs at {@code conflicts}, and sends the others up to {@code lastPosition}. */
  void finishPositionCheck(long lastPosition, Set<Long> conflicts) {
    List<PendingInput> refusedInputs = buffer.finishCheck(lastPosition, conflicts);
    // An outcome's callback may flush, and must find all of these refusals.
    refusedInputs.forEach(
        input -> recordRefusal(input.getPosition(), Outcome.createConflict(input.getPosition())));
    refusedInputs.forEach(input -> input.complete(Outcome.createConflict(input.getPosition())));
    senders.values().forEach(PartitionSender::sendBatches);
    onProgress();
  }

  CompletableFuture<Void> getTermination() {
    return termination;
  }

  /**
   * Returns a position up to which every input is durable and has its outcome. It may lag a tick.
   */
  long getSettledPosition() {
    return settledPosition;
  }

  PositionToken getToken() {
    return token;
  }

  /**
   * Returns a batch without inputs that stores the settled position on {@code partition}, which
   * refuses it if it has not accepted {@code previousPosition}.
   */
  Request.Produce createPositionUpdate(int partition, long previousPosition) {
    return new Request.Produce(
        partition,
        identity.name(),
        identity.epoch(),
        previousPosition,
        settledPosition,
        /* answeredPosition= */ 0,
        /* allowsRefusedInputs= */ false,
        List.of(),
        identity.getBatchInstanceId(),
        token);
  }

  /** A resume position covers every earlier event of its source, so none may be left out. */
  boolean allowsRefusedInputs() {
    return identity.anonymous() || !buffer.hasSourcePositions();
  }

  /** Has the first flush that covers {@code position} report its refusal. */
  void recordRefusal(long position, Outcome outcome) {
    // A correct resend has this status too, so it must not fail a flush.
    if (outcome.status() == Outcome.Status.POSITION_USED) {
      if (!hasLoggedUsedPosition) {
        hasLoggedUsedPosition = true;
        LOGGER.warn(
            "Producer '{}' resends position {}, whose checksum is not kept; such inputs are not applied",
            identity.name(),
            position);
      }
      return;
    }
    RefusedInputs refusals =
        flushes.stream()
            .filter(flush -> flush.position() >= position)
            .findFirst()
            .map(Flush::refusals)
            .orElse(unflushedRefusals);
    if (refusals.isEmpty()) {
      LOGGER.warn("Inputs of producer '{}' are not applied: {}", identity.name(), outcome.error());
    }
    refusals.addInput(position, outcome);
  }

  void awaitSettled(long position, CompletableFuture<Void> result) {
    if (failure != null) {
      result.completeExceptionally(failure);
    } else {
      flushes.add(new Flush(position, unflushedRefusals.takeUpTo(position), result));
      router.getLoop().flushWrites();
      updateSettledPosition();
    }
  }

  /** Stores the settled position, and replaces the token unless {@code tokenValue} is null. */
  void storeSettledPosition(byte @Nullable [] tokenValue, CompletableFuture<Void> result) {
    // A source may start at any position, so a recovery must not lower its first one to 0.
    boolean isFirstPosition = storedPosition == 0 && settledPosition > 0;
    boolean isFirstToken = tokenValue != null && token.version() == 0;
    if (tokenValue != null) {
      token = new PositionToken(token.version() + 1, tokenValue);
    }
    sendSettledPosition(
        isFirstPosition || isFirstToken || needsAllPartitions(),
        settings.deliveryTimeout(),
        () -> result.complete(null),
        result::completeExceptionally);
  }

  void checkNotFenced(CompletableFuture<Void> result) {
    if (failure != null) {
      result.completeExceptionally(failure);
    } else {
      sendSettledPosition(
          /* toAllPartitions= */ true,
          settings.deliveryTimeout(),
          () -> result.complete(null),
          result::completeExceptionally);
    }
  }

  /** Ends the session once its inputs have settled. The buffer must refuse new ones already. */
  void close() {
    if (!closing) {
      closing = true;
      CompletableFuture<Void> flushed = new CompletableFuture<>();
      var unused =
          flushed.whenComplete(
              (result, flushFailure) -> {
                if (failure == null) {
                  detachFromRouter();
                  var unusedCheck =
                      checkForLostInputs()
                          .runAfterBoth(recordResumePosition(), () -> terminate(flushFailure));
                }
              });
      awaitSettled(buffer.getLastPosition(), flushed);
    }
  }

  /** See {@link Producer#setSourceTime}. Thread-safe. */
  void setSourceTime(long timeMillis) {
    router.getInputReporter().recordSource();
    sourceTimes.setTime(buffer.getLastPosition(), timeMillis);
  }

  boolean isFlushing() {
    return !flushes.isEmpty();
  }

  boolean isIdle() {
    return buffer.isIdle();
  }

  void reportInputs(InputReport report) {
    // Whatever waits behind a blocked caller may be for any partition.
    Long blockedSinceNanos = buffer.takeBlockedSinceNanos();
    if (blockedSinceNanos != null) {
      router.getInputReporter().recordDelayOfAllPartitions(blockedSinceNanos);
    }
    // Read before the queue: an input submitted meanwhile has a higher position.
    long nextPosition = Math.min(buffer.getLastPosition(), Long.MAX_VALUE - 1) + 1;
    long oldestPosition =
        requireNonNull(senders.get(report.query.partition())).reportInputs(report);
    report.addSourceTime(sourceTimes.findEarliestTime(Math.min(oldestPosition, nextPosition)));
  }

  /** Records that {@code nodeId} has accepted a batch that was sent at {@code sendTimeNanos}. */
  void recordAcceptance(int nodeId, long sendTimeNanos) {
    lastAcceptanceByNodeId.put(
        nodeId, new Acceptance(sendTimeNanos, router.getLoop().getNanoTime()));
  }

  /** Returns each node's latest of {@link #recordAcceptance}. */
  Stream<Acceptance> listLastAcceptances() {
    return lastAcceptanceByNodeId.values().stream();
  }

  /** Called by a sender after it has completed inputs. */
  void onProgress() {
    if (!flushes.isEmpty()) {
      updateSettledPosition();
    }
  }

  /** Completes all pending inputs with what is known of them. The settled position stays. */
  void fail(DockslipException cause) {
    if (termination.isDone()) {
      return;
    }
    DockslipException described =
        new DockslipException(
            cause.getReason(), "producer '" + identity.name() + "' failed: " + cause.getMessage());
    failure = described;
    buffer.refuseInputs(described);
    buffer.cancelCheck();
    detachFromRouter();
    senders.values().forEach(sender -> sender.abortInputs(described));
    flushes.forEach(flush -> flush.result().completeExceptionally(described));
    flushes.clear();
    termination.completeExceptionally(described);
  }

  @Override
  public void onNotification(Response notification) {
    if (notification instanceof Response.InputsCompleted completed
        && completed.producer().equals(identity.name())) {
      requireNonNull(senders.get(completed.partition())).handleCompletions(completed.results());
    }
  }

  @Override
  public void onSplit(Route parent, Route child) {
    identity.inheritState(parent.getPartition(), child.getPartition());
    PartitionSender sender = new PartitionSender(router, child, this, buffer);
    sender.startAfterSplit(requireNonNull(senders.get(parent.getPartition())));
    senders.put(child.getPartition(), sender);
  }

  @Override
  public void onTick(long nowNanos) {

    for (PartitionSender sender : senders.values()) {
      sender.checkDeadlines(nowNanos);
      if (failure != null) {
        return;
      }
    }
    releaseBlockedInputs(nowNanos);
    sourceTimes.removeTimesUpTo(settledPosition);
    if (nowNanos - lastBroadcastTimeNanos >= BROADCAST_INTERVAL_NANOS) {
      lastBroadcastTimeNanos = nowNanos;
      broadcastSettledPosition();
    }
    updateSettledPosition();
  }

  @Override
  public void onClientClose(DockslipException cause) {
    fail(cause);
  }

  /**
   * Keeps the inputs of blocked keys within half of the buffer, so that they never block those of
   * other keys. The oldest complete as accepted, as they would at their timeout.
   */
  private void releaseBlockedInputs(long nowNanos) {
    long maxBytes = settings.maxBufferedBytes() / 2;
    long acceptedBytes =
        senders.values().stream().mapToLong(PartitionSender::getAcceptedBytes).sum();
    if (acceptedBytes > maxBytes) {
      double keptFraction = (double) maxBytes / acceptedBytes;
      for (PartitionSender sender : senders.values()) {
        sender.expireAccepted(
            nowNanos - MIN_BLOCKED_NANOS, (long) (keptFraction * sender.getAcceptedBytes()));
      }
    }
  }

  private void updateSettledPosition() {
    // Read before the queues: an input submitted meanwhile has a higher position.
    long position = buffer.getLastPosition();
    for (PartitionSender sender : senders.values()) {
      position = Math.min(position, sender.getSettledPosition());
    }
    settledPosition = Math.max(settledPosition, position);
    // Resent inputs below the inherited settled position need their outcomes too.
    while (!flushes.isEmpty() && flushes.element().position() <= position) {
      completeFlush(flushes.remove());
    }
  }

  /** Reports refused inputs once, so that a caller that ignores outcomes loses none unnoticed. */
  private void completeFlush(Flush flush) {
    if (flush.refusals().isEmpty()) {
      flush.result().complete(null);
    } else {
      flush.result().completeExceptionally(flush.refusals().createException(identity.name()));
    }
  }

  private void terminate(@Nullable Throwable flushFailure) {
    if (flushFailure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(flushFailure);
    }
  }

  private CompletableFuture<Void> checkForLostInputs() {
    return CompletableFuture.allOf(
        senders.values().stream()
            .map(PartitionSender::checkForLostInputs)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Reports the final settled position. If that fails, the next instance merely resends more. */
  private CompletableFuture<Void> recordResumePosition() {
    broadcastSettledPosition();
    if (identity.anonymous() || settledPosition == storedPosition) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    Consumer<DockslipException> onFailure =
        cause -> {
          LOGGER.warn(
              "Producer '{}' did not record resume position {}: {}",
              identity.name(),
              settledPosition,
              cause.getMessage());
          result.complete(null);
        };
    sendSettledPosition(
        needsAllPartitions(), router.getRequestTimeout(), () -> result.complete(null), onFailure);
    return result;
  }

  private void sendSettledPosition(
      boolean toAllPartitions,
      Duration timeout,
      Runnable onSuccess,
      Consumer<DockslipException> onFailure) {
    long position = settledPosition;
    List<Integer> partitions =
        toAllPartitions
            ? router.getRoutes().stream().map(Route::getPartition).toList()
            : List.of(router.findNamePartition(identity.name()));
    Map<Integer, PartitionCall<?>> pendingCalls = new LinkedHashMap<>();
    for (int partition : partitions) {
      var call =
          new PartitionCall<>(
              router,
              createPositionUpdate(partition, /* previousPosition= */ 0),
              Response.Produced.class,
              produced -> {
                pendingCalls.remove(partition);
                if (pendingCalls.isEmpty()
                    && toAllPartitions
                    && router.getRoutes().size() > partitions.size()) {
                  sendSettledPosition(toAllPartitions, timeout, onSuccess, onFailure);
                } else if (pendingCalls.isEmpty()) {
                  storedPosition = Math.max(storedPosition, position);
                  onSuccess.run();
                }
              },
              cause -> {
                pendingCalls.values().forEach(PartitionCall::cancel);
                onFailure.accept(cause);
              });
      pendingCalls.put(partition, call);
      call.start(timeout);
    }
  }

  /** Returns whether storing the settled position on the name's partition alone is not enough. */
  private boolean needsAllPartitions() {
    // A partition ignores a position below its own, which may predate another one's recovery.
    return settledPosition < identity.getHighestSettledPosition();
  }

  /**
   * Sends the settled position to partitions without recent inputs too. After a recovery, the
   * resume position is at most what each recovered partition has stored.
   */
  private void broadcastSettledPosition() {
    if (!identity.anonymous()) {
      senders.values().forEach(PartitionSender::sendSettledPosition);
    }
  }

  private void detachFromRouter() {
    router.getLoop().removeActivity(this);
    router.removeObserver(this);
    router.getInputReporter().removeProducer(this);
    positionCheck.stop();
    senders.values().forEach(PartitionSender::stop);
  }
}
