package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.protocol.ClaimConditions;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which consumer holds a partition. */
class ConsumerClaimTest extends SimulatedScenario {
  private final Map<Integer, String> ownersByPartition = new HashMap<>();
  private int claimCount;
  private int replicaCount = 3;

  @Override
  ClusterConfiguration createConfiguration() {
    return super.createConfiguration().withFoundingNodes(foundingNodeCount, replicaCount);
  }

  @Test
  void instancesWithALongSessionTimeoutRebalanceSoonAfterAnElection() {
    startsConsumer = false;
    partitionCount = 2;
    startCluster();
    OutputConsumer first = startInstance("first");
    runFor(Duration.ofSeconds(5));
    startInstance("second");
    runFor(Duration.ofSeconds(10));
    assertThat(claimCount).as("claims after the second instance has joined").isEqualTo(3);

    awaitResult(first.closeAsync());
    runFor(Duration.ofSeconds(5));

    assertThat(ownersByPartition.values()).containsExactly("second", "second");
  }

  @Test
  void delayedClaimDoesNotFenceALaterOne() {
    startsConsumer = false;
    startCluster();

    DockslipClient delayedClient = connectClient(new SimulatedClient(cluster, "delayed"));
    runFor(Duration.ofSeconds(1));
    cluster.getNetwork().blockLink("delayed", findLeader().getHost());
    var _ = delayedClient.getManualConsumer(LOG, SUBSCRIPTION).claimPartition(0);
    runFor(Duration.ofMillis(100));
    delayedClient.close();
    ManualConsumer<String> later = client.getManualConsumer(LOG, SUBSCRIPTION);
    Cursor cursor = awaitResult(later.claimPartition(0));

    cluster.getNetwork().unblockLink("delayed", findLeader().getHost());
    runFor(Duration.ofSeconds(5));

    assertThat(awaitResult(later.fetchEmits(0, cursor, 1, Duration.ZERO)).emits()).isEmpty();
  }

  @Test
  void attemptWithTheConditionOfASuccessfulClaimChangesNothing() {
    startsConsumer = false;
    startCluster();
    RawConnection connection = connectToLeader();
    var claim = new Request.ConditionalClaim(0, LOG.name(), "reports", /* expectedEpoch= */ 0);

    var first = connection.exchangeRequest(claim, Response.ClaimResult.class);
    var delayed = connection.exchangeRequest(claim, Response.ClaimResult.class);

    assertThat(first.isClaimed()).isTrue();
    assertThat(delayed.isClaimed()).isFalse();
    assertThat(delayed.claim().epoch()).isEqualTo(first.claim().epoch());
  }

  @Test
  void delayedFirstClaimDoesNotRecreateADeletedSubscription() {
    startsConsumer = false;
    startCluster();
    RawConnection connection = connectToLeader();
    var claim = new Request.ConditionalClaim(0, LOG.name(), "reports", /* expectedEpoch= */ 0);
    assertThat(connection.exchangeRequest(claim, Response.ClaimResult.class).isClaimed()).isTrue();
    awaitResult(client.getAdmin().deleteSubscription(LOG.name(), "reports"));

    var delayed = connection.exchangeRequest(claim, Response.ClaimResult.class);

    assertThat(delayed.isClaimed()).as("the delayed attempt has claimed").isFalse();
    awaitResult(client.getManualConsumer(LOG, "reports").claimPartition(0));
  }

  @Test
  void firstClaimKeepsTheEmitsOfPartitionsThatAreClaimedLater() {
    partitionCount = 4;
    startCluster();
    ManualConsumer<String> first = client.getManualConsumer(LOG, "reports");
    Cursor cursor = awaitResult(first.claimPartition(0));

    processEvents(createNames("key", 40), "event");
    runFor(Duration.ofSeconds(5));

    ManualConsumer<String> later = client.getManualConsumer(LOG, "reports");
    int emitCount = 0;
    for (int partition = 1; partition < partitionCount; partition++) {
      emitCount += countEmits(later, partition, awaitResult(later.claimPartition(partition)));
    }
    assertThat(emitCount + countEmits(first, 0, cursor)).isEqualTo(40);
  }

  @Test
  void claimThatFailsDuringAnOutageLetsNoOtherClaimSucceed() {
    startUnreplicatedCluster();
    cluster.findLeader(2).orElseThrow().kill();
    var first = client.getManualConsumer(LOG, "reports").claimPartition(0);
    waitUntil("the first claim has failed", first::isCompletedExceptionally);

    assertThatThrownBy(
            () -> awaitResult(client.getManualConsumer(LOG, "reports").claimPartition(1)))
        .hasMessageContaining("partition 2");
  }

  @Test
  void claimThatAnOutageInterruptsLetsNoOtherClaimSucceed() {
    startUnreplicatedCluster();
    SimulatedNode slowNode = cluster.findLeader(2).orElseThrow();
    slowNode.setDiskDelay(Duration.ofMillis(200).toNanos());
    ManualConsumer<String> reports = client.getManualConsumer(LOG, "reports");
    var first = reports.claimPartition(0);
    pollUntil(
        "partition 1 has the subscription",
        () ->
            awaitResult(client.getAdmin().getPartitionStatus(1)).subscriptions().stream()
                .anyMatch(lag -> lag.subscription().equals("reports")));
    slowNode.kill();
    waitUntil("the first claim has failed", first::isCompletedExceptionally);

    var second = client.getManualConsumer(LOG, "reports").claimPartition(1);
    waitUntil("the second claim has ended", second::isDone);

    assertThat(!second.isCompletedExceptionally()).as("the second claim has succeeded").isFalse();
  }

