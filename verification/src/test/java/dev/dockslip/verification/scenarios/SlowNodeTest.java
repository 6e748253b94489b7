package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Submission;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.replication.CpuSample;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.verification.simulation.LeaseMonitor;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A node that is much slower than its peers leads nothing. */
class SlowNodeTest extends LoadScenario {
  private static final Duration MAX_HANDOVER_DURATION = Duration.ofSeconds(5);
  private static final Duration LATENCY_GOAL = Duration.ofMillis(100);
  private static final int EVENTS_PER_SECOND = 90;
  private static final int EVENT_BYTES = 1000;

  /** Under half of what a leader sends to each follower. */
  private static final int NARROW_BYTES_PER_SECOND = 12_000;

  enum Fault {
    SLOW_DISK,
    CPU_QUOTA,
    NARROW_OUTBOUND_LINKS,
    NARROW_INBOUND_LINKS
  }

  private boolean isFaultActive;

  SlowNodeTest() {
    partitionCount = 3;
  }

  @ParameterizedTest
  @EnumSource
  void slowNodeStopsSettingTheTailAndLeadsAgainAfterTheFault(Fault fault) {
    Load load = startLoad();
    LeaseMonitor leases = new LeaseMonitor(cluster);
    SimulatedNode node = findLeader();

    setFault(fault, node, true);
    runFor(MAX_HANDOVER_DURATION);
    assertThat(countLedPartitions(node)).isZero();
    List<Long> terms = listTerms();
    load.maxLatency = Duration.ZERO;
    runFor(Duration.ofSeconds(6));

    assertThat(load.maxLatency).isLessThan(LATENCY_GOAL);
    assertThat(listTerms()).isEqualTo(terms);
    setFault(fault, node, false);
    waitUntil("the node leads again", () -> countLedPartitions(node) == 1);
    assertThat(leases.findViolation()).isNull();
  }

  @Test
  void slowSyncsOfAllNodesDoNotCountAgainstOneThatIsIdleAfterwards() {
    foundingNodeCount = 4;
    partitionCount = 4;
    Load load = startLoad();
    List<Long> terms = listTerms();
    cluster.getNodes().forEach(node -> setFault(Fault.SLOW_DISK, node, true));
    runFor(Duration.ofSeconds(3));
    load.eventsPerSecond = 0;
    waitUntil("the load has ended", () -> load.getPendingCount() == 0);
    cluster.getNodes().forEach(node -> setFault(Fault.SLOW_DISK, node, false));

    // One of the nodes has no replica of this key, and so gets no further sample.
    new Load("one-key", () -> Submission.of(ITEMS, "key", "event")).eventsPerSecond =
        EVENTS_PER_SECOND;
    runFor(MAX_HANDOVER_DURATION);

    assertThat(listTerms()).isEqualTo(terms);
  }

