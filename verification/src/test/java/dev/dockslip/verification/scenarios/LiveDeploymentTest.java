package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.client.DeploymentAdmin;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.replay.Aspect;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.Response.ApplicationStatus;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Running nodes change their application. Every version's calls differ from the others'. */
class LiveDeploymentTest extends SimulatedScenario {
  private static final List<String> KEYS = createNames("key-", 12);
  private static final KeyType<String> ADDED_TYPE = new KeyType<>("added", Codec.utf8());
  private static final URI SERVICE_URI = URI.create("http://127.0.0.1/simulated");

  private Deployment deployment = Deployment.NONE;
  private ServicePolicy policy = ServicePolicy.DEFAULT;
  private final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

  @Test
  void deploymentsUnderLoadRepeatNoAtMostOnceCallAndLeaveNoneUnknown() {
    policy = policy.withAtMostOnceDelivery();
    services.latency = Duration.ofMillis(150);
    startWithFirstVersion();

    for (String version : List.of("v2", "v3", "v4")) {
      stageVersion(version);
      submitToAllKeys();
      activateCandidate();
      submitToAllKeys();
      commitDeployment(deployment.rollBack());
      submitToAllKeys();
      awaitSettled();
    }

    assertEachEventRanOnce();
    assertThat(services.getAttempts()).hasSameSizeAs(outcomes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 20, 100, 160})
  void powerLossDuringASwitchPausesNoKey(int delayMillis) {
    services.latency = Duration.ofMillis(150);
    startWithFirstVersion();
    stageVersion("v2");
    submitToAllKeys();
    activateCandidate();
    submitToAllKeys();
    runFor(Duration.ofMillis(delayMillis));

    failOver();
    submitToAllKeys();

    assertEachEventRanOnce();
    assertThat(awaitSettled()).extracting(ApplicationStatus::runningVersion).containsOnly("v2");
  }

