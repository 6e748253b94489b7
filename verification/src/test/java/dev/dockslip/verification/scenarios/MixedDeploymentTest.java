package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Operator commands that meet two versions of an application. */
class MixedDeploymentTest extends SimulatedScenario {
  private static final KeyType<String> PARCELS = new KeyType<>("parcel", Codec.utf8());

  @Test
  void refusedSubscriptionDeletionChangesNoPartition() {
    partitionCount = 3;
    startsConsumer = false;
    startCluster();
    processEvents(createNames("key", 30), "event");
    deployExceptOn(findLeader());

    assertThatThrownBy(
            () -> awaitResult(client.getAdmin().deleteSubscription(LOG.name(), SUBSCRIPTION)))
        .hasMessageContaining("is declared by the application");

    long emitCount = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      emitCount +=
          awaitResult(client.getAdmin().getPartitionStatus(partition)).subscriptions().stream()
              .filter(lag -> lag.subscription().equals(SUBSCRIPTION))
              .mapToLong(Response.SubscriptionLag::emitCount)
              .sum();
    }
    assertThat(emitCount).isEqualTo(30);
  }

  @Test
  void subscriptionThatOnlyAFollowerDeclaresIsNotDeleted() {
    partitionCount = 2;
    startCluster();
    deployExceptOn(cluster.getNodes().getLast());
    assertThat(cluster.getNodes().getLast().getLeadingTerm(0)).isZero();
    assertThat(cluster.getNodes().getLast().getLeadingTerm(1)).isZero();

    assertThatThrownBy(
            () -> awaitResult(client.getAdmin().deleteSubscription(LOG.name(), SUBSCRIPTION)))
        .hasMessageContainingAll("on node 3", "is declared by the application");
  }

  @Test
  void keyTypeOfAFollowersOtherVersionIsNotPurged() {
    startCluster();
    SimulatedNode follower = findFollowers().getLast();
    Application current =
        Application.builder()
            .addKeyType(ITEMS, SimulatedScenario::countAndEmit)
            .build()
            .withVersion("2");
    follower.setApplication(
        current.withOtherVersion(
            Application.builder()
                .addKeyType(PARCELS, SimulatedScenario::countAndEmit)
                .build()
                .withVersion("1")));
    follower.kill();
    follower.start();
    waitUntilReady();

    assertPurgeIsRefused();
  }

  @Test
  void keyTypeOfAFollowerIsNotPurged() {
    startWithKeyTypeOnOneFollower();

    assertPurgeIsRefused();
  }

  @Test
  void keyTypeOfAnUnreachableNodeIsNotPurged() {
    startWithKeyTypeOnOneFollower().kill();

    assertPurgeIsRefused();
  }

  @Test
  @ExpectedFailure(bugs = "K18", message = "difference after a correct migration")
  void replayAcceptsACorrectStateMigration() {
    eventHandler = (context, _) -> context.state(COUNT).set(1);
    startCluster();
    processEvent("key", "event");
    ValueState<String> migrated = COUNT.migrateTo(String.class, String::valueOf);
    Application version =
        Application.builder()
            .addKeyType(ITEMS, (context, _) -> context.state(migrated).set("1"))
            .build();
    Response.ReplayPage page =
        awaitResult(client.getJournalReader().readReplayPage("item", "key", new byte[0], 10));

    var result =
        KeyReplay.replayRecords(
            client.getPlacement().clusterId(),
            page.firstInvocationTime(),
            version,
            new Response.KeyName("item", "key"),
            page.records());

    assertThat(result.difference()).as("difference after a correct migration").isNull();
  }

  private void assertPurgeIsRefused() {
    assertThatThrownBy(() -> awaitResult(client.getAdmin().purgeKeyType("parcel")))
        .hasMessageContaining("key type 'parcel'");
  }

  private SimulatedNode startWithKeyTypeOnOneFollower() {
    application.addKeyType(PARCELS, SimulatedScenario::countAndEmit);
    startCluster();
    SimulatedNode follower = findFollowers().getLast();
    deployExceptOn(follower);
    assertThat(findFollowers()).contains(follower);
    return follower;
  }

  private void deployExceptOn(SimulatedNode unchanged) {
    Application version =
        Application.builder()
            .addKeyType(ITEMS, SimulatedScenario::countAndEmit)
            .addOutput(LOG)
            .build();
    cluster.getNodes().stream()
        .filter(node -> !node.equals(unchanged))
        .forEach(node -> node.setApplication(version));
    restartAllNodes(Duration.ofSeconds(1));
    runFor(Duration.ofSeconds(60));
  }
}
