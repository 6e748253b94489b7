package dev.dockslip.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallNotProcessedException;
import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the exceptions of a service function mean for its call. */
class FunctionVerdictTest {
  private static final KeyType<String> KEYS = KeyType.of("item", String.class);
  private static final Output<String> LOG = Output.of("log", String.class);
  private static final Service<String, String> TEXTS = Service.of("texts", String.class);

  @Test
  void atMostOnceCallThatWasNotProcessedIsRetriedAfterItsDelay() {
    TestRuntime runtime =
        startCall(
            ServicePolicy.DEFAULT.withAtMostOnceDelivery(),
            new CallNotProcessedException("status 429", Duration.ofSeconds(30)));

    runtime.advanceTime(Duration.ofSeconds(29));
    assertThat(runtime.getEmits(LOG)).isEmpty();
    runtime.advanceTime(Duration.ofSeconds(2));

    assertThat(runtime.getEmits(LOG)).containsExactly("sent");
  }

  @Test
  void refusalOfTheWholeCallCountsAfterAnUnknownOutcome() {
    TestRuntime runtime =
        startCall(
            ServicePolicy.DEFAULT,
            new IOException("no answer"),
            CallRefusedException.forWholeCall(402, "declined"));

    runtime.advanceTime(Duration.ofSeconds(1));

    assertThat(runtime.getEmits(LOG)).containsExactly("declined");
  }

  @Test
  void finalUnknownOutcomeIsNotRetried() {
    TestRuntime runtime =
        startCall(ServicePolicy.DEFAULT, new CallOutcomeUnknownException("id", "stored error"));

    assertThat(runtime.getEmits(LOG)).singleElement().asString().endsWith("effect: stored error");
  }

  /** The function throws {@code failures} in order, and then succeeds. */
  private static TestRuntime startCall(ServicePolicy policy, Exception... failures) {
    Iterator<Exception> remaining = List.of(failures).iterator();
    TestRuntime runtime =
        TestRuntime.start(
            () ->
                Application.builder()
                    .addKeyType(KEYS, (context, _) -> context.emit(LOG, sendText(context)))
                    .addOutput(LOG)
                    .addService(
                        TEXTS,
                        (_, _) -> {
                          if (remaining.hasNext()) {
                            throw remaining.next();
                          }
                          return "sent";
                        },
                        policy)
                    .build());
    runtime.submit(KEYS, "key", "event");
    return runtime;
  }

  private static String sendText(Context context) {
    try {
      return context.call("text", TEXTS, "hello");
    } catch (CallRefusedException refusal) {
      return refusal.getBody();
    } catch (CallOutcomeUnknownException unknown) {
      return unknown.toString();
    }
  }
}
