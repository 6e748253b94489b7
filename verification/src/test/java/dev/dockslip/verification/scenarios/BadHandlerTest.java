package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Codec;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.MapState;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.Timers;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.Response;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Handlers that break their contract affect their own key only, and leave nothing behind. */
class BadHandlerTest extends SimulatedScenario {
  private static final MapState<String> ENTRIES = new MapState<>("entries", Codec.utf8());

  record Route(List<String> stops) {}

  /** An exception whose message fails, as one that formats a null field does. */
  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException("getMessage failed");
    }
  }

  static Stream<Arguments> listFailures() {
    return Stream.of(
        createFailure(
            "IllegalStateException: boom",
            () -> {
              throw new IllegalStateException("boom");
            }),
        createFailure(
            "AssertionError: boom",
            () -> {
              throw new AssertionError("boom");
            }),
        createFailure(
            "NoClassDefFoundError: Gone",
            () -> {
              throw new NoClassDefFoundError("Gone");
            }),
        createFailure(
            "IOException: undeclared", () -> throwUnchecked(new IOException("undeclared"))),
        createFailure("StackOverflowError", () -> recurseWithoutEnd(0)),
        createFailure(
            "UnprintableException",
            () -> {
              throw new UnprintableException();
            }),
        createFailure(
            "outer",
            () -> {
              throw new IllegalStateException("outer", new UnprintableException());
            }));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listFailures")
  void throwingHandlerPausesOnlyItsKeyAndLeavesNoEffect(String expectedError, Runnable failure) {
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (event.equals("poison")) {
            context.state(ENTRIES).put("entry", "value");
            context.timers().set("timer", Duration.ZERO);
            context.send(ITEMS, "other", "message");
            context.callAsync("text", TEXTS, "request");
            failure.run();
          }
        };
    startCluster();

    processEvent("bad", "first");
    var outcome = submitEvent("bad", "poison");
    Response.KeyState state = waitUntilPaused("bad");
    processEvent("other", "event");

    assertThat(state.error()).contains(expectedError);
    assertThat(state.timers()).isEmpty();
    assertThat(outcome).isNotDone();
    assertThat(readCount("bad")).isEqualTo(1);
    assertThat(awaitResult(client.getStateReader().readMapEntry(ITEMS, "bad", ENTRIES, "entry")))
        .isEmpty();
    assertEmits("bad", "first");
    assertEmits("other", "event");
    assertThat(services.getAttempts()).isEmpty();
  }

  @Test
  void changeToDecodedStateIsLostWhenTheHandlerThrows() {
    ValueState<Route> route = ValueState.of("route", Route.class);
    eventHandler =
        (context, stop) -> {
          Route value = context.state(route).orElse(new Route(new ArrayList<>()));
          value.stops().add(stop);
          if (stop.equals("nowhere")) {
            throw new TerminalException("unknown stop");
          }
          context.state(route).set(value);
          context.emit(LOG, value.stops().toString());
        };
    startCluster();

    var _ = submitEvent("key", "a");
    var failed = submitEvent("key", "nowhere");
    var _ = submitEvent("key", "b");

    assertEmits("key", "[a]", "[a, b]");
    assertThat(awaitResult(failed).status()).isEqualTo(Outcome.Status.FAILED);
    assertThat(awaitResult(failed).error()).contains("unknown stop");
  }

  @Test
  void errorMessageWithUnpairedSurrogatesBecomesADeadLetter() {
    eventHandler =
        (_, event) -> {
          throw new TerminalException(event + "\uDC00 \uD800 " + "\uD83D\uDE9A".repeat(2_000));
        };
    startCluster();

    // The two prefixes make the truncation of the message end on each half of a surrogate pair.
    assertThat(processEvent("key", "a").status()).isEqualTo(Outcome.Status.FAILED);
    assertThat(processEvent("key", "ab").status()).isEqualTo(Outcome.Status.FAILED);
    assertThat(awaitResult(client.getAdmin().listDeadLetters(10))).hasSize(2);
  }

  @Test
  void catchingTheSuspensionChangesNothing() {
    eventHandler =
        (context, event) -> {
          try {
            context.emit(LOG, context.call("hold", PAYMENTS, event));
          } catch (Throwable _) {
            for (Runnable fallback :
                List.<Runnable>of(
                    () -> context.call("fallback", PAYMENTS, "second hold"),
                    () -> context.emit(LOG, "fallback"))) {
              try {
                fallback.run();
              } catch (Throwable _) {
                // The handler returns normally, having swallowed everything.
              }
            }
          }
        };
    startCluster();

    processEvent("key", "hold");

    assertEmits("key", "answer 0");
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void nondeterministicRequestPausesTheKeyWithoutASecondCall() {
    AtomicInteger runCount = new AtomicInteger();
    eventHandler =
        (context, _) -> context.call("hold", PAYMENTS, "amount " + runCount.incrementAndGet());
    startCluster();

    var _ = submitEvent("key", "event");
    Response.KeyState state = waitUntilPaused("key");

    assertThat(services.getAttempts()).hasSize(1);
    assertThat(state.error())
        .contains("nondeterministic", "'hold'", "byte 7", services.getCallIds().getFirst());
  }

  @Test
  void replayThatOmitsAJournaledCallPausesTheKey() {
    AtomicBoolean isFirstRun = new AtomicBoolean(true);
    eventHandler =
        (context, event) -> {
          if (isFirstRun.getAndSet(false)) {
            context.call("hold", PAYMENTS, event);
          }
          countAndEmit(context, event);
        };
    startCluster();

    var _ = submitEvent("key", "event");

    assertThat(waitUntilPaused("key").error()).contains("returned before that call");
    assertThat(readCount("key")).isZero();
  }

  @Test
  void contextOfAnEndedInvocationRefusesEveryEffect() {
    List<Runnable> lateUses = new ArrayList<>();
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          StoredValue<Integer> count = context.state(COUNT);
          StoredMap<String> entries = context.state(ENTRIES);
          Timers timers = context.timers();
          lateUses.addAll(
              List.of(
                  () -> count.set(99),
                  count::get,
                  () -> entries.put("late", "late"),
                  () -> timers.set("late", Duration.ZERO),
                  () -> context.emit(LOG, "late"),
                  () -> context.reply("late"),
                  () -> context.send(ITEMS, "key", "late"),
                  () -> context.call("late", PAYMENTS, "late"),
                  () -> context.callAsync("late", TEXTS, "late"),
                  context::deleteKey));
        };
    startCluster();
    processEvent("key", "event");

    for (Runnable use : lateUses) {
      assertThatThrownBy(use::run).hasMessageContaining("after its invocation had ended");
    }

    assertThat(readCount("key")).isEqualTo(1);
    assertEmits("key", "event");
  }

  @Test
  void malformedTimerNameCannotCancelAnotherTimer() {
    // UTF-8 encodes an unpaired surrogate as '?'. The payload moves the timer to a row of its own.
    eventHandler =
        (context, event) -> {
          if (event.equals("set")) {
            context.timers().set("?", Duration.ofSeconds(1), Codec.bytes(), new byte[100]);
          } else {
            context.timers().cancel("\uD800");
          }
        };
    failurePolicy = new FailurePolicy(1, Duration.ZERO, FailurePolicy.Action.DEAD_LETTER);
    startCluster();

    processEvent("key", "set");
    Outcome outcome = processEvent("key", "cancel");

    assertEmits("key", "timer ?");
    assertThat(outcome.error()).contains("timer name has an unpaired surrogate");
  }

  @Test
  void timerThatRearmsItselfInThePastStarvesNoOtherKey() {
    eventHandler = (context, _) -> context.timers().set("timer", Duration.ofMillis(20));
    timerHandler =
        (context, timer) -> {
          if (context.key().equals("looping")) {
            context.timers().set(timer.name(), timer.dueTime());
          } else {
            context.emit(LOG, "fired");
          }
        };
    startCluster();

    processEvent("looping", "arm");
    runFor(Duration.ofMillis(50));
    Instant startTime = getTrueTime();
    processEvent("other", "arm");
    waitUntil("the other key's timer fires", () -> !consumer.getEmits("other").isEmpty());

    assertThat(Duration.between(startTime, getTrueTime())).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void undecodableEventBecomesADeadLetterAndTheKeyContinues() {
    KeyType<Route> routes = KeyType.of("route", Route.class);
    application.addKeyType(routes, (context, route) -> context.emit(LOG, route.stops().getFirst()));
    startCluster();
    List<String> payloads =
        List.of("", "null", "{\"stops\":", "{\"stops\":{}}", "{\"x\":" + "[".repeat(100_000));

    for (String payload : payloads) {
      Outcome outcome =
          awaitResult(producer.submit(Submission.ofBytes("route", "key", payload.getBytes(UTF_8))));
      assertThat(outcome.status()).isEqualTo(Outcome.Status.FAILED);
      assertThat(outcome.error()).contains("the event cannot be decoded");
    }
    var _ = producer.submit(routes, "key", new Route(List.of("valid")));

    assertEmits("key", "valid");
    assertThat(awaitResult(client.getAdmin().listDeadLetters(10))).hasSameSizeAs(payloads);
  }

  @Test
  void checkedExceptionOfAnEventCodecDoesNotPauseTheKey() {
    KeyType<String> keyType =
        new KeyType<>(
            "checked",
            Codec.of(
                Codec.utf8()::encode,
                _ -> {
                  throwUnchecked(new IOException("malformed event"));
                  return "";
                }));
    application.addKeyType(keyType, SimulatedScenario::countAndEmit);
    startCluster();

    var outcome = producer.trySubmit(Submission.of(keyType, "key", "event")).orElseThrow();
    runFor(Duration.ofMinutes(1));

    assertThat(awaitResult(client.getStateReader().readKey(keyType.name(), "key")).paused())
        .as("the key is paused")
        .isFalse();
    assertThat(awaitResult(outcome).status()).isEqualTo(Outcome.Status.FAILED);
  }

  @Test
  void undecodableStatePausesTheKeyEvenIfTheHandlerResetsIt() {
    eventHandler =
        (context, event) -> context.state(new ValueState<>(COUNT.name(), Codec.utf8())).set(event);
    startCluster();
    processEvent("key", "not a number");
    eventHandler =
        (context, event) -> {
          try {
            countAndEmit(context, event);
          } catch (Throwable _) {
            context.state(COUNT).set(0);
          }
        };

    var _ = submitEvent("key", "event");
    Response.KeyState state = waitUntilPaused("key");

    assertThat(state.error()).contains("state 'count' cannot be decoded");
    assertThat(state.values().getFirst().value()).asString(UTF_8).isEqualTo("not a number");
  }

  private static Arguments createFailure(String expectedError, Runnable failure) {
    return Arguments.of(expectedError, failure);
  }

  @SuppressWarnings(
      "unchecked") // Other JVM languages throw checked exceptions without declaring them.
  private static <T extends Throwable> void throwUnchecked(Throwable throwable) throws T {
    throw (T) throwable;
  }

  private static int recurseWithoutEnd(int depth) {
    return depth < 0 ? 0 : recurseWithoutEnd(depth + 1) + 1;
  }
}