  /** Both restart the leader, and share its wait for the calls. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 6})
  void deploymentDuringASplitRepeatsNoAtMostOnceCall(int roundCount) {
    policy = policy.withAtMostOnceDelivery();
    services.latency = Duration.ofMillis(150);
    startWithFirstVersion();
    stageVersion("v2");
    submitToAllKeys();
    var split = client.getClusterAdmin().splitPartition(0, Duration.ofMinutes(1));
    for (int round = 0; round < 10; round++) {
      submitToAllKeys();
      if (round == roundCount) {
        activateCandidate();
      }
    }
    awaitResult(split);

    assertEachEventRanOnce();
    assertThat(services.getAttempts()).hasSameSizeAs(outcomes);
    assertThat(awaitSettled()).extracting(ApplicationStatus::runningVersion).containsOnly("v2");
  }

  @Test
  void lostNodeDoesNotActivateItsDeploymentInARecoveredCluster() {
    startWithFirstVersion();
    List<SimulatedNode> nodes = cluster.getNodes();
    NodeStorage copy = nodes.getLast().getStorage().copyFiles();
    stageVersion("v2");
    activateCandidate();
    awaitSettled();
    nodes.forEach(SimulatedNode::losePower);
    nodes.getLast().replaceStorage(copy);
    nodes.getLast().start();
    runFor(Duration.ofSeconds(10));
    recoverCluster(1, 2);

    nodes.getFirst().start();
    runFor(Duration.ofSeconds(10));

    assertThat(cluster.findNewestPlacement().deployment()).isEqualTo(Deployment.NONE);
  }

  @Test
  void forcedRecoveryKeepsTheDeployment() {
    startWithFirstVersion();
    stageVersion("v2");
    activateCandidate();
    awaitSettled();
    cluster.getNodes().subList(1, 3).forEach(SimulatedNode::destroy);

    recoverCluster(2, 3);

    assertThat(awaitSettled()).extracting(ApplicationStatus::runningVersion).containsOnly("v2");
  }

  @Test
  void openCallFinishesOnItsVersionAfterARollbackAndARestart() {
    startWithFirstVersion();
    stageVersion("v2");
    activateCandidate();
    awaitSettled();
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    var outcome = submitEvent("key", "call");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    commitDeployment(deployment.rollBack());
    restartAllNodes(Duration.ofSeconds(1));
    services.responder = RecordingServices::answerWithIndex;
    awaitResult(outcome);
    processEvent("key", "call");

    assertEmits("key", "1 v2", "2 v1");
    assertThat(services.getCallIds()).hasSize(2);
  }

  @Test
  void nodeThatMissedDeploymentsFetchesThemBeforeItLeads() {
    startWithFirstVersion();
    SimulatedNode absent = findLeader();
    absent.losePower();
    for (String version : List.of("v2", "v3")) {
      stageVersion(version);
      activateCandidate();
    }
    commitDeployment(deployment.retireVersions(List.of("v1")));
    awaitSettled();

    absent.start();
    for (int round = 0; round < 30; round++) {
      processEvent("key", "event");
      runFor(Duration.ofMillis(300));
    }

    assertThat(findLeader()).isEqualTo(absent);
    assertThat(consumer.getEmits("key")).hasSize(30).allMatch(emit -> emit.endsWith("v3"));
    assertThat(cluster.getNodes())
        .allSatisfy(
            node ->
                assertThat(node.getApplicationStore().getStoredVersions())
                    .containsOnly("v2", "v3"));
  }

  @Test
  void nodeThatCannotLoadTheActiveVersionLeadsNothingUntilItCan() {
    startWithFirstVersion();
    SimulatedNode broken = findLeader();
    broken
        .getApplicationStore()
        .setLoader(
            _ -> {
              throw new IllegalStateException("property 'url' is missing");
            });
    stageVersion("v2");
    assertThatThrownBy(
            () ->
                awaitResult(
                    getAdmin().checkVersion(broken.getId(), "v2", 1, Duration.ofSeconds(1))))
        .hasMessageContaining("property 'url' is missing");

    activateCandidate();
    runFor(Duration.ofSeconds(15));
    processEvents(KEYS, "event");

    assertEmitsOfEach(KEYS, "1 v2");
    assertThat(broken.isReady()).isFalse();
    broken.getApplicationStore().setLoader(this::createVersion);
    waitUntil(
        "the node leads again", () -> cluster.findLeader(0).filter(broken::equals).isPresent());
  }

  @Test
  void candidateThatFailsOnTheFirstNodeIsLoadedOnceAndReachesNoOther() {
    startWithFirstVersion();
    List<Integer> loadingNodeIds = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getApplicationStore()
          .setLoader(
              version -> {
                loadingNodeIds.add(node.getId());
                throw new IllegalStateException("the heap is exhausted");
              });
    }

    int nodeId = uploadCandidate("v2");
    runFor(Duration.ofSeconds(30));

    assertThat(loadingNodeIds).containsExactly(nodeId);
  }

  @Test
  void checkReportsAnExceptionBeforeAJournaledCallAsAFailure() {
    startWithFirstVersion();
    processEvent("key", "call");
    Response.ReplayPage page =
        awaitResult(client.getJournalReader().readReplayPage("item", "key", new byte[0], 10));
    Application failing =
        Application.builder()
            .addKeyType(
                ITEMS,
                (_, event) -> {
                  throw new IllegalStateException(event);
                })
            .build();

    KeyReplay.Comparison comparison =
        KeyReplay.compareVersions(
            new KeyReplay.Journal(
                client.getPlacement().clusterId(),
                page.firstInvocationTime(),
                new Response.KeyName("item", "key"),
                page.records()),
            createVersion("v1"),
            failing);

    assertThat(comparison.differences())
        .singleElement()
        .satisfies(difference -> assertThat(difference.aspect()).isEqualTo(Aspect.OUTCOME))
        .satisfies(difference -> assertThat(difference.replayed()).startsWith("failed"));
  }

  @Test
  void addedKeyTypeGetsMessagesAndEventsOfConnectedClients() {
    services.latency = Duration.ofSeconds(2);
    startWithFirstVersion();
    stageVersion("v2");
    var slowCall = submitEvent(KEYS.getFirst(), "call");
    runFor(Duration.ofMillis(100));
    activateCandidate();
    runFor(Duration.ofMillis(300));

    // One partition still waits for its call, while the others already send to the added type.
    KEYS.forEach(key -> outcomes.add(submitEvent(key, "send")));
    awaitResult(slowCall);
    awaitSettled();
    awaitResult(producer.trySubmit(Submission.of(ADDED_TYPE, "direct", "event")).orElseThrow());

    assertThat(consumer.getEmits(KEYS.getFirst())).allMatch(emit -> emit.endsWith("v1"));
    assertEmits("direct", "added");
    long senderCount = KEYS.stream().filter(key -> consumer.getEmits(key).contains("1 v2")).count();
    assertThat(senderCount).isPositive();
    assertThat(consumer.getEmits(KEYS.getFirst() + "-inbox")).hasSize((int) senderCount);
  }

  @Test
  void newLimitsApplyAndAConcurrentCommandIsRefused() {
    startWithFirstVersion();
    policy = policy.withMaxConcurrency(1).withMaxRatePerSecond(2);
    Deployment stale = deployment.withCandidate("v9");
    stageVersion("v2");
    assertThatThrownBy(() -> commitDeployment(stale)).hasMessageContaining("another command");
    activateCandidate();
    awaitSettled();

    KEYS.forEach(key -> outcomes.add(submitEvent(key, "shared")));
    runFor(Duration.ofSeconds(2));

    assertThat(services.getAttempts()).hasSizeBetween(1, 4);
    awaitProcessed(outcomes);
  }

  private Application createVersion(String version) {
    Service<String, String> own = new Service<>("service-" + version, Codec.utf8(), Codec.utf8());
    Application.Builder builder =
        Application.builder()
            .addKeyType(ITEMS, (context, event) -> handleEvent(context, event, version, own))
            .addOutput(LOG, SUBSCRIPTION)
            .addService(own, SERVICE_URI, policy)
            .addService(PAYMENTS, SERVICE_URI, policy);
    if (!version.equals("v1")) {
      builder.addKeyType(ADDED_TYPE, (context, _) -> context.emit(LOG, "added"));
    }
    return builder.build().withVersion(version);
  }

  private static void handleEvent(
      Context context, String event, String version, Service<String, String> own) {
    int count = context.state(COUNT).orElse(0) + 1;
    if (event.equals("call") || event.equals("shared")) {
      context.call(
          "call-" + version, event.equals("call") ? own : PAYMENTS, context.key() + " " + count);
    } else if (event.equals("send") && !version.equals("v1")) {
      context.send(ADDED_TYPE, KEYS.getFirst() + "-inbox", event);
    }
    context.state(COUNT).set(count);
    context.emit(LOG, count + " " + version);
  }

  private void startWithFirstVersion() {
    partitionCount = 3;
    startCluster();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setApplication(createVersion("v1"));
      node.getApplicationStore().setLoader(this::createVersion);
    }
    restartAllNodes(Duration.ofSeconds(1));
    runFor(Duration.ofSeconds(10));
  }

  private int uploadCandidate(String version) {
    commitDeployment(deployment.withCandidate(version));
    runFor(Duration.ofMillis(100));
    int nodeId =
        findFollowers().stream().filter(SimulatedNode::isRunning).findFirst().orElseThrow().getId();
    awaitResult(
        getAdmin()
            .uploadChunk(
                nodeId,
                new BundleMessage.Chunk(version, 0, 1, new byte[1]),
                Duration.ofSeconds(1)));
    return nodeId;
  }

  private void stageVersion(String version) {
    var _ = uploadCandidate(version);
    pollUntil(
        "the nodes have " + version,
        () ->
            readStatuses().stream()
                .allMatch(
                    status ->
                        status.loadedVersions().contains(version)
                            || status.failedVersions().contains(version)));
  }

  private void activateCandidate() {
    String running = deployment.activeVersion().isEmpty() ? "v1" : deployment.activeVersion();
    commitDeployment(deployment.activateCandidate(running, List.of()));
  }

  private void commitDeployment(Deployment next) {
    awaitResult(getAdmin().setDeployment(next));
    deployment = next;
  }

  private Collection<ApplicationStatus> awaitSettled() {
    pollUntil(
        "the leaders have switched",
        () ->
            readStatuses().stream()
                .allMatch(status -> status.deployment().equals(deployment) && status.isSettled()));
    return readStatuses();
  }

  private void submitToAllKeys() {
    KEYS.forEach(key -> outcomes.add(submitEvent(key, "call")));
    runFor(Duration.ofMillis(60));
  }

  private void assertEachEventRanOnce() {
    awaitProcessed(outcomes);
    waitUntil("every emit has arrived", () -> consumer.getEmitCount() >= outcomes.size());
    runFor(Duration.ofSeconds(2));
    List<String> counts =
        IntStream.rangeClosed(1, outcomes.size() / KEYS.size())
            .mapToObj(Integer::toString)
            .toList();
    for (String key : KEYS) {
      assertThat(consumer.getEmits(key)).map(emit -> emit.split(" ", 2)[0]).isEqualTo(counts);
    }
    assertThat(services.getCallIds()).hasSameSizeAs(outcomes);
    assertThat(services.getRequests()).hasSameSizeAs(outcomes);
  }

  private Collection<ApplicationStatus> readStatuses() {
    return awaitResult(getAdmin().getStatuses()).values();
  }

  private DeploymentAdmin getAdmin() {
    return client.getClusterAdmin().getDeploymentAdmin();
  }
}
