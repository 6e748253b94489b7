package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No version discards the result of another's call. The second version adds a state field. */
class ResultVersionTest extends SimulatedScenario {
  record FirstShipment(int pingCount) {}

  record SecondShipment(int pingCount, @Nullable String note) {}

  private static final ValueState<FirstShipment> FIRST =
      ValueState.of("shipment", FirstShipment.class);
  private static final ValueState<SecondShipment> SECOND =
      ValueState.of("shipment", SecondShipment.class);

  private static final AttemptResult NO_ROUTE =
      AttemptResult.classifyHttpResponse(404, new byte[0], 0);

  private final Map<String, Application> versions = new HashMap<>();
  private Deployment deployment = Deployment.NONE;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void resultRunsOnItsVersionAfterARollback(boolean writesNewForm, boolean isOverriddenBefore) {
    addVersion("v1", ResultVersionTest::updateFirst, isOverriddenBefore ? _ -> {} : null);
    addVersion("v2", ResultVersionTest::updateSecond, ResultVersionTest::recordHold);
    startWithFirstVersion();
    processEvent("key", "ping");
    deployVersion("v2");
    if (writesNewForm) {
      processEvent("key", "ping");
    }
    processEvent("key", "hold");
    commitDeployment(deployment.rollBack());
    processEvent("key", "ping");

    services.responder = RecordingServices::answerWithIndex;

    assertEmits("key", "hold recorded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultOfARetiredVersionPausesUntilThatReturns(boolean waitsInInbox) {
    addVersion("v1", ResultVersionTest::updateFirst, null);
    addVersion("v2", ResultVersionTest::updateSecond, ResultVersionTest::recordHold);
    startWithFirstVersion();
    deployVersion("v2");
    processEvent("key", "hold");
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));
    if (waitsInInbox) {
      services.responder = RecordingServices::answerWithIndex;
      pollUntil("the result is in the inbox", () -> readKey("key").inboxSize() == 1);
    }
    commitDeployment(deployment.rollBack());
    commitDeployment(deployment.retireVersions(List.of("v2")));

