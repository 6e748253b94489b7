package dev.dockslip.client;

import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one producer knows of the inputs that it has taken from one partition's queue: unanswered
 * batches, and accepted inputs that await processing. It decides every outcome, and does no I/O.
 */
final class InputLedger {
  /** A new leader reads each outcome from its disk, while other producers' inputs wait. */
  private static final int MAX_QUERY_INPUT_COUNT = 256;

  /** An input that was not applied, because of a full inbox or of a used position. */
  record Refusal(long position, Outcome outcome) {}

  private final boolean awaitsProcessing;
  private final InheritedPositions inherited;
  private final LongConsumer releaseBytes;
  private final Consumer<Refusal> refusalListener;

  /** Queries first, then the other batches in position order. */
  private final ArrayDeque<InputBatch> batches = new ArrayDeque<>();

  private final TreeMap<Long, PendingInput> acceptedInputs = new TreeMap<>();

  /** The partition has consumed every position up to here, by its own answers. */
  private long acceptedPosition;

  private long lastBatchedPosition;

  /** The cost of {@link #acceptedInputs}. */
  private long acceptedBytes;

  /** Whether a query has completed an input since the last queries were added. */
  private boolean hasQueryProgressed;

  private @Nullable OutcomeScan scan;

  InputLedger(
      ProducerSettings.Acknowledgement acknowledgement,
      InheritedPositions inherited,
      LongConsumer releaseBytes,
      Consumer<Refusal> refusalListener) {
    awaitsProcessing = acknowledgement == ProducerSettings.Acknowledgement.PROCESSED;
    this.inherited = inherited;
    this.releaseBytes = releaseBytes;
    this.refusalListener = refusalListener;
  }

  /** Continues from the partition's {@code lastPosition}. The ledger must be empty. */
  void resumeAt(long lastPosition) {
    acceptedPosition = lastPosition;
    lastBatchedPosition = lastPosition;
  }

  boolean isEmpty() {
    return batches.isEmpty() && acceptedInputs.isEmpty();
  }

  long getAcceptedPosition() {
    return acceptedPosition;
  }

  long getLastBatchedPosition() {
    return lastBatchedPosition;
  }

  Collection<InputBatch> getBatches() {
    return batches;
  }

  InputBatch addBatch(List<PendingInput> inputs) {
    // After a restart, the first inputs may precede the partition's last position.
    long previousPosition = Math.min(lastBatchedPosition, inputs.get(0).getPosition() - 1);
    InputBatch batch = new InputBatch(previousPosition, inputs, /* query= */ false);
    lastBatchedPosition = batch.getLastPosition();
    batches.add(batch);
    return batch;
  }

  /**
   * Moves the inputs from {@code firstHash} on to the empty ledger of a split's {@code child}, and
   * returns their cost. Both must {@link #prepareResend} afterwards.
   *
   * <p>The child has inherited at least the position that this ledger knows. Each unanswered batch
   * is divided in two, so that a refusal still stops the same later inputs.
   */
  long moveInputs(long firstHash, InputLedger child) {
    List<InputBatch> unanswered = batches.stream().filter(batch -> !batch.isQuery()).toList();
    lastBatchedPosition = getAnsweredPosition();
    batches.clear();
    child.acceptedPosition = acceptedPosition;
    child.lastBatchedPosition = lastBatchedPosition;
    for (Iterator<PendingInput> inputs = acceptedInputs.values().iterator(); inputs.hasNext(); ) {
      PendingInput input = inputs.next();
      if (input.getKeyHash() >= firstHash) {
        inputs.remove();
        child.acceptedInputs.put(input.getPosition(), input);
        child.acceptedBytes += input.getCost();
      }
    }
    acceptedBytes -= child.acceptedBytes;
    long movedBytes = child.acceptedBytes;
    for (InputBatch batch : unanswered) {
      List<PendingInput> kept = new ArrayList<>();
      List<PendingInput> moved = new ArrayList<>();
      batch
          .getInputs()
          .forEach(input -> (input.getKeyHash() >= firstHash ? moved : kept).add(input));
      if (!kept.isEmpty()) {
        addBatch(kept).inheritAttempts(batch);
      }
      if (!moved.isEmpty()) {
        child.addBatch(moved).inheritAttempts(batch);
        movedBytes += moved.stream().mapToLong(PendingInput::getCost).sum();
      }
    }
    return movedBytes;
  }

