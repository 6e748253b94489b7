package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which results an operator can give to a call. */
class CallResolutionTest extends SimulatedScenario {
  record Hold(String id) {}

  private static final Service<String, Hold> HOLDS = Service.of("holds", String.class, Hold.class);
  private static final String VALID_RESPONSE = "{\"id\":\"h1\"}";

  CallResolutionTest() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler = (context, event) -> context.emit(LOG, context.call("hold", HOLDS, event).id());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "h1", "null", "[1]", "{\"id\":"})
  void undecodableResponseIsRefused(String response) {
    startCall(ServicePolicy.DEFAULT);
    awaitResult(client.getAdmin().stopCall(ITEMS.name(), "key", getCallId()));

    assertThatThrownBy(() -> resolveCall(response)).hasMessageContaining("cannot be decoded");

    assertThat(readPartitionStatus().pausedKeyCount()).isOne();
    resolveCall(VALID_RESPONSE);
    assertEmits("key", "h1");
    assertThat(readPartitionStatus().pausedKeyCount()).isZero();
  }

  @Test
  void unknownOutcomeThatHasPausedItsKeyIsResolvedOnce() {
    startCall(ServicePolicy.DEFAULT.withAtMostOnceDelivery());
    waitUntilPaused("key");
    failOver();

    assertThatThrownBy(() -> resolveCall("h1")).hasMessageContaining("cannot be decoded");
    resolveCall(VALID_RESPONSE);

    assertEmits("key", "h1");
    assertThatThrownBy(() -> resolveCall(VALID_RESPONSE)).hasMessageContaining("no unresolved");
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void unknownOutcomeOfAnAsynchronousCallIsResolved() {
    textPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    startCall(ServicePolicy.DEFAULT);
    waitUntilPaused("key");

    resolveCall("sent");

    assertEmits("key", "result sent");
  }

  @Test
  void definiteResultIsNotReplaced() {
    services.responder = RecordingServices::answerWithIndex;
    startCall(ServicePolicy.DEFAULT);
    assertThat(waitUntilPaused("key").error()).contains("cannot be decoded");

    assertThatThrownBy(() -> resolveCall(VALID_RESPONSE)).hasMessageContaining("no unresolved");
  }

  private void startCall(ServicePolicy policy) {
    application.addService(HOLDS, URI.create("http://127.0.0.1/simulated"), policy);
    startCluster();
    var _ = submitEvent("key", "event");
    runFor(Duration.ofSeconds(1));
  }

  private void resolveCall(String response) {
    awaitResult(
        client.getAdmin().resolveCall(ITEMS.name(), "key", getCallId(), response.getBytes(UTF_8)));
  }

  private String getCallId() {
    return services.getCallIds().getFirst();
  }
}