    services.responder = RecordingServices::answerWithIndex;
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    assertThat(waitUntilPaused("key").error()).contains("v2 made it", "v1 ran now");
    deployVersion("v2");
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    assertEmits("key", "hold recorded");
  }

  @Test
  void redrivenCallUsesTheEndpointOfTheCurrentVersion() {
    addVersion("v1", ResultVersionTest::updateFirst, null);
    addVersion("v2", ResultVersionTest::updateFirst, null);
    long invocationId = refuseHoldOfFirstVersion();
    var firstEndpoint = services.getAttempts().getFirst().endpoint();
    services.responder = _ -> RecordingServices.UNAVAILABLE;

    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
    restartAllNodes(Duration.ofSeconds(1));
    int attemptCount = services.getAttempts().size();
    services.responder = RecordingServices::answerWithIndex;
    waitUntil("the call is sent again", () -> services.getAttempts().size() > attemptCount);

    assertThat(services.getAttempts().getLast().endpoint()).isNotEqualTo(firstEndpoint);
    assertThat(services.getCallIds()).hasSize(1);
  }

  @Test
  void currentVersionHandlesTheNextRefusalOfARedrivenCall() {
    addVersion("v1", ResultVersionTest::updateFirst, null);
    addVersion("v2", ResultVersionTest::updateFirst, context -> context.emit(LOG, "handled"));
    long invocationId = refuseHoldOfFirstVersion();

    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
    runFor(Duration.ofMinutes(6));

    assertEmits("key", "handled");
  }

  @Test
  void responseToARedrivenCallReachesItsVersionIfTheCurrentOneIgnoresIt() {
    addVersion(
        "v1",
        ResultVersionTest::updateFirst,
        context -> {
          if (deployment.activeVersion().isEmpty()) {
            throw new TerminalException("the hold is refused");
          }
          context.emit(LOG, "hold recorded");
        });
    addVersion("v2", ResultVersionTest::updateFirst, _ -> {});
    long invocationId = refuseHoldOfFirstVersion();
    services.responder = RecordingServices::answerWithIndex;

    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));

    assertEmits("key", "hold recorded");
  }

  @Test
  void resultStaysOnItsVersionIfAJarWithoutItsServiceIsDeployedAgain() {
    startHoldOfSecondVersion(/* hasServiceBefore= */ false);
    deployVersion("v1");

    services.responder = RecordingServices::answerWithIndex;

    assertEmits("key", "hold recorded");
  }

  @Test
  void resultOfARetiredVersionPausesIfTheCurrentOneLacksItsService() {
    startHoldOfSecondVersion(/* hasServiceBefore= */ false);
    retireSecondVersionWithResultInInbox();

    assertThat(waitUntilPaused("key").error()).contains("v2 made it", "v1 ran now");
    deployVersion("v2");
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    assertEmits("key", "hold recorded");
  }

  @Test
  void resultOfARetiredVersionPausesIfTheCurrentOneIgnoresItsName() {
    startHoldOfSecondVersion(/* hasServiceBefore= */ true);
    retireSecondVersionWithResultInInbox();
    runFor(Duration.ofSeconds(5));

    assertThat(readKey("key").error()).contains("v2 made it", "v1 ran now");
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    assertThat(waitUntilPaused("key").error()).contains("v2 made it");
    deployVersion("v2");
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    assertEmits("key", "hold recorded");
  }

  @Test
  void resultOfARetiredVersionPausesIfTheCurrentOneOnlyRewritesTheState() {
    startHoldOfSecondVersion(/* hasServiceBefore= */ true);
    retireSecondVersionWithResultInInbox();
    addVersion(
        "v3",
        ResultVersionTest::updateFirst,
        context -> context.state(FIRST).set(context.state(FIRST).get().orElseThrow()));
    deployVersion("v3");

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    assertThat(waitUntilPaused("key").error()).contains("v2 made it", "v3 ran now");
  }

  @Test
  @ExpectedFailure(bugs = "DEPLOY2-F3", message = "error of the key")
  void resultOfARetiredVersionPausesIfTheCurrentOneOnlyCountsIt() {
    startHoldOfSecondVersion(/* hasServiceBefore= */ true);
    retireSecondVersionWithResultInInbox();
    addVersion("v3", ResultVersionTest::updateFirst, ResultVersionTest::updateFirst);
    deployVersion("v3");

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    runFor(Duration.ofSeconds(5));

    assertThat(readKey("key").error()).as("error of the key").contains("v2 made it");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionConsumesAForeignResultWithAnEffectOrByAbandoningIt(boolean abandonsCall) {
    startHoldOfSecondVersion(/* hasServiceBefore= */ true);
    retireSecondVersionWithResultInInbox();
    addVersion(
        "v3",
        ResultVersionTest::updateFirst,
        abandonsCall ? context -> context.abandonCall("hold") : ResultVersionTest::updateFirst);
    deployVersion("v3");

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    processEvent("key", "ping");
    assertThat(readKey("key").error()).isEmpty();
  }

  @Test
  void ignoredRefusalOfARetiredVersionBecomesADeadLetter() {
    startHoldOfSecondVersion(/* hasServiceBefore= */ true);
    commitDeployment(deployment.rollBack());
    commitDeployment(deployment.retireVersions(List.of("v2")));

    services.responder = _ -> new AttemptResult.Definite(402, new byte[0]);

    pollUntil(
        "the refusal is a dead letter",
        () -> !awaitResult(client.getAdmin().listDeadLetters(1)).isEmpty());
    processEvent("key", "ping");
  }

  @Test
  void resultThatTheCurrentVersionIgnoresReturnsToAVersionWhoseFieldIsAbsent() {
    startHoldOfSecondVersion(/* hasServiceBefore= */ true);
    deployVersion("v1");

    services.responder = RecordingServices::answerWithIndex;

    assertEmits("key", "hold recorded");
  }

  @Test
  void resultThatTheCurrentVersionIgnoresReturnsToAnEarlierOneAndKeepsAddedFields() {
    startHoldOfFirstVersion(
        context -> {
          updateFirst(context);
          context.emit(LOG, context.call("capture", PAYMENTS, "request").isEmpty() ? "" : "done");
        });

    services.responder = RecordingServices::answerWithIndex;

    assertEmits("key", "done");
    assertThat(new String(readKey("key").values().getFirst().value(), UTF_8))
        .isEqualTo("{\"pingCount\":2,\"note\":\"added\"}");
  }

  @Test
  void resultThatBothVersionsIgnorePausesNoKey() {
    startHoldOfFirstVersion(context -> context.state(FIRST).get());

    services.responder = RecordingServices::answerWithIndex;
    pollUntil("the call has ended", () -> readKey("key").openCalls().isEmpty());

    processEvent("key", "ping");
    assertThat(readKey("key").error()).isEmpty();
  }

  @Test
  void resultThatTheCurrentVersionIgnoresPausesIfItsOwnCannotReadTheState() {
    startHoldOfFirstVersion(context -> context.state(ValueState.of("shipment", Long.class)).get());

    services.responder = RecordingServices::answerWithIndex;

    assertThat(waitUntilPaused("key").error())
        .contains("v1 made it", "v2 ran now", "state 'shipment' cannot be decoded");
  }

  @Test
  void resultThatNoVersionHandlesPausesNoKey() {
    addVersion("v1", ResultVersionTest::updateFirst, null);
    addVersion("v2", ResultVersionTest::updateSecond, null);
    startWithFirstVersion();
    processEvent("key", "hold");
    deployVersion("v2");
    commitDeployment(deployment.retireVersions(List.of("v1")));

    services.responder = RecordingServices::answerWithIndex;
    pollUntil("the call has ended", () -> readKey("key").openCalls().isEmpty());

    processEvent("key", "ping");
    assertThat(readKey("key").error()).isEmpty();
  }

  @Test
  void resultThatHasMadeACallFinishesOnItsVersionAndKeepsAddedFields() {
    addVersion(
        "v1",
        ResultVersionTest::updateFirst,
        context -> {
          context.call("capture", PAYMENTS, "first request");
          updateFirst(context);
          context.emit(LOG, "captured");
        });
    addVersion(
        "v2",
        ResultVersionTest::updateSecond,
        context -> context.call("capture", PAYMENTS, "second request"));
    startWithFirstVersion();
    processEvent("key", "hold");
    deployVersion("v2");
    processEvent("key", "ping");

    services.responder = RecordingServices::answerWithIndex;

    assertEmits("key", "captured");
    assertThat(new String(readKey("key").values().getFirst().value(), UTF_8))
        .isEqualTo("{\"pingCount\":2,\"note\":\"added\"}");
  }

  /** The first version overrides {@code onCallResult} for other calls, and ignores holds. */
  private void startHoldOfSecondVersion(boolean hasServiceBefore) {
    addVersion("v1", ResultVersionTest::updateFirst, _ -> {});
    if (!hasServiceBefore) {
      versions.computeIfPresent(
          "v1",
          (version, first) ->
              new Application(first.keyTypes(), first.outputs(), Map.of()).withVersion(version));
    }
    addVersion("v2", ResultVersionTest::updateSecond, ResultVersionTest::recordHold);
    startWithFirstVersion();
    processEvent("key", "ping");
    deployVersion("v2");
    processEvent("key", "hold");
  }

  /** Makes the first version's call find no route, and deploys the second one after its refusal. */
  private long refuseHoldOfFirstVersion() {
    startWithFirstVersion();
    services.responder = _ -> NO_ROUTE;
    processEvent("key", "hold");
    runFor(Duration.ofMinutes(6));
    deployVersion("v2");
    return awaitResult(client.getAdmin().listDeadLetters(1)).getFirst().invocationId();
  }

  /** The second version ignores holds, and has written its field since the call. */
  private void startHoldOfFirstVersion(Consumer<Context> resultHandler) {
    addVersion("v1", ResultVersionTest::updateFirst, resultHandler);
    addVersion("v2", ResultVersionTest::updateSecond, _ -> {});
    startWithFirstVersion();
    processEvent("key", "hold");
    deployVersion("v2");
    processEvent("key", "ping");
  }

  private void retireSecondVersionWithResultInInbox() {
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));
    services.responder = RecordingServices::answerWithIndex;
    pollUntil("the result is in the inbox", () -> readKey("key").inboxSize() == 1);
    commitDeployment(deployment.rollBack());
    commitDeployment(deployment.retireVersions(List.of("v2")));
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
  }

  private static void updateFirst(Context context) {
    int pingCount = context.state(FIRST).orElse(new FirstShipment(0)).pingCount();
    context.state(FIRST).set(new FirstShipment(pingCount + 1));
  }

  private static void updateSecond(Context context) {
    int pingCount = context.state(SECOND).orElse(new SecondShipment(0, null)).pingCount();
    context.state(SECOND).set(new SecondShipment(pingCount + 1, "added"));
  }

  private static void recordHold(Context context) {
    updateSecond(context);
    context.emit(LOG, "hold recorded");
  }

  /** A null {@code resultHandler} leaves the default {@code onCallResult}. */
  private void addVersion(
      String version, Consumer<Context> pingHandler, @Nullable Consumer<Context> resultHandler) {
    KeyedHandler<String> eventOnlyHandler =
        (context, event) -> {
          if (event.equals("hold")) {
            context.callAsync("hold", PAYMENTS, event);
          } else {
            pingHandler.accept(context);
          }
        };
    KeyedHandler<String> handler =
        resultHandler == null
            ? eventOnlyHandler
            : new KeyedHandler<>() {
              @Override
              public void onEvent(Context context, String event) {
                eventOnlyHandler.onEvent(context, event);
              }

              @Override
              public void onCallResult(Context context, CallResult result) {
                resultHandler.accept(context);
              }
            };
    versions.put(
        version,
        Application.builder()
            .addKeyType(ITEMS, handler)
            .addOutput(LOG, SUBSCRIPTION)
            .addService(PAYMENTS, URI.create("http://127.0.0.1/" + version))
            .build()
            .withVersion(version));
  }

  private void startWithFirstVersion() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCluster();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setApplication(versions.get("v1"));
      node.getApplicationStore().setLoader(versions::get);
    }
    restartAllNodes(Duration.ofSeconds(1));
    runFor(Duration.ofSeconds(10));
  }

  private void deployVersion(String version) {
    cluster.getNodes().forEach(node -> node.getApplicationStore().getStoredVersions().add(version));
    commitDeployment(deployment.withCandidate(version));
    String running = deployment.activeVersion().isEmpty() ? "v1" : deployment.activeVersion();
    commitDeployment(deployment.activateCandidate(running, List.of()));
  }

  private void commitDeployment(Deployment next) {
    var admin = client.getClusterAdmin().getDeploymentAdmin();
    awaitResult(admin.setDeployment(next));
    deployment = next;
    pollUntil(
        "the leaders have switched",
        () ->
            awaitResult(admin.getStatuses()).values().stream()
                .allMatch(status -> status.deployment().equals(next) && status.isSettled()));
  }
}
