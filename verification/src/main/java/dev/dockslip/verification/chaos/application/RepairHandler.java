package dev.dockslip.verification.chaos.application;

import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.RepairEvent.Effect;
import dev.dockslip.verification.chaos.application.RepairEvent.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Performs the effects of each {@link RepairEvent}, and then fails if the event says so. */
public final class RepairHandler implements KeyedHandler<RepairEvent> {
  private static final String CALL_NAME = "blocking-call";
  private static final String FAILURE_TEXT = " has the injected failure ";

  /** Pads a third of the ids to 3 KiB, since large values and timers are stored apart. */
  private static final Codec<Integer> PADDED_ID_CODEC =
      Codec.of(
          inputId -> Codec.utf8().encode(inputId + " ".repeat(inputId % 3 == 0 ? 3072 : 0)),
          bytes -> Integer.parseInt(Codec.utf8().decode(bytes).strip()));

  public static final KeyType<RepairEvent> KEY_TYPE = KeyType.of("repair", RepairEvent.class);
  public static final ValueState<Integer> VALUE = new ValueState<>("value", PADDED_ID_CODEC);
  public static final MapState<Integer> ENTRIES = new MapState<>("entries", PADDED_ID_CODEC);
  public static final Output<RepairReceipt> RECEIPTS =
      Output.of("repair-receipts", RepairReceipt.class);
  public static final Service<RepairRequest, String> SERVICE =
      Service.of("intermittent", RepairRequest.class);

  /** The window is so short that calls pass their deadline in each outage of the service. */
  public static final ServicePolicy SERVICE_POLICY =
      ServicePolicy.DEFAULT
          .withTimeout(Duration.ofMillis(150))
          .withIdempotencyWindow(Duration.ofMillis(1500))
          .withMaxProcessingTime(Duration.ZERO);

  private record EventId(String key, int inputId) {}

  /** Outside of the key's state, because a failed run commits none. */
  private final Map<EventId, Integer> failedRunCounts = new ConcurrentHashMap<>();

  /** Returns whether a key's {@code error} shows that its open invocation is that of an event. */
  public static boolean isErrorOfEvent(String error) {
    return error.contains(FAILURE_TEXT) || error.contains(CALL_NAME);
  }

  @Override
  public void onEvent(Context context, RepairEvent event) {
    KeyContents contents = readContents(context);
    List<String> results = new ArrayList<>();
    for (Effect effect : event.effects()) {
      performEffect(context, event, effect, results);
    }
    emitReceipt(context, Trigger.EVENT, event.inputId(), contents, results);
    if (event.failure() != Failure.NONE && consumeFailure(context.key(), event)) {
      if (event.effects().contains(Effect.CALL)) {
        context.abandonCall(CALL_NAME);
      }
      String message = "input " + event.inputId() + FAILURE_TEXT + event.failure();
      throw event.failure() == Failure.TERMINAL
          ? new TerminalException(message)
          : new IllegalStateException(message);
    }
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    int inputId = timer.decodePayload(PADDED_ID_CODEC);
    emitReceipt(context, Trigger.TIMER, inputId, readContents(context), List.of());
  }

  @Override
  public void onCallResult(Context context, CallResult result) {
    List<String> results = List.of(captureResult(() -> result.decodeResponse(SERVICE)));
    int inputId = Integer.parseInt(result.name());
    emitReceipt(context, Trigger.CALL_RESULT, inputId, readContents(context), results);
  }

  @Override
  public FailurePolicy getFailurePolicy() {
    return new FailurePolicy(2, Duration.ofMillis(20), FailurePolicy.Action.PAUSE_KEY);
  }

  /** Returns whether this run of {@code event} must fail, and counts it if so. */
  private boolean consumeFailure(String key, RepairEvent event) {
    var eventId = new EventId(key, event.inputId());
    if (failedRunCounts.merge(eventId, 1, Integer::sum) <= event.failureCount()) {
      return true;
    }
    failedRunCounts.remove(eventId);
    return false;
  }

  private static void performEffect(
      Context context, RepairEvent event, Effect effect, List<String> results) {
    int inputId = event.inputId();
    switch (effect) {
      case WRITE -> {
        context.state(VALUE).set(inputId);
        context.state(ENTRIES).put(event.computeSlot(), inputId);
      }
      case SET_TIMER -> {
        Duration delay = Duration.ofMillis(event.timerDelayMs());
        context.timers().set(event.computeSlot(), delay, PADDED_ID_CODEC, inputId);
      }
      case DELETE_KEY -> context.deleteKey();
      case CALL -> {
        RepairRequest request = createRequest(context, inputId, results.size(), results);
        results.add(captureResult(() -> context.call(CALL_NAME, SERVICE, request)));
      }
      case CALL_ASYNC ->
          context.callAsync(
              Integer.toString(inputId),
              SERVICE,
              createRequest(context, inputId, RepairRequest.ASYNC_CALL_INDEX, results));
    }
  }

  private static String captureResult(Supplier<String> call) {
    try {
      return call.get();
    } catch (CallRefusedException refusal) {
      return RepairReceipt.formatRefusal(refusal.getStatus(), refusal.getBody());
    }
  }

  private static RepairRequest createRequest(
      Context context, int inputId, int callIndex, List<String> results) {
    return new RepairRequest(
        context.key(),
        inputId,
        callIndex,
        context.now().toEpochMilli(),
        List.copyOf(results),
        context.random().nextLong());
  }

  private static KeyContents readContents(Context context) {
    return new KeyContents(
        context.state(VALUE).orElse(KeyContents.NO_VALUE),
        context.state(ENTRIES).getEntries("", RepairEvent.SLOT_COUNT).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        IntStream.range(0, RepairEvent.SLOT_COUNT)
            .mapToObj(Integer::toString)
            .filter(slot -> context.timers().getDueTime(slot).isPresent())
            .collect(Collectors.toSet()));
  }

  private static void emitReceipt(
      Context context, Trigger trigger, int inputId, KeyContents contents, List<String> results) {
    long nowMs = context.now().toEpochMilli();
    context.emit(RECEIPTS, new RepairReceipt(trigger, inputId, nowMs, contents, results));
  }
}
