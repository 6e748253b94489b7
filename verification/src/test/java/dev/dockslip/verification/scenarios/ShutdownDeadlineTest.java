package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shutdown waits for answered calls for as long as their results keep committing. */
class ShutdownDeadlineTest extends SimulatedScenario {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final List<String> KEYS = createNames("key", 300);
  private static final Duration SLOW_LINK_TIMEOUT = Duration.ofSeconds(10);

  private static final int SLOW_LINK_RESPONSE_BYTES = 300_000;

  /** The 18 MB of results need 180 s at 100 KB/s. */
  private static final Duration SLOW_REPLICATION_TIMEOUT = Duration.ofSeconds(400);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void responsesThatWaitForMemoryCommitBeforeTheExit(boolean stopsAllNodes) {
    startCallsWithLargeResponses();
    List<SimulatedNode> nodes = stopsAllNodes ? cluster.getNodes() : List.of(findLeader());

    Duration duration = shutDownWithSlowDisks(nodes);
    nodes.forEach(SimulatedNode::start);

    assertEmitsOfEach(KEYS, "answered");
    assertThat(services.getAttempts()).hasSameSizeAs(KEYS);
    assertThat(duration).isGreaterThan(TIMEOUT.plusSeconds(3));
  }

  @Test
  @ExpectedFailure(bugs = "AUDIT-F5", message = "exceeds the bound")
  void shutdownDuringABurstKeepsBothItsResultsAndItsDeadline() {
    startCallsWithLargeResponses();
    SimulatedNode leader = findLeader();

    Duration duration = shutDownWithSlowDisks(List.of(leader));
    leader.start();

    assertEmitsOfEach(KEYS, "answered");
    Duration maxDuration = TIMEOUT.plusSeconds(3).plusMillis(400); // Exits are polled.
    assertThat(duration)
        .withFailMessage("The shutdown took %s, which exceeds the bound %s", duration, maxDuration)
        .isLessThanOrEqualTo(maxDuration);
  }

