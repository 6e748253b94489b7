package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.TerminalException;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.metrics.InvocationKind;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class RecordMetricsTest extends SimulatedScenario {
  @Test
  void recordThatCommitsAfterItsLeaderHasSteppedDownCountsOnce() {
    failEventWhileFollowersArePaused();

    assertCounts(1);
  }

  @Test
  void recordThatIsOverwrittenDoesNotCount() {
    startFailingApplication();
    SimulatedNode leader = findLeader();
    List<SimulatedNode> followers = findFollowers();
    followers.forEach(node -> cluster.getNetwork().blockLink(leader.getHost(), node.getHost()));
    awaitResult(submitEvent("key", "event"));
    followers.forEach(node -> cluster.getNetwork().unblockLink(leader.getHost(), node.getHost()));

    assertCounts(1);
  }

  private void failEventWhileFollowersArePaused() {
    startFailingApplication();
    List<SimulatedNode> followers = findFollowers();
    followers.forEach(SimulatedNode::pause);
    var outcome = submitEvent("key", "event");
    runFor(Duration.ofSeconds(3));
    followers.forEach(SimulatedNode::resume);
    awaitResult(outcome);
  }

  private void startFailingApplication() {
    eventHandler =
        (_, _) -> {
          throw new TerminalException("invalid");
        };
    startCluster();
  }

  private void assertCounts(long expectedCount) {
    runFor(Duration.ofSeconds(10));
    assertThat(sumMetric(EngineMetrics::getDeadLetterCount))
        .as("dead letters")
        .isEqualTo(expectedCount);
    assertThat(sumMetric(metrics -> metrics.getInvocationCount(InvocationKind.EVENT)))
        .isEqualTo(expectedCount);
  }

  private long sumMetric(ToLongFunction<EngineMetrics> metric) {
    return cluster.getNodes().stream().map(SimulatedNode::getMetrics).mapToLong(metric).sum();
  }
}
