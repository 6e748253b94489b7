package dev.dockslip.server;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServiceFunction;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The application of the stored data directories. Their open invocations are replayed by it, so the
 * behavior of an existing event must never change.
 */
public final class FixtureApplication implements ApplicationProvider {
  record Cargo(String name, long weightKg, List<String> labels) {}

  static final KeyType<String> KEYS = KeyType.of("fixture", String.class);
  static final ValueState<Cargo> CARGO = ValueState.of("cargo", Cargo.class);
  static final ValueState<String> DOCUMENT = ValueState.of("document", String.class);
  static final ValueState<String> MIGRATED =
      ValueState.of("migrated", Long.class).migrateTo(String.class, String::valueOf);
  static final ValueState<String[]> HISTORY = ValueState.of("history", String[].class);
  static final MapState<Integer> ENTRIES = MapState.of("entries", Integer.class);
  static final Output<String> NOTES = new Output<>("notes", Codec.utf8());

  static final Cargo EXPECTED_CARGO = new Cargo("Kühlgut €", 1L << 40, List.of("cold", "fragile"));

  /** Too large for a key's main row. */
  static final String EXPECTED_DOCUMENT = "bill of lading ".repeat(400);

  /** More than a key's main row holds. */
  static final int FUTURE_TIMER_COUNT = 40;

  static final Instant FUTURE_TIME = Instant.parse("3000-01-01T00:00:00Z");

  private static final Service<String, String> QUOTES =
      Service.of("quotes", String.class, String.class);
  private static final Service<String, String> PAYMENTS =
      Service.of("payments", String.class, String.class);
  private static final ServicePolicy POLICY =
      ServicePolicy.DEFAULT.withIdempotencyWindow(Duration.ofDays(365_000));

  @Override
  public Application createApplication(Map<String, String> properties) {
    return createApplication(
        /* isWriting= */ false, (callId, request) -> callId + " paid " + request);
  }

  /** While a fixture is written, event {@code fail} fails and quotes differ. */
  static Application createApplication(
      boolean isWriting, ServiceFunction<String, String> payments) {
    return Application.builder()
        .addKeyType(KEYS, new Handler(isWriting))
        .addOutput(NOTES)
        .addService(QUOTES, (_, _) -> isWriting ? "journaled quote" : "repeated quote", POLICY)
        .addService(PAYMENTS, payments, POLICY)
        .build();
  }

  private record Handler(boolean isWriting) implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String event) {
      switch (event) {
        case "store" -> storeState(context);
        case "set-timer" ->
            context.timers().set("reminder", Duration.ofDays(1), Codec.utf8(), "payload");
        case "call" -> {
          // The replay pauses the key unless it derives the same id, random number and time.
          String request =
              context.newId() + " " + context.random().nextLong() + " " + context.now();
          String quote = context.call("quote", QUOTES, request);
          appendHistory(context, context.call("pay", PAYMENTS, quote));
        }
        case "call-async" -> context.reply(context.callAsync("pay", PAYMENTS, "later"));
        case "emit" -> context.emit(NOTES, context.key() + " " + appendHistory(context, event));
        case "send" -> context.send(KEYS, context.key(), "message");
        case "fail" -> {
          if (isWriting) {
            throw new TerminalException("scripted failure");
          }
          appendHistory(context, "redriven");
        }
        default -> appendHistory(context, event);
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      appendHistory(context, timer.name() + " " + timer.decodePayload(Codec.utf8()));
    }

    @Override
    public void onCallResult(Context context, CallResult result) {
      appendHistory(context, result.decodeResponse(PAYMENTS));
    }

    private static void storeState(Context context) {
      context.state(CARGO).set(EXPECTED_CARGO);
      context.state(DOCUMENT).set(EXPECTED_DOCUMENT);
      context.state(MIGRATED).set("version 2");
      context.state(ENTRIES).put("cleared", 0);
      context.state(ENTRIES).clear();
      context.state(ENTRIES).put("a", 1);
      context.state(ENTRIES).put("ü", 2);
      for (int index = 0; index < FUTURE_TIMER_COUNT; index++) {
        context
            .timers()
            .set("future-" + index, FUTURE_TIME.plusSeconds(index), Codec.utf8(), "x".repeat(50));
      }
    }

    /** Returns the new length of the history. */
    private static int appendHistory(Context context, String item) {
      String[] history = context.state(HISTORY).orElse(new String[0]);
      history = Arrays.copyOf(history, history.length + 1);
      history[history.length - 1] = item;
      context.state(HISTORY).set(history);
      return history.length;
    }
  }
}
