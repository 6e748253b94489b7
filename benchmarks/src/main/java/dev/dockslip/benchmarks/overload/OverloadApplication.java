package dev.dockslip.benchmarks.overload;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.Submission;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sums each key's events, and reports when the timers and calls of probes start. */
public final class OverloadApplication implements ApplicationProvider {
  static final String HANDLER_MICROS = "handler-micros";
  static final String SERVICE_URL = "service-url";
  static final String SUBSCRIPTION = "probes";
  static final KeyType<byte[]> ITEMS = new KeyType<>("item", Codec.bytes());
  static final ValueState<Long> SUM = ValueState.of("sum", Long.class);

  /** The milliseconds from the due time of a probe's timer to its invocation. */
  static final Output<Long> LATENESS = Output.of("lateness", Long.class);

  /** Its request is the invocation's time, in milliseconds since the epoch. */
  static final Service<String, String> RECEIVER =
      new Service<>("receiver", Codec.utf8(), Codec.utf8());

  private static final int EVENT_BYTES = 100;
  private static final String PROBE_TIMER = "probe";

  /** What an event does with its argument. */
  enum Action {
    ADD,
    /** Also sets a timer, whose delay in milliseconds is the argument. */
    ADD_AND_REMIND,
    /** Sets the probe's timer to the argument, in milliseconds since the epoch. */
    SET_TIMER,
    CANCEL_TIMER,
    CALL;

    Submission createSubmission(String key, long argument) {
      ByteBuffer event = ByteBuffer.allocate(EVENT_BYTES).put((byte) ordinal()).putLong(argument);
      return Submission.of(ITEMS, key, event.array());
    }
  }

  @Override
  public Application createApplication(Map<String, String> properties) {
    long handlerMicros = Long.parseLong(requireNonNull(properties.get(HANDLER_MICROS)));
    return Application.builder()
        .addKeyType(ITEMS, new Handler(TimeUnit.MICROSECONDS.toNanos(handlerMicros)))
        .addOutput(LATENESS, SUBSCRIPTION)
        .addService(RECEIVER, URI.create(requireNonNull(properties.get(SERVICE_URL))))
        .build();
  }

  private record Handler(long computeNanos) implements KeyedHandler<byte[]> {
    private static final Action[] ACTIONS = Action.values();

    @Override
    public void onEvent(Context context, byte[] event) {
      occupyCore();
      long argument = ByteBuffer.wrap(event).getLong(1);
      switch (ACTIONS[event[0]]) {
        case ADD -> addToSum(context, argument);
        case ADD_AND_REMIND -> {
          addToSum(context, argument);
          context.timers().set("reminder", Duration.ofMillis(argument));
        }
        case SET_TIMER -> context.timers().set(PROBE_TIMER, Instant.ofEpochMilli(argument));
        case CANCEL_TIMER -> context.timers().cancel(PROBE_TIMER);
        case CALL ->
            context.callAsync("probe", RECEIVER, Long.toString(context.now().toEpochMilli()));
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      occupyCore();
      if (timer.name().equals(PROBE_TIMER)) {
        context.emit(LATENESS, Duration.between(timer.dueTime(), context.now()).toMillis());
      }
    }

    private static void addToSum(Context context, long argument) {
      context.state(SUM).set(context.state(SUM).orElse(0L) + argument);
    }

    private void occupyCore() {
      if (computeNanos > 0) {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < computeNanos; ) {
          Thread.onSpinWait();
        }
      }
    }
  }
}