  @Test
  @ExpectedFailure(bugs = "CONN3-F1", message = "the later claim has succeeded")
  void consumerThatStopsDuringAnOutageLetsNoOtherClaimSucceed() {
    startUnreplicatedCluster();
    int coordinator = client.getPlacement().findFoundingPartition("reports").id();
    cluster.findLeader((coordinator + 1) % partitionCount).orElseThrow().kill();
    SimulatedClient process = new SimulatedClient(cluster, "reports");
    connectClient(process)
        .subscribe(
            LOG, ConsumerSettings.named("reports").withExecutor(process.getProcess()), _ -> {});
    runFor(Duration.ofSeconds(5));
    process.kill();

    var later =
        client.getManualConsumer(LOG, "reports").claimPartition((coordinator + 2) % partitionCount);
    waitUntil("the later claim has ended", later::isDone);

    assertThat(!later.isCompletedExceptionally()).as("the later claim has succeeded").isFalse();
  }

  @Test
  void claimAfterACompleteCreationNeedsOnlyItsPartition() {
    startUnreplicatedCluster();
    awaitResult(client.getManualConsumer(LOG, "reports").claimPartition(0));
    cluster.findLeader(2).orElseThrow().kill();
    ManualConsumer<String> later = client.getManualConsumer(LOG, "reports");

    Cursor cursor = awaitResult(later.claimPartition(1));

    assertThat(countEmits(later, 1, cursor)).isZero();
  }

  @Test
  void delayedCreationDoesNotRecreateADeletedSubscription() {
    startsConsumer = false;
    startCluster();
    RawConnection connection = connectToLeader();
    var creation =
        new Request.ConditionalClaim(
            0, LOG.name(), "reports", ClaimConditions.toCreationRequest(/* condition= */ 0));
    var first = connection.exchangeRequest(creation, Response.ClaimResult.class);
    awaitResult(client.getAdmin().deleteSubscription(LOG.name(), "reports"));

    var delayed = connection.exchangeRequest(creation, Response.ClaimResult.class);

    assertThat(ClaimConditions.isCreated(first.claim().epoch())).isTrue();
    assertThat(ClaimConditions.isCreated(delayed.claim().epoch())).isFalse();
    assertThat(awaitResult(client.getAdmin().getPartitionStatus(0)).subscriptions())
        .noneMatch(lag -> lag.subscription().equals("reports"));
  }

  @Test
  void firstClaimOfADeclaredSubscriptionNeedsOnlyItsPartition() {
    startUnreplicatedCluster();
    cluster.findLeader(2).orElseThrow().kill();
    ManualConsumer<String> declared = client.getManualConsumer(LOG, SUBSCRIPTION);

    Cursor cursor = awaitResult(declared.claimPartition(0));

    assertThat(countEmits(declared, 0, cursor)).isZero();
  }

  @Test
  void instanceKeepsTheEmitsOfAnotherOneThatNeverClaims() {
    partitionCount = 4;
    startCluster();
    var join =
        new Request.JoinSubscription(
            client.getPlacement().findFoundingPartition("reports").id(),
            LOG.name(),
            "reports",
            "hung",
            /* timeoutMillis= */ 20_000,
            List.of());
    SimulatedNode coordinator = cluster.findLeader(join.partition()).orElseThrow();
    new RawConnection(cluster, coordinator).exchangeRequest(join, Response.Members.class);
    SimulatedClient process = new SimulatedClient(cluster, "reports");
    List<String> keys = new ArrayList<>();
    connectClient(process)
        .subscribe(
            LOG,
            ConsumerSettings.named("reports").withExecutor(process.getProcess()),
            batch -> batch.emits().forEach(emit -> keys.add(emit.key())));
    runFor(Duration.ofSeconds(4));

    processEvents(createNames("key", 40), "event");
    runFor(Duration.ofSeconds(30));

    assertThat(keys).containsExactlyInAnyOrderElementsOf(createNames("key", 40));
  }

  @Test
  void deletionIsRememberedAcrossAFailoverForAnHour() {
    startsConsumer = false;
    startCluster();
    waitUntil("the cluster has format 5", () -> client.getPlacement().formatVersion() >= 5);
    ManualConsumer<String> delayed =
        client.getManualConsumer(LOG, "reports").withMaxDeletionTime(0);
    awaitResult(delayed.claimPartition(0));
    awaitResult(client.getAdmin().deleteSubscription(LOG.name(), "reports"));
    failOver();

    assertThatThrownBy(() -> awaitResult(delayed.claimPartition(0)))
        .hasMessageContaining("was deleted");

    setClockOffsets(Duration.ofMinutes(61));
    runFor(Duration.ofSeconds(10));
    awaitResult(delayed.claimPartition(0));
  }

  /** Each of three nodes has the only replica of one partition. */
  private void startUnreplicatedCluster() {
    startsConsumer = false;
    partitionCount = 3;
    replicaCount = 1;
    startCluster();
  }

  private int countEmits(ManualConsumer<String> reader, int partition, Cursor cursor) {
    return awaitResult(reader.fetchEmits(partition, cursor, 1 << 20, Duration.ZERO)).emits().size();
  }

  private OutputConsumer startInstance(String name) {
    SimulatedClient process = new SimulatedClient(cluster, name);
    return connectClient(process)
        .subscribe(
            LOG,
            ConsumerSettings.named(SUBSCRIPTION)
                .withExecutor(process.getProcess())
                .withSessionTimeout(Duration.ofMinutes(5)),
            (partition, offered) -> {
              claimCount++;
              ownersByPartition.put(partition, name);
              return offered;
            },
            _ -> {});
  }
}
