package dev.dockslip.server;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.testkit.TestRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Runs a built-in application on a partition in memory. A follower runs none of the leader's code,
 * so its first leadership would otherwise wait for class loading, linking and the interpreter. The
 * user's handlers do not run. See journal/handover.md.
 */
final class WarmUp implements KeyedHandler<WarmUp.Event> {
  /** A pass has about 500 handler runs. The second takes 580 us for each, and the sixth 100 us. */
  private static final int ROUNDS_PER_PASS = 40;

  private static final int MAX_FURTHER_PASS_COUNT = 8;

  private static final Duration TIMER_DELAY = Duration.ofMillis(10);
  private static final KeyType<Event> KEYS = KeyType.of("warm-up", Event.class);
  private static final ValueState<Total> TOTAL = ValueState.of("total", Total.class);
  private static final MapState<Event> EVENTS = MapState.of("events", Event.class);
  private static final Output<Total> TOTALS = Output.of("totals", Total.class);
  private static final Service<Event, Event> ECHO = Service.of("echo", Event.class, Event.class);

  enum Operation {
    COUNT,
    PUT_ENTRY,
    SET_TIMER,
    CALL,
    CALL_ASYNC,
    SEND,
    FAIL
  }

  record Event(Operation operation, String id, int count, double weight, List<String> tags) {}

  record Total(long count, boolean isEven, Event lastEvent) {}

  /** Starts the first pass when it is first used. */
  private static final class FirstPass {
    static final CompletableFuture<?> COMPLETION = startThread(WarmUp::runPass);
  }

  private WarmUp() {}

  /** Starts the pass that loads and links the code, unless this JVM has done so before. */
  static CompletableFuture<?> startFirstPass() {
    return FirstPass.COMPLETION;
  }

  /**
   * Starts the passes that get the code compiled. They end early once {@code isNeeded} is false.
   */
  static void startFurtherPasses(BooleanSupplier isNeeded) {
    var _ =
        startThread(
            () -> {
              for (int count = 0;
                  count < MAX_FURTHER_PASS_COUNT && isNeeded.getAsBoolean();
                  count++) {
                runPass();
              }
            });
  }

  private static CompletableFuture<?> startThread(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform().name("warm-up").daemon()::start);
  }

  @Override
  public void onEvent(Context context, Event event) {
    switch (event.operation()) {
      case COUNT -> context.reply(TOTAL.codec(), addEvent(context, event));
      case PUT_ENTRY -> {
        StoredMap<Event> events = context.state(EVENTS);
        events.put(event.id(), events.get(event.id()).orElse(event));
      }
      case SET_TIMER -> context.timers().set("timer", TIMER_DELAY, KEYS.eventCodec(), event);
      case CALL -> {
        try {
          addEvent(context, context.call("call", ECHO, event, TIMER_DELAY));
        } catch (CallTimeoutException _) {
          // The result arrives in onCallResult.
        }
      }
      case FAIL -> throw new TerminalException("the event has operation FAIL");
      case CALL_ASYNC -> context.callAsync("call", ECHO, event);
      case SEND ->
          context.send(
              KEYS,
              context.newId().toString(),
              createEvent(Operation.COUNT, context.random().nextInt()));
    }
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    addEvent(context, timer.decodePayload(KEYS.eventCodec()));
  }

  @Override
  public void onCallResult(Context context, CallResult result) {
    addEvent(context, result.decodeResponse(ECHO));
  }

  private static Total addEvent(Context context, Event event) {
    long count = context.state(TOTAL).get().map(Total::count).orElse(0L) + 1;
    Total total = new Total(count, count % 2 == 0, event);
    context.state(TOTAL).set(total);
    context.emit(TOTALS, total);
    return total;
  }

  private static void runPass() {
    TestRuntime runtime =
        TestRuntime.start(
            () ->
                Application.builder()
                    .addKeyType(KEYS, new WarmUp())
                    .addOutput(TOTALS)
                    .addService(ECHO, (_, request) -> request, ServicePolicy.DEFAULT)
                    .build());
    for (int round = 0; round < ROUNDS_PER_PASS; round++) {
      List<Event> events = new ArrayList<>();
      for (Operation operation : Operation.values()) {
        events.add(createEvent(operation, round));
      }
      runtime.submitBatch(KEYS, "key-" + round % 8, events);
      runtime.advanceTime(TIMER_DELAY);
    }
    runtime.getEmits(TOTALS);
    runtime.getState(KEYS, "key-0", TOTAL);
  }

  private static Event createEvent(Operation operation, int count) {
    return new Event(operation, "event-" + count, count, count / 3.0, List.of("tag"));
  }
}
