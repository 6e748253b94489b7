package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.RestRequest;
import dev.dockslip.api.Service;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.net.URI;
import java.time.Duration;
import java.time.LocalTime;
import org.junit.jupiter.api.Test;

/**
 * During a rolling upgrade, a node of the earlier release may have to replay any journaled call.
 */
class MixedReleaseCallTest extends SimulatedScenario {
  private static final String FORMAT_4_TEXT = "\"12:00\"";
  private static final String STANDARD_TEXT = "\"12:00:00\"";

  MixedReleaseCallTest() {
    Service<RestRequest, String> docks = Service.rest("docks");
    application.addService(docks, URI.create("http://127.0.0.1/simulated"));
    eventHandler =
        (context, _) -> {
          context.call("book", docks, RestRequest.post("/docks").withQuery("at", LocalTime.NOON));
          context.emit(LOG, "booked");
        };
    services.responder = _ -> RecordingServices.UNAVAILABLE;
  }

  @Test
  void parameterIsJournaledAsFormat4ReplaysIt() {
    startClusterAtFormat(4);
    SimulatedNode upgradedNode = findFollowers().getFirst();
    upgradeNode(upgradedNode);
    transferLeadership(upgradedNode);

    assertThat(startCall("key")).contains(FORMAT_4_TEXT);
  }

  @Test
  void nodeThatJoinsWithAnEmptyDiskJournalsTheParameterAsFormat4ReplaysIt() {
    startClusterAtFormat(4);
    SimulatedNode emptyNode = findFollowers().getFirst();
    emptyNode.kill();
    emptyNode.replaceStorage(NodeStorage.createEmpty(simulator));
    emptyNode.setMaxFormatVersion(5);
    emptyNode.start();
    runFor(Duration.ofSeconds(10));
    transferLeadership(emptyNode);

    assertThat(startCall("key")).contains(FORMAT_4_TEXT);
  }

  @Test
  void parameterHasItsStandardFormOnceTheUpgradeHasEnded() {
    startClusterAtFormat(4);
    assertThat(startCall("earlier")).contains(FORMAT_4_TEXT);
    cluster.getNodes().forEach(this::upgradeNode);
    pollUntil("the cluster has format 5", () -> client.getPlacement().formatVersion() == 5);
    services.responder = RecordingServices::answerWithIndex;
    assertEmits("earlier", "booked");

    assertThat(startCall("later")).contains(STANDARD_TEXT);
  }

  @Test
  void newNodeUsesTheStandardFormInFormat4AndAnUpgradedOneReplaysIt() {
    startCluster(() -> restartAtFormat(cluster.getNodes().getFirst(), 4));
    SimulatedNode earlierNode = cluster.getNodes().getFirst();
    transferLeadership(cluster.getNodes().getLast());
    assertThat(startCall("key")).contains(STANDARD_TEXT);

    transferLeadership(earlierNode);
    services.responder = RecordingServices::answerWithIndex;

    assertEmits("key", "booked");
    assertThat(client.getPlacement().formatVersion()).isEqualTo(4);
  }

  /** Returns the request of the next attempt. */
  private String startCall(String key) {
    int attemptCount = services.getAttempts().size();
    var _ = submitEvent(key, "event");
    waitUntil("the call is sent", () -> services.getAttempts().size() > attemptCount);
    return services.getAttempts().getLast().request();
  }

  private void upgradeNode(SimulatedNode node) {
    restartAtFormat(node, 5);
    runFor(Duration.ofSeconds(5));
  }

  private static void restartAtFormat(SimulatedNode node, int maxFormatVersion) {
    node.kill();
    node.setMaxFormatVersion(maxFormatVersion);
    node.start();
  }
}
