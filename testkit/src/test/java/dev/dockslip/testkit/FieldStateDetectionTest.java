package dev.dockslip.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import java.net.URI;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class FieldStateDetectionTest {
  private static final KeyType<Long> SHIPMENTS = KeyType.of("shipment", Long.class);
  private static final Service<Long, String> PAYMENTS =
      Service.of("payments", Long.class, String.class);
  private static final ValueState<Long> AMOUNT = ValueState.of("amount", Long.class);
  private static final Output<Long> TOTALS = Output.of("totals", Long.class);
  private static final AtomicLong STATIC_AMOUNT = new AtomicLong();
  private static final Map<Long, Long> FEES = new HashMap<>();
  private static final Set<Long> SEEN_AMOUNTS = new HashSet<>();
  private static long feeFactor;
  private static boolean isBooked;

  private static final class Registry {
    static final Registry INSTANCE = new Registry();

    private final Set<String> keys = new HashSet<>();

    long addKey(String key) {
      return keys.add(key) ? 1 : 0;
    }
  }

  @Test
  void detectsFieldInInvocationThatDeletesItsKey() {
    assertCheckFails(
        () -> createApplication(new AtomicLong(), /* deletesKey= */ true),
        FieldStateDetectionTest::submitEvents);
  }

  @Test
  void detectsStaticField() {
    assertCheckFails(
        () -> createApplication(STATIC_AMOUNT, /* deletesKey= */ false),
        FieldStateDetectionTest::submitEvents);
  }

  @Test
  void detectsFieldInReplyOfInvocationThatDeletesItsKey() {
    Supplier<Application> factory =
        () -> {
          AtomicLong total = new AtomicLong();
          return createApplication(
              (context, cents) -> {
                context.reply(total.addAndGet(cents));
                context.emit(TOTALS, 0L);
                context.deleteKey();
              });
        };

    assertCheckFails(factory, FieldStateDetectionTest::submitEvents);
  }

  @Test
  void detectsInstanceFieldWithinBatch() {
    assertCheckFails(
        () -> createApplication(new AtomicLong(), /* deletesKey= */ false),
        runtime -> {
          runtime.fakeService(PAYMENTS, (_, _) -> "paid");
          runtime.submitBatch(SHIPMENTS, "key", List.of(125L, 0L));
        });
  }

  @Test
  void detectsStaticFieldThatAnEarlierTestHasFilled() {
    Supplier<Application> factory =
        () ->
            createApplication(
                (context, _) -> context.emit(TOTALS, Registry.INSTANCE.addKey(context.key())));
    submitEvents(TestRuntime.start(factory));

    assertCheckFails(factory, FieldStateDetectionTest::submitEvents);
  }

  @Test
  void detectsSystemClockInSeconds() {
    Supplier<Application> factory =
        () ->
            createApplication((context, _) -> context.emit(TOTALS, Instant.now().getEpochSecond()));

    assertThatThrownBy(
            () -> Scenarios.assertDeterministic(factory, FieldStateDetectionTest::submitEvents))
        .hasMessageContaining("nondeterministic");
  }

  @Test
  void detectsStaticFieldWhoseLossFailsTheScenario() {
    Supplier<Application> factory =
        () ->
            createApplication(
                (context, cents) -> {
                  if (cents == 0 && isBooked) {
                    context.emit(TOTALS, 1L);
                  }
                  isBooked |= cents > 0;
                });

    assertCheckFails(
        factory,
        runtime -> {
          submitEvents(runtime);
          assertThat(runtime.getEmits(TOTALS)).hasSize(1);
        });
  }

  @Test
  void acceptsStaticCacheSettingAndRecorder() {
    Supplier<Application> factory =
        () ->
            createApplication(
                (context, cents) -> {
                  SEEN_AMOUNTS.add(cents);
                  context.emit(TOTALS, FEES.computeIfAbsent(cents, key -> key * feeFactor));
                });
    var _ = TestRuntime.start(factory);
    feeFactor = 2;
    Consumer<TestRuntime> scenario =
        runtime -> {
          submitEvents(runtime);
          assertThat(runtime.getEmits(TOTALS)).containsExactly(250L, 0L);
          assertThat(SEEN_AMOUNTS).containsExactlyInAnyOrder(125L, 0L);
        };

    Scenarios.assertSameOutcomeAfterAnyCrash(factory, scenario);
    Scenarios.assertDeterministic(factory, scenario);

    assertThat(feeFactor).isEqualTo(2);
  }

  @Test
  void detectsInstanceField() {
    assertCheckFails(
        () -> createApplication(new AtomicLong(), /* deletesKey= */ false),
        FieldStateDetectionTest::submitEvents);
  }

  private static void submitEvents(TestRuntime runtime) {
    runtime.fakeService(PAYMENTS, (_, _) -> "paid");
    runtime.submit(SHIPMENTS, "key", 125L);
    runtime.submit(SHIPMENTS, "key", 0L);
  }

  private static void assertCheckFails(
      Supplier<Application> factory, Consumer<TestRuntime> scenario) {
    assertThatThrownBy(() -> Scenarios.assertSameOutcomeAfterAnyCrash(factory, scenario))
        .hasMessageContaining("changes the outcome");
    assertThatThrownBy(() -> Scenarios.assertDeterministic(factory, scenario))
        .hasMessageContaining("nondeterministic");
  }

  /** A positive event sets {@code amount}, and the event 0 pays it. */
  private static Application createApplication(AtomicLong amount, boolean deletesKey) {
    return createApplication(
        (context, cents) -> {
          if (cents > 0) {
            amount.set(cents);
            context.state(AMOUNT).set(cents);
          } else {
            context.callAsync("pay", PAYMENTS, amount.get());
            if (deletesKey) {
              context.deleteKey();
            }
          }
        });
  }

  private static Application createApplication(KeyedHandler<Long> handler) {
    return Application.builder()
        .addKeyType(SHIPMENTS, handler)
        .addOutput(TOTALS)
        .addService(PAYMENTS, URI.create("http://payments.invalid/"))
        .build();
  }
}
