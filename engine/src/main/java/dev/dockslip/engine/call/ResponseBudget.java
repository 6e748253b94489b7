package dev.dockslip.engine.call;

import dev.dockslip.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Bounds the memory of one service's responses on a node, until their results commit. A response is
 * never dropped. Instead, further attempts are delayed by the recent response sizes, and the
 * transport delays the responses that exceed that estimate. Used on the event loop, except where
 * noted.
 */
final class ResponseBudget {
  private static final long MAX_EXPECTED_BYTES = 64 << 20;

  /** Each service gets this much, whatever the others use. */
  private static final long MIN_SHARE_BYTES = 4L * Limits.MAX_PAYLOAD_BYTES;

  /** The number of recent responses that dominate {@link #expectedResponseBytes}. */
  private static final int AVERAGED_RESPONSE_COUNT = 8;

  /** The memory that all services of a node share. */
  record Pool(long maxBytes, AtomicLong usedBytes) {
    Pool(long maxBytes) {
      this(maxBytes, new AtomicLong());
    }
  }

  private record Result(PendingCall call, int byteCount) {}

  private final Pool pool;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Queue<Attempt> waitingAttempts = new ConcurrentLinkedQueue<>();
  private final List<Result> uncommittedResults = new ArrayList<>();
  private long uncommittedBytes;
  private long expectedResponseBytes;

  ResponseBudget(Pool pool) {
    this.pool = pool;
  }

  /** Returns whether an attempt may start while {@code attemptCount} others are in progress. */
  boolean allowsAttempt(int attemptCount) {
    return uncommittedBytes + attemptCount * expectedResponseBytes
        < Math.clamp(pool.maxBytes(), MIN_SHARE_BYTES, MAX_EXPECTED_BYTES);
  }

  /** Thread-safe. */
  boolean hasMemory() {
    return usedBytes.get() < MIN_SHARE_BYTES || pool.usedBytes().get() < pool.maxBytes();
  }

  /** Reserves the maximum size of a response, now or in {@link #grantMemory}. Thread-safe. */
  CompletableFuture<?> reserveMemory(Attempt attempt) {
    if (waitingAttempts.isEmpty() && hasMemory()) {
      completeReservation(attempt);
    } else {
      attempt.isAwaitingMemory = true;
      waitingAttempts.add(attempt);
    }
    return attempt.reservation;
  }

  /**
   * Raises the partial reservation of {@code attempt} to {@code byteCount}, if a quarter of the
   * pool stays free. That quarter, and the service's minimum share, let incomplete responses
   * finish. Thread-safe.
   */
  boolean tryReservePartially(Attempt attempt, int byteCount) {
    synchronized (attempt) {
      int partialBytes = Math.min(byteCount, attempt.maxResponseBytes);
      long poolBytes = pool.usedBytes().get() + partialBytes - attempt.partialBytes;
      if (attempt.hasEnded || poolBytes > pool.maxBytes() / 4 * 3) {
        return false;
      }
      setPartialBytes(attempt, partialBytes);
      return true;
    }
  }

  /** Lowers the reservation of {@code attempt}, whether or not it is granted. Thread-safe. */
  void limitReservation(Attempt attempt, int byteCount) {
    synchronized (attempt) {
      attempt.maxResponseBytes = Math.min(attempt.maxResponseBytes, byteCount);
      chargeAttempt(attempt, Math.min(attempt.chargedBytes, byteCount));
    }
  }

  /** Completes the waiting reservations that fit, and passes their attempts to {@code listener}. */
  void grantMemory(Consumer<Attempt> listener) {
    while (!waitingAttempts.isEmpty() && hasMemory()) {
      Attempt attempt = waitingAttempts.remove();
      attempt.isAwaitingMemory = false;
      listener.accept(attempt);
      completeReservation(attempt);
    }
  }

  /** Replaces the charge of {@code attempt}, unless it has ended. Thread-safe. */
  void chargeAttempt(Attempt attempt, int byteCount) {
    synchronized (attempt) {
      if (!attempt.hasEnded) {
        addUsedBytes((long) byteCount - attempt.chargedBytes);
        attempt.chargedBytes = byteCount;
      }
    }
  }

  void endAttempt(Attempt attempt) {
    synchronized (attempt) {
      chargeAttempt(attempt, 0);
      setPartialBytes(attempt, 0);
      attempt.hasEnded = true;
    }
    if (attempt.isAwaitingMemory) {
      waitingAttempts.remove(attempt);
      attempt.reservation.cancel(false);
    }
  }

  void addResult(PendingCall call, int byteCount) {
    uncommittedResults.add(new Result(call, byteCount));
    uncommittedBytes += byteCount;
    addUsedBytes(byteCount);
    expectedResponseBytes += (byteCount - expectedResponseBytes) / AVERAGED_RESPONSE_COUNT;
  }

  boolean hasUncommittedResult(Predicate<CallOwner> isOwner) {
    return uncommittedResults.stream()
        .anyMatch(result -> isOwner.test(result.call().owner) && !result.call().isResultCommitted);
  }

  /**
   * Releases the results that have committed, or whose leadership has ended. Passes the owners of
   * the former to {@code commitListener}.
   */
  void releaseResults(Consumer<CallOwner> commitListener) {
    uncommittedResults.removeIf(
        result -> {
          if (result.call().isResultCommitted) {
            commitListener.accept(result.call().owner);
            return true;
          }
          return !result.call().owner.isLeading();
        });
    long previousBytes = uncommittedBytes;
    uncommittedBytes = 0;
    for (Result result : uncommittedResults) {
      uncommittedBytes += result.byteCount();
    }
    addUsedBytes(uncommittedBytes - previousBytes);
  }

  private void completeReservation(Attempt attempt) {
    synchronized (attempt) {
      chargeAttempt(attempt, attempt.maxResponseBytes);
      setPartialBytes(attempt, 0);
    }
    if (attempt.hasEnded) {
      attempt.reservation.cancel(false);
    } else {
      attempt.reservation.complete(true);
    }
  }

  private void setPartialBytes(Attempt attempt, int byteCount) {
    pool.usedBytes().addAndGet((long) byteCount - attempt.partialBytes);
    attempt.partialBytes = byteCount;
  }

  private void addUsedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    pool.usedBytes().addAndGet(byteCount);
  }
}
