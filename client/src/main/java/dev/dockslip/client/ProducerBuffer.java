package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The hand-over of inputs from submitting threads to the event loop, and their memory budget.
 * Thread-safe.
 *
 * <p>One lock assigns a position and a submit time, and queues the input, so each queue is in the
 * order of both. A submission wakes the loop only if its partition can send at once; under load,
 * the answer to the previous batch collects the next one.
 *
 * <p>Any partition may use three quarters of the budget. The rest is reserved in equal shares, so
 * that the others keep working when one has stalled.
 */
final class ProducerBuffer {
  /** A wake-up threshold that no queue reaches. */
  static final long NEVER = Long.MAX_VALUE;

  /** A submit time that stands for the time at which the input is queued. */
  static final long NOW = Long.MAX_VALUE;

  /** The unsent inputs of one partition. Guarded by the buffer's lock. */
  static final class PartitionQueue {
    private final ArrayDeque<PendingInput> inputs = new ArrayDeque<>();
    private final Runnable wakeUpTask;
    private final Runnable checkTask;

    /** The partition itself compares the inputs up to here with those of earlier instances. */
    private final long usedPosition;

    private long queuedBytes;
    private long wakeUpThresholdBytes;

    /** The cost of all the partition's inputs, whether queued, in flight or accepted. */
    private long usedBytes;

    PartitionQueue(Runnable wakeUpTask, Runnable checkTask, long usedPosition) {
      this.wakeUpTask = wakeUpTask;
      this.checkTask = checkTask;
      this.usedPosition = usedPosition;
    }
  }

  private final ClientLoop loop;
  private final long inheritedPosition;
  private final long sharedBytes;
  private final long reservedBytes;
  private final NavigableMap<Long, PartitionQueue> queuesByFirstHash = new TreeMap<>();

  /** The queued inputs that await the {@link UsedPositionCheck}. No queue passes the first. */
  private final ArrayDeque<PendingInput> uncheckedInputs = new ArrayDeque<>();

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition spaceReleased = lock.newCondition();
  private long usedBytes;
  private long lastPosition;
  private long lastSubmitNanos = Long.MIN_VALUE;
  private @Nullable Long blockedSinceNanos;
  private @Nullable DockslipException refusal;
  private volatile boolean hasSourcePositions;

  ProducerBuffer(ClientLoop loop, ProducerSettings settings, ProducerIdentity identity) {
    this.loop = loop;
    inheritedPosition = identity.getHighestPosition();
    reservedBytes = settings.maxBufferedBytes() / 4;
    sharedBytes = settings.maxBufferedBytes() - reservedBytes;
  }

