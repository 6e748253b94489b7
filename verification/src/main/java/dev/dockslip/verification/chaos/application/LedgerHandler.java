package dev.dockslip.verification.chaos.application;

import static dev.dockslip.verification.chaos.application.ChaosApplication.LEDGER;
import static dev.dockslip.verification.chaos.application.ChaosApplication.LEDGERS;
import static dev.dockslip.verification.chaos.application.ChaosApplication.PREVIEWS;
import static dev.dockslip.verification.chaos.application.ChaosApplication.RECEIPTS;
import static dev.dockslip.verification.chaos.application.ChaosApplication.REPLY_CODEC;
import static dev.dockslip.verification.chaos.application.Invocation.NO_RESULT;
import static java.util.Objects.requireNonNull;

import dev.dockslip.api.CallResult;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Service;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.TerminalException;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import java.time.Duration;
import java.time.Instant;

/** Performs each {@link Operation}, and appends every invocation to the key's {@link Ledger}. */
final class LedgerHandler implements KeyedHandler<Event> {
  /** Each entry holds the event that wrote it. */
  private static final MapState<Event> ENTRIES = MapState.of("entries", Event.class);

  @Override
  public void onEvent(Context context, Event event) {
    String operand = Integer.toString(event.operand());
    long dueTimeMs = 0;
    long result = NO_RESULT;
    switch (event.operation()) {
      case COUNT, RECEIVE -> context.preview(PREVIEWS, event);
      case COMPUTE -> result = computeHash(event);
      case PUT_ENTRY -> result = replaceEntry(context, event);
      case SET_TIMER ->
          dueTimeMs =
              setTimer(
                  context,
                  event,
                  context.timers().computeDueTime(Duration.ofMillis(event.timeMs())));
      case SET_TIMER_AT ->
          dueTimeMs = setTimer(context, event, Instant.ofEpochMilli(event.timeMs()));
      case CANCEL_TIMER -> context.timers().cancel(operand);
      case CALL -> result = callService(context, event, event.operand());
      case CALL_ASYNC -> callServiceAsync(context, event);
      case SEND -> sendMessage(context, event);
      case FAIL -> failAfterEffects(context, event);
    }
    Trigger trigger = event.operation() == Operation.RECEIVE ? Trigger.MESSAGE : Trigger.EVENT;
    Ledger ledger = appendInvocation(context, trigger, event.inputId(), dueTimeMs, result);
    if (event.expectsReply()) {
      context.reply(REPLY_CODEC, ledger);
    }
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    Event event = timer.decodePayload(LEDGERS.eventCodec());
    long result = callService(context, event, event.service() == null ? 0 : 1);
    appendInvocation(
        context,
        new Invocation(
            Trigger.TIMER,
            event.inputId(),
            context.now().toEpochMilli(),
            timer.dueTime().toEpochMilli(),
            result,
            timer.inputWatermark().toEpochMilli()));
  }

  @Override
  public void onCallResult(Context context, CallResult result) {
    // All services have the same response codec.
    Confirmation confirmation =
        result.decodeResponse(ChaosApplication.getService(ServiceName.PAYMENTS));
    appendInvocation(
        context,
        Trigger.CALL_RESULT,
        Integer.parseInt(result.name()),
        0,
        confirmation.parseNumber());
  }

  private static Ledger appendInvocation(
      Context context, Trigger trigger, int inputId, long dueTimeMs, long result) {
    long nowMs = context.now().toEpochMilli();
    return appendInvocation(
        context, new Invocation(trigger, inputId, nowMs, dueTimeMs, result, /* watermarkMs= */ 0));
  }

  private static Ledger appendInvocation(Context context, Invocation invocation) {
    Ledger ledger = context.state(LEDGER).orElse(Ledger.EMPTY).append(invocation);
    context.state(LEDGER).set(ledger);
    context.emit(RECEIPTS, new Receipt(Integer.parseInt(context.key()), invocation, ledger));
    return ledger;
  }

  private static long computeHash(Event event) {
    long hash = event.inputId();
    for (int round = 0; round < event.operand(); round++) {
      hash = Ledger.mixHash(hash, round);
    }
    return hash;
  }

  private static long replaceEntry(Context context, Event event) {
    StoredMap<Event> entries = context.state(ENTRIES);
    String entryKey = Integer.toString(event.operand());
    long previousInputId =
        entries.get(entryKey).map(entry -> (long) entry.inputId()).orElse(NO_RESULT);
    entries.put(entryKey, event);
    return previousInputId;
  }

  private static long setTimer(Context context, Event event, Instant dueTime) {
    String name = Integer.toString(event.operand());
    context.timers().set(name, dueTime, LEDGERS.eventCodec(), event);
    return context.timers().getDueTime(name).orElseThrow().toEpochMilli();
  }

  private static long callService(Context context, Event event, int callCount) {
    long result = NO_RESULT;
    for (int callIndex = 0; callIndex < callCount; callIndex++) {
      CallRequest request = createRequest(context, event, callIndex, result);
      result = context.call("call", getService(event), request).parseNumber();
    }
    return result;
  }

  private static void callServiceAsync(Context context, Event event) {
    context.callAsync(
        Integer.toString(event.inputId()),
        getService(event),
        createRequest(context, event, 0, NO_RESULT));
  }

  private static void sendMessage(Context context, Event event) {
    context.send(
        LEDGERS,
        Integer.toString(event.operand()),
        Event.of(event.inputId(), event.operand(), Operation.RECEIVE, event.key()));
  }

  private static void failAfterEffects(Context context, Event event) {
    replaceEntry(context, event);
    setTimer(context, event, context.now());
    callServiceAsync(context, event);
    sendMessage(context, event);
    appendInvocation(context, Trigger.EVENT, event.inputId(), 0, NO_RESULT);
    throw new TerminalException("input " + event.inputId() + " has operation FAIL");
  }

  private static CallRequest createRequest(
      Context context, Event event, int callIndex, long previousResult) {
    return new CallRequest(
        event.inputId(),
        callIndex,
        context.state(LEDGER).orElse(Ledger.EMPTY),
        context.now().toEpochMilli(),
        previousResult,
        context.random().nextLong() ^ context.newId().getLeastSignificantBits());
  }

  private static Service<CallRequest, Confirmation> getService(Event event) {
    return ChaosApplication.getService(requireNonNull(event.service()));
  }
}
