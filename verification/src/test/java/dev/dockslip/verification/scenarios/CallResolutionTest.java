package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.RestRequest;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.TerminalException;
import dev.dockslip.client.Admin;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
  void unknownOutcomeIsResolvedWhileAnOperatorHasAlsoPausedTheKey() {
    startCall(ServicePolicy.DEFAULT.withAtMostOnceDelivery());
    waitUntilPaused("key");
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));

    resolveCall(VALID_RESPONSE);
    runFor(Duration.ofSeconds(1));
    assertThat(consumer.getEmitCount()).as("emits of the paused key").isZero();
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    assertEmits("key", "h1");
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
  void restCallIsResolvedWithTheResponseOfItsOwnOperation() {
    Service<RestRequest, Hold[]> listHolds = Service.rest("rest", Hold[].class);
    application.addService(
        Service.rest("rest", Hold.class),
        URI.create("http://127.0.0.1/simulated"),
        ServicePolicy.DEFAULT.withAtMostOnceDelivery());
    eventHandler =
        (context, _) ->
            context.emit(LOG, context.call("list", listHolds, RestRequest.get("/holds"))[0].id());
    startCall(ServicePolicy.DEFAULT);
    waitUntilPaused("key");

    assertThatThrownBy(() -> resolveCall("[{id:h1}]")).hasMessageContaining("cannot be decoded");
    resolveCall("[" + VALID_RESPONSE + "]");

    assertEmits("key", "h1");
  }

  @Test
  void definiteResultIsNotReplaced() {
    services.responder = RecordingServices::answerWithIndex;
    startCall(ServicePolicy.DEFAULT);
    assertThat(waitUntilPaused("key").error()).contains("cannot be decoded");

    assertThatThrownBy(() -> resolveCall(VALID_RESPONSE)).hasMessageContaining("no unresolved");
  }

  @Test
  void delayedPurgeKeepsTheInputsThatFollowAResolution() {
    startCall(ServicePolicy.DEFAULT.withAtMostOnceDelivery());
    var _ = submitEvent("key", "second");
    waitUntilPaused("key");
    Function<Admin, CompletableFuture<?>> purge = admin -> admin.purgeInbox(ITEMS.name(), "key");
    Admin delayedAdmin = readCondition(purge);

    resolveCall(VALID_RESPONSE);
    waitUntil("the second call is sent", () -> services.getCallIds().size() == 2);
    waitUntilPaused("key");
    var _ = submitEvent("key", "third");
    pollUntil("the third event is in the inbox", () -> readKey("key").inboxSize() == 1);

    assertThatThrownBy(() -> awaitResult(purge.apply(delayedAdmin)))
        .hasMessageContaining("another command");
    assertThat(readKey("key").inboxSize()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedSkipDoesNotAbandonAResolvedCall(boolean isStopped) {
    eventHandler =
        (context, event) -> {
          context.call("hold", HOLDS, event);
          throw new TerminalException("handler failure");
        };
    if (isStopped) {
      startCall(ServicePolicy.DEFAULT);
      awaitResult(client.getAdmin().stopCall(ITEMS.name(), "key", getCallId()));
    } else {
      startCall(ServicePolicy.DEFAULT.withAtMostOnceDelivery());
    }
    long invocationId = waitUntilPaused("key").openInvocationId();
    Function<Admin, CompletableFuture<?>> skip =
        admin -> admin.skipInvocationAndAbandonCalls(ITEMS.name(), "key", invocationId);
    Admin delayedAdmin = readCondition(skip);

    resolveCall(VALID_RESPONSE);
    assertThat(waitUntilPaused("key").error()).contains("took effect");

    assertThatThrownBy(() -> awaitResult(skip.apply(delayedAdmin))).hasMessageContaining("changed");
    assertThat(readKey("key").openInvocationId()).isEqualTo(invocationId);
  }

  private Admin readCondition(Function<Admin, CompletableFuture<?>> command) {
    return client.getAdmin().withCondition(awaitResult(client.getAdmin().readCondition(command)));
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
