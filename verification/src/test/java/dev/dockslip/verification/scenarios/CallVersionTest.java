package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.spi.AttemptResult;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call keeps the endpoint, timeouts and result handler of the version that made it. */
class CallVersionTest extends SimulatedScenario {
  private static final ServicePolicy SLOW_POLICY =
      ServicePolicy.DEFAULT
          .withTimeout(Duration.ofSeconds(30))
          .withMaxProcessingTime(Duration.ofSeconds(30));
  private static final ServicePolicy FAST_POLICY =
      ServicePolicy.DEFAULT
          .withTimeout(Duration.ofSeconds(1))
          .withMaxProcessingTime(Duration.ofSeconds(1));

  record FirstShipment(int stopCount) {}

  record SecondShipment(int stopCount, String carrier) {}

  record StopSet(Set<String> stops) {}

  record StopList(List<String> stops) {}

  private Record firstState = new FirstShipment(1);
  private Record secondState = new SecondShipment(1, "carrier");
  private boolean isStateLenient;
  private final Application slowVersion = createVersion("v1", SLOW_POLICY);
  private final Application fastVersion = createVersion("v2", FAST_POLICY);

  @ParameterizedTest
  @ValueSource(strings = {"sync", "async", "bounded"})
  void openCallKeepsItsEndpointAndResultHandler(String event) {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCall(event);

    deployToAll(fastVersion.withOtherVersion(slowVersion));
    services.responder = CallVersionTest::answerWithHost;

    assertEmits("key", "v1 got v1");
    assertThat(services.getAttempts()).map(CallVersionTest::getHost).containsOnly("v1");
    processEvent("key", event);
    assertEmits("key", "v1 got v1", "v2 got v2");
  }

  @Test
  void resultThatWaitsInTheInboxRunsOnTheVersionOfItsCall() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCall("async");
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));
    services.responder = CallVersionTest::answerWithHost;
    pollUntil("the result is in the inbox", () -> readKey("key").inboxSize() == 1);

    deployToAll(fastVersion.withOtherVersion(slowVersion));
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    assertEmits("key", "v1 got v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultRunsOnTheCurrentVersionIfThatHasAddedAFieldToTheState(boolean isLenient) {
    deliverResultAfterUpdate(isLenient);

    assertEmits("key", "v2 got v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultDoesNotRewriteStateWithANarrowerType(boolean isLenient) {
    firstState = new StopSet(Set.of());
    secondState = new StopList(List.of("b", "a", "b"));

    deliverResultAfterUpdate(isLenient);

    assertThat(new String(readKey("key").values().getFirst().value(), UTF_8))
        .as("stored stops")
        .isEqualTo("{\"stops\":[\"b\",\"a\",\"b\"]}");
    assertEmits("key", "v2 got v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultKeepsItsVersionIfTheStateKeepsItsClass(boolean isLenient) {
    firstState = secondState = new StopSet(Set.of("p", "a", "q"));

    deliverResultAfterUpdate(isLenient);

    assertEmits("key", "v1 got v1");
  }

  private void deliverResultAfterUpdate(boolean isLenient) {
    isStateLenient = isLenient;
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCall("async");
    deployToAll(fastVersion.withOtherVersion(slowVersion));
    processEvent("key", "update");

    services.responder = CallVersionTest::answerWithHost;
    runFor(Duration.ofSeconds(10));

    assertThat(readKey("key").openCalls()).isEmpty();
  }

  @Test
  void attemptHasTheTimeoutOfItsVersion() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCall("sync");

    deployToAll(fastVersion.withOtherVersion(slowVersion));
    services.latency = Duration.ofSeconds(20);
    services.responder = CallVersionTest::answerWithHost;

    assertEmits("key", "v1 got v1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopWaitsForTheTimeoutOfTheSendersVersion(boolean isSenderConfigured) {
    services.responder = _ -> null;
    startCall("sync");
    Instant attemptEndTime = getTrueTime().plus(SLOW_POLICY.timeout());

    deployToAll(isSenderConfigured ? fastVersion.withOtherVersion(slowVersion) : fastVersion);
    awaitResult(client.getAdmin().stopCall(ITEMS.name(), "key", services.getCallIds().getFirst()));

    assertThat(getTrueTime()).as("time of the stop").isAfter(attemptEndTime);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusalWaitsForTheTimeoutAndProcessingTimeOfTheSendersVersion(boolean isSenderConfigured) {
    services.responder =
        attempt -> attempt.index() == 0 ? null : new AttemptResult.Refused(422, new byte[0]);
    startCall("sync");
    Instant processingEndTime = getTrueTime().plus(Duration.ofSeconds(60));

    deployToAll(isSenderConfigured ? fastVersion.withOtherVersion(slowVersion) : fastVersion);
    runFor(Duration.between(getTrueTime(), processingEndTime));

    assertThat(readKey("key").openCalls()).as("open calls").hasSize(1);
    assertThat(waitUntilPaused("key").error()).contains("unknown outcome", "status 422");
  }

  private Application createVersion(String version, ServicePolicy policy) {
    KeyedHandler<String> handler =
        new KeyedHandler<>() {
          @Override
          public void onEvent(Context context, String event) {
            switch (event) {
              case "async" -> context.callAsync("hold", PAYMENTS, event);
              case "update" -> updateState(context);
              case "bounded" -> callWithBoundedWait(context);
              default -> emitResponse(context, context.call("hold", PAYMENTS, event));
            }
          }

          @Override
          public void onCallResult(Context context, CallResult result) {
            updateState(context);
            emitResponse(context, result.decodeResponse(PAYMENTS));
          }

          @SuppressWarnings("unchecked")
          private void updateState(Context context) {
            Record value = version.equals("v1") ? firstState : secondState;
            initializeState(context, (Class<Record>) value.getClass(), value);
          }

          private <T> void initializeState(Context context, Class<T> type, T initialValue) {
            ValueState<T> state =
                isStateLenient
                    ? new ValueState<>("shipment", Codec.json(type))
                    : ValueState.of("shipment", type);
            context.state(state).set(context.state(state).orElse(initialValue));
          }

          private void callWithBoundedWait(Context context) {
            try {
              emitResponse(context, context.call("hold", PAYMENTS, "", Duration.ofMillis(100)));
            } catch (CallTimeoutException _) {
              // The result arrives in onCallResult.
            }
          }

          private void emitResponse(Context context, String response) {
            context.emit(LOG, version + " got " + response);
          }
        };
    return Application.builder()
        .addKeyType(ITEMS, handler)
        .addOutput(LOG, SUBSCRIPTION)
        .addService(PAYMENTS, URI.create("http://" + version + "/simulated"), policy)
        .build()
        .withVersion(version);
  }

  private static String getHost(RecordingServices.Attempt attempt) {
    return ((ServiceEndpoint.Http) attempt.endpoint()).uri().getHost();
  }

  private static AttemptResult answerWithHost(RecordingServices.Attempt attempt) {
    return new AttemptResult.Definite(0, getHost(attempt).getBytes(UTF_8));
  }

  private void startCall(String event) {
    startCluster();
    deployToAll(slowVersion);
    var _ = submitEvent("key", event);
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
  }

  private void deployToAll(Application version) {
    cluster.getNodes().forEach(node -> node.setApplication(version));
    restartAllNodes(Duration.ofSeconds(1));
  }
}
