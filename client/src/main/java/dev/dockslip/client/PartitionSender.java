package dev.dockslip.client;

import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a producer sends to one partition.
 *
 * <p>With nothing in flight, a batch leaves at once. Each batch in flight raises the size that the
 * next one must reach, so batches grow with load. Where answers are slow, a smaller batch leaves
 * after a short linger. The {@link SendWindow} bounds the inputs in flight. After a refusal,
 * sending waits for the other answers and a backoff, and restarts at the oldest batch.
 */
final class PartitionSender implements Route.Observer {
  /** A long round trip divides the same bytes into more batches. */
  static final int MAX_IN_FLIGHT_COUNT = 4;

  static final int PIPELINE_STEP_BYTES = 64 << 10;
  static final int MAX_BATCH_BYTES = 512 << 10;

  /** Lets new inputs pass the many queries that a blocked key needs after a change of leader. */
  private static final int MAX_IN_FLIGHT_QUERY_COUNT = MAX_IN_FLIGHT_COUNT / 2;

  /** Repeats run no handler, so this bounds their batches instead of the {@link SendWindow}. */
  static final int MAX_REPEAT_BATCH_INPUT_COUNT = 1024;

  /** How long a small batch waits for the answer to the one before it. See journal/scaling.md. */
  private static final long MAX_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * After this long without a request, an anonymous producer opens again, in case it expired. It
   * does so only with no input outstanding, because opening would hide the loss of their positions.
   */
  private static final long REOPEN_IDLE_NANOS = TimeUnit.HOURS.toNanos(1);

  /**
   * How often the outcome of the oldest accepted inputs is asked for. A batch that arrives late on
   * a replaced connection draws the notifications there, and they are lost without a route reset.
   */
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * How long batches are sent one at a time after a full inbox has refused an input. The partition
   * takes no batch that was sent without knowledge of every earlier refusal.
   */
  private static final long SERIAL_SENDING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** How long a closing producer waits for a partition to confirm that it still has its inputs. */
  private static final Duration LOSS_CHECK_TIMEOUT = Duration.ofSeconds(5);

  private enum State {
    UNOPENED,
    OPENING,
    OPEN,
    STOPPED
  }

  private final Router router;
  private final ClientLoop loop;
  private final Route route;
  private final ProducerSession session;
  private final ProducerBuffer buffer;
  private final ProducerBuffer.PartitionQueue queue;
  private final InputLedger ledger;
  private final Backoff backoff;
  private final SendWindow window;
  private final BufferedKeyIndex keyIndex = new BufferedKeyIndex();

  /** The inputs up to here repeat positions that earlier instances have used on the partition. */
  private final long lastRepeatPosition;

  private final AdmittedPosition admitted;

  private State state = State.UNOPENED;
  private @Nullable PartitionCall<?> openCall;
  private int inFlightCount;
  private boolean isLingering;
  private boolean hasLingered;
  private boolean hasAcceptedBatch;
  private long lastSendTimeNanos;
  private long lastQueryTimeNanos;
  private long pipeliningTimeNanos;

  /** When the partition last accepted a batch of inputs, or else when this sender was created. */
  private long lastProgressNanos;

  /** The highest settled position that the partition is known to have. */
  private long storedSettledPosition;

  /** The version of the latest token that the partition is known to have. */
  private long storedTokenVersion;

  /** Set from a refusal until the resend. */
  private boolean backingOff;

  private String overloadMessage = "";
  private long resendTimeNanos;

  /** When a quota first refused a batch since the leader last accepted one, or null. */
  private @Nullable Long refusedSinceNanos;

