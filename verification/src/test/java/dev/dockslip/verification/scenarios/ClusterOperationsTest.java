package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.TerminalException;
import dev.dockslip.client.ClusterAdmin;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, membership changes and operator commands in a degraded cluster. */
class ClusterOperationsTest extends SimulatedScenario {
  private static final KeyType<String> PARCELS = new KeyType<>("parcel", Codec.utf8());
  private static final Duration CONVERGENCE_TIME = Duration.ofSeconds(30);

  private int replicaCount = 3;
  private boolean isRelayBlocked;

  @Override
  ClusterConfiguration createConfiguration() {
    ClusterConfiguration defaults = super.createConfiguration();
    return new ClusterConfiguration(
        defaults.nodeCount(),
        defaults.joiningNodeCount(),
        defaults.clusterSettings(),
        replicaCount,
        defaults.partitionIds(),
        defaults.nodeSettings(),
        new WriteAheadLog.Settings(1 << 20, 128 << 20, 256 << 10),
        defaults.networkSettings(),
        defaults.workerSettings(),
        defaults.maxDiskLatencyMillis(),
        defaults.snapshotChunkBytes());
  }

  @Test
  void delayedDrainDoesNotUndoALaterActivation() {
    foundingNodeCount = 4;
    startCluster();
    runFor(Duration.ofSeconds(5));
    ClusterAdmin operator =
        connectClient(new SimulatedClient(cluster, "operator")).getClusterAdmin();
    awaitResult(operator.getStatus());
    var drain = operator.setMemberState(4, MemberState.DRAINING);
    cluster.getNetwork().getOpenConnections().stream()
        .filter(connection -> connection.toString().contains("operator>"))
        .forEach(connection -> connection.stall(Duration.ofSeconds(60).toNanos()));
    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink("operator", node.getHost()));
    assertThatThrownBy(() -> awaitResult(drain)).hasMessageContaining("answered within");
    setMemberState(4, MemberState.ACTIVE);

    cluster
        .getNodes()
        .forEach(node -> cluster.getNetwork().unblockLink("operator", node.getHost()));
    runFor(Duration.ofSeconds(60));

