package dev.dockslip.testkit;

import static dev.dockslip.testkit.Applications.ECHO;
import static dev.dockslip.testkit.Applications.ENTRIES;
import static dev.dockslip.testkit.Applications.KEYS;
import static dev.dockslip.testkit.Applications.MAILBOXES;
import static dev.dockslip.testkit.Applications.NOTES;
import static dev.dockslip.testkit.Applications.REMOTE;
import static dev.dockslip.testkit.Applications.VALUE;
import static dev.dockslip.testkit.Applications.createApplication;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.Context;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenariosTest {
  /** Every random choice comes from the context, so this is a correct handler. */
  private static void runRandomEffects(Context context, String event) {
    RandomGenerator random = context.random();
    for (int step = 0; step < 4; step++) {
      String text = event + " " + context.now() + " " + context.newId();
      String name = "name-" + random.nextInt(3);
      switch (random.nextInt(9)) {
        case 0 -> context.state(VALUE).set(text.repeat(random.nextInt(1, 60)));
        case 1 -> context.state(ENTRIES).put(name, text);
        case 2 -> context.timers().set(name, Duration.ofMinutes(random.nextInt(3)));
        case 3 -> context.emit(NOTES, context.call(name, REMOTE, text));
        case 4 -> context.callAsync(name, REMOTE, text);
        case 5 -> context.callAsync(name, ECHO, text);
        case 6 -> context.send(MAILBOXES, name, text);
        case 7 -> context.reply(context.call(name, ECHO, text));
        default -> context.deleteKey();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void acceptsACorrectApplication(int seed) {
    Supplier<Application> factory = () -> createApplication(ScenariosTest::runRandomEffects);
    Consumer<TestRuntime> scenario =
        runtime -> {
          AtomicInteger callCount = new AtomicInteger();
          runtime.fakeService(REMOTE, (_, _) -> "answer " + callCount.incrementAndGet());
          for (int round = 0; round < 4; round++) {
            runtime.submitBatch(KEYS, seed + "-" + round % 2, List.of("first", "second", "third"));
            runtime.advanceTime(Duration.ofMinutes(round % 2));
          }
          runtime.advanceTime(Duration.ofHours(1));
        };

    assertThat(Scenarios.assertSameOutcomeAfterAnyCrash(factory, scenario)).isGreaterThan(40);
    Scenarios.assertDeterministic(factory, scenario);
  }

  @Test
  void findsStateThatIsKeptInAField() {
    Supplier<Application> factory =
        () -> {
          Set<String> seenEvents = new HashSet<>();
          return createApplication(
              (context, event) -> context.emit(NOTES, seenEvents.add(event) ? "new" : "duplicate"));
        };
    Consumer<TestRuntime> scenario =
        runtime -> {
          runtime.submit(KEYS, "a", "same");
          runtime.submit(KEYS, "a", "same");
        };

    assertThatThrownBy(() -> Scenarios.assertSameOutcomeAfterAnyCrash(factory, scenario))
        .hasMessageContainingAll(
            "a crash after commit",
            "key key/a differs",
            "expected: emit to notes: \"duplicate\"",
            "actual:   emit to notes: \"new\"");
    assertThatThrownBy(() -> Scenarios.assertDeterministic(factory, scenario))
        .hasMessageContaining("a handler is nondeterministic");
  }

  @Test
  void findsAnEffectOutsideTheContext() {
    List<String> sentMails = new ArrayList<>();
    Consumer<TestRuntime> scenario =
        runtime -> {
          sentMails.clear();
          runtime.submit(KEYS, "a", "mail");
          assertThat(sentMails).hasSize(1);
        };

    assertThatThrownBy(
            () ->
                Scenarios.assertSameOutcomeAfterAnyCrash(
                    () -> createApplication((_, event) -> sentMails.add(event)), scenario))
        .hasMessageContainingAll("a crash before commit", "Expected size: 1 but was: 2");
  }

  static Stream<BiConsumer<Context, String>> listNondeterministicHandlers() {
    return Stream.of(
        (context, _) -> context.state(VALUE).set(Long.toString(System.currentTimeMillis())),
        (context, _) -> context.timers().set("timer", Instant.now().plusSeconds(1L << 32)),
        (context, _) -> context.call("call", ECHO, UUID.randomUUID().toString()),
        (context, _) -> context.callAsync("call", ECHO, UUID.randomUUID().toString()),
        (context, _) -> context.reply(Math.random()),
        (context, _) -> {
          context.emit(NOTES, UUID.randomUUID().toString());
          context.deleteKey();
        });
  }

  @ParameterizedTest
  @MethodSource("listNondeterministicHandlers")
  void findsANondeterministicHandler(BiConsumer<Context, String> handler) {
    assertThatThrownBy(
            () ->
                Scenarios.assertDeterministic(
                    () -> createApplication(handler), runtime -> runtime.submit(KEYS, "a", "")))
        .hasMessageContaining("nondeterministic");
  }

  @Test
  void rejectsAScenarioWithoutAnOutcome() {
    assertThatThrownBy(() -> Scenarios.assertDeterministic(OrderApplication::create, _ -> {}))
        .hasMessageContaining("finishes no invocation");
  }
}
