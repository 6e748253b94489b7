package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.KeyType;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.PositionToken;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Submits events. Each is applied at most once, and those of one key in submission order, across
 * retries and failover. Thread-safe.
 *
 * <p>The future of an input always completes normally, with an {@link Outcome}, on the client's
 * event loop. If an input is not accepted within the delivery timeout, or the producer is fenced,
 * the producer fails as a whole, so that no input overtakes an earlier one: pending inputs complete
 * with what is known of them, and further calls throw {@link DockslipException}.
 *
 * <p>An input for a key with a full inbox completes as not applied, the next flush or close reports
 * it, and the producer continues. A named producer with source positions waits for that inbox
 * instead.
 *
 * <p>An input whose position the name has used is compared with the earlier event, by a checksum of
 * its key type, key and payload. If they differ, it completes as {@code CONFLICT}, and the next
 * flush or close reports it. If the checksum is not kept, it completes as {@code POSITION_USED}.
 */
public final class Producer implements AutoCloseable {
  private static final Duration MAX_SOURCE_AGE = Duration.ofDays(3650);

  private final Router router;
  private final ProducerBuffer buffer;
  private final ProducerSession session;

  Producer(Router router, ProducerBuffer buffer, ProducerSession session) {
    this.router = router;
    this.buffer = buffer;
    this.session = session;
  }

  /**
   * Returns a position up to which every input of earlier instances is durable, or 0. Submit the
   * source's events from the next position on; those that a partition has are not applied again.
   *
   * <p>A restore or a forced recovery lowers it to what has survived. It also passes inputs without
   * source positions that a full inbox refused; a position that may be one completes as unknown.
   */
  public long getResumePosition() {
    return session.getIdentity().resumePosition();
  }

  /**
   * Returns the highest position that the cluster knows from earlier instances, or 0. Inputs
   * between the resume position and this one may have been applied, and no later one has.
   */
  public long getHighestPosition() {
    return session.getIdentity().getHighestPosition();
  }

  /**
   * Like {@link #getResumePosition}, for a source that cannot resend from 0. If a recovery has
   * lowered the position to 0, this takes the recovered partitions without a position to be as
   * recent as the other recovered ones. It is empty if there is no other.
   */
  public OptionalLong findResumePositionOfBackup() {
    return session.getIdentity().findResumePositionOfBackup();
  }

  /**
   * Returns the latest token that earlier instances have {@linkplain #advancePosition(long, byte[])
   * stored}. Its position may be below the resume position, and after a recovery also above it.
   */
  public Optional<byte[]> findToken() {
    PositionToken token = session.getIdentity().getInheritedToken();
    return token.version() == 0 ? Optional.empty() : Optional.of(token.value().clone());
  }

  /** Returns this instance's epoch. Each opening of a name adds 1, or more after a recovery. */
  public long getEpoch() {
    return session.getIdentity().epoch();
  }

  /** Returns whether this instance is its name's first since a restore or a forced recovery. */
  public boolean isFirstSinceRecovery() {
    return session.getIdentity().isFirstSinceRecovery();
  }

  /**
   * Passes each input from {@code firstPosition} up to the resume position that is now a dead
   * letter to {@code listener}, with its position, in no order and on the event loop. An earlier
   * instance may have ended before it could report them. After a recovery, this includes the later
   * positions that an intact partition had settled, whose resubmission is only {@code ACCEPTED}.
   * This reads all of the cluster's dead letters.
   */
  public CompletableFuture<Void> readEarlierFailures(
      long firstPosition, ObjLongConsumer<Outcome> listener) {
    return readEarlierOutcomes(
        /* listsReplies= */ false, firstPosition, Long.MAX_VALUE, () -> 0, listener);
  }

  /** Like {@link #readRetainedOutcomes}, for the inputs with a reply only. */
  public CompletableFuture<Void> readEarlierReplies(
      long firstPosition, long lastPosition, ObjLongConsumer<Outcome> listener) {
    return readRetainedOutcomes(
        firstPosition,
        lastPosition,
        () -> Integer.MAX_VALUE,
        (outcome, position) -> {
          if (outcome.reply() != null) {
            listener.accept(outcome, position);
          }
        });
  }