    assertThat(cluster.findNewestPlacement().members().getLast().state())
        .isEqualTo(MemberState.ACTIVE);
  }

  @Test
  void restartedNodeIsReadyOnlyOnceItHasCaughtUp() {
    startCluster();
    SimulatedNode follower = findFollowers().getLast();
    follower.kill();
    String event = createRandomText(200_000);
    eventHandler = (context, value) -> context.emit(LOG, value);
    createNames("key", 300).forEach(key -> processEvent(key, event));
    long commitIndex = findLeader().getStatus().getFirst().commitIndex();

    follower.start();
    waitUntil(
        "the follower has an entry",
        () ->
            follower.isReady() || follower.getStatus().getFirst().commitIndex() > commitIndex / 10);
    follower.stallDisk(Duration.ofSeconds(1).toNanos());
    waitUntil("the follower is ready", follower::isReady);

    assertThat(follower.getStatus().getFirst().commitIndex())
        .as("committed index of the ready node")
        .isGreaterThanOrEqualTo(commitIndex);
  }

  @Test
  void copyOfARunningNodeDoesNotTakeItsId() {
    joiningNodeCount = 1;
    partitionCount = 4;
    startCluster();
    runFor(CONVERGENCE_TIME);
    SimulatedNode original = cluster.getNodes().getLast();
    original.kill();
    NodeStorage files = original.getStorage().copyFiles();
    original.start();
    runFor(CONVERGENCE_TIME);

    SimulatedNode copy = cluster.startReplacement(4, "copy");
    copy.replaceStorage(files);
    copy.start();
    copy.expectFailure(error -> error.toString().contains("belongs to the member at"));
    assertStaysReady(original);
    runFor(CONVERGENCE_TIME);

    assertThat(copy.isRunning()).as("the copy runs").isFalse();
    assertThat(original.isRunning()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void processWithAMembersAddressesStopsBeforeThatMemberLosesItsVote(boolean hasCopiedData) {
    startCluster();
    runFor(CONVERGENCE_TIME);
    SimulatedNode original = cluster.getNodes().get(1);
    SimulatedNode duplicate = cluster.createDuplicate(original.getId(), "duplicate");
    if (hasCopiedData) {
      duplicate.replaceStorage(original.getStorage().copyFiles());
    }
    duplicate.expectFailure(error -> error.toString().contains("another running process"));

    duplicate.start();

    assertStaysReady(original);
    assertThat(duplicate.isRunning()).as("the duplicate runs").isFalse();
  }

  private void assertStaysReady(SimulatedNode member) {
    for (int step = 0; step < 500; step++) {
      runFor(Duration.ofMillis(10));
      assertThat(member.isReady()).as("the member is ready").isTrue();
    }
  }

  @Test
  void duplicateThatStartedWhileTheMemberWasDownStopsWhenItReturns() {
    startCluster();
    SimulatedNode original = cluster.getNodes().get(1);
    original.kill();
    SimulatedNode duplicate = cluster.createDuplicate(original.getId(), "duplicate");
    duplicate.expectFailure(error -> error.toString().contains("another running process"));
    duplicate.start();
    runFor(Duration.ofSeconds(10));

    original.start();

    waitUntil("the duplicate has stopped", () -> !duplicate.isRunning());
    waitUntilReady();
    processEvent("key", "event");
  }

  @Test
  void copyOfARunningNodeStopsAtAFormerAddress() {
    joiningNodeCount = 1;
    partitionCount = 4;
    startCluster();
    runFor(CONVERGENCE_TIME);
    SimulatedNode former = cluster.getNodes().getLast();
    former.kill();
    SimulatedNode moved = cluster.startReplacement(4, "moved");
    moved.replaceStorage(former.getStorage().copyFiles());
    moved.start();
    runFor(CONVERGENCE_TIME);

    for (int count = 0; count < 2; count++) {
      former.replaceStorage(moved.getStorage().copyFiles());
      former.expectFailure(error -> error.toString().contains("belongs to the member at"));
      former.start();
      runFor(CONVERGENCE_TIME);

      assertThat(former.isRunning()).as("the copy runs").isFalse();
      assertThat(moved.isReady()).isTrue();
    }

    moved.kill();
    former.replaceStorage(moved.getStorage().copyFiles());
    former.start();
    runFor(CONVERGENCE_TIME);
    assertThat(former.isReady()).as("the node is ready after it has moved back").isTrue();
  }

  @Test
  void formerProcessOfAMovedNodeDoesNotShareItsId() {
    joiningNodeCount = 1;
    partitionCount = 4;
    startCluster();
    runFor(CONVERGENCE_TIME);
    SimulatedNode original = cluster.getNodes().getLast();
    original.kill();
    SimulatedNode moved = cluster.startReplacement(4, "moved");
    moved.replaceStorage(original.getStorage().copyFiles());
    moved.start();
    runFor(CONVERGENCE_TIME);

    original.start();
    List<SimulatedNode> nodes = List.of(original, moved);
    nodes.forEach(
        node -> node.expectFailure(error -> error.toString().contains("belongs to the member at")));
    runFor(CONVERGENCE_TIME);

    assertThat(nodes.stream().filter(SimulatedNode::isRunning).count())
        .as("running processes of node 4")
        .isEqualTo(1);
  }

  @Test
  void rebuildAvoidsANodeWithLowDiskSpace() {
    foundingNodeCount = 5;
    startCluster();
    cluster.getNodes().get(3).setDiskSpaceLow(true);
    cluster.getNodes().get(2).kill();

    removeNode(3);
  }

  @Test
  void rebuildLeavesANodeThatRunsLowOnDiskSpace() {
    foundingNodeCount = 5;
    startCluster();
    cluster.getNodes().get(2).kill();
    setMemberState(3, MemberState.DRAINING);
    waitUntil("a move starts", () -> cluster.findNewestPlacement().getGroup(0).isMoving());
    int receiverId = cluster.findNewestPlacement().getGroup(0).joining().getFirst();

    cluster.getNodes().get(receiverId - 1).setDiskSpaceLow(true);

    removeNode(3);
  }

  @Test
  void movesThatWaitForALowDiskDoNotBlockAnotherRebuild() {
    foundingNodeCount = 6;
    partitionCount = 24;
    startCluster();
    cluster.getNodes().get(2).setDiskSpaceLow(true);
    cluster.startReplacement(7, "node7");
    runFor(Duration.ofSeconds(2));
    setMemberState(2, MemberState.DRAINING);
    runFor(CONVERGENCE_TIME);

    cluster.getNodes().get(3).kill();
    setMemberState(4, MemberState.DRAINING);

    waitUntil(
        "node 4 has no partition without the low disk",
        () ->
            cluster.findNewestPlacement().listGroups(4).stream()
                .allMatch(group -> group.replicas().contains(3)));
    cluster.getNodes().get(2).setDiskSpaceLow(false);
    removeNode(4);
    removeNode(2);
  }

  @Test
  void deadNodeIsReplacedWithFourReplicas() {
    foundingNodeCount = 5;
    replicaCount = 4;
    startCluster();
    cluster.getNodes().get(2).kill();

    removeNode(3);
  }

  @Test
  void drainOfADeadNodeIsRefusedIfTooFewRemain() {
    startCluster();
    cluster.getNodes().getLast().kill();
    runFor(cluster.getConfiguration().clusterSettings().deadNodeTimeout().plus(CONVERGENCE_TIME));

    assertThatThrownBy(() -> setMemberState(3, MemberState.DRAINING))
        .hasMessageContaining("add a node first");
  }

  @Test
  void clientAdoptsARestoredPlacement() {
    startCluster();
    cluster.getNodes().forEach(SimulatedNode::kill);
    List<NodeStorage> backups =
        cluster.getNodes().stream().map(node -> node.getStorage().copyFiles()).toList();
    cluster.getNodes().forEach(SimulatedNode::start);
    SimulatedNode joiner = cluster.startReplacement(4, "node4");
    runFor(CONVERGENCE_TIME);
    removeNode(3);
    joiner.kill();

    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceStorage(backups.get(node.getId() - 1));
      node.start();
    }
    recoverCluster();
    runFor(CONVERGENCE_TIME);

    assertThat(client.getPlacement().members().get(2).state()).isEqualTo(MemberState.ACTIVE);
  }

  @Test
  void peersRefuseARemovedNode() {
    foundingNodeCount = 4;
    startCluster();
    removeNode(4);
    cluster.getNodes().getLast().kill();
    List<byte[]> frames = new ArrayList<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            frames.add(frame);
          }

          @Override
          public void onClose(Connection connection) {}
        };
    Placement placement = cluster.findNewestPlacement();
    byte[] hello =
        new ByteWriter()
            .writeByte(0)
            .writeVarint(placement.formatVersion())
            .writeLong(placement.clusterId().getMostSignificantBits())
            .writeLong(placement.clusterId().getLeastSignificantBits())
            .writeVarint(4) // senderId
            .writeVarint(1) // receiverId
            .writeLong(1) // bootId
            .writeVarint(placement.version())
            .toByteArray();

    cluster
        .getNetwork()
        .attachProcess(new SimulatedClient(cluster, "node4").getProcess())
        .connect(placement.members().getFirst().peerAddress(), listener)
        .send(hello);
    runFor(Duration.ofSeconds(1));

    assertThat(frames).as("frames sent to the removed node").isEmpty();
  }

  @Test
  void messageArrivesAlthoughTheLinkBetweenTwoLeadersIsCut() {
    sendMessageOverBlockedLink();

    assertEmits(findKey(1), "message");
  }

  @Test
  void rateLimitedCallsAreSentAlthoughTheLinkBetweenTwoLeadersIsCut() {
    paymentPolicy = paymentPolicy.withMaxRatePerSecond(100);
    sendMessageOverBlockedLink();
    eventHandler = (context, event) -> context.call("charge", PAYMENTS, event);

    processEvents(List.of(findKey(0), findKey(1)), "event");

    assertThat(services.getCallIds()).hasSize(2);
  }

  @Test
  void undeliveredMessageDoesNotRecreateAPurgedKey() {
    replicaCount = 1;
    isRelayBlocked = true;
    sendMessageOverBlockedLink();
    deployWithoutParcels();
    var purge = client.getAdmin().purgeKeyType("parcel");
    runFor(Duration.ofSeconds(5));

    cluster.getNetwork().unblockLink("node1", "node2");
    cluster.getNetwork().unblockLink("node2", "node1");
    cluster.getNetwork().unblockLink("node1", "node3");
    awaitResult(purge);
    runFor(CONVERGENCE_TIME);

    assertThat(awaitResult(client.getAdmin().listPausedKeys(1)))
        .as("keys of the purged type")
        .isEmpty();
  }

  @Test
  void inboxOfAKeyWithAStoppedCallIsPurged() {
    eventHandler = (context, event) -> context.call("charge", PAYMENTS, event);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCluster();
    var _ = submitEvent("key", "first");
    var _ = submitEvent("key", "second");
    runFor(Duration.ofSeconds(1));
    awaitResult(client.getAdmin().stopCall("item", "key", services.getCallIds().getFirst()));

    assertThat(awaitResult(client.getAdmin().purgeInbox("item", "key"))).isEqualTo(1);
  }

  @Test
  void delayedPurgeKeepsTheInputsBehindALaterStoppedCall() {
    eventHandler = (context, event) -> context.call("charge", PAYMENTS, event);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCluster();
    var _ = submitEvent("key", "first");
    var _ = submitEvent("key", "second");
    String firstCallId = stopNewestCall();
    Response.Purged start =
        connectToLeader()
            .exchangeRequest(
                new Request.PurgeInbox(0, "item", "key", 7, new byte[0]), Response.Purged.class);
    awaitResult(client.getAdmin().resolveCall("item", "key", firstCallId, new byte[0]));
    stopNewestCall();
    var _ = submitEvent("key", "third");
    runFor(Duration.ofSeconds(1));

    connectToLeader()
        .assertRefused(
            new Request.PurgeInbox(0, "item", "key", 7, start.nextPageToken()),
            ErrorCode.CONFLICT,
            "has interrupted the purge");
    assertThat(readKey("key").inboxSize()).isEqualTo(1);
  }

  @Test
  void purgeOfAKeyTypeStartsItsScanAgainOnAnotherLeader() {
    application.addKeyType(PARCELS, SimulatedScenario::countAndEmit);
    startCluster();
    awaitProcessed(
        createNames("key", 3_000).stream()
            .map(key -> producer.trySubmit(Submission.of(PARCELS, key, "event")).orElseThrow())
            .toList());
    deployWithoutParcels();
    // The phase DELETE_KEYS, at the last position of an earlier leader's order.
    byte[] pageToken =
        new ByteWriter()
            .writeLong(Long.MAX_VALUE)
            .writeLong(2)
            .writeBytes(new ByteWriter().writeInt(Integer.MAX_VALUE).toByteArray())
            .toByteArray();

    long deletedCount = 0;
    while (pageToken.length > 0) {
      Response.Purged page =
          connectToLeader()
              .exchangeRequest(
                  new Request.PurgeKeyType(0, "parcel", pageToken), Response.Purged.class);
      deletedCount += page.deletedCount();
      pageToken = page.nextPageToken();
    }

    assertThat(deletedCount).isEqualTo(3_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"event", "reject", "throw"})
  void repeatedPurgeOfAKeyTypeSparesKeysThatWereCreatedSince(String laterEvent) {
    byte[] pageToken = purgeParcelsAndRestoreTheirType();
    var _ = producer.trySubmit(Submission.of(PARCELS, "new", laterEvent)).orElseThrow();
    runFor(Duration.ofSeconds(1));
    deployWithoutParcels();

    Response repeated = continuePurge(pageToken);

    assertThat(awaitResult(client.getAdmin().purgeKeyType("parcel")))
        .as("keys that a new purge deletes")
        .isEqualTo(1);
    assertThat(((Response.Failure) repeated).message()).contains("start a new purge");
  }

  @Test
  void repeatedPurgeOfAKeyTypeSparesAKeyThatALaterMessageHasCreated() {
    eventHandler = (context, event) -> context.send(PARCELS, "new", event);
    byte[] pageToken = purgeParcelsAndRestoreTheirType();
    processEvents(List.of("sender"), "throw");
    runFor(Duration.ofSeconds(1));
    deployWithoutParcels();

    assertThat(continuePurge(pageToken)).isInstanceOf(Response.Failure.class);

    assertThat(awaitResult(client.getAdmin().purgeKeyType("parcel"))).isEqualTo(1);
  }

  @Test
  void delayedPurgeOfAKeyTypeSparesAKeyThatHasRunSince() {
    application.addKeyType(PARCELS, SimulatedScenario::countAndEmit);
    startCluster();
    Application withParcels = application.build();
    Submission event = Submission.of(PARCELS, "old", "event");
    awaitResult(producer.trySubmit(event).orElseThrow());
    byte[] pageToken = removeParcelsAndStartPurge();
    deployVersion(withParcels);
    awaitResult(producer.trySubmit(event).orElseThrow());
    deployWithoutParcels();

    assertThat(continuePurge(pageToken)).isInstanceOf(Response.Failure.class);

    assertThat(awaitResult(client.getAdmin().purgeKeyType("parcel"))).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(bugs = "RECORD4-F2", message = "keys that a new purge deletes")
  void delayedPurgeOfAKeyTypeSparesAKeyThatHasRunSinceAndHasAnOpenInput() {
    application.addKeyType(
        PARCELS,
        (context, event) -> {
          if (event.equals("throw")) {
            throw new IllegalStateException(event);
          }
          countAndEmit(context, event);
        });
    startCluster();
    Application withParcels = application.build();
    Submission event = Submission.of(PARCELS, "old", "event");
    awaitResult(producer.trySubmit(event).orElseThrow());
    byte[] pageToken = removeParcelsAndStartPurge();
    deployVersion(withParcels);
    awaitResult(producer.trySubmit(event).orElseThrow());
    var _ = producer.trySubmit(Submission.of(PARCELS, "old", "throw")).orElseThrow();
    runFor(Duration.ofSeconds(1));
    deployWithoutParcels();

    continuePurge(pageToken);

    assertThat(awaitResult(client.getAdmin().purgeKeyType("parcel")))
        .as("keys that a new purge deletes")
        .isEqualTo(1);
  }

  @Test
  void repeatedPurgeOfAKeyTypeSparesALaterDeadLetterWithoutAKey() {
    byte[] pageToken = purgeParcelsAndRestoreTheirType();
    for (String event : List.of("reject", "delete")) {
      awaitResult(producer.trySubmit(Submission.of(PARCELS, "new", event)).orElseThrow());
    }
    deployWithoutParcels();

    assertThat(continuePurge(pageToken)).isInstanceOf(Response.Purged.class);

    assertThat(awaitResult(client.getAdmin().listDeadLetters(10)))
        .map(Response.FailedInvocation::key)
        .containsExactly("new");
  }

  /** Starts the cluster, and returns the token of the purge's second request. */
  private byte[] purgeParcelsAndRestoreTheirType() {
    application.addKeyType(
        PARCELS,
        (context, event) -> {
          switch (event) {
            case "reject" -> throw new TerminalException(event);
            case "throw" -> throw new IllegalStateException(event);
            case "delete" -> context.deleteKey();
            default -> countAndEmit(context, event);
          }
        });
    startCluster();
    Application withParcels = application.build();
    for (String event : List.of("event", "reject")) {
      awaitResult(producer.trySubmit(Submission.of(PARCELS, "old", event)).orElseThrow());
    }
    byte[] pageToken = removeParcelsAndStartPurge();
    assertThat(continuePurge(pageToken)).isInstanceOf(Response.Purged.class);
    deployVersion(withParcels);
    return pageToken;
  }

  private byte[] removeParcelsAndStartPurge() {
    deployWithoutParcels();
    Request first = new Request.PurgeKeyType(0, "parcel", new byte[0]);
    return connectToLeader().exchangeRequest(first, Response.Purged.class).nextPageToken();
  }

  /** Returns the last page, or a refusal. */
  private Response continuePurge(byte[] pageToken) {
    Response response =
        connectToLeader().exchangeRequest(new Request.PurgeKeyType(0, "parcel", pageToken));
    return response instanceof Response.Purged page && page.nextPageToken().length > 0
        ? continuePurge(page.nextPageToken())
        : response;
  }

  private String stopNewestCall() {
    runFor(Duration.ofSeconds(1));
    String callId = services.getCallIds().getLast();
    awaitResult(client.getAdmin().stopCall("item", "key", callId));
    return callId;
  }

  private void deployWithoutParcels() {
    deployVersion(
        Application.builder()
            .addKeyType(ITEMS, SimulatedScenario::countAndEmit)
            .addOutput(LOG, SUBSCRIPTION)
            .build());
  }

  private void deployVersion(Application version) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.setApplication(version);
      node.kill();
      node.start();
    }
    runFor(CONVERGENCE_TIME);
  }

  private void sendMessageOverBlockedLink() {
    partitionCount = 2;
    application.addKeyType(PARCELS, SimulatedScenario::countAndEmit);
    eventHandler = (context, key) -> context.send(PARCELS, key, "message");
    startCluster();

    waitUntil(
        "nodes 1 and 2 lead",
        () ->
            cluster.getNodes().get(0).getLeadingTerm(0) > 0
                && cluster.getNodes().get(1).getLeadingTerm(1) > 0);
    cluster.getNetwork().blockLink("node1", "node2");
    cluster.getNetwork().blockLink("node2", "node1");
    if (isRelayBlocked) {
      cluster.getNetwork().blockLink("node1", "node3");
    }
    processEvents(List.of(findKey(0)), findKey(1));
  }

  private String findKey(int partition) {
    return createNames("key", 100).stream()
        .filter(key -> client.getPlacement().findPartition(key).id() == partition)
        .findFirst()
        .orElseThrow();
  }

  private void removeNode(int nodeId) {
    setMemberState(nodeId, MemberState.DRAINING);
    waitUntil(
        "node " + nodeId + " has no replica",
        () -> cluster.findNewestPlacement().listGroups(nodeId).isEmpty());
    setMemberState(nodeId, MemberState.REMOVED);
    runFor(Duration.ofSeconds(5));
  }

  private void setMemberState(int nodeId, MemberState state) {
    awaitResult(client.getClusterAdmin().setMemberState(nodeId, state));
  }
}