  @ParameterizedTest
  @EnumSource
  void faultOfAllNodesMovesNothing(Fault fault) {
    startLoad();
    List<Long> terms = listTerms();

    cluster.getNodes().forEach(node -> setFault(fault, node, true));
    runFor(MAX_HANDOVER_DURATION);

    assertThat(listTerms()).isEqualTo(terms);
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW_DISK", "CPU_QUOTA"})
  void holdEndsOnceThePeersAreAsSlow(Fault fault) {
    startLoad();
    SimulatedNode node = findLeader();
    setFault(fault, node, true);
    waitUntil("the node has handed over", () -> countLedPartitions(node) == 0);

    cluster.getNodes().stream()
        .filter(peer -> !peer.equals(node))
        .forEach(peer -> setFault(fault, peer, true));

    assertThat(node.isHeldAsSlow()).isTrue();
    waitUntil("the hold has ended", () -> !node.isHeldAsSlow());
  }

  @Test
  void briefRecurringDelaysDoNotRestartTheHold() {
    startLoad();
    SimulatedNode node = findLeader();
    setFault(Fault.SLOW_DISK, node, true);
    waitUntil("the node has handed over", () -> countLedPartitions(node) == 0);

    for (int period = 0; period < 2; period++) {
      setFault(Fault.SLOW_DISK, node, true);
      runFor(Duration.ofSeconds(2));
      setFault(Fault.SLOW_DISK, node, false);
      assertThat(node.isHeldAsSlow()).isTrue();
      runFor(Duration.ofSeconds(8));
    }

    assertThat(node.isHeldAsSlow()).isFalse();
  }

  @Test
  void singleLongStallOfTheDiskDoesNotKeepANodeFromLeading() {
    startLoad();
    SimulatedNode node = findLeader();

    node.stallDisk(TimeUnit.SECONDS.toNanos(2));
    runFor(Duration.ofSeconds(8));

    assertThat(countLedPartitions(node)).isOne();
  }

  @Test
  void partitionsOfANodeWithAStalledDiskAreDividedEvenly() {
    partitionCount = 12;
    startLoad();

    findLeader().stallDisk(TimeUnit.SECONDS.toNanos(3));
    runFor(Duration.ofSeconds(2));

    assertThat(cluster.getNodes())
        .extracting(this::countLedPartitions)
        .containsExactlyInAnyOrder(0L, 6L, 6L);
  }

  @Test
  void slowNodeGetsNoPartitionBackWhileTheOtherFollowerIsNoSuccessor() {
    startLoad();
    SimulatedNode node = findLeader();
    setFault(Fault.NARROW_OUTBOUND_LINKS, node, true);
    runFor(MAX_HANDOVER_DURATION);
    setFault(Fault.NARROW_OUTBOUND_LINKS, node, false);
    SimulatedNode otherFollower =
        findFollowers().stream().filter(follower -> !follower.equals(node)).findAny().orElseThrow();

    otherFollower.setDiskSpaceLow(true);

    for (int step = 0; step < 500; step++) {
      runFor(Duration.ofMillis(10));
      assertThat(node.getLeadingTerm(0)).isZero();
    }
  }

  @Test
  void twoSlowNodesDoNotPassAPartitionBackAndForth() {
    foundingNodeCount = 4;
    partitionCount = 4;
    startLoad();
    // These two replicate every partition, so each has two further peers that are not slow.
    List<SimulatedNode> slowNodes = cluster.getNodes().subList(1, 3);
    for (SimulatedNode node : slowNodes) {
      setFault(Fault.SLOW_DISK, node, true);
      waitUntil("the node is held as slow", node::isHeldAsSlow);
      setFault(Fault.SLOW_DISK, node, false);
      runFor(Duration.ofSeconds(1));
    }

    cluster.getNodes().getFirst().setDiskSpaceLow(true);
    runFor(Duration.ofSeconds(2));
    List<Long> terms = listTerms();
    runFor(Duration.ofSeconds(2));

    assertThat(slowNodes).allMatch(SimulatedNode::isHeldAsSlow);
    assertThat(slowNodes).anyMatch(node -> countLedPartitions(node) > 0);
    assertThat(listTerms()).isEqualTo(terms);
  }

  @Test
  void nodeThatIsSlowOnlyWhileItLeadsReturnsLessAndLessOften() {
    startLoad();
    SimulatedNode node = findLeader();
    setFault(Fault.NARROW_OUTBOUND_LINKS, node, true);
    waitUntil("the node has handed over", () -> countLedPartitions(node) == 0);
    waitUntil("the node leads again", () -> countLedPartitions(node) > 0);
    waitUntil("the node has handed over again", () -> countLedPartitions(node) == 0);
    runFor(MAX_HANDOVER_DURATION);
    List<Long> terms = listTerms();

    runFor(Duration.ofSeconds(30));

    assertThat(listTerms()).isEqualTo(terms);
  }

  @Test
  void slowNodeLeadsAgainIfItsPeersCannotCarryItsLoad() {
    startLoad();
    SimulatedNode node = findLeader();
    setFault(Fault.CPU_QUOTA, node, true);
    waitUntil("the node has handed over", () -> countLedPartitions(node) == 0);

    cluster.getNodes().stream()
        .filter(peer -> !peer.equals(node))
        .forEach(peer -> peer.setWorkerCosts(createCosts(/* capacityPerSecond= */ 25)));

    waitUntil("the node leads again", () -> countLedPartitions(node) > 0);
  }

  @ParameterizedTest
  @CsvSource({"15, 0, 4", "60, 0, 1", "60, 50, 0"})
  void saturatedNodeShedsToPeersWithIdleCpusAndKeepsOnePartitionUnlessItsTimeIsStolen(
      int peerIdlePercent, int stolenPercent, int expectedCount) {
    partitionCount = 12;
    startLoad();
    SimulatedNode node = findLeader();
    cluster
        .getNodes()
        .forEach(
            each ->
                each.repeatCpuSample(
                    each.equals(node)
                        ? new CpuSample(0, stolenPercent)
                        : new CpuSample(peerIdlePercent, 0)));

    node.setWorkerCosts(createCosts(/* capacityPerSecond= */ 5));
    runFor(MAX_HANDOVER_DURATION);

    assertThat(countLedPartitions(node)).isEqualTo(expectedCount);
    node.setWorkerCosts(new SimulatedWorkerScheduler.Costs(0, 0));
    node.repeatCpuSample(new CpuSample(0, 0));
    waitUntil("the node has all its partitions", () -> countLedPartitions(node) == 4);
  }

  @Test
  void starvedNodeShedsToItsIdlePeerWhileTheThirdNodeIsDown() {
    partitionCount = 12;
    startLoad();
    SimulatedNode node = findLeader();
    SimulatedNode idlePeer = findFollowers().getFirst();
    findFollowers().getLast().losePower();
    runFor(MAX_HANDOVER_DURATION);
    long initialCount = countLedPartitions(node);

    idlePeer.repeatCpuSample(new CpuSample(60, 0));
    node.repeatCpuSample(new CpuSample(0, 50));
    node.setWorkerCosts(createCosts(/* capacityPerSecond= */ 5));
    runFor(MAX_HANDOVER_DURATION.multipliedBy(3));

    assertThat(countLedPartitions(node))
        .as("partitions of the starved node")
        .isLessThan(initialCount)
        .isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW_DISK", "CPU_QUOTA"})
  void slowNodeHandsOverWhileTheThirdNodeIsDown(Fault fault) {
    startLoad();
    SimulatedNode node = findLeader();
    SimulatedNode peer = findFollowers().getFirst();
    findFollowers().getLast().losePower();
    runFor(MAX_HANDOVER_DURATION);
    // The peer's commits need the slow node, so only its idle time shows its capacity.
    peer.repeatCpuSample(new CpuSample(60, 0));

    setFault(fault, node, true);
    runFor(MAX_HANDOVER_DURATION);

    // The terms may change: a paused node's simulated connection can be silent for several periods.
    for (int second = 0; second < 20; second++) {
      assertThat(countLedPartitions(node)).isZero();
      runFor(Duration.ofSeconds(1));
    }
    assertThat(node.isHeldAsSlow()).isTrue();
  }

  @Test
  void twoThrottledNodesHandOverToTheThird() {
    startLoad();
    SimulatedNode healthy = findLeader();
    cluster.getNodes().forEach(each -> each.repeatCpuSample(new CpuSample(60, 0)));

    findFollowers().forEach(node -> setFault(Fault.CPU_QUOTA, node, true));
    runFor(MAX_HANDOVER_DURATION);

    assertThat(countLedPartitions(healthy)).isEqualTo(partitionCount);
    assertLeadersStay();
  }

  @Test
  void twoStarvedNodesShedToTheThird() {
    partitionCount = 12;
    startLoad();
    SimulatedNode healthy = findLeader();
    healthy.repeatCpuSample(new CpuSample(60, 0));

    findFollowers().forEach(SlowNodeTest::starveNode);
    runFor(MAX_HANDOVER_DURATION);

    assertThat(countLedPartitions(healthy)).isEqualTo(partitionCount);
    assertLeadersStay();
  }

  @ParameterizedTest
  @CsvSource({"30, 4", "60, 10"})
  void twoNodesAtTheirCpuLimitShedToAThirdWithMuchIdleTime(int idlePercent, int expectedCount) {
    partitionCount = 12;
    startLoad();
    SimulatedNode third = findLeader();
    third.repeatCpuSample(new CpuSample(idlePercent, 0));

    findFollowers().forEach(node -> node.setWorkerCosts(createCosts(/* capacityPerSecond= */ 5)));
    runFor(MAX_HANDOVER_DURATION.multipliedBy(2));

    assertThat(countLedPartitions(third)).isEqualTo(expectedCount);
  }

  @Test
  void holdOfASaturatedNodeEndsWhenItsPeersAreStarved() {
    partitionCount = 12;
    startLoad();
    SimulatedNode node = findLeader();
    List<SimulatedNode> peers = findFollowers();
    peers.forEach(peer -> peer.repeatCpuSample(new CpuSample(90, 0)));
    node.repeatCpuSample(new CpuSample(40, 0));
    node.setWorkerCosts(createCosts(/* capacityPerSecond= */ 5));
    waitUntil("the node is held as slow", node::isHeldAsSlow);

    node.setWorkerCosts(createCosts(/* capacityPerSecond= */ 1000));
    peers.forEach(SlowNodeTest::starveNode);
    runFor(MAX_HANDOVER_DURATION);

    assertThat(countLedPartitions(node)).isEqualTo(partitionCount);
  }

  @Test
  void holdWithoutACauseEndsSoonAfterThePeersAreSaturated() {
    startLoad();
    SimulatedNode node = findLeader();
    List<SimulatedNode> peers = findFollowers();
    setFault(Fault.SLOW_DISK, node, true);
    waitUntil("the node has handed over", () -> countLedPartitions(node) == 0);
    setFault(Fault.SLOW_DISK, node, false);

    peers.forEach(peer -> peer.setWorkerCosts(createCosts(/* capacityPerSecond= */ 25)));
    runFor(MAX_HANDOVER_DURATION);

    assertThat(countLedPartitions(node)).isPositive();
  }

  @Test
  void lateEventLoopDuringACopyDoesNotMoveAllPartitions() {
    joiningNodeCount = 1;
    nodeSettings =
        new NodeSettings(
            /* maxDirtyBytes= */ 64 << 10,
            nodeSettings.maxQueuedInputBytes(),
            nodeSettings.maxBufferBytes(),
            nodeSettings.maxBacklogBytes(),
            nodeSettings.timerGracePeriod(),
            nodeSettings.handlerTimeout(),
            nodeSettings.limits());
    startLoad();
    eventHandler = (context, _) -> context.state(COUNT).set(1);
    runFor(Duration.ofSeconds(4));
    SimulatedNode node = findLeader();
    cluster.getNodes().getLast().setStateStoreDelay(TimeUnit.SECONDS.toNanos(3));
    int leavingId = cluster.findNewestPlacement().partitions().getFirst().replicas().getLast();
    awaitResult(client.getClusterAdmin().setMemberState(leavingId, MemberState.DRAINING));
    runFor(Duration.ofSeconds(5));

    setFault(Fault.CPU_QUOTA, node, true);
    runFor(Duration.ofSeconds(4));

    assertThat(node.isHeldAsSlow()).isFalse();
    waitUntil("the node is held as slow after the copy", node::isHeldAsSlow);
  }

  @Test
  void starvationOfAllNodesMovesNothing() {
    partitionCount = 12;
    startLoad();

    cluster.getNodes().forEach(SlowNodeTest::starveNode);

    assertLeadersStay();
  }

  @ParameterizedTest
  @CsvSource({"false, 4", "true, 1"})
  void partitionsReturnOneAtATimeWhileTheNodeKeepsUp(boolean relapses, int expectedMaxCount) {
    partitionCount = 12;
    startLoad();
    SimulatedNode node = findLeader();
    cluster.getNodes().forEach(each -> each.repeatCpuSample(new CpuSample(60, 0)));
    starveNode(node);
    waitUntil("the node has handed over", () -> countLedPartitions(node) == 0);
    node.repeatCpuSample(new CpuSample(0, 0));
    node.setWorkerCosts(createCosts(/* capacityPerSecond= */ relapses ? 5 : 1000));

    waitUntil("the node leads again", () -> countLedPartitions(node) > 0);
    long maxCount = 0;
    for (int second = 0; second < 10; second++) {
      long previousCount = countLedPartitions(node);
      runFor(Duration.ofSeconds(1));
      assertThat(countLedPartitions(node)).isLessThanOrEqualTo(previousCount + 1);
      maxCount = Math.max(maxCount, countLedPartitions(node));
    }

    assertThat(maxCount).isEqualTo(expectedMaxCount);
  }

  @Test
  void saturatedNodeTakesNoPartitionBackUntilItsPeersTimeIsStolenToo() {
    startLoad();
    SimulatedNode node = findLeader();
    cluster.getNodes().forEach(each -> each.repeatCpuSample(new CpuSample(60, 0)));
    node.repeatCpuSample(new CpuSample(0, 50));
    node.setWorkerCosts(createCosts(/* capacityPerSecond= */ 5));
    waitUntil("the node has handed over", () -> countLedPartitions(node) == 0);

    node.setWorkerCosts(new SimulatedWorkerScheduler.Costs(0, 0));
    runFor(Duration.ofSeconds(20));

    assertThat(countLedPartitions(node)).isZero();
    cluster.getNodes().forEach(each -> each.repeatCpuSample(new CpuSample(30, 50)));
    waitUntil("the node leads again", () -> countLedPartitions(node) == 1);
  }

  private static void starveNode(SimulatedNode node) {
    node.repeatCpuSample(new CpuSample(0, 50));
    node.setWorkerCosts(createCosts(/* capacityPerSecond= */ 5));
  }

  private void assertLeadersStay() {
    List<Long> terms = listTerms();
    runFor(Duration.ofSeconds(20));
    assertThat(listTerms()).isEqualTo(terms);
  }

  private static SimulatedWorkerScheduler.Costs createCosts(int capacityPerSecond) {
    return new SimulatedWorkerScheduler.Costs(TimeUnit.SECONDS.toNanos(1) / capacityPerSecond, 0);
  }

  private Load startLoad() {
    startsConsumer = false;
    eventHandler = (_, _) -> {};
    startCluster();
    Load load =
        new Load(
            "load",
            () ->
                Submission.of(
                    ITEMS,
                    "key" + simulator.getRandom().nextInt(1000),
                    createRandomText(EVENT_BYTES)));
    load.eventsPerSecond = EVENTS_PER_SECOND;
    runFor(Duration.ofSeconds(4));
    return load;
  }

  private void setFault(Fault fault, SimulatedNode node, boolean isActive) {
    isFaultActive = isActive;
    double bytesPerSecond = isActive ? NARROW_BYTES_PER_SECOND : Double.POSITIVE_INFINITY;
    List<String> peerHosts =
        cluster.getNodes().stream()
            .filter(peer -> !peer.equals(node))
            .map(SimulatedNode::getHost)
            .toList();
    switch (fault) {
      case SLOW_DISK -> node.setDiskDelay(TimeUnit.MILLISECONDS.toNanos(isActive ? 100 : 0));
      case CPU_QUOTA -> throttleNode(node);
      case NARROW_OUTBOUND_LINKS ->
          peerHosts.forEach(
              host ->
                  cluster.getNetwork().limitLinkBandwidth(node.getHost(), host, bytesPerSecond));
      case NARROW_INBOUND_LINKS ->
          peerHosts.forEach(
              host ->
                  cluster.getNetwork().limitLinkBandwidth(host, node.getHost(), bytesPerSecond));
    }
  }

  /** Pauses {@code node} for half of each period while the fault is active. */
  private void throttleNode(SimulatedNode node) {
    if (isFaultActive) {
      node.pause();
      simulator.schedule(TimeUnit.MILLISECONDS.toNanos(100), node::resume);
      simulator.schedule(TimeUnit.MILLISECONDS.toNanos(200), () -> throttleNode(node));
    }
  }

  private long countLedPartitions(SimulatedNode node) {
    return IntStream.range(0, partitionCount).filter(id -> node.getLeadingTerm(id) > 0).count();
  }

  private List<Long> listTerms() {
    return IntStream.range(0, partitionCount)
        .mapToObj(
            id -> cluster.getNodes().stream().mapToLong(node -> node.getLeadingTerm(id)).sum())
        .toList();
  }
}
