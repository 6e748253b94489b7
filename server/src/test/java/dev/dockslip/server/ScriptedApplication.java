package dev.dockslip.server;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Attribute;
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
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** An application whose events say which parts of the handler API to use. */
public final class ScriptedApplication implements ApplicationProvider, KeyedHandler<Step[]> {
  public static final KeyType<Step[]> SCRIPTS = KeyType.of("script", Step[].class);
  public static final KeyType<String> MAILBOXES = KeyType.of("mailbox", String.class);
  public static final ValueState<String[]> HISTORY = ValueState.of("history", String[].class);
  public static final ValueState<Integer> COUNT = ValueState.of("count", Integer.class);
  public static final MapState<String> ENTRIES = MapState.of("entries", String.class);
  private static final Attribute<String> CARRIER = Attribute.ofText("carrier");
  public static final Output<String> NOTES = Output.of("notes", String.class);
  public static final String SERVICE_URL_PROPERTY = "service.url";

  private static final Service<String, String> REMOTE =
      new Service<>("remote", Codec.utf8(), Codec.utf8());
  private static final Service<String, String> SHORT_WINDOW =
      new Service<>("short-window", Codec.utf8(), Codec.utf8());
  private static final Service<String, String> AT_MOST_ONCE =
      new Service<>("at-most-once", Codec.utf8(), Codec.utf8());
  private static final Service<String, String> FUNCTION =
      Service.of("function", String.class, String.class);

  @Override
  public Application createApplication(Map<String, String> properties) {
    URI url =
        URI.create(requireNonNull(properties.get(SERVICE_URL_PROPERTY), SERVICE_URL_PROPERTY));
    return Application.builder()
        .addKeyType(SCRIPTS, this)
        .addKeyType(MAILBOXES, ScriptedApplication::receiveMessage)
        .addOutput(NOTES, "declared")
        .addService(REMOTE, url)
        .addService(AT_MOST_ONCE, url, ServicePolicy.DEFAULT.withAtMostOnceDelivery())
        .addService(
            SHORT_WINDOW,
            url,
            ServicePolicy.DEFAULT
                .withTimeout(Duration.ofMillis(200))
                .withIdempotencyWindow(Duration.ofSeconds(2)))
        .addService(
            FUNCTION, (_, request) -> request.toUpperCase(Locale.ROOT), ServicePolicy.DEFAULT)
        .build();
  }

  @Override
  public void onEvent(Context context, Step[] steps) {
    List<String> results = new ArrayList<>();
    for (Step step : steps) {
      runStep(context, step, results);
    }
    results.forEach(result -> appendHistory(context, result));
    for (Step step : steps) {
      if (step.action() == Step.Action.PAD_REPLY) {
        results.add("x".repeat(Integer.parseInt(step.value())));
      }
    }
    context.reply(results);
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    String timing = context.now().isBefore(timer.dueTime()) ? "early" : "due";
    appendHistory(
        context,
        "timer %s %s after %s".formatted(timer.name(), timing, timer.decodePayload(Codec.utf8())));
  }

  @Override
  public void onCallResult(Context context, CallResult result) {
    LoggerFactory.getLogger(ScriptedApplication.class).info("Received a call result");
    appendHistory(context, result.callId() + ": " + result.decodeResponse(REMOTE));
  }

  @Override
  public FailurePolicy getFailurePolicy() {
    return new FailurePolicy(2, Duration.ofMillis(10), FailurePolicy.Action.PAUSE_KEY);
  }

  @Override
  public List<Attribute<?>> getAttributes() {
    return List.of(CARRIER);
  }

  private static void runStep(Context context, Step step, List<String> results) {
    String name = step.name();
    String value = step.value();
    switch (step.action()) {
      case RECORD -> results.add(value);
      case LOG -> LoggerFactory.getLogger(ScriptedApplication.class).info("Logged {}", value);
      case INCREMENT -> context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
      case SET_CARRIER -> context.attribute(CARRIER).set(value);
      case PUT_ENTRY -> context.state(ENTRIES).put(name, value);
      case REMOVE_ENTRY -> context.state(ENTRIES).remove(value);
      case CLEAR_ENTRIES -> context.state(ENTRIES).clear();
      case LIST_ENTRIES -> results.add(context.state(ENTRIES).getEntries(value, 10).toString());
      case PAD_REPLY -> {}
      case SET_TIMER -> context.timers().set(name, Duration.parse(value), Codec.utf8(), value);
      case CANCEL_TIMER -> context.timers().cancel(value);
      case EMIT -> context.emit(NOTES, value);
      case PREVIEW -> context.preview(NOTES, value);
      case CALL -> results.add(context.call("call", REMOTE, value));
      case CALL_WITH_STABLE_VALUES -> {
        String values =
            "%s %d %s".formatted(context.now(), context.random().nextLong(), context.newId());
        results.add(values);
        results.add(context.call("call", REMOTE, value + " " + values));
      }
      case CALL_WITH_SHORT_WINDOW -> results.add(context.call("call", SHORT_WINDOW, value));
      case CALL_AT_MOST_ONCE -> results.add(context.call("call", AT_MOST_ONCE, value));
      case CALL_FUNCTION -> results.add(context.call("call", FUNCTION, value));
      case CALL_ASYNC -> results.add(context.callAsync("call", REMOTE, value));
      case SEND -> context.send(MAILBOXES, name, value);
      case DELETE_KEY -> context.deleteKey();
      case FAIL_UNTIL_FILE_EXISTS ->
          throwUnlessFileExists(value, new IllegalStateException("scripted failure"));
      case FAIL_TERMINALLY_UNTIL_FILE_EXISTS ->
          throwUnlessFileExists(value, new TerminalException("scripted terminal failure"));
      case BLOCK_UNTIL_FILE_EXISTS -> blockUntilFileExists(value);
      case SPIN_UNTIL_FILE_EXISTS -> {
        while (!Files.exists(Path.of(value))) {
          Thread.onSpinWait();
        }
      }
    }
  }

  private static void receiveMessage(Context context, String message) {
    LoggerFactory.getLogger(ScriptedApplication.class).info("Received {}", message);
    appendHistory(context, message);
  }

  private static void throwUnlessFileExists(String file, RuntimeException failure) {
    if (!Files.exists(Path.of(file))) {
      throw failure;
    }
  }

  private static void blockUntilFileExists(String file) {
    try {
      while (!Files.exists(Path.of(file))) {
        Thread.sleep(20);
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static void appendHistory(Context context, String entry) {

    List<String> history = new ArrayList<>(List.of(context.state(HISTORY).orElse(new String[0])));
    history.add(entry);
    context.state(HISTORY).set(history.toArray(String[]::new));
  }
}
