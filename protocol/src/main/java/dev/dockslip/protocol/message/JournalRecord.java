package dev.dockslip.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one committed invocation consumed and changed. Payloads are encoded by the application's
 * codecs.
 *
 * @param invocationId a redriven dead letter has a second record with the same id
 * @param timeMillis what the handler saw as the current time
 * @param failedRunCount the runs that threw before the last one, since the last operator's retry
 * @param error why the input went to the dead letters, or empty if the handler succeeded
 * @param previousStateKnown false for the oldest retained record of a longer history. Its changes
 *     then include values and timers that it may have left as they were
 * @param timerChanges without the removal of the timer that fired
 * @param emits grouped by output
 * @param calls the synchronous calls in order, and then the asynchronous ones
 * @param traceId empty if the invocation belongs to no trace
 */
public record JournalRecord(
    long invocationId,
    long timeMillis,
    Trigger trigger,
    int failedRunCount,
    boolean redriven,
    String error,
    boolean previousStateKnown,
    List<StateChange> stateChanges,
    List<TimerChange> timerChanges,
    List<OutputValue> emits,
    List<KeyMessage> messages,
    List<Call> calls,
    byte @Nullable [] reply,
    String traceId) {

  public JournalRecord withTraceId(String newTraceId) {
    return new JournalRecord(
        invocationId,
        timeMillis,
        trigger,
        failedRunCount,
        redriven,
        error,
        previousStateKnown,
        stateChanges,
        timerChanges,
        emits,
        messages,
        calls,
        reply,
        newTraceId);
  }

  /** Returns this record with other changes of state and timers. */
  public JournalRecord withChanges(
      List<StateChange> newStateChanges, List<TimerChange> newTimerChanges) {
    return new JournalRecord(
        invocationId,
        timeMillis,
        trigger,
        failedRunCount,
        redriven,
        error,
        previousStateKnown,
        newStateChanges,
        newTimerChanges,
        emits,
        messages,
        calls,
        reply,
        traceId);
  }

  /** The input of an invocation. */
  public sealed interface Trigger {
    byte[] payload();
  }

  /**
   * An event.
   *
   * @param sourceId the producer's name, the idempotency key, or the id of the sender's partition
   * @param position in the producer's or partition's sequence; 0 for a single event
   */
  public record Event(EventSource source, String sourceId, long position, byte[] payload)
      implements Trigger {}

  /** How an event was submitted. */
  public enum EventSource {
    PRODUCER,
    SINGLE_EVENT,
    MESSAGE
  }

  /** A timer that fired, and the time up to which its key's inputs were complete. */
  public record Timer(String name, long dueTimeMillis, long inputWatermarkMillis, byte[] payload)
      implements Trigger {}

  /**
   * The result of an asynchronous call. {@code refusalStatus} is 0 for a response, and -1 for an
   * unknown outcome.
   */
  public record CallResult(String name, String callId, int refusalStatus, byte[] payload)
      implements Trigger {}

  /**
   * A change to a value state or map state.
   *
   * @param name of the state; empty for {@code DELETE_KEY}
   * @param entryKey empty unless a map entry changed
   * @param previousValue present only for a value state of up to 2 KiB
   * @param value present for {@code SET_VALUE} and {@code PUT_ENTRY}
   */
  public record StateChange(
      StateOperation operation,
      String name,
      String entryKey,
      byte @Nullable [] previousValue,
      byte @Nullable [] value) {}

  /** The kinds of {@link StateChange}. */
  public enum StateOperation {
    SET_VALUE,
    CLEAR_VALUE,
    PUT_ENTRY,
    REMOVE_ENTRY,
    CLEAR_MAP,
    /** Removed all of the key's earlier values, map entries and timers. */
    DELETE_KEY
  }

  /** A timer that was set, moved or cancelled. A cancellation has no due time or payload. */
  public record TimerChange(String name, boolean cancelled, long dueTimeMillis, byte[] payload) {}

  /** An emit. */
  public record OutputValue(String output, byte[] payload) {}

  /** An event that was sent to another key. */
  public record KeyMessage(String keyType, String key, byte[] payload) {}

  /**
   * A call to a service.
   *
   * @param refusalStatus the status of a refusal, -1 for an unknown outcome, or else 0
   * @param result the response or the body of the refusal. Null for an asynchronous call, or one
   *     whose wait timed out, whose result triggers a later record
   */
  public record Call(
      String callId,
      String name,
      String service,
      byte[] request,
      int refusalStatus,
      byte @Nullable [] result) {}
}
