package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A planned change of leader repeats no attempt. */
class CallHandoverTest extends SimulatedScenario {
  private final List<String> keys = new ArrayList<>();

  CallHandoverTest() {
    services.latency = Duration.ofSeconds(4);
    eventHandler =
        (context, event) -> {
          context.call("call", event.equals("text") ? TEXTS : PAYMENTS, context.key());
          context.emit(LOG, event);
        };
  }

  @Test
  void rollingRestartAndTheReturnOfPartitionsRepeatNoAttempt() {
    partitionCount = 3;
    startCluster();

    for (SimulatedNode node : cluster.getNodes()) {
      sendTextsFor(Duration.ofSeconds(15));
      node.startHandover();
      sendTextsUntil("the node may exit", node::isShutdownComplete);
      node.kill();
      node.start();
    }

    assertOneAttemptPerKey();
  }

  @Test
  void drainOfANodeRepeatsNoAttempt() {
    foundingNodeCount = 4;
    startCluster();
    SimulatedNode leader = findLeader();
    sendTextsFor(Duration.ofSeconds(1));

    var _ = client.getClusterAdmin().setMemberState(leader.getId(), MemberState.DRAINING);
    sendTextsUntil("the partition has moved", () -> !findLeader().equals(leader));

    assertOneAttemptPerKey();
  }

  @Test
  void transferFromANodeThatIsLowOnDiskSpaceRepeatsNoAttempt() {
    startCluster();
    SimulatedNode leader = findLeader();
    sendTextsFor(Duration.ofSeconds(1));

    leader.setDiskSpaceLow(true);
    sendTextsUntil("another node leads", () -> !findLeader().equals(leader));

    assertOneAttemptPerKey();
  }

  @Test
  void shutdownOfAllNodesRepeatsNoAttempt() {
    startCluster();
    sendTextsFor(Duration.ofSeconds(1));
    List<SimulatedNode> nodes = cluster.getNodes();

    nodes.forEach(SimulatedNode::startHandover);
    runFor(Duration.ofMillis(100));
    pollUntil(
        "all nodes have exited",
        () -> {
          nodes.stream().filter(SimulatedNode::isShutdownComplete).forEach(SimulatedNode::kill);
          return nodes.stream().noneMatch(SimulatedNode::isRunning);
        });
    nodes.forEach(SimulatedNode::start);

    assertOneAttemptPerKey();
  }

  @Test
  void unansweredAttemptDelaysTheHandoverUntilItsTimeoutWhileOtherServicesContinue() {
    textPolicy = ServicePolicy.DEFAULT.withTimeout(Duration.ofMinutes(1));
    services.responder =
        attempt -> attempt.index() == 0 ? null : RecordingServices.answerWithIndex(attempt);
    startCluster();
    SimulatedNode leader = findLeader();
    var _ = submitEvent("key", "text");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    leader.startHandover();
    runFor(Duration.ofSeconds(1));
    processEvent("payer", "payment");

    assertThat(findLeader()).isEqualTo(leader);
    runFor(textPolicy.timeout());
    assertThat(findLeader()).isNotEqualTo(leader);
  }

  @Test
  void callsResumeIfTheTargetOfATransferFails() {
    startCluster();
    SimulatedNode leader = findLeader();
    SimulatedNode target = findFollowers().getFirst();
    sendTextsFor(Duration.ofSeconds(1));

    leader.transferLeadership(0, target);
    sendTextsFor(Duration.ofSeconds(1));
    target.losePower();

    assertOneAttemptPerKey();
    assertThat(findLeader()).isEqualTo(leader);
  }

  private void sendTextsFor(Duration duration) {
    Instant endTime = getTrueTime().plus(duration);
    sendTextsUntil(duration + " has passed", () -> getTrueTime().isAfter(endTime));
  }

  private void sendTextsUntil(String description, BooleanSupplier condition) {
    pollUntil(
        description,
        () -> {
          keys.add("key" + keys.size());
          var _ = submitEvent(keys.getLast(), "text");
          return condition.getAsBoolean();
        });
  }

  private void assertOneAttemptPerKey() {
    assertEmitsOfEach(keys, "text");
    assertThat(services.getAttempts().size()).isEqualTo(keys.size());
  }
}
