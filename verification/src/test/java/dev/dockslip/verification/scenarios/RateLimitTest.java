package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.scenarios.RecordingServices.Attempt;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service's rate limit holds for the whole cluster, in every window of one second. */
class RateLimitTest extends SimulatedScenario {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private int ratePerSecond = 200;

  RateLimitTest() {
    foundingNodeCount = 5;
    partitionCount = 10;
    startsConsumer = false;
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
  }

  @AfterEach
  void assertLimitHeld() {
    List<Attempt> attempts = services.getAttempts();
    assertThat(attempts).hasSizeGreaterThan(ratePerSecond);
    for (int index = ratePerSecond; index < attempts.size(); index++) {
      assertThat(attempts.get(index).nanos() - attempts.get(index - ratePerSecond).nanos())
          .isGreaterThanOrEqualTo(SECOND_NANOS);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200})
  void onePartitionCanUseMostOfTheLimit(int rate) {
    ratePerSecond = rate;
    startLimitedCluster();
    SimulatedNode issuer = findIssuer();
    String key =
        createNames("key", 100).stream()
            .filter(name -> !findLeaderOf(name).equals(issuer))
            .findFirst()
            .orElseThrow();
    processEvents(Collections.nCopies(12 * rate, key), "live");

    assertMostOfTheLimitIsUsed(10);
  }

  @Test
  void nodeThatIsDistantFromTheIssuerSendsCalls() {
    startLimitedCluster();
    processEvents(createNames("near", 2 * ratePerSecond), "near");
    runFor(Duration.ofSeconds(5));
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.getNetwork().setDelay(node.getHost(), Duration.ofMillis(80));
    }
    runFor(Duration.ofSeconds(5));
    String key =
        createNames("key", 100).stream()
            .filter(name -> !findLeaderOf(name).equals(findIssuer()))
            .findFirst()
            .orElseThrow();

    processEvent(key, "distant");
    runFor(Duration.ofSeconds(10));