  /**
   * Like {@link #readEarlierFailures}, for the inputs up to {@code lastPosition} that still wait,
   * or whose reply or failure is still {@linkplain ProducerSettings#withRetainedReplies retained}.
   * That includes purged inputs and discarded dead letters.
   *
   * @param maxReplyBytes called on the event loop before each page. An input with a longer reply is
   *     reported as {@code PROCESSED} without it. One that was processed without a reply is not
   *     reported
   */
  public CompletableFuture<Void> readRetainedOutcomes(
      long firstPosition,
      long lastPosition,
      IntSupplier maxReplyBytes,
      ObjLongConsumer<Outcome> listener) {
    Ranges.checkRange("lastPosition", lastPosition, firstPosition, Long.MAX_VALUE);
    return readEarlierOutcomes(
        /* listsReplies= */ true, firstPosition, lastPosition, maxReplyBytes, listener);
  }

  private CompletableFuture<Void> readEarlierOutcomes(
      boolean listsReplies,
      long firstPosition,
      long lastPosition,
      IntSupplier maxReplyBytes,
      ObjLongConsumer<Outcome> listener) {
    Ranges.checkRange("firstPosition", firstPosition, 1L, Long.MAX_VALUE);
    ProducerIdentity identity = session.getIdentity();
    if (firstPosition > identity.getHighestSettledPosition()) {
      return CompletableFuture.completedFuture(null);
    }
    return router
        .getLoop()
        .startOperation(
            result ->
                new FailedInputScan(router, listsReplies, maxReplyBytes, listener, result)
                    .start(
                        identity.name(),
                        firstPosition,
                        partition ->
                            Math.min(lastPosition, identity.getSettledPosition(partition))));
  }

  /**
   * Declares that the source has no further event up to {@code position}, and stores it as the
   * resume position of this named producer once every submitted input has its outcome. Otherwise
   * the resume position advances only with later inputs, and on closing. A name's first position is
   * stored on every partition, so that no later backup lacks it.
   *
   * <p>The future fails if the producer does, if it is fenced, or after the delivery timeout.
   */
  public CompletableFuture<Void> advancePosition(long position) {
    return storePosition(position, /* token= */ null);
  }

  /**
   * Like {@link #advancePosition(long)}, and stores {@code token} with the position, for {@link
   * #findToken}. A token can identify the source, or the record at the position. Every partition
   * that takes an input after the future has completed stores the token too, and a name's first
   * token is stored on all.
   *
   * @param token at most 1,024 bytes
   */
  public CompletableFuture<Void> advancePosition(long position, byte[] token) {
    Limits.checkSize("token", token.length, PositionToken.MAX_VALUE_BYTES);
    return storePosition(position, token.clone());
  }

  private CompletableFuture<Void> storePosition(long position, byte @Nullable [] token) {
    buffer.skipPositions(position);
    return flushAsync()
        .thenCompose(
            flushed ->
                router
                    .getLoop()
                    .<Void>startOperation(result -> session.storeSettledPosition(token, result)));
  }

  /**
   * Asks every partition whether this instance is still the current one of its name. An idle
   * producer does not otherwise learn that a restore has fenced it, and may have lost its inputs.
   *
   * <p>The future fails if the producer is fenced, or after the delivery timeout.
   */
  public CompletableFuture<Void> checkNotFenced() {
    return router.getLoop().startOperation(session::checkNotFenced);
  }

  /**
   * Returns whether an earlier instance has submitted another event at the position of {@code
   * submission}, without submitting it. The result is false if no checksum is kept, or the cluster
   * has format 4. The future fails after the delivery timeout.
   */
  public CompletableFuture<Boolean> hasConflict(Submission submission) {
    Ranges.checkRange("position", submission.position(), 1L, Long.MAX_VALUE);
    var comparison =
        new InputComparison(
            router, session.getIdentity(), submission, session.getSettings().deliveryTimeout());
    return router
        .getLoop()
        .<List<Integer>>startOperation(result -> result.complete(comparison.listPartitions()))
        .thenCompose(comparison::findConflict);
  }

