package dev.dockslip.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import dev.dockslip.testsupport.ExpectedFailure;
import java.net.URI;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class FieldStateDetectionTest {
  private static final KeyType<Long> SHIPMENTS = KeyType.of("shipment", Long.class);
  private static final Service<Long, String> PAYMENTS =
      Service.of("payments", Long.class, String.class);
  private static final ValueState<Long> AMOUNT = ValueState.of("amount", Long.class);
  private static final AtomicLong STATIC_AMOUNT = new AtomicLong();

  @Test
  void detectsFieldInInvocationThatDeletesItsKey() {
    assertCheckFails(
        () -> createApplication(new AtomicLong(), /* deletesKey= */ true),
        FieldStateDetectionTest::submitEvents);
  }

  @Test
  @ExpectedFailure(bugs = "APP-F8", message = "Expecting code to raise a throwable")
  void detectsStaticField() {
    assertCheckFails(
        () -> createApplication(STATIC_AMOUNT, /* deletesKey= */ false),
        FieldStateDetectionTest::submitEvents);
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
        .isInstanceOf(AssertionError.class);
  }

  /** A positive event sets {@code amount}, and the event 0 pays it. */
  private static Application createApplication(AtomicLong amount, boolean deletesKey) {
    return Application.builder()
        .addKeyType(
            SHIPMENTS,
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
            })
        .addService(PAYMENTS, URI.create("http://payments.invalid/"))
        .build();
  }
}