    assertThat(services.getAttempts().stream().filter(each -> each.request().equals("distant")))
        .as("attempts of the distant node")
        .hasSize(1);
  }

  @Test
  void limitHoldsWhileTheRoundTripAndTheIssuerChange() {
    startLimitedCluster();
    processEvents(createNames("key", 8_000), "live");
    Placement.Partition partition = cluster.getPlacement().findPartition(TEXTS.name());

    for (int round = 0; round < 5; round++) {
      for (SimulatedNode node : cluster.getNodes()) {
        cluster.getNetwork().setDelay(node.getHost(), Duration.ofMillis(round % 2 * 40L));
      }
      assertThat(runAndListAttempts(6).size()).isGreaterThan(ratePerSecond * 6 / 2);
      findIssuer()
          .transferLeadership(
              partition.id(), cluster.getNodes().get(partition.replicas().get(round % 3) - 1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 200})
  void callsContinueWhileTheIssuingPartitionHasNoMajority(int rate) {
    ratePerSecond = rate;
    startLimitedCluster();
    processEvents(createNames("key", 40 * rate), "live");
    waitUntilFormatVersion5();
    Placement.Partition partition = cluster.getPlacement().findPartition(TEXTS.name());
    List<SimulatedNode> lostNodes =
        partition.replicas().stream().limit(2).map(id -> cluster.getNodes().get(id - 1)).toList();

    lostNodes.forEach(SimulatedNode::losePower);
    runFor(Duration.ofSeconds(10));

    assertThat(cluster.findLeader(partition.id())).isEmpty();
    assertThat(runAndListAttempts(5).size()).isGreaterThan(rate * 5 / 3);
    lostNodes.forEach(SimulatedNode::start);
    waitUntilReady();
    runFor(Duration.ofSeconds(3));
    assertMostOfTheLimitIsUsed(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 200})
  void bothSidesOfANetworkPartitionShareTheLimit(int rate) {
    ratePerSecond = rate;
    startLimitedCluster();
    processEvents(createNames("key", 60 * rate), "live");
    waitUntilFormatVersion5();
    List<SimulatedNode> minority =
        cluster.getPlacement().findPartition(TEXTS.name()).replicas().stream()
            .limit(2)
            .map(id -> cluster.getNodes().get(id - 1))
            .toList();

    for (int round = 0; round < 2; round++) {
      updateLinksOf(minority, cluster.getNetwork()::blockLink);
      runFor(Duration.ofSeconds(10));
      assertThat(runAndListAttempts(3).size()).isGreaterThan(rate * 3 * 70 / 100);
      updateLinksOf(minority, cluster.getNetwork()::unblockLink);
      runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void nodesShareALimitBelowTheirCount() {
    ratePerSecond = 3;
    startLimitedCluster();
    processEvents(createNames("key", 300), "live");

    assertMostOfTheLimitIsUsed(10);
    assertThat(services.getAttempts().stream().map(Attempt::processId).distinct()).hasSize(5);
  }

  @Test
  void limitHoldsThroughTheLossPauseAndHandoverOfTheIssuer() {
    startLimitedCluster();
    processEvents(createNames("key", 6_000), "live");

    SimulatedNode lost = findIssuer();
    lost.losePower();
    runFor(Duration.ofSeconds(2));
    assertMostOfTheLimitIsUsed(2);
    lost.start();
    waitUntilReady();

    SimulatedNode paused = findIssuer();
    paused.pause();
    runFor(Duration.ofSeconds(3));
    paused.resume();
    runFor(Duration.ofSeconds(1));
    assertMostOfTheLimitIsUsed(2);

    Placement.Partition partition = cluster.getPlacement().findPartition(TEXTS.name());
    for (int round = 0; round < 12; round++) {
      findIssuer()
          .transferLeadership(
              partition.id(), cluster.getNodes().get(partition.replicas().get(round % 3) - 1));
      runFor(Duration.ofMillis(300));
    }
    runFor(Duration.ofSeconds(1));
    assertMostOfTheLimitIsUsed(2);
  }

  @Test
  void isolatedIssuerStopsBeforeItsSuccessorStarts() {
    startLimitedCluster();
    processEvents(createNames("key", 3_000), "live");

    String isolatedHost = findIssuer().getHost();
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.getNetwork().blockLink(isolatedHost, node.getHost());
      cluster.getNetwork().blockLink(node.getHost(), isolatedHost);
    }
    runFor(Duration.ofSeconds(2));

    assertMostOfTheLimitIsUsed(3);
  }

  @Test
  void limitHoldsWhileTheIssuerIsDrainedIntoNewNodes() {
    joiningNodeCount = 2;
    startLimitedCluster();
    processEvents(createNames("key", 8_000), "live");
    int drainedId = findIssuer().getId();

    awaitResult(client.getClusterAdmin().setMemberState(drainedId, Placement.MemberState.DRAINING));

    assertMostOfTheLimitIsUsed(30);
    assertThat(cluster.findNewestPlacement().partitions())
        .noneMatch(partition -> partition.replicas().contains(drainedId));
  }

  @Test
  void liveCallsPassTheTimerBacklogOfOtherNodes() {
    eventHandler = (context, _) -> context.timers().set("check-in", Duration.ofSeconds(5));
    timerHandler = (context, _) -> context.call("text", TEXTS, "overdue");
    startLimitedCluster();
    processEvents(createNames("overdue", 3_000), "arm");
    eventHandler = (context, event) -> context.call("text", TEXTS, event);
    restartAllNodes(Duration.ofSeconds(15));
    waitUntil("the backlog drains", () -> services.getAttempts().size() > 100);

    for (String key : createNames("live", 20)) {
      Instant startTime = getTrueTime();
      processEvent(key, "live");
      assertThat(Duration.between(startTime, getTrueTime())).isLessThan(Duration.ofMillis(100));
    }
    List<String> keys = createNames("busy", 3_000);
    SimulatedNode liveNode = findLeaderOf("busy0");
    for (String key : keys) {
      if (findLeaderOf(key).equals(liveNode)) {
        var _ = submitEvent(key, "live");
      }
    }
    runFor(Duration.ofMillis(200));

    List<Attempt> attempts = assertMostOfTheLimitIsUsed(2);
    assertThat(attempts)
        .filteredOn(attempt -> attempt.request().equals("live"))
        .hasSizeBetween(attempts.size() * 70 / 100, attempts.size() * 80 / 100);
  }

  /** Applies {@code update} to each link between {@code side} and the other nodes. */
  private void updateLinksOf(List<SimulatedNode> side, BiConsumer<String, String> update) {
    for (SimulatedNode inside : side) {
      for (SimulatedNode outside : cluster.getNodes()) {
        if (!side.contains(outside)) {
          update.accept(inside.getHost(), outside.getHost());
          update.accept(outside.getHost(), inside.getHost());
        }
      }
    }
  }

  private void waitUntilFormatVersion5() {
    waitUntil(
        "all nodes use format 5",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> node.findPlacement().orElseThrow().formatVersion() >= 5));
  }

  private void startLimitedCluster() {
    textPolicy = ServicePolicy.DEFAULT.withMaxRatePerSecond(ratePerSecond);
    startCluster();
  }

  private List<Attempt> runAndListAttempts(int seconds) {
    int firstIndex = services.getAttempts().size();
    runFor(Duration.ofSeconds(seconds));
    return List.copyOf(services.getAttempts().subList(firstIndex, services.getAttempts().size()));
  }

  /** Runs for {@code seconds}, and returns the attempts of that time. */
  private List<Attempt> assertMostOfTheLimitIsUsed(int seconds) {
    List<Attempt> attempts = runAndListAttempts(seconds);
    assertThat(attempts.size()).isGreaterThanOrEqualTo(ratePerSecond * seconds * 85 / 100);
    return attempts;
  }

  private SimulatedNode findIssuer() {
    return findLeaderOf(TEXTS.name());
  }

  private SimulatedNode findLeaderOf(String key) {
    int partition = cluster.getPlacement().findPartition(key).id();
    waitUntil(
        "partition " + partition + " has a leader",
        () -> cluster.findLeader(partition).isPresent());
    return cluster.findLeader(partition).orElseThrow();
  }
}