  /**
   * Declares that this producer's source lags, and may still hold events from {@code time} on.
   * Until the next call, and until the inputs submitted meanwhile have been accepted, no timer
   * fires with a later {@linkplain dev.dockslip.api.FiredTimer#inputWatermark input watermark}.
   * This delays no timer and changes no order.
   */
  public void setSourceTime(Instant time) {
    Ranges.checkRange("time", time, Instant.EPOCH, Instant.ofEpochMilli(Long.MAX_VALUE));
    session.setSourceTime(time.toEpochMilli());
  }

  /** Declares that the source has caught up. See {@link #setSourceTime}. */
  public void clearSourceTime() {
    session.setSourceTime(SourceTimes.NO_TIME);
  }

  /**
   * Declares that every event that this producer's source held {@code age} ago has been submitted.
   * Repeat this several times per second. From the first call on, timers wait until a call covers
   * their due time. Once the latest declared time is over 1 s old, they fire instead, with that
   * time as their {@linkplain dev.dockslip.api.FiredTimer#inputWatermark input watermark}, until 3
   * s after the source has recovered. Unlike {@link #clearSourceTime}, this cannot outlast a stall.
   */
  public void advanceSourceWatermark(Duration age) {
    Ranges.checkRange("age", age, Duration.ZERO, MAX_SOURCE_AGE);
    InputReporter reporter = router.getInputReporter();
    long readNanos = router.getLoop().getNanoTime() - age.toNanos();
    reporter.recordSource();
    router.getLoop().execute(() -> reporter.advanceSourceWatermark(session, readNanos));
  }

  /** Submits {@code event} at the next position of the producer's own sequence. */
  public <E> CompletableFuture<Outcome> submit(KeyType<E> keyType, String key, E event) {
    return submit(Submission.of(keyType, key, event));
  }

  /** Submits {@code event} at its {@code position} in the caller's source. */
  public <E> CompletableFuture<Outcome> submit(
      KeyType<E> keyType, String key, E event, long position) {
    return submit(Submission.of(keyType, key, event).withPosition(position));
  }

  /**
   * Queues {@code submission}, and blocks while the buffer has no room for it. If this method
   * throws, the input was not queued.
   *
   * @throws IllegalArgumentException if the key or key type is invalid, or the position does not
   *     exceed the previous one of this instance
   * @throws DockslipException if the producer has failed or is closed
   */
  public CompletableFuture<Outcome> submit(Submission submission) {
    return submitAt(submission, ProducerBuffer.NOW);
  }

  /** Like {@link #submit(Submission)}, for an event that has got its submit time earlier. */
  CompletableFuture<Outcome> submitAt(Submission submission, long submitNanos) {
    return requireNonNull(appendInput(submission, submitNanos, /* blocking= */ true));
  }

  /**
   * Like {@link #submit(Submission)}, but returns empty instead of blocking. A refused source
   * position must be submitted again before any higher one.
   */
  public Optional<CompletableFuture<Outcome>> trySubmit(Submission submission) {
    return Optional.ofNullable(appendInput(submission, ProducerBuffer.NOW, /* blocking= */ false));
  }

  /** Blocks for {@link #flushAsync}. */
  public void flush() {
    router.getLoop().awaitOperation(this::flushAsync);
  }

  /**
   * Completes once every input submitted so far is durable and has its outcome. Fails if the
   * producer does, or if an input since the previous flush met a full inbox or a conflict.
   */
  public CompletableFuture<Void> flushAsync() {
    long position = buffer.getLastPosition();
    return router.getLoop().<Void>startOperation(result -> session.awaitSettled(position, result));
  }

  /** Blocks for {@link #closeAsync}. */
  @Override
  public void close() {
    router.getLoop().awaitOperation(this::closeAsync);
  }

  /**
   * Refuses further inputs, flushes, and records a named producer's resume position. Fails if the
   * producer has failed, or a partition reports that a restore has lost inputs of this instance.
   */
  public CompletableFuture<Void> closeAsync() {
    buffer.refuseInputs(
        new DockslipException(DockslipException.Reason.CLOSED, "the producer is closed"));
    router.getLoop().execute(session::close);
    return session.getTermination().copy();
  }

  private @Nullable CompletableFuture<Outcome> appendInput(
      Submission submission, long submitNanos, boolean blocking) {
    router.checkKeyType(submission.keyType());
    Limits.checkKey("key", submission.key());
    return buffer.appendInput(submission, submitNanos, blocking);
  }
}
