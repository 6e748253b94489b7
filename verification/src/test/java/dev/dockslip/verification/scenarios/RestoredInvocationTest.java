package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.TerminalException;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An invocation in a restored copy repeats a call that only the lost history has journaled. */
class RestoredInvocationTest extends RecoveryScenario {
  private static final AttemptResult REFUSAL = new AttemptResult.Refused(422, new byte[0]);

  private final List<String> outcomes = new ArrayList<>();
  private boolean isDeadLetter;
  private boolean isFailing = true;
  private long invocationId;

  RestoredInvocationTest() {
    startsConsumer = false;
    eventHandler =
        (context, event) -> {
          if (isFailing) {
            invocationId = context.invocationId();
            throw isDeadLetter ? new TerminalException(event) : new IllegalStateException(event);
          }
          try {
            context.call("hold", PAYMENTS, event);
            outcomes.add("succeeded");
          } catch (CallOutcomeUnknownException _) {
            outcomes.add("unknown");
          } catch (CallRefusedException _) {
            outcomes.add("refused");
          }
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalWaitsForTheAttemptOfTheLostHistory(boolean isDeadLetter) {
    this.isDeadLetter = isDeadLetter;
    repeatCallAfterRestore();

    services.responder = RecordingServices::answerWithIndex;
    waitUntil("the call has ended", () -> !outcomes.isEmpty());

    assertThat(services.getCallIds()).hasSize(1);
    assertThat(outcomes).as("outcomes").containsExactly("succeeded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void atMostOnceCallOfTheLostHistoryIsNotSentAgain(boolean isDeadLetter) {
    this.isDeadLetter = isDeadLetter;
    paymentPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();

    repeatCallAfterRestore();

    assertThat(services.getAttempts()).as("attempts").hasSize(1);
    assertThat(outcomes).containsExactly("unknown");
  }

  @Test
  void onlyTheRestoredInvocationWaitsForItsRefusal() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(20));
    repeatCallAfterRestore();

    producer = openProducer(ProducerSettings.named("new"));
    processEvent("other", "hold");

    assertThat(outcomes).as("outcomes").containsExactly("refused");
    waitUntil("the restored invocation has ended", () -> outcomes.size() == 2);
    assertThat(outcomes).containsExactly("refused", "unknown");
  }

  private void repeatCallAfterRestore() {
    startCluster();
    if (isDeadLetter) {
      processEvent("key", "hold");
    } else {
      var _ = submitEvent("key", "hold");
      waitUntilPaused("key");
    }
    runFor(Duration.ofSeconds(1));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    isFailing = false;
    services.responder = attempt -> attempt.index() == 0 ? null : REFUSAL;
    resumeInvocation();
    assertThat(services.getAttempts()).hasSize(1);

    restoreNodes(copies, 1, 2, 3);
    enableCalls();
    resumeInvocation();
  }

  private void resumeInvocation() {
    awaitResult(
        isDeadLetter
            ? client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId)
            : client.getAdmin().retryKey(ITEMS.name(), "key"));
    runFor(Duration.ofSeconds(2));
  }
}