  @Test
  void nodesThatCannotCommitDoNotWaitForEachOther() {
    partitionCount = 3;
    startCallsWithLargeResponses();
    cluster.getNodes().forEach(node -> node.stallDisk(TimeUnit.MINUTES.toNanos(1)));

    assertThat(shutDownNodes(cluster.getNodes(), () -> {})).isLessThan(TIMEOUT.plusSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void handoverWaitsForResultsThatAllArriveBeforeTheFirstCommit(int partitionCount) {
    this.partitionCount = partitionCount;
    startCallsOnSlowLinks();
    SimulatedNode leader = findLeader();

    Duration duration = shutDownNodes(List.of(leader), () -> {});

    restartAndAssertOneAttemptPerKey(leader);
    assertThat(duration).isLessThan(SLOW_LINK_TIMEOUT.plusSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void followersWaitForALeaderWhoseReportsAreQueuedBehindResults(int signalDelayMillis) {
    startCallsOnSlowLinks();
    runFor(Duration.ofMillis(signalDelayMillis));
    List<SimulatedNode> followers = findFollowers();
    SimulatedNode leader = findLeader();

    Duration duration = shutDownNodes(cluster.getNodes(), () -> {});
    followers.forEach(SimulatedNode::start);
    runFor(Duration.ofSeconds(10));

    restartAndAssertOneAttemptPerKey(leader);
    assertThat(duration).isLessThan(SLOW_LINK_TIMEOUT.plusSeconds(3));
  }

  @Test
  void followersWaitForALeaderWhoseFirstReportIsDelayed() {
    startCallsWithLargeResponses();
    String leaderHost = findLeader().getHost();
    List<SimulatedNode> followers = findFollowers();
    List<SimulatedNode> nodes = cluster.getNodes();

    // The reports arrive only after a server's first poll, at 100 ms.
    followers.forEach(node -> cluster.getNetwork().blockLink(leaderHost, node.getHost()));
    nodes.forEach(SimulatedNode::startHandover);
    runFor(Duration.ofMillis(100));
    nodes.stream().filter(SimulatedNode::isShutdownComplete).forEach(SimulatedNode::kill);
    runFor(Duration.ofMillis(10));
    followers.forEach(node -> cluster.getNetwork().unblockLink(leaderHost, node.getHost()));
    var _ = shutDownNodes(nodes, () -> {});
    nodes.forEach(SimulatedNode::start);

    assertEmitsOfEach(KEYS, "answered");
  }

  @Test
  void silentPeerDoesNotDelayTheExitUntilTheDeadline() {
    startCluster();
    List<SimulatedNode> followers = findFollowers();
    followers.getLast().losePower();

    assertThat(shutDownNodes(List.of(followers.getFirst()), () -> {}))
        .isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void laterShutdownsOfPeersDoNotExtendTheDeadline() {
    partitionCount = 3;
    paymentPolicy = ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(10));
    textPolicy = paymentPolicy;
    services.latency = Duration.ofSeconds(9);
    eventHandler = (context, event) -> context.emit(LOG, context.call("hold", PAYMENTS, event));
    startCluster();
    runFor(Duration.ofSeconds(30));
    SimulatedNode firstNode = cluster.getNodes().getFirst();

    // The first node's deadline is 13 s. The second shutdown starts after 7 s.
    for (SimulatedNode node : cluster.getNodes().subList(0, 2)) {
      for (String key : createNames(node.getHost(), 30)) {
        var _ = submitEvent(key, "event");
      }
      runFor(Duration.ofMillis(500));
      node.startHandover();
      runFor(Duration.ofMillis(6_500));
    }
    runFor(Duration.ofMillis(500));

    assertThat(firstNode.isShutdownComplete() || firstNode.hasShutdownTimedOut())
        .withFailMessage("The first node is running after its deadline of 13 s")
        .isTrue();
  }

  @Test
  void resultsCommitBeforeTheExitIfTheFirstCommitOutlastsTheServiceTimeout() {
    startCallsOnSlowLinks();
    cluster.getNetwork().limitBandwidth(1e5);
    SimulatedNode leader = findLeader();

    var _ = shutDownNodes(List.of(leader), () -> {}, SLOW_REPLICATION_TIMEOUT);

    restartAndAssertOneAttemptPerKey(leader);
  }

  @Test
  void shutdownSendsEachResponseOnce() {
    // Each result's run can then start before the next result arrives.
    services.latencyIncrement = Duration.ofMillis(2);
    startCallsOnSlowLinks();
    double bytesPerSecond = 1e6;
    cluster.getNetwork().limitBandwidth(bytesPerSecond);
    SimulatedNode leader = findLeader();

    Duration duration = shutDownNodes(List.of(leader), () -> {});

    restartAndAssertOneAttemptPerKey(leader);
    double transferSeconds =
        createSlowLinkKeys().size() * SLOW_LINK_RESPONSE_BYTES / bytesPerSecond;
    assertThat(duration.toMillis() / 1e3).isBetween(transferSeconds, 1.25 * transferSeconds);
  }

  /** No fix exists: the responses have more entropy than the links carry before the kill. */
  @Test
  @ExpectedFailure(bugs = "RECORD2-F10", message = "unknown")
  void answeredCallsSurviveAKillBeforeTheirResponsesHaveCrossedTheLink() {
    startCallsOnSlowLinks();
    cluster.getNetwork().limitBandwidth(6e4);
    SimulatedNode leader = findLeader();

    leader.startHandover();
    runFor(Duration.ofSeconds(20));
    leader.kill();
    cluster.getNetwork().limitBandwidth(Double.POSITIVE_INFINITY);

    assertEmitsOfEach(createSlowLinkKeys(), "answered");
  }

  @Test
  void followersWaitWhileTheFirstResultsAreStillArriving() {
    startCallsOnSlowLinks();
    cluster.getNetwork().limitBandwidth(1e5);
    List<SimulatedNode> followers = findFollowers();
    SimulatedNode leader = findLeader();

    var _ = shutDownNodes(cluster.getNodes(), () -> {}, SLOW_REPLICATION_TIMEOUT);
    followers.forEach(SimulatedNode::start);

    restartAndAssertOneAttemptPerKey(leader);
  }

  /** All responses fit into memory, and a node's results need about 8 s to replicate. */
  private void startCallsOnSlowLinks() {
    services.latency = Duration.ofMillis(500);
    byte[] randomBytes = new byte[SLOW_LINK_RESPONSE_BYTES / 4 * 3]; // Log entries are compressed.
    new SplittableRandom(1).nextBytes(randomBytes);
    startCalls(createSlowLinkKeys(), SLOW_LINK_TIMEOUT, Base64.getEncoder().encode(randomBytes));
    cluster.getNetwork().limitBandwidth(3e6);
  }

  private List<String> createSlowLinkKeys() {
    return createNames("key", 80 * Math.min(partitionCount, 3));
  }

  private void restartAndAssertOneAttemptPerKey(SimulatedNode node) {
    cluster.getNetwork().limitBandwidth(Double.POSITIVE_INFINITY);
    node.start();
    assertEmitsOfEach(createSlowLinkKeys(), "answered");
    assertThat(services.getAttempts()).hasSameSizeAs(createSlowLinkKeys());
  }

  private void startCallsWithLargeResponses() {
    nodeSettings = nodeSettings.withMaxBufferBytes(16 << 20);
    services.reservesMemory = true;
    services.latency = Duration.ofMillis(1_900);
    startCalls(KEYS, TIMEOUT, new byte[300_000]);
  }

  private void startCalls(List<String> keys, Duration timeout, byte[] responseBody) {
    paymentPolicy = ServicePolicy.DEFAULT.withTimeout(timeout).withAtMostOnceDelivery();
    textPolicy = ServicePolicy.DEFAULT.withTimeout(timeout);
    services.responder = _ -> new AttemptResult.Definite(0, responseBody);
    eventHandler = (_, _) -> {};
    startCluster();
    // With credit for all keys, the calls start together, and no record precedes a result.
    processEvents(keys, "event");
    eventHandler =
        (context, event) -> {
          try {
            context.call("hold", PAYMENTS, event);
            context.emit(LOG, "answered");
          } catch (CallOutcomeUnknownException _) {
            context.emit(LOG, "unknown");
          }
        };
    for (String key : keys) {
      var _ = submitEvent(key, "event");
    }
    waitUntil("all calls are sent", () -> services.getAttempts().size() == keys.size());
  }

  private Duration shutDownWithSlowDisks(List<SimulatedNode> nodes) {
    return shutDownNodes(
        nodes,
        () ->
            cluster.getNodes().forEach(node -> node.stallDisk(TimeUnit.MILLISECONDS.toNanos(399))));
  }

  private Duration shutDownNodes(List<SimulatedNode> nodes, Runnable periodicFault) {
    return shutDownNodes(nodes, periodicFault, Duration.ofMinutes(2));
  }

  /** Stops each node when a server would exit, and runs {@code periodicFault} every 400 ms. */
  private Duration shutDownNodes(
      List<SimulatedNode> nodes, Runnable periodicFault, Duration timeout) {
    Instant startTime = getTrueTime();
    nodes.forEach(SimulatedNode::startHandover);
    while (nodes.stream().anyMatch(SimulatedNode::isRunning)) {
      assertThat(getTrueTime()).isBefore(startTime.plus(timeout));
      periodicFault.run();
      runFor(Duration.ofMillis(400));
      nodes.stream()
          .filter(node -> node.isShutdownComplete() || node.hasShutdownTimedOut())
          .forEach(SimulatedNode::kill);
    }
    return Duration.between(startTime, getTrueTime());
  }
}