  /**
   * Makes {@code queue} take the inputs from {@code firstHash} on, including those that another
   * queue has already.
   *
   * @param sentBytes the cost of the inputs that move with them, and have left that queue
   */
  void addQueue(long firstHash, PartitionQueue queue, long sentBytes) {
    lock.lock();
    try {
      Map.Entry<Long, PartitionQueue> previous = queuesByFirstHash.floorEntry(firstHash);
      queuesByFirstHash.put(firstHash, queue);
      if (previous != null) {
        PartitionQueue parent = previous.getValue();
        for (int count = parent.inputs.size(); count > 0; count--) {
          PendingInput input = parent.inputs.remove();
          (input.getKeyHash() >= firstHash ? queue : parent).inputs.add(input);
        }
        queue.queuedBytes = queue.inputs.stream().mapToLong(PendingInput::getCost).sum();
        queue.usedBytes = queue.queuedBytes + sentBytes;
        parent.queuedBytes -= queue.queuedBytes;
        parent.usedBytes -= queue.usedBytes;
      }
      spaceReleased.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the input's future, or null if there is no room and {@code blocking} is false. */
  @Nullable CompletableFuture<Outcome> appendInput(
      Submission submission, long submitNanos, boolean blocking) {
    long keyHash = Placement.hashKey(submission.key());
    PartitionQueue queue;
    int cost =
        PendingInput.getCost(submission.key(), submission.payload(), submission.traceContext());
    CompletableFuture<Outcome> future = new CompletableFuture<>();
    boolean wakeUp;
    boolean startsCheck = false;
    lock.lock();
    try {
      queue = findQueue(keyHash);
      while (refusal == null && !hasCapacity(queue, cost)) {
        if (blockedSinceNanos == null) {
          blockedSinceNanos = loop.getNanoTime();
        }
        if (!blocking) {
          return null;
        }
        loop.checkMayBlock();
        spaceReleased.await();
        queue = findQueue(keyHash);
      }
      if (refusal != null) {
        throw new DockslipException(refusal);
      }
      lastPosition = choosePosition(submission);
      long nowNanos = loop.getNanoTime();
      lastSubmitNanos = Math.max(lastSubmitNanos, Math.min(submitNanos, nowNanos));
      Input input =
          new Input(
              lastPosition,
              submission.keyType(),
              submission.key(),
              submission.payload(),
              submission.traceContext(),
              lastSubmitNanos);
      queue.inputs.add(new PendingInput(input, nowNanos, future, loop.getClosedLoopDetector()));
      if (lastPosition <= inheritedPosition && lastPosition > queue.usedPosition) {
        startsCheck = uncheckedInputs.isEmpty();
        uncheckedInputs.add(queue.inputs.getLast());
      }
      queue.queuedBytes += cost;
      queue.usedBytes += cost;
      usedBytes += cost;
      wakeUp = queue.queuedBytes >= queue.wakeUpThresholdBytes;
      if (wakeUp) {
        queue.wakeUpThresholdBytes = NEVER;
      }
    } catch (InterruptedException exception) {
      throw ClientLoop.restoreInterrupt();
    } finally {
      lock.unlock();
    }
    if (startsCheck) {
      loop.execute(queue.checkTask);
    }
    if (wakeUp) {
      loop.wakeSender(queue.wakeUpTask);
    }
    return future;
  }

  /**
   * Removes up to {@code maxCount} inputs, until their cost reaches {@code maxBytes}. If the queue
   * is empty or holds less than {@code minBytes}, returns none, and arranges a wake-up for when
   * that changes.
   *
   * @param splitPosition the returned inputs are either all above this position, or none is
   */
  List<PendingInput> takeInputs(
      PartitionQueue queue, long minBytes, long maxBytes, int maxCount, long splitPosition) {
    lock.lock();
    try {
      if (queue.inputs.isEmpty() || queue.queuedBytes < minBytes) {
        queue.wakeUpThresholdBytes = minBytes;
        return List.of();
      }
      List<PendingInput> inputs =
          new ArrayList<>(
              queue.queuedBytes <= maxBytes ? Math.min(queue.inputs.size(), maxCount) : 0);
      long takenBytes = 0;
      long maxPosition =
          queue.inputs.element().getPosition() <= splitPosition ? splitPosition : Long.MAX_VALUE;
      if (!uncheckedInputs.isEmpty()) {
        maxPosition = Math.min(maxPosition, uncheckedInputs.element().getPosition() - 1);
      }
      while (takenBytes < maxBytes
          && inputs.size() < maxCount
          && !queue.inputs.isEmpty()
          && queue.inputs.element().getPosition() <= maxPosition) {
        PendingInput input = queue.inputs.remove();
        takenBytes += input.getCost();
        inputs.add(input);
      }
      queue.queuedBytes -= takenBytes;
      queue.wakeUpThresholdBytes = NEVER;
      return inputs;
    } finally {
      lock.unlock();
    }
  }

  @Nullable PendingInput peekUncheckedInput() {
    lock.lock();
    try {
      return uncheckedInputs.peek();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the first unchecked inputs up to {@code maxPosition}, until their cost is reached. */
  List<PendingInput> listUncheckedInputs(long maxPosition, long maxBytes) {
    List<PendingInput> inputs = new ArrayList<>();
    lock.lock();
    try {
      long listedBytes = 0;
      for (PendingInput input : uncheckedInputs) {
        if (input.getPosition() > maxPosition || listedBytes >= maxBytes) {
          break;
        }
        listedBytes += input.getCost();
        inputs.add(input);
      }
    } finally {
      lock.unlock();
    }
    return inputs;
  }

  /**
   * Lets the inputs up to {@code maxPosition} be taken. Removes those at {@code refusedPositions},
   * and returns them.
   */
  List<PendingInput> finishCheck(long maxPosition, Set<Long> refusedPositions) {
    List<PendingInput> refusedInputs = new ArrayList<>();
    lock.lock();
    try {
      while (!uncheckedInputs.isEmpty() && uncheckedInputs.element().getPosition() <= maxPosition) {
        PendingInput input = uncheckedInputs.remove();
        if (refusedPositions.contains(input.getPosition())) {
          refusedInputs.add(input);
        }
      }
      Set<PartitionQueue> changedQueues = new HashSet<>();
      for (PendingInput input : refusedInputs) {
        PartitionQueue queue = findQueue(input.getKeyHash());
        if (changedQueues.add(queue)) {
          queue.inputs.removeIf(queued -> refusedPositions.contains(queued.getPosition()));
        }
        queue.queuedBytes -= input.getCost();
        releaseBytes(queue, input.getCost());
      }
    } finally {
      lock.unlock();
    }
    return refusedInputs;
  }

  /** Returns whether {@code queue} has an input. If not, its next one wakes its sender. */
  boolean pollHasInput(PartitionQueue queue) {
    lock.lock();
    try {
      if (queue.inputs.isEmpty()) {
        queue.wakeUpThresholdBytes = 0;
      }
      return !queue.inputs.isEmpty();
    } finally {
      lock.unlock();
    }
  }

  @Nullable PendingInput peekInput(PartitionQueue queue) {
    lock.lock();
    try {
      return queue.inputs.peek();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the queued inputs after {@code position}, in order. */
  List<PendingInput> listInputsAfter(PartitionQueue queue, long position) {
    List<PendingInput> inputs = new ArrayList<>();
    lock.lock();
    try {
      Iterator<PendingInput> newestFirst = queue.inputs.descendingIterator();
      while (newestFirst.hasNext()) {
        PendingInput input = newestFirst.next();
        if (input.getPosition() <= position) {
          break;
        }
        inputs.add(input);
      }
    } finally {
      lock.unlock();
    }
    Collections.reverse(inputs);
    return inputs;
  }

  void releaseBytes(PartitionQueue queue, long byteCount) {
    lock.lock();
    try {
      queue.usedBytes -= byteCount;
      usedBytes -= byteCount;
      spaceReleased.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Returns when a submission first found no room since the last call, or null if none has. */
  @Nullable Long takeBlockedSinceNanos() {
    lock.lock();
    try {
      Long sinceNanos = blockedSinceNanos;
      blockedSinceNanos = lock.hasWaiters(spaceReleased) ? sinceNanos : null;
      return sinceNanos;
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether every input has its outcome, and no caller has lacked room unreported. */
  boolean isIdle() {
    lock.lock();
    try {
      return usedBytes == 0 && blockedSinceNanos == null;
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether the caller has assigned a position to any input. */
  boolean hasSourcePositions() {
    return hasSourcePositions;
  }

  /** Makes later inputs take positions above {@code position}. */
  void skipPositions(long position) {
    lock.lock();
    try {
      lastPosition = Math.max(lastPosition, position);
    } finally {
      lock.unlock();
    }
  }

  /** Returns the position of this instance's latest input, or 0. */
  long getLastPosition() {
    lock.lock();
    try {
      return lastPosition;
    } finally {
      lock.unlock();
    }
  }

  /** Lets a failed producer take all of its queued inputs. It must refuse new ones already. */
  void cancelCheck() {
    var unused = finishCheck(Long.MAX_VALUE, Set.of());
  }

  /** Makes waiting and future submissions throw {@code cause}, or an earlier one. */
  void refuseInputs(DockslipException cause) {
    lock.lock();
    try {
      if (refusal == null) {
        refusal = cause;
      }
      spaceReleased.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private PartitionQueue findQueue(long keyHash) {
    return requireNonNull(queuesByFirstHash.floorEntry(keyHash)).getValue();
  }

  /** A partition without inputs may always have one, so that a large input cannot starve. */
  private boolean hasCapacity(PartitionQueue queue, int cost) {
    return usedBytes + cost <= sharedBytes
        || queue.usedBytes + cost <= reservedBytes / queuesByFirstHash.size()
        || queue.usedBytes == 0;
  }

  private long choosePosition(Submission submission) {
    if (submission.position() == Submission.NEXT_POSITION) {
      long highestPosition = Math.max(lastPosition, inheritedPosition);
      if (highestPosition == Long.MAX_VALUE) {
        throw new IllegalArgumentException(
            "the producer has used the highest position, " + highestPosition);
      }
      return highestPosition + 1;
    }
    if (submission.position() <= lastPosition) {
      throw new IllegalArgumentException(
          "position " + submission.position() + " must exceed the previous one, " + lastPosition);
    }
    if (!hasSourcePositions) {
      hasSourcePositions = true;
    }
    return submission.position();
  }
}
