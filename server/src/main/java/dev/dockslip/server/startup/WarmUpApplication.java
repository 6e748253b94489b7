package dev.dockslip.server.startup;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A built-in application whose events use each feature of the runtime once. */
public final class WarmUpApplication
    implements ApplicationProvider, KeyedHandler<WarmUpApplication.Event> {
  static final Duration TIMER_DELAY = Duration.ofMillis(10);
  static final KeyType<Event> KEYS = KeyType.of("warm-up", Event.class);
  static final ValueState<Total> TOTAL = ValueState.of("total", Total.class);
  private static final MapState<Event> EVENTS = MapState.of("events", Event.class);
  static final Output<Total> TOTALS = Output.of("totals", Total.class);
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

  /** Returns one event of each operation. */
  static List<Event> createEvents(int count) {
    return Stream.of(Operation.values()).map(operation -> createEvent(operation, count)).toList();
  }

  @Override
  public Application createApplication(Map<String, String> properties) {
    return Application.builder()
        .addKeyType(KEYS, this)
        .addOutput(TOTALS)
        .addService(ECHO, (_, request) -> request, ServicePolicy.DEFAULT)
        .build();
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

  private static Event createEvent(Operation operation, int count) {
    return new Event(operation, "event-" + count, count, count / 3.0, List.of("tag"));
  }
}