  /**
   * Marks every batch as unsent, and adds queries for the notifications that may have been lost.
   */
  void prepareResend() {
    batches.removeIf(InputBatch::isQuery);
    scan = null;
    batches.forEach(InputBatch::abandonAttempt);
    addQueries(List.copyOf(acceptedInputs.values()));
  }

  /** Starts to query the accepted inputs, oldest first, unless a query is unanswered. */
  void queryOldestAccepted() {
    if (!hasUnansweredQuery()) {
      scan = new OutcomeScan(acceptedInputs, acceptedPosition);
      queryNextPage(scan);
    }
  }

  private boolean hasUnansweredQuery() {
    return !batches.isEmpty() && batches.element().isQuery();
  }

  /** An answer holds a bounded size of replies, so a page that completed an input is repeated. */
  private void continueQueries() {
    if (scan != null) {
      if (!hasQueryProgressed) {
        scan.skipPage();
      }
      queryNextPage(scan);
    } else if (hasQueryProgressed) {
      queryOldestAccepted();
    }
  }

  private void queryNextPage(OutcomeScan currentScan) {
    List<PendingInput> page = currentScan.selectPage();
    if (page.isEmpty()) {
      scan = null;
    }
    addQueries(page);
  }

  private void addQueries(List<PendingInput> inputs) {
    hasQueryProgressed = false;
    for (int end = inputs.size(); end > 0; end -= MAX_QUERY_INPUT_COUNT) {
      // With acceptedPosition as the previous one, no partition can take the emptied payloads for
      // new inputs.
      batches.addFirst(
          new InputBatch(
              acceptedPosition,
              inputs.subList(Math.max(0, end - MAX_QUERY_INPUT_COUNT), end),
              /* query= */ true));
    }
  }

  /** Takes in the answer to {@code batch}, which omits the inputs processed without a reply. */
  void completeBatch(InputBatch batch, List<InputResult> results) {
    batches.remove(batch);
    acceptedPosition = Math.max(acceptedPosition, batch.getLastPosition());
    List<InputResult> sortedResults = new ArrayList<>(results);
    sortedResults.sort(Comparator.comparingLong(InputResult::position));
    int resultIndex = 0;
    long releasedBytes = 0;
    for (PendingInput input : batch.getInputs()) {
      Outcome outcome = Outcome.PROCESSED;
      if (resultIndex < sortedResults.size()
          && sortedResults.get(resultIndex).position() == input.getPosition()) {
        InputResult result = sortedResults.get(resultIndex++);
        outcome =
            result.status() == InputResult.Status.REFUSED
                ? reportRefusal(input.getInput())
                : Outcome.fromResult(result);
      }
      releasedBytes +=
          batch.isQuery()
              ? completeAccepted(input.getPosition(), outcome)
              : completeSent(input, outcome);
    }
    hasQueryProgressed |= batch.isQuery() && releasedBytes > 0;
    if (batch.isQuery() && !hasUnansweredQuery()) {
      continueQueries();
    }
    releaseBytes.accept(releasedBytes);
  }

  /** Takes in final outcomes, which may precede the answer to their batch. */
  void completeInputs(List<InputResult> results) {
    long releasedBytes = 0;
    for (InputResult result : results) {
      Outcome outcome = Outcome.fromResult(result);
      if (acceptedInputs.containsKey(result.position())) {
        releasedBytes += completeAccepted(result.position(), outcome);
      } else {
        holdEarlyOutcome(result.position(), outcome);
      }
    }
    releaseBytes.accept(releasedBytes);
  }

  /**
   * Completes, as accepted, the oldest accepted inputs that were submitted by {@code cutoffNanos},
   * until the others cost at most {@code maxBytes}.
   */
  void expireAccepted(long cutoffNanos, long maxBytes) {
    PendingInput oldest;
    while (acceptedBytes > maxBytes
        && (oldest = findOldestAccepted()) != null
        && oldest.getQueueTimeNanos() - cutoffNanos <= 0) {
      acceptedInputs.remove(oldest.getPosition());
      acceptedBytes -= oldest.getCost();
      releaseBytes.accept(oldest.getCost());
      oldest.complete(Outcome.ACCEPTED);
    }
  }

  long getAcceptedBytes() {
    return acceptedBytes;
  }

