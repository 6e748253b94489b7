package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.simulation.LeaseMonitor;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader that refuses connections is replaced without a timeout. */
class EarlyElectionTest extends SimulatedScenario {
  private static final Duration MAX_FAILOVER_DURATION = Duration.ofMillis(60);

  @Test
  void partitionsOfAKilledNodeServeAtOnceAndAreDividedEvenly() {
    partitionCount = 12;
    startCluster();
    List<String> keys = createNames("key", 200);
    processEvents(keys, "first");
    runFor(Duration.ofSeconds(1));

    findLeader().kill();
    var outcomes = keys.stream().map(key -> submitEvent(key, "second")).toList();
    runFor(MAX_FAILOVER_DURATION);

    assertThat(outcomes).allMatch(outcome -> outcome.isDone());
    assertThat(cluster.getNodes().stream().filter(SimulatedNode::isRunning))
        .extracting(this::countLedPartitions)
        .containsExactly(6L, 6L);
    assertEmitsOfEach(keys, "first", "second");
  }

  @Test
  void successorOfALeaderBehindAFirewallCommitsAtOnceAndCallsOnlyAfterTheOldLease() {
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          context.callAsync("text", TEXTS, event);
        };
    startCluster();
    runFor(Duration.ofSeconds(1));
    LeaseMonitor leases = new LeaseMonitor(cluster);
    SimulatedNode leader = findLeader();

    refuseConnections(leader, findFollowers());
    runFor(MAX_FAILOVER_DURATION);
    var outcome = submitEvent("key", "event");
    runFor(MAX_FAILOVER_DURATION);

    assertThat(outcome).isDone();
    assertThat(leader.getLeaseTerm(0)).isPositive();
    assertThat(services.getAttempts()).isEmpty();
    assertEmits("key", "event", "result answer 0");
    assertThat(leases.findViolation()).isNull();
  }

  @Test
  void linkThatRefusesOneFollowerCausesNoElection() {
    startCluster();
    runFor(Duration.ofSeconds(1));
    SimulatedNode leader = findLeader();
    long term = leader.getLeadingTerm(0);

    refuseConnections(leader, findFollowers().subList(0, 1));
    runFor(Duration.ofSeconds(5));

    assertThat(leader.getLeaseTerm(0)).isEqualTo(term);
  }

  private void refuseConnections(SimulatedNode node, List<SimulatedNode> peers) {
    var _ =
        cluster
            .getNetwork()
            .refuseConnections(node.getHost(), peers.stream().map(SimulatedNode::getHost).toList());
  }

  private long countLedPartitions(SimulatedNode node) {
    return IntStream.range(0, partitionCount).filter(id -> node.getLeadingTerm(id) > 0).count();
  }
}
