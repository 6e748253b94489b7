package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore to a time before, during or after a split has every key once. */
final class SplitRestoreTest extends ArchiveScenario {
  private static final List<String> KEYS = createNames("key", 20);

  enum ChildState {
    ABSENT,
    NOT_YET_ACTIVE,
    ACTIVE
  }

  @ParameterizedTest
  @EnumSource(ChildState.class)
  void restoredClusterHasEveryKey(ChildState state) throws IOException {
    eventHandler =
        (context, event) -> {
          context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
          if (event.equals("send")) {
            context.send(
                ITEMS, KEYS.get((KEYS.indexOf(context.key()) + 1) % KEYS.size()), "message");
          }
        };
    startCluster();
    processEvents(KEYS, "send");
    Instant time = splitAndFindTime(state);
    restoreCluster(new RestoreTarget(null, null, time), /* nodeCount= */ 3);
    producer = openProducer(ProducerSettings.named("main"));
    processEvents(KEYS, "send");
    runFor(Duration.ofSeconds(2));

    assertThat(client.getPlacement().partitions()).hasSize(state == ChildState.ABSENT ? 1 : 2);
    KEYS.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(4));
    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .hasSameSizeAs(client.getPlacement().partitions());
  }

  @ParameterizedTest
  @EnumSource(ChildState.class)
  void keysWithLostCallsArePausedInParentAndChild(ChildState state) throws IOException {
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    startCluster();
    processEvents(KEYS, "kept");
    Instant time = splitAndFindTime(state);
    List<String> callingKeys = KEYS.subList(0, KEYS.size() / 2);
    processEvents(callingKeys, "lost");
    runFor(Duration.ofSeconds(2));

    restoreCluster(new RestoreTarget(null, null, time), /* nodeCount= */ 3);

    assertThat(awaitResult(client.getAdmin().listPausedKeys(KEYS.size())))
        .map(Response.FailedInvocation::key)
        .containsExactlyInAnyOrderElementsOf(callingKeys);
  }

  @Test
  void callsThatAnInactiveChildInheritsPauseNoKey() throws IOException {
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          context.callAsync("text", TEXTS, event);
        };
    startCluster();
    List<String> keys = createNames("caller", 1_000);
    for (int index = 0; index < keys.size(); index++) {
      String key = keys.get(index);
      // One call starts in each millisecond of the split.
      simulator.schedule(
          Duration.ofSeconds(10).plusMillis(index).toNanos(),
          () -> {
            var _ = submitEvent(key, "call");
          });
    }
    Instant time = splitAndFindTime(ChildState.NOT_YET_ACTIVE);

    RestorePlan plan = restoreCluster(new RestoreTarget(null, null, time), /* nodeCount= */ 3);

    // A call that started in the cutover's own millisecond may count as lost.
    String lastTime =
        " at "
            + Instant.ofEpochMilli(plan.partitions().getFirst().point().summary().getTimeMillis());
    List<String> pausedKeys =
        awaitResult(client.getAdmin().listPausedKeys(keys.size())).stream()
            .filter(pause -> !pause.error().contains(lastTime))
            .map(Response.FailedInvocation::key)
            .toList();
    assertThat(pausedKeys).isNotEmpty();
    assertThat(pausedKeys).filteredOn(key -> readCount(key) > 0).as("kept calls").isEmpty();
  }

  @Test
  void childWhoseFirstBackupHasAnUnarchivedMessageIsOmitted() throws IOException {
    String receiver = splitDuringStoreOutage();
    Set<String> earlierNames = Set.copyOf(store.getObjects().keySet());
    processEvent(SplitScenario.KEPT_KEY, receiver);
    endStoreOutage();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    String senderDirectory = getArchive().getPartitionDirectory(Placement.FOUNDING_TIMELINE_ID, 0);
    store
        .getObjects()
        .keySet()
        .removeIf(name -> name.contains(senderDirectory) && !earlierNames.contains(name));

    RestorePlan plan = restoreCluster(RestoreTarget.LATEST, /* nodeCount= */ 3);

    assertThat(plan.partitions()).hasSize(2);
    assertThat(plan.isComplete()).isFalse();
    assertThat(readCount(receiver)).isEqualTo(1);
  }

  @Test
  void childWhoseFirstBackupFollowsTheTimeIsOmitted() throws IOException {
    String receiver = splitDuringStoreOutage();
    Instant time = getTrueTime();
    runFor(Duration.ofSeconds(1));
    processEvent(receiver, "");
    endStoreOutage();

    RestorePlan plan = restoreCluster(new RestoreTarget(null, null, time), /* nodeCount= */ 3);

    assertThat(plan.partitions()).hasSize(2);
    assertThat(readCount(receiver)).isEqualTo(1);
  }

  @Test
  void recoveryOfARestoredClusterWaitsForAChildsOnlyCopy() throws IOException {
    partitionCount = 2;
    startCluster();
    long firstHash = SplitScenario.MIDDLE_HASH + SplitScenario.MIDDLE_HASH / 2;
    String key = SplitScenario.findKey("key", firstHash, Long.MAX_VALUE);
    processEvent(key, "");
    runFor(Duration.ofSeconds(10));
    awaitResult(client.getClusterAdmin().startSplit(firstHash));
    runFor(Duration.ofSeconds(20));
    destroyCluster(/* nodeCount= */ 2);
    // The child is on node 1, and its parent on node 2.
    cluster = cluster.createSuccessor(/* nodeCount= */ 2, /* replicaCount= */ 1);
    long timelineId = savePlan(RestoreTarget.LATEST).timelineId();
    for (SimulatedNode node : cluster.getNodes()) {
      node.restoreStorage(timelineId);
    }
    startRestoredNodes();
    enableCalls();
    runFor(Duration.ofSeconds(10));
    SimulatedNode childNode = cluster.getNodes().getFirst();
    childNode.losePower();

    var _ = createOperator(childNode.getId()).ignoreArchive().recover();
    runFor(Duration.ofSeconds(10));
    childNode.start();

    assertThat(readCount(key)).isEqualTo(1);
  }

  /** Splits partition 1, and returns a key of the child. An event names a message's receiver. */
  private String splitDuringStoreOutage() {
    partitionCount = 2;
    eventHandler =
        (context, event) -> {
          context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
          if (event.startsWith("key")) {
            context.send(ITEMS, event, "");
          }
        };
    startCluster();
    long firstHash = SplitScenario.MIDDLE_HASH + SplitScenario.MIDDLE_HASH / 2;
    String key = SplitScenario.findKey("key", firstHash, Long.MAX_VALUE);
    processEvent(key, "");
    runFor(Duration.ofSeconds(10));
    var _ = client.getClusterAdmin().startSplit(firstHash);
    // Its first election needs the store.
    waitUntil("the child has a leader", () -> cluster.findLeader(2).isPresent());
    store.setAvailable(false);
    awaitResult(client.getClusterAdmin().waitForSplit(firstHash, Duration.ofMinutes(1)));
    runFor(Duration.ofSeconds(1));
    return key;
  }

  /** The large events cause the checkpoint that becomes the child's first backup. */
  private void endStoreOutage() {
    processLargeEvents(
        SplitScenario.findKey("large", Long.MAX_VALUE - Long.MAX_VALUE / 8, Long.MAX_VALUE), 100);
    store.setAvailable(true);
    runFor(Duration.ofSeconds(10));
  }

  /** Splits the partition, and returns a time at which the child had {@code state}. */
  private Instant splitAndFindTime(ChildState state) throws IOException {
    runFor(Duration.ofSeconds(10));
    var _ = client.getClusterAdmin().startSplit(SplitScenario.MIDDLE_HASH);
    waitUntil(
        "the client has learned of the cutover",
        () -> client.getPlacement().partitions().size() == 2);
    Instant cutoverTime = getTrueTime();
    runFor(Duration.ofSeconds(10));

    Instant time = cutoverTime.minusMillis(100);
    while (findChildState(time) != state) {
      time = time.plusMillis(1);
      assertThat(time)
          .as("a time at which the child is %s", state)
          .isBefore(cutoverTime.plusSeconds(1));
    }
    return time;
  }

  private ChildState findChildState(Instant time) throws IOException {
    RestorePlan plan =
        new RestorePlanner(getArchive(), getArchive(), new RestoreTarget(null, null, time))
            .createPlan(getTrueTime(), simulator.getRandom());
    if (plan.partitions().size() == 1) {
      return ChildState.ABSENT;
    }
    return plan.partitions().getLast().point().summary().getImportProgress().isActive()
        ? ChildState.ACTIVE
        : ChildState.NOT_YET_ACTIVE;
  }
}
