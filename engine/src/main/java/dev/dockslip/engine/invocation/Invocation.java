package dev.dockslip.engine.invocation;

import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a run of a handler depends on, apart from the key's state. Running it again on
 * any node therefore yields the same time, random numbers, ids and call results.
 *
 * @param id assigned by the partition from 1; 0 for an inbox item that has not started
 * @param time the lower bound of the time at its start, in epoch milliseconds
 * @param clockUncertainty the milliseconds from {@code time} to the upper bound
 * @param pin a record has it only if there are calls
 * @param redriven whether it comes from the dead letters, so that its input is already consumed
 * @param redrivenCallCount the calls that it had in the dead letters. Its key has already continued
 *     without their results. A record does not have it
 * @param asyncCallIds those of the run that made the last of {@code calls}. A record does not have
 *     them
 */
public record Invocation(
    long id,
    long time,
    long clockUncertainty,
    Trigger trigger,
    List<JournaledCall> calls,
    VersionPin pin,
    int failureCount,
    boolean redriven,
    int redrivenCallCount,
    List<AsyncCallId> asyncCallIds) {
  /** Creates an invocation without {@code asyncCallIds}. */
  public Invocation(
      long id,
      long time,
      long clockUncertainty,
      Trigger trigger,
      List<JournaledCall> calls,
      VersionPin pin,
      int failureCount,
      boolean redriven,
      int redrivenCallCount) {
    this(
        id,
        time,
        clockUncertainty,
        trigger,
        calls,
        pin,
        failureCount,
        redriven,
        redrivenCallCount,
        List.of());
  }

  /** Returns an invocation that has not started. */
  public static Invocation createUnstarted(Trigger trigger) {
    return createUnstarted(trigger, VersionPin.NONE);
  }

  /**
   * Returns an invocation that has not started, and that will run on the version of {@code pin}.
   */
  public static Invocation createUnstarted(Trigger trigger, VersionPin pin) {
    return new Invocation(0, 0, 0, trigger, List.of(), pin, 0, false, 0);
  }

  /** Reads what {@link #writeRowTo} has written, which must end the row. */
  public static Invocation readRowFrom(ByteReader reader) {
    Invocation body = readFrom(reader);
    return reader.hasRemaining()
        ? new Invocation(
            body.id,
            body.time,
            body.clockUncertainty,
            body.trigger,
            body.calls,
            VersionPin.readFrom(reader),
            body.failureCount,
            body.redriven,
            reader.readVarintAsInt(),
            reader.hasRemaining() ? reader.readList(AsyncCallId::readFrom) : List.of())
        : body;
  }

  public static Invocation readFrom(ByteReader reader) {
    long id = reader.readVarint();
    long time = reader.readVarint();
    long clockUncertainty = reader.readVarint();
    Trigger trigger = Trigger.readFrom(reader);
    List<JournaledCall> calls = reader.readList(JournaledCall::readFrom);
    return new Invocation(
        id,
        time,
        clockUncertainty,
        trigger,
        calls,
        calls.isEmpty() ? VersionPin.NONE : VersionPin.readFrom(reader),
        reader.readVarintAsInt(),
        reader.readBoolean(),
        /* redrivenCallCount= */ 0);
  }

  public ByteWriter writeTo(ByteWriter writer) {
    trigger.writeTo(writer.writeVarint(id).writeVarint(time).writeVarint(clockUncertainty));
    if (calls.isEmpty()) {
      writer.writeVarint(0);
    } else {
      pin.writeTo(writer.writeList(calls, JournaledCall::writeTo));
    }
    return writer.writeVarint(failureCount).writeBoolean(redriven);
  }

  /** Like {@link #writeTo}, with an optional trailer of the fields that only further runs need. */
  public ByteWriter writeRowTo(ByteWriter writer) {
    writeTo(writer);
    if (redrivenCallCount > 0
        || !asyncCallIds.isEmpty()
        || (calls.isEmpty() && !pin.equals(VersionPin.NONE))) {
      pin.writeTo(writer);
      writer.writeVarint(redrivenCallCount);
    }
    if (!asyncCallIds.isEmpty()) {
      writer.writeList(asyncCallIds, AsyncCallId::writeTo);
    }
    return writer;
  }

  /** Returns this invocation with a call that application {@code version} has reached. */
  public Invocation withOpenCall(CallRequest request, String version) {
    List<JournaledCall> newCalls = new ArrayList<>(calls);
    newCalls.add(new JournaledCall(request, null, /* hasWaitTimedOut= */ false));
    return new Invocation(
        id,
        time,
        clockUncertainty,
        trigger,
        newCalls,
        new VersionPin(version, false),
        failureCount,
        redriven,
        redrivenCallCount,
        asyncCallIds);
  }

  /** Returns this invocation with the result of its open call, which must be {@code callId}. */
  public Invocation withCallResult(String callId, AttemptResult.Definite result) {
    return endWait(callId, result);
  }

  /** Returns this invocation after the wait for its open call, {@code callId}, has timed out. */
  public Invocation withWaitTimeout(String callId) {
    return endWait(callId, null);
  }

  private Invocation endWait(String callId, AttemptResult.@Nullable Definite result) {
    List<JournaledCall> newCalls = new ArrayList<>(calls);
    JournaledCall openCall = newCalls.removeLast();
    if (!openCall.isOpen() || !openCall.request().callId().equals(callId)) {
      throw new IllegalStateException("invocation " + id + " does not wait for call " + callId);
    }
    newCalls.add(
        new JournaledCall(openCall.request(), result, /* hasWaitTimedOut= */ result == null));
    return new Invocation(
        id,
        time,
        clockUncertainty,
        trigger,
        newCalls,
        pin,
        failureCount,
        redriven,
        redrivenCallCount,
        asyncCallIds);
  }

  /**
   * Returns the calls that may have taken effect, and whose results would be lost with this
   * invocation's changes. Those that it had as a dead letter are already abandoned.
   */
  public List<JournaledCall> listCallsWithEffect() {
    return Stream.concat(
            Stream.ofNullable(redriven ? null : findTriggeringCall()),
            calls.stream().skip(redrivenCallCount))
        .filter(JournaledCall::mayHaveEffect)
        .toList();
  }

  /** Returns the last of {@code calls}, or else the call whose result is the trigger. */
  public @Nullable JournaledCall findLastCall() {
    return calls.isEmpty() ? findTriggeringCall() : calls.getLast();
  }

  /** A trigger does not have its call's request, so that is empty. */
  @Nullable JournaledCall findTriggeringCall() {
    return trigger instanceof Trigger.AsyncResult result
        ? new JournaledCall(
            new CallRequest(result.callId(), result.name(), result.service(), new byte[0]),
            new AttemptResult.Definite(result.refusalStatus(), result.payload()),
            /* hasWaitTimedOut= */ false)
        : null;
  }

  /** Replaces the result of {@link #findLastCall}, on which no journaled request depends. */
  public Invocation withLastCallResult(AttemptResult.Definite result) {
    Trigger newTrigger = trigger;
    List<JournaledCall> newCalls = new ArrayList<>(calls);
    if (calls.isEmpty()) {
      newTrigger = ((Trigger.AsyncResult) trigger).withResult(result);
    } else {
      newCalls.add(
          new JournaledCall(newCalls.removeLast().request(), result, /* hasWaitTimedOut= */ false));
    }
    return new Invocation(
        id,
        time,
        clockUncertainty,
        newTrigger,
        newCalls,
        pin,
        failureCount,
        redriven,
        redrivenCallCount,
        asyncCallIds);
  }

  public Invocation withAsyncCallIds(List<AsyncCallId> newAsyncCallIds) {
    return new Invocation(
        id,
        time,
        clockUncertainty,
        trigger,
        calls,
        pin,
        failureCount,
        redriven,
        redrivenCallCount,
        newAsyncCallIds);
  }

  public Invocation withFailureCount(int newFailureCount) {
    return new Invocation(
        id,
        time,
        clockUncertainty,
        trigger,
        calls,
        pin,
        newFailureCount,
        redriven,
        redrivenCallCount,
        asyncCallIds);
  }

  /** Returns this invocation after application {@code version} has given it up to an operator. */
  public Invocation withFailedVersion(String version) {
    return new Invocation(
        id,
        time,
        clockUncertainty,
        trigger,
        calls,
        pin.afterFailureOf(version),
        failureCount,
        redriven,
        redrivenCallCount,
        asyncCallIds);
  }

  /**
   * Returns this dead letter without a last call that has found no route, so that a redrive makes
   * that call again. It has had no effect, and no journaled request depends on it.
   */
  public Invocation withoutUnroutedCall() {
    if (calls.isEmpty() || !calls.getLast().hasFoundNoRoute()) {
      return this;
    }
    List<JournaledCall> keptCalls = List.copyOf(calls.subList(0, calls.size() - 1));
    return new Invocation(
        id,
        time,
        clockUncertainty,
        trigger,
        keptCalls,
        pin,
        failureCount,
        redriven,
        redrivenCallCount,
        asyncCallIds);
  }

  /** Returns this invocation in the client protocol's form, which has no leader's fields. */
  public Invocation withoutLeaderFields() {
    if (!(trigger instanceof Trigger.AsyncResult result)) {
      return this;
    }
    return new Invocation(
        id,
        time,
        clockUncertainty,
        result.withLeaderFields(/* newNeedsHandler= */ false, /* newRequest= */ null),
        calls,
        pin,
        failureCount,
        redriven,
        redrivenCallCount,
        asyncCallIds);
  }

  public Invocation toRedriven() {
    return new Invocation(
        id, time, clockUncertainty, trigger, calls, pin, 0, true, calls.size(), asyncCallIds);
  }
}