  PartitionSender(Router router, Route route, ProducerSession session, ProducerBuffer buffer) {
    this.router = router;
    this.route = route;
    this.session = session;
    this.buffer = buffer;
    loop = router.getLoop();
    ProducerIdentity identity = session.getIdentity();
    Response.ProducerState inherited = identity.partitionStates().get(route.getPartition());
    storedSettledPosition = inherited == null ? 0 : inherited.settledPosition();
    storedTokenVersion = inherited == null ? 0 : inherited.token().version();
    InheritedPositions inheritedPositions = identity.getInheritedPositions(route.getPartition());
    queue =
        new ProducerBuffer.PartitionQueue(
            this::sendBatches,
            session.getPositionCheck()::checkInputs,
            inheritedPositions.usedPosition());
    ledger =
        new InputLedger(
            session.getSettings().acknowledgement(),
            inheritedPositions,
            byteCount -> buffer.releaseBytes(queue, byteCount),
            this::handleRefusal);
    lastRepeatPosition = inherited == null ? 0 : inherited.lastPosition();
    admitted = new AdmittedPosition(router, route, identity.name(), lastRepeatPosition);
    window = new SendWindow(route);
    backoff = Backoff.createForOverload(loop.getRandom());
    lastQueryTimeNanos = loop.getNanoTime();
    pipeliningTimeNanos = lastQueryTimeNanos;
    lastProgressNanos = lastQueryTimeNanos;
    if (inherited != null) {
      ledger.resumeAt(inherited.lastPosition());
      state = State.OPEN;
    }
  }

  /** Starts to take the inputs of the partition's keys. */
  void start() {
    buffer.addQueue(route.getFirstHash(), queue, /* sentBytes= */ 0);
    route.addObserver(this);
  }

  /** Like {@link #start}, with the inputs that {@code parent} has for those keys. */
  void startAfterSplit(PartitionSender parent) {
    state = parent.state == State.OPEN ? State.OPEN : State.UNOPENED;
    hasAcceptedBatch = parent.hasAcceptedBatch;
    admitted.raisePosition(parent.admitted.getPosition());
    lastSendTimeNanos = parent.lastSendTimeNanos;
    pipeliningTimeNanos = parent.pipeliningTimeNanos;
    buffer.addQueue(
        route.getFirstHash(), queue, parent.ledger.moveInputs(route.getFirstHash(), ledger));
    route.addObserver(this);
  }

  /** Returns the highest position up to which every input has its outcome. */
  long getSettledPosition() {
    return Math.min(
        getPositionBefore(ledger.findOldestAccepted()), getPositionBefore(findOldestUnaccepted()));
  }

  /** Makes one attempt to store the session's settled position and token, if they are new. */
  void sendSettledPosition() {
    if ((storedSettledPosition < session.getSettledPosition()
            || storedTokenVersion < session.getToken().version())
        && route.isConnected()) {
      Request.Produce request =
          session.createPositionUpdate(route.getPartition(), /* previousPosition= */ 0);
      route.send(request, /* mayWait= */ true, response -> recordStoredPosition(request, response));
    }
  }

