package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that may have taken effect is never resent, and its handler learns of that. */
class AtMostOnceCallTest extends SimulatedScenario {
  AtMostOnceCallTest() {
    textPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();
    eventHandler =
        (context, _) -> {
          try {
            context.call("text", TEXTS, context.key());
            context.emit(LOG, "sent");
          } catch (CallOutcomeUnknownException _) {
            context.emit(LOG, "unknown");
          }
        };
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout", "server error", "failover", "power loss"})
  void unknownOutcomeReachesTheHandlerWithoutASecondAttempt(String cause) {
    services.responder = _ -> cause.equals("server error") ? RecordingServices.UNAVAILABLE : null;
    startCall();

    if (cause.equals("failover")) {
      failOver();
    } else if (cause.equals("power loss")) {
      restartAllNodes(Duration.ofSeconds(1));
    }

    assertEmits("key", "unknown");
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void zombieDoesNotRetryACallThatItsSuccessorHasReportedAsUnknown() {
    services.responder = _ -> new AttemptResult.NotProcessed("cannot connect", 0);
    startCall();
    SimulatedNode zombie = findLeader();
    findFollowers()
        .forEach(peer -> cluster.getNetwork().blockLink(peer.getHost(), zombie.getHost()));

    zombie.pause();
    assertEmits("key", "unknown");
    zombie.resume();
    runFor(Duration.ofSeconds(10));

    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void attemptsWithoutAnEffectAreRepeatedAlsoByASuccessor() {
    services.responder = _ -> AttemptResult.classifyHttpResponse(429, new byte[0], 5_000);
    startCall();
    runFor(Duration.ofSeconds(7));

    services.responder = RecordingServices::answerWithIndex;
    failOver();

    assertEmits("key", "sent");
    assertThat(services.getAttempts()).hasSize(3);
  }

  @Test
  void windowOfAnAttemptedCallDoesNotRestartAfterAFailover() {
    Duration window = Duration.ofSeconds(10);
    textPolicy =
        textPolicy
            .withTimeout(Duration.ofSeconds(1))
            .withMaxProcessingTime(Duration.ofSeconds(1))
            .withIdempotencyWindow(window);
    services.responder = _ -> AttemptResult.classifyHttpResponse(429, new byte[0], 1_000);
    startCall();
    runFor(Duration.ofMillis(100));

    restartAllNodes(window);
    runFor(window);

    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void failoverLeavesOnlyTheFirstOfTheWaitingCallsUnknown() {
    List<String> keys = queueRateLimitedCalls();

    failOver();

    waitUntil("all calls have ended", () -> consumer.getEmitCount() == keys.size());
    assertThat(keys).flatMap(consumer::getEmits).filteredOn("unknown"::equals).hasSizeBetween(1, 2);
    assertThat(services.getAttempts()).hasSameSizeAs(services.getCallIds());
  }

  @Test
  void plannedHandoverLeavesNoCallUnknown() {
    services.latency = Duration.ofSeconds(1);
    List<String> keys = queueRateLimitedCalls();

    findLeader().startHandover();

    assertEmitsOfEach(keys, "sent");
    assertThat(services.getAttempts()).hasSameSizeAs(keys);
  }

  @Test
  void unknownOutcomeOfAnAsynchronousCallReachesOnCallResult() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    startCall();

    assertThat(waitUntilPaused("key").error())
        .contains("CallOutcomeUnknownException", "HTTP status 503");
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void uncaughtRefusalAfterAnUnknownOutcomePausesTheKey() {
    services.responder =
        attempt ->
            AttemptResult.classifyHttpResponse(attempt.index() == 0 ? 500 : 402, new byte[0], 0);
    eventHandler =
        eventHandler.andThen((context, event) -> context.call("charge", PAYMENTS, event));
    startCall();

    assertThat(waitUntilPaused("key").error()).contains("call 'text'", "status 402");
  }

  @Test
  void forcedRecoveryThatLosesAMarkerResendsNothing() {
    startsConsumer = false;
    List<String> keys = queueRateLimitedCalls();
    SimulatedNode survivor = findFollowers().getFirst();
    Set<Integer> lostIds = Set.of(findLeader().getId(), findFollowers().getLast().getId());
    survivor.losePower();
    waitUntil("all calls are sent", () -> services.getAttempts().size() == keys.size());
    cluster.getNodes().forEach(SimulatedNode::losePower);

    survivor.start();
    recoverCluster(lostIds.toArray(Integer[]::new));
    enableCalls();
    runFor(Duration.ofSeconds(10));

    assertThat(services.getAttempts()).hasSameSizeAs(keys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deploymentThatChangesThePolicyResendsNothing(boolean wasAtMostOnce) {
    ServicePolicy newPolicy = wasAtMostOnce ? ServicePolicy.DEFAULT : textPolicy;
    textPolicy = wasAtMostOnce ? textPolicy : ServicePolicy.DEFAULT;
    services.responder = _ -> null;
    startCall();
    Application oldVersion = application.build();
    var texts =
        new Application.ServiceBinding(
            TEXTS.name(), oldVersion.services().get(TEXTS.name()).endpoint(), newPolicy);
    Application newVersion =
        new Application(oldVersion.keyTypes(), oldVersion.outputs(), Map.of(texts.name(), texts));

    cluster.getNodes().forEach(node -> node.setApplication(newVersion));
    restartAllNodes(Duration.ofSeconds(1));

    assertEmits("key", "unknown");
    assertThat(services.getAttempts()).hasSize(1);
  }

  private void startCall() {
    startCluster();
    var _ = submitEvent("key", "text");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
  }

  private List<String> queueRateLimitedCalls() {
    textPolicy = textPolicy.withMaxRatePerSecond(10);
    startCluster();
    List<String> keys = createNames("key", 50);
    for (String key : keys) {
      var _ = submitEvent(key, "text");
    }
    waitUntil("five calls are sent", () -> services.getAttempts().size() >= 5);
    return keys;
  }
}
