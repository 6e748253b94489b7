package dev.dockslip.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ServicePolicyTest {
  private static final KeyType<String> DRIVERS = KeyType.of("driver", String.class);
  private static final Service<String, String> TEXTS = Service.of("texts", String.class);
  private static final Output<String> RESULTS = Output.of("results", String.class);
  private static final ServicePolicy AT_MOST_ONCE = ServicePolicy.DEFAULT.withAtMostOnceDelivery();

  @Test
  void crashRepeatsACallUnlessItsServiceIsAtMostOnce() {
    Set<String> outcomes = new HashSet<>();
    Consumer<TestRuntime> scenario =
        runtime -> {
          runtime.submit(DRIVERS, "key", "text");
          assertThat(runtime.getCalls(TEXTS)).allMatch(call -> call.attemptCount() == 1);
          outcomes.add(runtime.getEmits(RESULTS) + " after " + runtime.getCalls(TEXTS).size());
        };

    Scenarios.assertPassesAfterAnyCrash(createFactory(AT_MOST_ONCE), scenario);

    assertThat(outcomes).containsOnly("[sent] after 1", "[unknown] after 1", "[unknown] after 0");
    assertThatThrownBy(
            () ->
                Scenarios.assertPassesAfterAnyCrash(createFactory(ServicePolicy.DEFAULT), scenario))
        .hasMessageStartingWith("a crash before commit");
  }

  @Test
  void failureOfAnAtMostOnceFakeReachesTheHandler() {
    TestRuntime runtime = callFailingFake(AT_MOST_ONCE);

    assertThat(runtime.getEmits(RESULTS)).containsExactly("unknown");
    assertThat(runtime.getJournal(DRIVERS, "key").getLast().calls().getFirst().refusalStatus())
        .isNegative();
  }

  @Test
  void refusalAfterAFailureWaitsForTheMaxProcessingTime() {
    TestRuntime runtime = callFailingFake(ServicePolicy.DEFAULT);

    runtime.advanceTime(Duration.ofSeconds(299));
    assertThat(runtime.getEmits(RESULTS)).isEmpty();
    runtime.advanceTime(Duration.ofSeconds(7));
    assertThat(runtime.getEmits(RESULTS)).containsExactly("unknown");
  }

  /** The fake fails its first attempt, and refuses the others. */
  private static TestRuntime callFailingFake(ServicePolicy policy) {
    Set<String> callIds = new HashSet<>();
    TestRuntime runtime = TestRuntime.start(createFactory(policy));
    runtime.fakeService(
        TEXTS,
        (callId, _) -> {
          throw callIds.add(callId)
              ? new IOException("reset")
              : new CallRefusedException(422, "refused");
        });
    runtime.submit(DRIVERS, "key", "text");
    return runtime;
  }

  private static Supplier<Application> createFactory(ServicePolicy policy) {
    return () ->
        Application.builder()
            .addKeyType(DRIVERS, (context, text) -> context.emit(RESULTS, sendText(context, text)))
            .addOutput(RESULTS)
            .addService(TEXTS, (_, _) -> "sent", policy)
            .build();
  }

  private static String sendText(Context context, String text) {
    try {
      return context.call("text", TEXTS, text);
    } catch (CallOutcomeUnknownException _) {
      return "unknown";
    } catch (CallRefusedException refusal) {
      return refusal.getBody();
    }
  }
}
