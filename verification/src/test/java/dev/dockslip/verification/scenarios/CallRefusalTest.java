package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ServiceResponse;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.scenarios.RecordingServices.Attempt;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal reaches the handler only once no earlier attempt can still take effect. */
class CallRefusalTest extends SimulatedScenario {
  private static final AttemptResult REFUSAL = createResponse(422, "refused");

  CallRefusalTest() {
    eventHandler =
        (context, event) -> {
          try {
            context.emit(
                LOG, context.call("charge", event.equals("text") ? TEXTS : PAYMENTS, event));
          } catch (CallRefusedException refusal) {
            context.emit(LOG, refusal.getBody());
          } catch (CallOutcomeUnknownException _) {
            context.emit(LOG, "unknown");
          }
        };
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout", "gateway error", "failover", "handover", "function"})
  void refusalOfADuplicateInProgressIsNotJournaled(String cause) {
    AttemptResult refusal = cause.equals("function") ? runRefusingFunction() : REFUSAL;
    AttemptResult firstResult = cause.equals("gateway error") ? createResponse(504, "") : null;
    services.responder = attempt -> attempt.index() == 0 ? firstResult : refusal;
    startCluster();
    var _ = submitEvent("key", "charge");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    if (cause.equals("failover")) {
      failOver();
    } else if (cause.equals("handover")) {
      findLeader().startHandover();
    }
    runFor(Duration.ofSeconds(30));
    assertThat(services.getAttempts()).hasSizeGreaterThan(1);
    services.responder = _ -> createResponse(200, "charged");

    assertEmits("key", "charged");
  }

  @Test
  void refusalAfterALostResponseIsAnUnknownOutcome() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(20));
    services.responder = attempt -> attempt.index() == 0 ? null : REFUSAL;
    startCluster();

    processEvent("key", "charge");

