package dev.dockslip.verification.simulation.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.message.JournalRecord;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Each event starts a chain across keys: a hold, a message, a timer, a second message, and then
 * another hold and a text. Every step appends its name to its key's state.
 */
final class RestoreApplication {
  static final KeyType<String> ACCOUNTS = new KeyType<>("account", Codec.utf8());
  static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f", "g", "h", "i", "j");

  /** Requires archived intents. */
  static final Service<String, String> HOLDS = new Service<>("holds", Codec.utf8(), Codec.utf8());

  static final Service<String, String> TEXTS = new Service<>("texts", Codec.utf8(), Codec.utf8());

  private static final String MESSAGE = "/message";
  private static final String TIMER = "/timer";
  private static final String LAST_MESSAGE = "/last-message";
  private static final ValueState<String> STEPS = ValueState.of("steps", String.class);
  private static final Duration TIMER_DELAY = Duration.ofMillis(300);
  private static final URI UNUSED_URI = URI.create("http://127.0.0.1/simulated");

  /** The share of events that make a synchronous hold, which blocks their key for a second. */
  private static final int EVENTS_PER_SYNCHRONOUS_HOLD = 16;

  private RestoreApplication() {}

  static Application createApplication() {
    return Application.builder()
        .addKeyType(ACCOUNTS, new Handler())
        .addService(HOLDS, UNUSED_URI, ServicePolicy.DEFAULT.withArchivedIntents())
        .addService(TEXTS, UNUSED_URI)
        .build();
  }

  /** Returns the steps that {@code event} causes, starting with itself. */
  static List<String> listSteps(String event) {
    return List.of(event, event + MESSAGE, event + TIMER, event + LAST_MESSAGE);
  }

  /** Returns the steps that the invocations of {@code records} have appended. */
  static List<String> listRecordedSteps(List<JournalRecord> records) {
    return records.stream()
        .map(JournalRecord::trigger)
        .filter(trigger -> !(trigger instanceof JournalRecord.CallResult))
        .map(
            trigger ->
                trigger instanceof JournalRecord.Timer timer
                    ? timer.name() + TIMER
                    : new String(trigger.payload(), UTF_8))
        .toList();
  }

  static String getEvent(String step) {
    return step.replaceFirst("/.*", "");
  }

  static String getKey(String step) {
    return KEYS.get(
        Math.floorMod(UUID.nameUUIDFromBytes(step.getBytes(UTF_8)).hashCode(), KEYS.size()));
  }

  static CompletableFuture<List<String>> readSteps(DockslipClient client, String key) {
    return client
        .getStateReader()
        .readValue(ACCOUNTS, key, STEPS)
        .thenApply(steps -> steps.orElse("").lines().toList());
  }

  private static final class Handler implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String step) {
      String event = getEvent(step);
      appendStep(context, step);
      if (step.endsWith(LAST_MESSAGE)) {
        context.callAsync("hold", HOLDS, step);
        context.callAsync("text", TEXTS, step);
      } else if (step.endsWith(MESSAGE)) {
        // A delay would count from the latest of the clocks, which a fault moves by hours.
        context.timers().set(event, context.now().plus(TIMER_DELAY));
      } else {
        if (event.hashCode() % EVENTS_PER_SYNCHRONOUS_HOLD == 0) {
          var _ = context.call("hold", HOLDS, step);
        } else {
          context.callAsync("hold", HOLDS, step);
        }
        sendMessage(context, event + MESSAGE);
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      appendStep(context, timer.name() + TIMER);
      sendMessage(context, timer.name() + LAST_MESSAGE);
    }

    @Override
    public void onCallResult(Context context, CallResult result) {}

    private static void appendStep(Context context, String step) {
      context.state(STEPS).set(context.state(STEPS).orElse("") + step + "\n");
    }

    private static void sendMessage(Context context, String step) {
      context.send(ACCOUNTS, getKey(step), step);
    }
  }
}