  /**
   * Fails the session if the partition has lost an input that it accepted from this instance. The
   * result completes normally when the check has ended.
   */
  CompletableFuture<Void> checkForLostInputs() {
    if (!hasAcceptedBatch || mayHaveExpired()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    new PartitionCall<>(
            router,
            session.createPositionUpdate(route.getPartition(), ledger.getAcceptedPosition()),
            Response.Produced.class,
            produced -> result.complete(null),
            cause -> {
              if (cause.getReason() == DockslipException.Reason.CONFLICT
                  || cause.getReason() == DockslipException.Reason.EXPIRED) {
                session.fail(
                    new DockslipException(
                        cause.getReason(),
                        "a restore or recovery has lost accepted inputs: " + cause.getMessage()));
              }
              result.complete(null);
            })
        .start(LOSS_CHECK_TIMEOUT);
    return result;
  }

  void handleCompletions(List<InputResult> results) {
    ledger.completeInputs(results);
    session.onProgress();
  }

  void checkDeadlines(long nowNanos) {
    Duration timeout = session.getSettings().deliveryTimeout();
    long cutoffNanos = nowNanos - timeout.toNanos();
    ledger.expireAccepted(cutoffNanos, /* maxBytes= */ 0);
    PendingInput unaccepted = findOldestUnaccepted();
    if (unaccepted != null
        && unaccepted.getQueueTimeNanos() - cutoffNanos <= 0
        && !(session.getSettings().restartsTimeoutOnProgress()
            && (lastProgressNanos - cutoffNanos > 0
                || isBehindOtherPartitions(unaccepted, nowNanos)))) {
      session.fail(
          new DockslipException(
              DockslipException.Reason.TIMEOUT,
              "partition %d did not accept position %d within %d ms: %s"
                  .formatted(
                      route.getPartition(),
                      unaccepted.getPosition(),
                      timeout.toMillis(),
                      describeWait(unaccepted))));
      return;
    }
    PendingInput accepted = ledger.findOldestAccepted();
    if (accepted != null
        && nowNanos - accepted.getQueueTimeNanos() >= QUERY_INTERVAL_NANOS
        && nowNanos - lastQueryTimeNanos >= QUERY_INTERVAL_NANOS) {
      lastQueryTimeNanos = nowNanos;
      ledger.queryOldestAccepted();
      sendBatches();
    }
  }

  /** Adds the unaccepted inputs to {@code report}. Returns the first's position, or the maximum. */
  long reportInputs(InputReport report) {
    PendingInput oldest = findOldestUnaccepted();
    long oldestPosition = oldest == null ? Long.MAX_VALUE : oldest.getPosition();
    keyIndex.removeInputsUpTo(Math.max(oldestPosition - 1, admitted.getPosition()));
    if (oldest == null) {
      return oldestPosition;
    }
    if (refusedSinceNanos != null
        && TimeUnit.NANOSECONDS.toMillis(report.reportNanos - refusedSinceNanos)
            >= report.query.maxStallMillis()) {
      report.addDelayedInputs(oldest.getSubmitTimeNanos());
    } else {
      if (!report.query.keyHashes().isEmpty()) {
        admitted.queryIfDue(ledger);
        keyIndex.addInputs(
            listUnacceptedAfter(Math.max(keyIndex.getLastPosition(), admitted.getPosition())));
      }
      report.addBufferedInputs(oldest.getSubmitTimeNanos(), keyIndex::findKey);
    }
    return oldestPosition;
  }

  long getAcceptedBytes() {
    return ledger.getAcceptedBytes();
  }

  /** See {@link InputLedger#expireAccepted}. */
  void expireAccepted(long cutoffNanos, long maxBytes) {
    ledger.expireAccepted(cutoffNanos, maxBytes);
  }

  void stop() {
    state = State.STOPPED;
    route.removeObserver(this);
    if (openCall != null) {
      openCall.cancel();
    }
  }

  /** Completes every input of a stopped sender. The buffer must refuse new ones already. */
  void abortInputs(DockslipException cause) {
    PendingInput oldest = findOldestUnaccepted();
    if (oldest != null) {
      router.getInputReporter().recordDelay(route.getPartition(), oldest.getSubmitTimeNanos());
    }
    ledger.abortInputs(
        buffer.takeInputs(queue, 0, Long.MAX_VALUE, Integer.MAX_VALUE, /* splitPosition= */ 0),
        cause.getMessage());
  }

  @Override
  public void onRouteReset() {
    inFlightCount = 0;
    backingOff = false;
    overloadMessage = "";
    ledger.prepareResend();
    window.reset();
    refusedSinceNanos = null;
    sendBatches();
  }

  void sendBatches() {
    if (state == State.STOPPED || state == State.OPENING || !route.isConnected()) {
      return;
    }
    if (state == State.UNOPENED || mayHaveExpired()) {
      openPartition();
      return;
    }
    if (backingOff && (inFlightCount > 0 || loop.getNanoTime() - resendTimeNanos < 0)) {
      return;
    }
    backingOff = false;
    boolean isSerial = loop.getNanoTime() - pipeliningTimeNanos < 0;
    int maxInFlightCount = Math.max(MAX_IN_FLIGHT_COUNT, window.getBatchCount());
    int queryCount = 0;
    for (InputBatch batch : ledger.getBatches()) {
      if (inFlightCount >= maxInFlightCount) {
        return;
      }
      boolean mustWait =
          batch.isQuery()
              ? ++queryCount > MAX_IN_FLIGHT_QUERY_COUNT
              : isSerial && !batch.equals(ledger.findOldestUnansweredBatch());
      if (!batch.isInFlight() && !mustWait) {
        sendBatch(batch);
      }
    }
    while (inFlightCount < maxInFlightCount
        && (!isSerial || ledger.findOldestUnansweredBatch() == null)) {
      int maxInputCount =
          isNextInputRepeat()
              ? MAX_REPEAT_BATCH_INPUT_COUNT
              : window.getMaxBatchInputCount(ledger.countUnansweredInputs());
      if (maxInputCount <= 0) {
        return;
      }
      // A partition that refuses new inputs still answers a batch of repeats.
      List<PendingInput> inputs =
          buffer.takeInputs(
              queue,
              hasLingered ? 0 : (long) inFlightCount * PIPELINE_STEP_BYTES,
              MAX_IN_FLIGHT_COUNT * MAX_BATCH_BYTES / maxInFlightCount,
              maxInputCount,
              ledger.getAcceptedPosition());
      if (inputs.isEmpty()) {
        startLinger();
        return;
      }
      sendBatch(ledger.addBatch(inputs));
    }
  }

  /**
   * Returns whether the request for {@code input} may be queued behind other partitions' batches,
   * which still get accepted. Only those that were sent before it was overdue count, so the timeout
   * of a partition that does not answer ends.
   */
  private boolean isBehindOtherPartitions(PendingInput input, long nowNanos) {
    long timeoutNanos = session.getSettings().deliveryTimeout().toNanos();
    return inFlightCount > 0
        && session
            .listLastAcceptances()
            .filter(acceptance -> nowNanos - acceptance.timeNanos() < timeoutNanos)
            .anyMatch(
                acceptance ->
                    acceptance.sendTimeNanos() - input.getQueueTimeNanos() < timeoutNanos
                        || acceptance.sendTimeNanos() - lastProgressNanos < timeoutNanos);
  }

  private boolean isNextInputRepeat() {
    PendingInput next =
        ledger.getLastBatchedPosition() <= lastRepeatPosition && lastRepeatPosition > 0
            ? buffer.peekInput(queue)
            : null;
    return next != null && next.getPosition() <= lastRepeatPosition;
  }

  /** All partitions' lingers end together, so that their batches for one node share a packet. */
  private void startLinger() {
    if (inFlightCount > 0 && !isLingering && !hasLingered) {
      isLingering = true;
      loop.schedule(
          MAX_LINGER_NANOS - Math.floorMod(loop.getNanoTime(), MAX_LINGER_NANOS),
          () -> {
            isLingering = false;
            hasLingered = true;
            sendBatches();
          });
    }
  }

  private String describeWait(PendingInput input) {
    return Objects.requireNonNullElse(
        session.getPositionCheck().describeWait(input.getPosition()),
        overloadMessage.isEmpty() ? route.describeState() : overloadMessage);
  }

  private boolean mayHaveExpired() {
    return session.getIdentity().anonymous()
        && ledger.isEmpty()
        && loop.getNanoTime() - lastSendTimeNanos >= REOPEN_IDLE_NANOS;
  }

  /** Opens an anonymous producer on the partition, once it has an input for it. */
  private void openPartition() {
    if (!buffer.pollHasInput(queue)) {
      return;
    }
    state = State.OPENING;
    openCall =
        new PartitionCall<>(
            router,
            session.getIdentity().createOpenRequest(route.getPartition()),
            Response.ProducerOpened.class,
            this::handleOpened,
            session::fail);
    openCall.start(PartitionCall.NO_TIMEOUT);
  }

  private void handleOpened(Response.ProducerOpened opened) {
    state = State.OPEN;
    lastSendTimeNanos = loop.getNanoTime();
    ledger.resumeAt(opened.lastPosition());
    sendBatches();
  }

  private void sendBatch(InputBatch batch) {
    inFlightCount++;
    hasLingered = false;
    lastSendTimeNanos = loop.getNanoTime();
    boolean previousAccepted = batch.getPreviousPosition() <= ledger.getAcceptedPosition();
    Request.Produce request =
        batch.startAttempt(
            route.getPartition(),
            session.getIdentity(),
            session.getSettledPosition(),
            ledger.getAnsweredPosition(),
            session.allowsRefusedInputs(),
            storedTokenVersion < session.getToken().version()
                ? session.getToken()
                : PositionToken.NONE);
    long sendTimeNanos = lastSendTimeNanos;
    int unansweredCount = ledger.countUnansweredInputs();
    boolean mayWait =
        !loop.getClosedLoopDetector().pollClosedLoop(sendTimeNanos) && !session.isFlushing();
    if (!mayWait) {
      loop.flushWrites();
    }
    route.send(
        request,
        mayWait,
        response -> {
          if (response instanceof Response.Produced produced
              && !batch.isQuery()
              && batch.getLastPosition() > lastRepeatPosition) {
            window.applyCredit(
                produced.credit(), loop.getNanoTime() - sendTimeNanos, unansweredCount);
          }
          if (session.getSettings().restartsTimeoutOnProgress()
              && response instanceof Response.Produced
              && !batch.isQuery()) {
            session.recordAcceptance(route.getLeaderId(), sendTimeNanos);
          }
          handleResponse(batch, request, previousAccepted, response);
        });
  }

  private void handleResponse(
      InputBatch batch, Request.Produce request, boolean previousAccepted, Response response) {
    if (state == State.STOPPED) {
      return;
    }
    inFlightCount--;
    recordStoredPosition(request, response);
    if (response instanceof Response.Produced produced) {
      hasAcceptedBatch = true;
      refusedSinceNanos = batch.isQuery() ? refusedSinceNanos : null;
      if (session.getSettings().restartsTimeoutOnProgress() && !batch.isQuery()) {
        lastProgressNanos = loop.getNanoTime();
      }
      backoff.reset();
      overloadMessage = "";
      ledger.completeBatch(batch, produced.results());
      sendBatches();
      session.onProgress();
      return;
    }
    if (response instanceof Response.Failure failure) {
      batch.recordRefusal();
      if (failure.code() == ErrorCode.NOT_LEADER) {
        return;
      }
      // A gap after an accepted position means that the partition has lost inputs.
      if (failure.code() == ErrorCode.OVERLOADED
          || (failure.code() == ErrorCode.POSITION_GAP && !previousAccepted)) {
        scheduleResend(failure);
        return;
      }
    }
    session.fail(DockslipException.fromResponse(request, response));
  }

  private void recordStoredPosition(Request.Produce request, Response response) {
    if (response instanceof Response.Produced) {
      storedSettledPosition = Math.max(storedSettledPosition, request.settledPosition());
      storedTokenVersion = Math.max(storedTokenVersion, request.token().version());
    }
  }

  private void handleRefusal(InputLedger.Refusal refusal) {
    if (refusal.outcome().status() == Outcome.Status.NOT_APPLIED) {
      pipeliningTimeNanos = loop.getNanoTime() + SERIAL_SENDING_NANOS;
    }
    session.recordRefusal(refusal.position(), refusal.outcome());
  }

  private void scheduleResend(Response.Failure failure) {
    if (failure.code() == ErrorCode.OVERLOADED) {
      overloadMessage = failure.message();
    }
    if (refusedSinceNanos == null && failure.stallsInput()) {
      refusedSinceNanos = loop.getNanoTime();
    }
    if (!backingOff) {
      backingOff = true;
      long delayNanos = backoff.nextDelayNanos(failure);
      resendTimeNanos = loop.getNanoTime() + delayNanos;
      loop.schedule(delayNanos, this::sendBatches);
    }
    sendBatches();
  }

  private @Nullable PendingInput findOldestUnaccepted() {
    PendingInput unanswered = ledger.findOldestUnanswered();
    return unanswered != null ? unanswered : buffer.peekInput(queue);
  }

  private List<PendingInput> listUnacceptedAfter(long position) {
    return Stream.concat(
            ledger.getBatches().stream()
                .filter(batch -> !batch.isQuery() && batch.getLastPosition() > position)
                .flatMap(batch -> batch.getInputs().stream())
                .filter(input -> input.getPosition() > position),
            buffer.listInputsAfter(queue, position).stream())
        .toList();
  }

  private static long getPositionBefore(@Nullable PendingInput input) {
    return input == null ? Long.MAX_VALUE : input.getPosition() - 1;
  }
}
