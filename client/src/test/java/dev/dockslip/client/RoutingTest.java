package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipException.Reason;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest {
  private static final Response.PartitionStatus STATUS =
      new Response.PartitionStatus(7, 0, 0, 0, 0, "", List.of(), Response.ArchiveStatus.DISABLED);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final DockslipClient client = cluster.connectClient();

  @Test
  void followsOneRedirectAndThenAsksForMetadata() {
    var status = requestStatus();
    takeStatusRequest(1).respond(new Response.Failure(ErrorCode.NOT_LEADER, "", 2, 0));
    takeStatusRequest(2).respond(new Response.Failure(ErrorCode.NOT_LEADER, "", 1, 0));
    assertThat(cluster.takeRequests(Request.class)).isEmpty();

    cluster.electLeader(0, 3);
    cluster.advanceMillis(100);
    takeStatusRequest(3).respond(STATUS);

    assertThat(cluster.getResult(status)).isEqualTo(STATUS);
  }

  @Test
  void waitsForTheAnnouncementOfALeaderThatStillReplays() {
    var status = requestStatus();
    takeStatusRequest(1).respond(new Response.Failure(ErrorCode.NOT_LEADER, "", 1, 0));
    cluster.advanceMillis(800);
    assertThat(cluster.takeRequests(Request.GetPartitionStatus.class)).isEmpty();

    cluster.getNode(1).sendNotification(new Response.Leader(0, 1, 1));
    takeStatusRequest(1).respond(STATUS);

    assertThat(cluster.getResult(status)).isEqualTo(STATUS);
  }

  @Test
  void answersNoInputQueryOfAFormerLeaderToItsSuccessor() {
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));
    cluster.advanceMillis(100);

    cluster.getNode(1).sendNotification(new Response.InputQuery(0, 111, 1000, List.of()));
    cluster.getNode(3).sendNotification(new Response.InputQuery(0, 333, 1000, List.of()));

    var report = cluster.takeRequest(Request.ReportInputs.class);
    assertThat(report.nodeId()).isEqualTo(3);
    assertThat(report.request().queryNanos()).isEqualTo(333);
  }

  @Test
  void asksALeaderAgainWhoseAnnouncementIsMissing() {
    var unused = requestStatus();
    takeStatusRequest(1).respond(new Response.Failure(ErrorCode.NOT_LEADER, "", 1, 0));
    cluster.advanceMillis(1100);

    takeStatusRequest(1);
  }

  @Test
  void resendsToANewLeaderAtOnceAndIgnoresTheOldOne() {
    var status = requestStatus();
    var firstAttempt = takeStatusRequest(1);
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));
    firstAttempt.refuse(ErrorCode.CONFLICT);
    takeStatusRequest(3).respond(STATUS);

    assertThat(cluster.getResult(status)).isEqualTo(STATUS);
  }

  @Test
  void resendsWhenTheLeaderStepsDownAndIsElectedAgain() {
    var unused = requestStatus();
    takeStatusRequest(1);
    cluster.getNode(1).sendNotification(new Response.Leader(0, 1, 0));
    assertThat(cluster.takeRequests(Request.class)).isEmpty();

    cluster.getNode(1).sendNotification(cluster.electLeader(0, 1));
    takeStatusRequest(1);
  }

  @Test
  void ignoresALeaderOfAnEarlierTerm() {
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));
    cluster.getNode(1).sendNotification(new Response.Leader(0, 1, 1));
    var unused = requestStatus();

    takeStatusRequest(3);
  }

  @Test
  void leavesASilentLeaderWithoutANotification() {
    var unused = requestStatus();
    takeStatusRequest(1);
    cluster.getNode(1).paused = true;
    cluster.electLeader(0, 2);
    cluster.advanceMillis(650);

    takeStatusRequest(2);
  }

  @Test
  void keepsTheConnectionAndRequestsOfASlowLeader() {
    var status = requestStatus();
    var attempt = takeStatusRequest(1);
    cluster.getNode(1).paused = true;
    cluster.advanceMillis(2500);
    attempt.respond(STATUS);

    assertThat(cluster.getResult(status)).isEqualTo(STATUS);
    assertThat(cluster.getNode(1).connectionCount).isEqualTo(1);
  }

  @Test
  void replacesASilentConnection() {
    var unused = requestStatus();
    takeStatusRequest(1);
    cluster.getNode(1).paused = true;
    cluster.advanceMillis(1000);
    cluster.getNode(1).paused = false;
    cluster.advanceMillis(2500);

    takeStatusRequest(1);
    assertThat(cluster.getNode(1).connectionCount).isEqualTo(2);
  }

  @Test
  void keepsAConnectionOnWhichAFrameArrivesSlowly() {
    var status = requestStatus();
    var attempt = takeStatusRequest(1);
    cluster.getNode(1).paused = true;

    for (int second = 0; second < 10; second++) {
      cluster.advanceMillis(1000);
      cluster.getNode(1).sendPartialFrame();
    }
    attempt.respond(STATUS);

    assertThat(cluster.getResult(status)).isEqualTo(STATUS);
  }

  @Test
  void findsTheLeaderOfAClusterThatWasFoundedAgain() {
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));
    cluster.resetLeader(0, 2);
    restartNodes();

    var unused = requestStatus();
    takeStatusRequest(3).refuse(ErrorCode.NOT_LEADER);
    cluster.advanceMillis(2000);

    takeStatusRequest(2);
  }

  @Test
  void refusesAClusterThatWasFoundedAgainWithOtherPartitions() {
    Placement old = client.getPlacement();
    reportPlacement(Placement.createUniform(old.clusterId(), old.members(), 3, 3));
    restartNodes();

    var status = requestStatus();
    cluster.advanceMillis(31_000);

    assertThat(cluster.getFailure(status)).hasMessageContaining("connect a new client");
    assertThat(cluster.getFailure(status).getReason()).isEqualTo(DockslipException.Reason.CLOSED);
  }

  @Test
  void consumerFailsOnceARestoreHasUndoneASplit() {
    Placement founding = client.getPlacement();
    Placement.Partition parent = founding.partitions().get(founding.partitions().size() - 1);
    List<Placement.Partition> partitions = new ArrayList<>(founding.partitions());
    partitions.add(
        new Placement.Partition(
            partitions.size(),
            parent.firstHash() + 1,
            parent.replicas(),
            List.of(),
            List.of(),
            0,
            parent.replicas(),
            List.of(),
            new Placement.Origin(parent.id(), /* recoveryId= */ 0, /* pending= */ false)));
    reportPlacement(founding.withPartitions(partitions).withVersion(founding.version() + 1));
    restartNodes();
    OutputConsumer consumer =
        client.subscribe(ScriptedCluster.OUTPUT, ConsumerSettings.named("billing"), batch -> {});

    reportPlacement(founding.withTimelineId(1));
    restartNodes();
    cluster.advanceMillis(5000);

    assertThat(cluster.getFailure(consumer.getTermination()))
        .hasMessageContaining("whose split a restore or a recovery has undone");
  }

  @Test
  void followsAnAddressThatOnlySomeNodesReport() {
    cluster.getNode(1).port = 11;
    cluster.getNode(1).ownPlacement = movePlacementOfFirstNode();
    cluster.getNode(2).ownPlacement = movePlacementOfFirstNode();
    restartNodes();

    var unused = requestStatus();
    cluster.advanceMillis(1000);

    takeStatusRequest(1);
  }

  @Test
  void adoptsAddressesThatAllNodesReportUnderTheSameVersion() {
    Placement moved = movePlacementOfFirstNode();
    cluster.getNode(1).port = 11;
    reportPlacement(moved);
    restartNodes();

    cluster.advanceMillis(5000);

    assertThat(client.getPlacement()).isEqualTo(moved);
  }

  @Test
  void adoptsALowerPlacementVersionOnlyOnceNoNodeHasTheHigherOne() {
    Placement restored = client.getPlacement();
    cluster.removeMember(3);
    restartNodes();
    cluster.getNode(1).ownPlacement = restored;
    restartNodes();
    cluster.advanceMillis(10_000);
    assertThat(client.getPlacement().version()).isGreaterThan(restored.version());

    reportPlacement(restored);
    cluster.electLeader(0, 3);
    restartNodes();
    cluster.advanceMillis(5000);

    assertThat(client.getPlacement()).isEqualTo(restored);
    var unused = requestStatus();
    takeStatusRequest(3);
  }

  @Test
  void longPollsDoNotUseUpTheLimitOfOtherRequests() {
    for (int count = 0; count < ClientLoop.MAX_OPERATION_COUNT; count++) {
      var unused = client.peekEmits(ScriptedCluster.OUTPUT, 0, 0, Duration.ofMinutes(1));
    }

    assertThat(requestStatus()).isNotDone();
    assertThat(client.peekEmits(ScriptedCluster.OUTPUT, 0, 0, Duration.ofMinutes(1)))
        .isCompletedExceptionally();
  }

  @Test
  void repeatsAPeekWithoutTheHistoryIdThatANodeOfFormat4Refuses() {
    var page = client.peekEmits(ScriptedCluster.OUTPUT, 0, /* afterSequence= */ 5, Duration.ZERO);
    var marked = cluster.takeRequest(Request.PeekEmits.class);
    marked.refuse(ErrorCode.CONFLICT);
    var unmarked = cluster.takeRequest(Request.PeekEmits.class);
    unmarked.respond(new Response.PeekedEmits(5, /* historyId= */ 7, new byte[0]));

    assertThat(marked.request().historyId()).isEqualTo(Request.PeekEmits.SEQUENCE_HISTORY_ID);
    assertThat(unmarked.request().historyId()).isZero();
    assertThat(cluster.getResult(page).getLastSequence()).isEqualTo(5);
  }

  @Test
  void reconnectsAfterAMalformedFrame() {
    cluster.getNode(1).sendBytes(new byte[] {99});
    cluster.advanceMillis(100);

    assertThat(cluster.getNode(1).connectionCount).isEqualTo(2);
  }

  @Test
  void backsOffFromADeadNode() {
    cluster.getNode(1).kill();
    cluster.advanceMillis(10_000);

    assertThat(cluster.getNode(1).connectionCount).isBetween(20, 45);
  }

  @Test
  void refusesANodeOfAnotherCluster() {
    cluster.getNode(1).clusterId = new UUID(2, 2);
    cluster.getNode(1).closeConnections();
    var status = requestStatus();
    cluster.advanceMillis(31_000);

    assertThat(cluster.takeRequests(Request.class)).isEmpty();
    assertThat(cluster.getFailure(status))
        .hasMessageContaining("node:1 belongs to cluster " + new UUID(2, 2));
  }

  @Test
  void waitsForTheHintedDelayAfterAnOverload() {
    var unused = requestStatus();
    takeStatusRequest(1).respond(new Response.Failure(ErrorCode.OVERLOADED, "full", 0, 200));
    cluster.advanceMillis(199);
    assertThat(cluster.takeRequests(Request.class)).isEmpty();

    cluster.advanceMillis(1);
    takeStatusRequest(1);
  }

  @Test
  void namesEachAddressWhenNoneAnswers() {
    cluster.getNode(1).kill();
    cluster.getNode(2).paused = true;
    var connecting =
        DockslipClient.connectAsync(
            List.of("node:1", "node:2"),
            ClientSettings.DEFAULTS.withRequestTimeout(Duration.ofSeconds(1)),
            cluster.loop,
            cluster,
            new SplittableRandom(2));
    cluster.advanceMillis(1100);

    assertThat(cluster.getFailure(connecting))
        .hasMessage(
            "no node answered within 1000 ms: node:1 refused or closed the connection; node:2 has not answered yet");
  }

  @Test
  void boundsUnansweredRequests() {
    for (int count = 0; count < ClientLoop.MAX_OPERATION_COUNT; count++) {
      var unused = requestStatus();
    }

    assertThat(cluster.getFailure(requestStatus()).getReason()).isEqualTo(Reason.OVERLOADED);
  }

  @Test
  void failsPendingAndLaterRequestsOnClose() {
    var pending = requestStatus();
    client.close();

    assertThat(cluster.getFailure(pending).getReason()).isEqualTo(Reason.CLOSED);
    assertThat(cluster.getFailure(requestStatus()).getReason()).isEqualTo(Reason.CLOSED);
  }

  private Placement movePlacementOfFirstNode() {
    Placement old = client.getPlacement();
    return new Placement(
        old.clusterId(),
        old.version(),
        old.formatVersion(),
        List.of(
            new Placement.Member(1, "peer:1", "node:11"),
            old.members().get(1),
            old.members().get(2)),
        old.partitions(),
        old.controlGroup());
  }

  private void reportPlacement(Placement placement) {
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.getNode(nodeId).ownPlacement = placement);
  }

  private void restartNodes() {
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.getNode(nodeId).closeConnections());
    cluster.advanceMillis(200);
  }

  private CompletableFuture<Response.PartitionStatus> requestStatus() {
    return client.getAdmin().getPartitionStatus(0);
  }

  private ScriptedCluster.Exchange<Request.GetPartitionStatus> takeStatusRequest(
      int expectedNodeId) {
    var exchange = cluster.takeRequest(Request.GetPartitionStatus.class);
    assertThat(exchange.nodeId()).isEqualTo(expectedNodeId);
    return exchange;
  }
}
