package dev.dockslip.verification.chaos.history;

import dev.dockslip.client.Outcome;
import dev.dockslip.verification.chaos.application.CallRequest;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The observations of a run, each list in the order of recording.
 *
 * @param inputs indexed by input id
 * @param acknowledgements several for an input that a restarted producer submitted again
 * @param finalStates the state of each key that had an input or invocation, after the run
 * @param faults the times during which the cluster was not healthy
 * @param catchUps the times after faults during which the producer or the consumer had a backlog
 * @param clockErrors the times during which no majority of correct clocks was certain
 * @param repairs the history of each key that an operator repairs
 * @param clockToleranceUs how far a correct node's clock may differ from the recorder's
 */
public record History(
    List<Input> inputs,
    List<Acknowledgement> acknowledgements,
    List<Delivery> deliveries,
    List<DeadLetterDelivery> deadLetters,
    List<Read> reads,
    List<CallAttempt> callAttempts,
    Map<Integer, Ledger> finalStates,
    List<Interval> faults,
    List<Interval> catchUps,
    List<ClockError> clockErrors,
    InterfaceHistory interfaces,
    Map<String, RepairHistory> repairs,
    long clockToleranceUs) {

  /** A sequence of inputs whose order is promised: a named producer, or an anonymous instance. */
  public record Source(String name, int instance) {}

  /** A submitted event. It was scheduled for {@code submitUs}, and not sent before. */
  public record Input(Event event, Source source, long submitUs) {}

  /**
   * The outcome of one submission.
   *
   * @param bufferedUs a time at which a Java producer had taken the input, or {@link #NOT_BUFFERED}
   */
  public record Acknowledgement(
      int inputId, Outcome.Status status, long bufferedUs, long timeUs, @Nullable Ledger reply) {
    public static final long NOT_BUFFERED = Long.MAX_VALUE;

    /** Creates the outcome of a submission without a Java producer. */
    public Acknowledgement(
        int inputId, Outcome.Status status, long timeUs, @Nullable Ledger reply) {
      this(inputId, status, NOT_BUFFERED, timeUs, reply);
    }

    public boolean isDurable() {
      return status != Outcome.Status.NOT_APPLIED && status != Outcome.Status.UNKNOWN;
    }
  }

  /** A receipt that took effect in the consumer. */
  public record Delivery(Receipt receipt, long invocationId, long timeUs) {
    public Invocation getInvocation() {
      return receipt.invocation();
    }

    public int getVersion() {
      return receipt.ledger().version();
    }
  }

  /** A dead letter that the consumer received. */
  public record DeadLetterDelivery(int inputId, long timeUs) {}

  /** During {@code interval}, the cluster's time may trail the real time by {@code offsetUs}. */
  public record ClockError(Interval interval, long offsetUs) {}

  /** A successful read of a key's state. */
  public record Read(int key, Interval interval, Ledger ledger) {}

  /** A request that a service received. {@code result} is absent if it rejected the attempt. */
  public record CallAttempt(String callId, CallRequest request, long result, long timeUs) {}

  /** Returns a history with empty, mutable collections. */
  public static History createEmpty(long clockToleranceUs) {
    return new History(
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new HashMap<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        InterfaceHistory.createEmpty(),
        new HashMap<>(),
        clockToleranceUs);
  }

  public Event getEvent(int inputId) {
    return inputs.get(inputId).event();
  }

  /** Returns whether no fault overlaps {@code interval}. */
  public boolean isHealthyDuring(Interval interval) {
    return faults.stream().noneMatch(interval::overlaps);
  }
}