  @Nullable PendingInput findOldestAccepted() {
    return acceptedInputs.isEmpty() ? null : acceptedInputs.firstEntry().getValue();
  }

  @Nullable PendingInput findOldestUnanswered() {
    InputBatch batch = findOldestUnansweredBatch();
    return batch == null ? null : batch.getInputs().get(0);
  }

  /** Returns a position up to which every batch has been answered. */
  long getAnsweredPosition() {
    InputBatch batch = findOldestUnansweredBatch();
    return batch == null ? lastBatchedPosition : batch.getPreviousPosition();
  }

  int countUnansweredInputs() {
    int inputCount = 0;
    for (InputBatch batch : batches) {
      inputCount += batch.isQuery() ? 0 : batch.getInputs().size();
    }
    return inputCount;
  }

  @Nullable InputBatch findOldestUnansweredBatch() {
    for (InputBatch batch : batches) {
      if (!batch.isQuery()) {
        return batch;
      }
    }
    return null;
  }

  /** Completes every input, and the never sent {@code queuedInputs}, with what is known of it. */
  void abortInputs(List<PendingInput> queuedInputs, @Nullable String error) {
    Outcome unknown = new Outcome(Outcome.Status.UNKNOWN, null, error);
    Outcome notApplied = new Outcome(Outcome.Status.NOT_APPLIED, null, error);
    acceptedInputs.values().forEach(input -> input.complete(Outcome.ACCEPTED));
    acceptedInputs.clear();
    acceptedBytes = 0;
    for (InputBatch batch : batches) {
      completeAborted(batch.getInputs(), batch.mayBeDelivered() ? unknown : notApplied);
    }
    batches.clear();
    completeAborted(queuedInputs, notApplied);
  }

  private Outcome reportRefusal(Input input) {
    Outcome outcome =
        new Outcome(
            Outcome.Status.NOT_APPLIED,
            null,
            "the inbox of key " + input.keyType() + "/" + input.key() + " is full");
    refusalListener.accept(new Refusal(input.position(), outcome));
    return outcome;
  }

  /** Returns the bytes that {@code input} no longer needs. */
  private int completeSent(PendingInput input, Outcome outcome) {
    if (outcome.status() == Outcome.Status.CONFLICT
        || outcome.status() == Outcome.Status.POSITION_USED) {
      refusalListener.accept(new Refusal(input.getPosition(), outcome));
    } else if (outcome.isDurable() && input.getPosition() <= inherited.settledPosition()) {
      input.complete(inherited.getSettledOutcome(input.getPosition()));
      return input.getCost();
    }
    Outcome earlyOutcome = input.getEarlyOutcome();
    if (outcome.status() == Outcome.Status.ACCEPTED && earlyOutcome != null) {
      input.complete(earlyOutcome);
      return input.getCost();
    }
    if (outcome.status() == Outcome.Status.ACCEPTED && awaitsProcessing) {
      acceptedInputs.put(input.getPosition(), input);
      int payloadBytes = input.discardPayload();
      acceptedBytes += input.getCost();
      return payloadBytes;
    }
    input.complete(outcome);
    return input.getCost();
  }

  /** Returns the bytes that the input at {@code position} no longer needs. */
  private int completeAccepted(long position, Outcome outcome) {
    PendingInput input =
        outcome.status() == Outcome.Status.ACCEPTED ? null : acceptedInputs.remove(position);
    if (input == null) {
      return 0;
    }
    acceptedBytes -= input.getCost();
    input.complete(outcome);
    return input.getCost();
  }

  /**
   * Keeps {@code outcome} until the batch's own answer accepts the input. A later instance of the
   * name may have used the position, and a lower position may have been refused.
   */
  private void holdEarlyOutcome(long position, Outcome outcome) {
    for (InputBatch batch : batches) {
      PendingInput input = batch.isQuery() ? null : batch.findInput(position);
      if (input != null) {
        input.setEarlyOutcome(outcome);
      }
    }
  }

  private void completeAborted(List<PendingInput> inputs, Outcome unacceptedOutcome) {
    for (PendingInput input : inputs) {
      if (input.getPosition() <= inherited.usedPosition()) {
        input.complete(Outcome.POSITION_USED);
      } else {
        input.complete(
            input.getPosition() <= acceptedPosition ? Outcome.ACCEPTED : unacceptedOutcome);
      }
    }
  }
}
