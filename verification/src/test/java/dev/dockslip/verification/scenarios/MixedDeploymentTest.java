package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.MapState;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.replay.Aspect;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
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
    startWithOtherVersionOnOneFollower();

    assertPurgeIsRefused();
  }

  @Test
  void purgeWaitsForANodeThatPausesBetweenItsTwoChecks() {
    SimulatedNode follower = startWithOtherVersionOnOneFollower();
    runFor(Duration.ofSeconds(5));
    String otherHost = cluster.findLeader(0).orElseThrow().getHost();
    cluster.getNetwork().blockLink(CLIENT_HOST, otherHost);
    var purge = client.getAdmin().purgeKeyType("parcel");
    runFor(Duration.ofMillis(200));

    follower.pause();
    cluster.getNetwork().unblockLink(CLIENT_HOST, otherHost);
    runFor(Duration.ofSeconds(3));
    follower.resume();

    assertThatThrownBy(() -> awaitResult(purge)).hasMessageContaining("has key type 'parcel'");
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
  void replayAcceptsACorrectStateMigration() {
    ReplayResult result = replayWithMigration(count -> "count " + count);

    assertThat(result.difference()).as("difference after a correct migration").isNull();
    assertThat(result.matchedCount()).isEqualTo(3);
  }

  @Test
  void replayReportsAWrongStateMigration() {
    assertThat(replayWithMigration(count -> "count " + count * 10).difference().aspect())
        .isEqualTo(Aspect.STATE);
  }

  @Test
  void callAgeIncludesAServiceThatTheLeaderLacks() {
    eventHandler = (context, event) -> context.call("charge", PAYMENTS, event);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCluster();
    var _ = submitEvent("key", "event");
    runFor(Duration.ofSeconds(1));

    deployExceptOn(null);

    assertThat(readPartitionStatus().callAgeMillis())
        .as("age of the oldest call")
        .isGreaterThan(60_000);
  }

  /** Records three events, of which the last stores the value that the key already has. */
  private ReplayResult replayWithMigration(Function<Integer, String> migration) {
    MapState<Integer> entries = MapState.of("entries", Integer.class);
    eventHandler =
        (context, event) -> {
          context.state(COUNT).set(Integer.parseInt(event));
          context.state(entries).put(event, Integer.parseInt(event));
        };
    startCluster();
    List.of("1", "2", "2").forEach(event -> processEvent("key", event));
    ValueState<String> migrated = COUNT.migrateTo(String.class, migration);
    MapState<String> migratedEntries = entries.migrateTo(String.class, migration);
    Application version =
        Application.builder()
            .addKeyType(
                ITEMS,
                (context, event) -> {
                  context.state(migrated).set("count " + event);
                  context.state(migratedEntries).put(event, "count " + event);
                })
            .build();
    Response.ReplayPage page =
        awaitResult(client.getJournalReader().readReplayPage("item", "key", new byte[0], 10));
    return KeyReplay.replayRecords(
        client.getPlacement().clusterId(),
        page.firstInvocationTime(),
        version,
        new Response.KeyName("item", "key"),
        page.records());
  }

  private SimulatedNode startWithOtherVersionOnOneFollower() {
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
    return follower;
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

  private void deployExceptOn(@Nullable SimulatedNode unchanged) {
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