    assertEmits("key", "unknown");
    var attempts = services.getAttempts();
    assertThat(Duration.ofNanos(attempts.getLast().nanos() - attempts.getFirst().nanos()))
        .isBetween(Duration.ofSeconds(30), Duration.ofSeconds(36));
  }

  @Test
  void refusalAfterAFailoverIsAnUnknownOutcome() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(20));
    services.responder =
        attempt -> attempt.index() == 0 ? null : createResponse(400, "refused by a gateway");
    startCluster();
    var _ = submitEvent("key", "charge");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    failOver();

    assertEmits("key", "unknown");
  }

  @Test
  void policyWithoutProcessingTimeDeclaresEveryRefusalFinal() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ZERO);
    services.responder = attempt -> attempt.index() == 0 ? null : REFUSAL;
    startCluster();

    processEvent("key", "charge");

    assertEmits("key", "refused");
  }

  @ParameterizedTest
  @CsvSource({
    "404, false, refused", "405, false, refused", "409, false, refused", "308, false, refused",
    "404, true, unknown", "409, true, unknown", "303, false, unknown", "501, false, unknown"
  })
  void repeatedAnswerEndsTheCall(int status, boolean losesFirstResponse, String expected) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    services.responder =
        attempt ->
            losesFirstResponse && attempt.index() == 0 ? null : createResponse(status, "refused");
    startCluster();

    processEvent("key", "charge");

    assertEmits("key", expected);
    var attempts = services.getAttempts();
    assertThat(Duration.ofNanos(attempts.getLast().nanos() - attempts.getFirst().nanos()))
        .isBetween(Duration.ofSeconds(60), Duration.ofSeconds(80));
  }

  @ParameterizedTest
  @ValueSource(ints = {308, 404, 409})
  void repeatedAnswerAfterALostResponseIsUnknownWithoutProcessingTime(int status) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ZERO);
    services.responder = attempt -> attempt.index() == 0 ? null : createResponse(status, "refused");
    startCluster();

    processEvent("key", "charge");

    assertEmits("key", "unknown");
  }

  @ParameterizedTest
  @CsvSource({"404, 503", "409, 503", "302, 503", "302, 429"})
  void answersAroundAnOutageAreNoRepetition(int status, int outageStatus) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    services.responder =
        attempt -> createResponse(attempt.index() == 0 ? status : outageStatus, "refused");
    startCluster();
    var _ = submitEvent("key", "charge");
    runFor(Duration.ofSeconds(70));

    services.responder = _ -> createResponse(status, "refused");
    runFor(Duration.ofSeconds(20));
    services.responder = _ -> createResponse(200, "charged");

    assertEmits("key", "charged");
  }

  @Test
  void redriveSendsACallThatAMissingRouteHasRefused() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    eventHandler = (context, event) -> context.call("charge", PAYMENTS, event);
    services.responder = _ -> createResponse(404, "no route");
    startCluster();
    processEvent("key", "charge");
    long invocationId = awaitResult(client.getAdmin().listDeadLetters(1)).getFirst().invocationId();
    services.responder = _ -> createResponse(200, "charged");

    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
    runFor(Duration.ofSeconds(5));

    assertThat(awaitResult(client.getAdmin().listDeadLetters(1)))
        .as("dead letters after the redrive")
        .isEmpty();
    assertThat(services.getCallIds()).hasSize(1);
  }

  @Test
  void asynchronousCallThatAMissingRouteHasRefusedReachesTheRestoredRoute() {
    textPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    services.responder = _ -> createResponse(404, "no route");
    startCluster();
    processEvent("key", "notice");
    runFor(Duration.ofSeconds(90));
    int refusedCount = services.getAttempts().size();
    assertThat(refusedCount).isPositive();
    services.responder = _ -> createResponse(200, "sent");

    for (var letter : awaitResult(client.getAdmin().listDeadLetters(10))) {
      awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", letter.invocationId()));
    }
    runFor(Duration.ofSeconds(10));

    assertThat(services.getAttempts().size() - refusedCount)
        .as("requests that the restored route received")
        .isOne();
    assertThat(services.getCallIds()).hasSize(1);
    assertThat(services.getAttempts()).extracting(Attempt::request).containsOnly("notice");
    assertThat(awaitResult(client.getAdmin().listDeadLetters(10))).isEmpty();
  }

  @Test
  void repeatedAsynchronousCallSurvivesARestartAndReturnsItsResultOnce() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    KeyType<String> shipments = new KeyType<>("shipment", Codec.utf8());
    application.addKeyType(
        shipments,
        new KeyedHandler<>() {
          @Override
          public void onEvent(Context context, String event) {
            context.callAsync("hold", PAYMENTS, event);
          }

          @Override
          public void onCallResult(Context context, CallResult result) {
            context.emit(LOG, result.decodeResponse(PAYMENTS));
          }
        });
    eventHandler = (context, event) -> context.send(shipments, "key", event);
    services.responder = _ -> createResponse(405, "no route");
    startCluster();
    processEvent("key", "hold");

    redriveNextDeadLetter();
    redriveNextDeadLetter();
    restartAllNodes(Duration.ofSeconds(1));
    services.responder = _ -> createResponse(200, "held");

    assertEmits("key", "held");
    assertThat(services.getCallIds()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"404, 8", "308, 8", "405, 20"})
  void routeThatIsMissingForAllCallsRefusesNone(int status, int keyCount) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    services.responder = _ -> createResponse(200, "charged");
    startCluster();
    processEvent("earlier", "charge");
    services.responder = _ -> createResponse(status, "refused");
    List<String> keys = submitCharges(keyCount);
    runFor(Duration.ofMinutes(3));

    services.responder = _ -> createResponse(200, "charged");

    assertEmitsOfEach(keys, "charged");
  }

  @Test
  @ExpectedFailure(bugs = "AUDIT-CALLS-F4", message = "emits while the route is missing")
  void missingRouteRefusesNoCallAfterARestartOfAllNodes() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    startCluster();
    processEvent("earlier", "charge");
    services.responder = _ -> createResponse(404, "refused");
    restartAllNodes(Duration.ofSeconds(1));

    List<String> keys = submitCharges(8);
    runFor(Duration.ofMinutes(2));

    assertThat(keys).flatMap(consumer::getEmits).as("emits while the route is missing").isEmpty();
  }

  @Test
  @ExpectedFailure(bugs = "AUDIT-CALLS-F4", message = "emits while the route is missing")
  void missingRouteRefusesNoneOfAFewCalls() {
    startWithOneValidResource();
    services.responder = _ -> createResponse(404, "refused");

    List<String> keys = submitCharges(2);
    runFor(Duration.ofMinutes(2));

    assertThat(keys).flatMap(consumer::getEmits).as("emits while the route is missing").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void fewMissingResourcesAreRefusedWithoutAFurtherSuccess(int keyCount) {
    assertRefusalsAfterOneSuccess(keyCount);
  }

  @Test
  @ExpectedFailure(bugs = "CALL3-F1", message = "refusals of the missing resources")
  void manyMissingResourcesAreRefusedWithoutAFurtherSuccess() {
    assertRefusalsAfterOneSuccess(8);
  }

  @Test
  void missingResourcesOfABatchAreRefusedIfALaterCallHasSucceeded() {
    startWithOneValidResource();
    List<String> keys = submitCharges(20);
    runFor(Duration.ofSeconds(1));

    processEvent("other", "valid");
    runFor(Duration.ofSeconds(70));

    assertThat(keys).flatMap(consumer::getEmits).hasSize(20).containsOnly("refused");
  }

  @Test
  void missingRouteRefusesNoCallWhileAnotherRouteSucceeds() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    var chargeHandler = eventHandler;
    eventHandler =
        (context, event) -> {
          if (event.equals("read")) {
            context.call("read", PAYMENTS, event);
          } else {
            chargeHandler.accept(context, event);
          }
        };
    services.responder = _ -> createResponse(200, "charged");
    startCluster();
    processEvent("earlier", "charge");
    services.responder =
        attempt -> createResponse(attempt.request().equals("read") ? 200 : 404, "refused");
    List<String> keys = submitCharges(8);
    for (int round = 0; round < 12; round++) {
      processEvent("reader", "read");
      runFor(Duration.ofSeconds(10));
    }

    services.responder = _ -> createResponse(200, "charged");

    assertEmitsOfEach(keys, "charged");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 120})
  void missingResourcesAreRefusedOnceTheirRouteSucceeds(int silenceSeconds) {
    startWithOneValidResource();
    List<String> keys = submitCharges(20);
    runFor(Duration.ofSeconds(silenceSeconds));

    for (int round = 0; round < (silenceSeconds == 0 ? 4 : 1); round++) {
      processEvent("other", "valid");
      runFor(Duration.ofSeconds(20));
    }

    assertThat(keys)
        .allSatisfy(key -> assertThat(consumer.getEmits(key)).containsExactly("refused"));
  }

  @ParameterizedTest
  @CsvSource({"404, 0, 1", "400, 1, 0"})
  void redriveRepeatsNoOtherCall(int status, int expectedLetterCount, int expectedAttemptCount) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    eventHandler =
        (context, _) -> {
          context.call("hold", PAYMENTS, "hold");
          context.abandonCall("hold");
          context.call("charge", PAYMENTS, "charge");
        };
    services.responder =
        attempt -> createResponse(attempt.request().equals("hold") ? 200 : status, "answer");
    startCluster();
    processEvent("key", "charge");
    long invocationId = awaitResult(client.getAdmin().listDeadLetters(1)).getFirst().invocationId();
    int attemptCount = services.getAttempts().size();

    services.responder = _ -> createResponse(200, "charged");
    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
    runFor(Duration.ofSeconds(5));

    assertThat(awaitResult(client.getAdmin().listDeadLetters(1))).hasSize(expectedLetterCount);
    assertThat(services.getAttempts()).hasSize(attemptCount + expectedAttemptCount);
    assertThat(services.getCallIds()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {303, 404, 409})
  void temporaryAnswerIsRetried(int status) {
    services.responder = _ -> createResponse(status, "refused");
    startCluster();
    var _ = submitEvent("key", "charge");
    runFor(Duration.ofMinutes(2));

    services.responder = _ -> createResponse(200, "charged");

    assertEmits("key", "charged");
  }

  @ParameterizedTest
  @CsvSource({"404, charged, 2", "409, unknown, 1", "303, unknown, 1"})
  void atMostOnceCallIsRepeatedOnlyIfItHadNoEffect(int status, String expected, int attemptCount) {
    paymentPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();
    services.responder = attempt -> createResponse(attempt.index() == 0 ? status : 200, "charged");
    startCluster();

    processEvent("key", "charge");

    assertEmits("key", expected);
    assertThat(services.getAttempts()).hasSize(attemptCount);
  }

  @ParameterizedTest
  @CsvSource({
    "500, Stripe-Should-Retry, false, unknown",
    "500, Idempotent-Replayed, true, unknown",
    "402, Idempotent-Replayed, true, refused",
    "400, Stripe-Should-Retry, true, charged"
  })
  void headerDecidesAboutTheRetry(int status, String header, String value, String expected) {
    AttemptResult answer =
        AttemptResult.classifyHttpResponse(
            ResponseClassifier::classifyByStatus,
            new ServiceResponse(
                status, List.of(Map.entry(header, value)), "refused".getBytes(UTF_8)),
            0);
    List<AttemptResult> results =
        List.of(RecordingServices.UNAVAILABLE, answer, createResponse(200, "charged"));
    services.responder = attempt -> results.get(attempt.index());
    startCluster();

    processEvent("key", "charge");

    assertEmits("key", expected);
  }

  @Test
  void refusalIsDefiniteAtOnceAfterAttemptsWithoutAnEffect() {
    services.responder = attempt -> attempt.index() == 0 ? createResponse(429, "") : REFUSAL;
    startCluster();

    processEvent("key", "charge");

    assertEmits("key", "refused");
    assertThat(services.getAttempts()).hasSize(2);
  }

  @Test
  void refusalIsDefiniteAtOnceIfTheCallWasHandedOverWithoutAnAttempt() {
    services.responder = _ -> REFUSAL;

    List<String> keys = handOverWaitingCalls();

    assertEmitsOfEach(keys, "refused");
    assertThat(services.getAttempts()).hasSameSizeAs(keys);
  }

  @Test
  void handoversLeaveTheCallsBeyondTheWindowUnsent() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxRatePerSecond(100);
    services.responder =
        attempt -> attempt.service().equals(TEXTS.name()) ? createResponse(429, "") : REFUSAL;
    startCluster();
    List<String> keys = createNames("key", nodeSettings.limits().maxCallWindowCount() * 2);
    keys.forEach(
        key -> {
          var _ = submitEvent(key, "charge");
        });
    waitUntil("the first key has its result", () -> consumer.getEmitCount() > 0);
    runFor(Duration.ofSeconds(1));
    var _ = submitEvent("later", "text");
    runFor(Duration.ofSeconds(1));

    transferLeadership();
    transferLeadership();

    assertEmitsOfEach(keys, "refused");
    assertThat(services.getAttempts())
        .filteredOn(attempt -> attempt.service().equals(PAYMENTS.name()))
        .hasSameSizeAs(keys);
  }

  @Test
  void windowOfAnUnsentCallRestartsAfterAHandover() {
    paymentPolicy =
        ServicePolicy.DEFAULT
            .withTimeout(Duration.ofSeconds(1))
            .withMaxProcessingTime(Duration.ofSeconds(1))
            .withIdempotencyWindow(Duration.ofSeconds(10))
            .withMaxRatePerSecond(10);
    services.responder = _ -> REFUSAL;
    startCluster();
    List<String> keys = createNames("key", 200);
    keys.forEach(
        key -> {
          var _ = submitEvent(key, "charge");
        });
    runFor(Duration.ofSeconds(1));

    transferLeadership();

    assertEmitsOfEach(keys, "refused");
  }

  @Test
  void handoverSaysNothingAboutTheAttemptsOfTheSuccessor() {
    List<String> keys = handOverWaitingCalls();
    services.responder = _ -> null;
    waitUntil("all calls are sent", () -> services.getCallIds().size() == keys.size());

    findLeader().losePower();
    services.responder = _ -> REFUSAL;
    runFor(Duration.ofSeconds(10));

    assertThat(services.getAttempts()).hasSizeGreaterThan(keys.size());
    assertThat(keys).flatMap(consumer::getEmits).doesNotContain("refused");
  }

  @ParameterizedTest
  @CsvSource({"429, refused", "503, unknown"})
  void shutdownOfAllNodesKeepsTheOutcomesOfAttempts(int status, String expected) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    services.responder = _ -> createResponse(status, "");
    startCluster();
    var _ = submitEvent("key", "charge");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    shutDownAllNodes();
    services.responder = _ -> REFUSAL;
    cluster.getNodes().forEach(SimulatedNode::start);

    assertEmits("key", expected);
  }

  @Test
  void shutdownOfAllNodesSaysNothingAboutLaterAttempts() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    services.responder = _ -> createResponse(429, "");
    startCluster();
    var _ = submitEvent("key", "charge");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
    shutDownAllNodes();
    int attemptCount = services.getAttempts().size();
    services.responder = _ -> null;
    cluster.getNodes().forEach(SimulatedNode::start);
    waitUntil("the call is sent again", () -> services.getAttempts().size() > attemptCount);

    services.responder = _ -> REFUSAL;
    restartAllNodes(Duration.ofSeconds(1));

    assertEmits("key", "unknown");
  }

  private void startWithOneValidResource() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(1));
    services.responder =
        attempt -> createResponse(attempt.request().equals("valid") ? 200 : 404, "refused");
    startCluster();
    processEvent("other", "valid");
  }

  private void assertRefusalsAfterOneSuccess(int keyCount) {
    startWithOneValidResource();

    List<String> keys = submitCharges(keyCount);
    runFor(Duration.ofSeconds(70));

    assertThat(keys)
        .flatMap(consumer::getEmits)
        .as("refusals of the missing resources")
        .hasSize(keyCount)
        .containsOnly("refused");
  }

  private List<String> submitCharges(int keyCount) {
    List<String> keys = createNames("key", keyCount);
    for (String key : keys) {
      var _ = submitEvent(key, "charge");
    }
    return keys;
  }

  private void redriveNextDeadLetter() {
    runFor(Duration.ofSeconds(90));
    var letter = awaitResult(client.getAdmin().listDeadLetters(1)).getFirst();
    awaitResult(
        client.getAdmin().redriveDeadLetter(letter.keyType(), "key", letter.invocationId()));
  }

  private void shutDownAllNodes() {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::startHandover);
    runFor(Duration.ofMillis(100));
    pollUntil(
        "all nodes have exited",
        () -> {
          nodes.stream().filter(SimulatedNode::isShutdownComplete).forEach(SimulatedNode::kill);
          return nodes.stream().noneMatch(SimulatedNode::isRunning);
        });
  }

  private void transferLeadership() {
    SimulatedNode leader = findLeader();
    leader.transferLeadership(0, findFollowers().getFirst());
    waitUntil(
        "another node leads",
        () -> cluster.findLeader(0).filter(node -> !node.equals(leader)).isPresent());
    runFor(Duration.ofMillis(500));
  }

  private List<String> handOverWaitingCalls() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxRatePerSecond(10);
    startCluster();
    List<String> keys = createNames("key", 20);
    for (String key : keys) {
      var _ = submitEvent(key, "charge");
    }
    waitUntil("a call is sent", () -> !services.getAttempts().isEmpty());
    findLeader().startHandover();
    runFor(Duration.ofMillis(500));
    return keys;
  }

  private static AttemptResult runRefusingFunction() {
    ServiceEndpoint.Local endpoint =
        new ServiceEndpoint.Local(
            (_, _) -> {
              throw new CallRefusedException(422, "refused");
            });
    return AttemptResult.runFunction(endpoint, "id", new byte[0]);
  }

  private static AttemptResult createResponse(int status, String body) {
    return AttemptResult.classifyHttpResponse(status, body.getBytes(UTF_8), 0);
  }
}
