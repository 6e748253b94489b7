package dev.dockslip.client;

import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.FrameBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers one partition's emits under one claim.
 *
 * <pre>
 * WAITING -> CLAIMING -> RESUMING <-> READING -> STOPPING -> RELEASING -> STOPPED
 * </pre>
 *
 * <p>At most one task of the user's runs at a time, while the emits that arrive meanwhile are
 * collected into the next batch. If a task throws, its transaction may still have committed, so the
 * reader asks the cursor store again.
 */
final class PartitionReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReader.class);
  private static final long FETCH_WAIT_MILLIS = 5000;

  /** Each acknowledgement is a log write, so one covers all batches of this interval. */
  private static final long ACKNOWLEDGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(10);

  /** The consumer that runs a reader. */
  interface Owner {
    /** The reader has ended, and none of its tasks is running. */
    void onReaderStopped(int partition);

    /** The consumer cannot continue. */
    void onFailure(DockslipException cause);
  }

  private record FetchedBlock(long historyId, List<Emit> emits, int byteCount) {}

  private enum State {
    WAITING,
    CLAIMING,
    RESUMING,
    READING,
    STOPPING,
    RELEASING,
    STOPPED
  }

  private final Router router;
  private final ClientLoop loop;
  private final int partition;
  private final Delivery<?> delivery;
  private final Executor executor;
  private final Owner owner;
  private final Backoff retryBackoff;
  private State state = State.WAITING;
  private Cursor handledCursor = new Cursor(0, 0, 0);
  private Cursor fetchedCursor = handledCursor;
  private long acknowledgedPosition;
  private long acknowledgeTimeNanos;
  private boolean taskRunning;

  /** Whether the latest fetch has returned all committed emits. If not, the next must not wait. */
  private boolean isCaughtUp;

  /** A rebalance outlasts an outage, during which the next owner could not claim either. */
  private Duration releaseTimeout = PartitionCall.NO_TIMEOUT;

  private final ArrayDeque<FetchedBlock> prefetchedBlocks = new ArrayDeque<>();
  private int prefetchedBytes;

  private @Nullable ClaimCall claimCall;

  /** The unanswered fetch, or check of the claim. */
  private @Nullable PartitionCall<?> readCall;

  private @Nullable PartitionCall<?> acknowledgeCall;

  PartitionReader(
      Router router, int partition, Delivery<?> delivery, Executor executor, Owner owner) {
    this.router = router;
    this.partition = partition;
    this.delivery = delivery;
    this.executor = executor;
    this.owner = owner;
    loop = router.getLoop();
    retryBackoff = new Backoff(loop.getRandom(), MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    acknowledgeTimeNanos = loop.getNanoTime();
  }

  int getPartition() {
    return partition;
  }

  /** Lets the running task finish, acknowledges what was handled, and reports to the owner. */
  void stop() {
    if (state.compareTo(State.STOPPING) < 0) {
      state = State.STOPPING;
      cancelRead();
      advance();
    }
  }

  /** Like {@link #stop}, but gives up an acknowledgement that takes longer than {@code timeout}. */
  void close(Duration timeout) {
    releaseTimeout = timeout;
    if (state == State.RELEASING) {
      releasePartition();
    } else {
      stop();
    }
  }

  /** Ends at once, without reporting to the owner. */
  void abort() {
    state = State.STOPPED;
    cancelRead();
    cancelAcknowledgement();
  }

  void onTick(long nowNanos) {
    if (state.compareTo(State.STOPPING) <= 0
        && acknowledgeCall == null
        && handledCursor.toPosition() > acknowledgedPosition
        && nowNanos - acknowledgeTimeNanos >= 0) {
      acknowledgeTimeNanos = nowNanos + ACKNOWLEDGE_INTERVAL_NANOS;
      sendAcknowledgement(PartitionCall.NO_TIMEOUT, () -> {}, this::handleRefusal);
    }
  }

  /** Claims the partition, unless this reader has started or stopped. */
  void start() {
    if (state != State.WAITING) {
      return;
    }
    state = State.CLAIMING;
    claimCall =
        new ClaimCall(
            router,
            new Request.Claim(partition, delivery.getOutputName(), delivery.getSubscription()),
            ClaimCall.Guard.NONE,
            claimed -> {
              acknowledgedPosition = claimed.acknowledgedSequence();
              handledCursor =
                  Cursor.fromPosition(claimed.epoch(), acknowledgedPosition, claimed.historyId());
              state = State.RESUMING;
              findResumeCursor();
            },
            this::handleRefusal);
    claimCall.start(PartitionCall.NO_TIMEOUT);
  }

  private void findResumeCursor() {
    if (state == State.RESUMING) {
      Cursor offered = handledCursor;
      runTask(() -> delivery.findResumeCursor(partition, offered));
    }
  }

  /** Takes every step that the state allows. */
  private void advance() {
    if (state == State.STOPPING && !taskRunning) {
      releasePartition();
    }
    if (state == State.READING && !taskRunning && !prefetchedBlocks.isEmpty()) {
      long historyId = prefetchedBlocks.element().historyId();
      List<Emit> emits = takePrefetchedEmits(historyId);
      Cursor cursor = handledCursor;
      runTask(() -> delivery.deliverEmits(partition, cursor, historyId, emits));
    }
    int missingBytes = delivery.settings().maxBatchBytes() - prefetchedBytes;
    if (state == State.READING && readCall == null && missingBytes > 0) {
      sendRead(
          new Request.Fetch(
              partition,
              delivery.getOutputName(),
              delivery.getSubscription(),
              fetchedCursor.epoch(),
              fetchedCursor.toPosition(),
              fetchedCursor.historyId(),
              missingBytes,
              FETCH_WAIT_MILLIS),
          Response.Emits.class,
          response -> {
            isCaughtUp = response.block().length < Math.min(missingBytes, FrameBuffer.FULL_BYTES);
            handleEmits(response);
          });
    }
  }

  private List<Emit> takePrefetchedEmits(long historyId) {
    List<Emit> emits = new ArrayList<>();
    while (!prefetchedBlocks.isEmpty() && prefetchedBlocks.element().historyId() == historyId) {
      FetchedBlock block = prefetchedBlocks.remove();
      emits.addAll(block.emits());
      prefetchedBytes -= block.byteCount();
    }
    return emits;
  }

  private void handleEmits(Response.Emits response) {
    List<Emit> emits;
    try {
      emits = Emit.readBlock(response.block());
    } catch (MalformedDataException exception) {
      owner.onFailure(
          new DockslipException(
              DockslipException.Reason.PROTOCOL_ERROR,
              "emits of partition "
                  + partition
                  + " after sequence "
                  + fetchedCursor.sequence()
                  + " are malformed: "
                  + exception.getMessage()));
      return;
    }
    if (!emits.isEmpty()) {
      prefetchedBlocks.add(new FetchedBlock(response.historyId(), emits, response.block().length));
      prefetchedBytes += response.block().length;
    }
    fetchedCursor =
        Cursor.fromPosition(
            fetchedCursor.epoch(), fetchedCursor.toPosition() + emits.size(), response.historyId());
    advance();
  }

  /** Runs {@code task}, which returns the cursor up to which emits have been handled. */
  private void runTask(Callable<Cursor> task) {
    taskRunning = true;
    try {
      executor.execute(
          () -> {
            try {
              Cursor cursor = task.call();
              loop.execute(() -> handleTaskResult(cursor));
            } catch (Throwable failure) {
              loop.execute(() -> handleTaskFailure(failure));
            }
          });
    } catch (RejectedExecutionException exception) {
      handleTaskFailure(exception);
    }
  }

  private void handleTaskResult(Cursor cursor) {
    taskRunning = false;
    handledCursor = cursor;
    if (state == State.RESUMING) {
      state = State.READING;
      fetchedCursor = cursor;
    } else {
      retryBackoff.reset();
    }
    advance();
  }

  private void handleTaskFailure(Throwable failure) {
    taskRunning = false;
    if (failure instanceof DockslipException exception
        && exception.getReason() == DockslipException.Reason.FENCED) {
      if (state == State.RESUMING) {
        verifyFencing(exception);
      } else {
        handleRefusal(exception);
      }
    } else if (state == State.RESUMING || state == State.READING) {
      LOGGER.warn(
          "Subscription '{}' failed to handle partition {} after sequence {}, and will retry",
          delivery.getSubscription(),
          partition,
          handledCursor.sequence(),
          failure);
      state = State.RESUMING;
      cancelRead();
      loop.schedule(retryBackoff.nextDelayNanos(), this::findResumeCursor);
    }
    advance();
  }

  /**
   * Asks the cluster whether this claim is superseded, as the cursor store has reported. If it is
   * not, this cluster never issued the stored epoch.
   */
  private void verifyFencing(DockslipException storeRefusal) {
    sendRead(
        createAcknowledgement(),
        Response.Done.class,
        done ->
            owner.onFailure(
                new DockslipException(
                    DockslipException.Reason.CONFLICT,
                    "the stored cursor of partition %d has an epoch that subscription '%s' has not issued (%s): it is from another cluster, output or subscription, or from before a restore; delete the stored cursor to resume from the acknowledged one"
                        .formatted(
                            partition, delivery.getSubscription(), storeRefusal.getMessage()))));
  }

  private void handleRefusal(DockslipException cause) {
    if (cause.getReason() == DockslipException.Reason.FENCED) {
      LOGGER.info(
          "Subscription '{}' gives up partition {}: {}",
          delivery.getSubscription(),
          partition,
          cause.getMessage());
      stop();
    } else {
      owner.onFailure(cause);
    }
  }

  private void releasePartition() {
    state = State.RELEASING;
    cancelAcknowledgement();
    if (handledCursor.toPosition() > acknowledgedPosition) {
      // If this fails, the next owner resumes from an earlier cursor.
      sendAcknowledgement(releaseTimeout, this::finishRelease, cause -> finishRelease());
    } else {
      finishRelease();
    }
  }

  private void finishRelease() {
    state = State.STOPPED;
    owner.onReaderStopped(partition);
  }

  private <R extends Response> void sendRead(
      Request.ToPartition request, Class<R> responseType, Consumer<R> onSuccess) {
    Consumer<R> callback =
        response -> {
          readCall = null;
          onSuccess.accept(response);
        };
    readCall = new PartitionCall<>(router, request, responseType, callback, this::handleRefusal);
    readCall.setMayWait(state == State.READING && isCaughtUp);
    readCall.start(PartitionCall.NO_TIMEOUT);
  }

  private void sendAcknowledgement(
      Duration timeout, Runnable onSuccess, Consumer<DockslipException> onFailure) {
    Request.Acknowledge request = createAcknowledgement();
    Consumer<Response.Done> callback =
        done -> {
          acknowledgeCall = null;
          acknowledgedPosition = request.sequence();
          onSuccess.run();
        };
    acknowledgeCall =
        new PartitionCall<>(router, request, Response.Done.class, callback, onFailure);
    acknowledgeCall.setMayWait(state == State.READING);
    acknowledgeCall.start(timeout);
  }

  private Request.Acknowledge createAcknowledgement() {
    return new Request.Acknowledge(
        partition,
        delivery.getOutputName(),
        delivery.getSubscription(),
        handledCursor.epoch(),
        handledCursor.toPosition(),
        handledCursor.historyId());
  }

  private void cancelRead() {
    prefetchedBlocks.clear();
    prefetchedBytes = 0;
    if (claimCall != null) {
      claimCall.cancel();
    }
    if (readCall != null) {
      readCall.cancel();
      readCall = null;
    }
  }

  private void cancelAcknowledgement() {
    if (acknowledgeCall != null) {
      acknowledgeCall.cancel();
      acknowledgeCall = null;
    }
  }
}
