package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CatchUpMemoryTest extends ClusterScenario {
  private static final int PARTITION_COUNT = 24;
  private static final int COMMAND_BYTES = 16 << 10;
  private static final int BUFFER_BYTES = 4 << 20;

  /** The fake log has the smaller backlog in its cache, and reads the larger one from its disk. */
  @ParameterizedTest
  @ValueSource(ints = {14, 60})
  void backlogsOfAllPartitionsStayWithinTheBudget(int commandCount) {
    bufferBytes = BUFFER_BYTES;
    startCluster(3, PARTITION_COUNT);
    TestNode restarted = getNode(2);
    for (int id = 0; id < commandCount; id++) {
      byte[] command = new byte[COMMAND_BYTES];
      command[0] = (byte) id;
      nodes.stream()
          .flatMap(node -> node.listeners.stream())
          .filter(listener -> listener.leadingTerm != 0)
          .forEach(leader -> leader.replica.propose(leader.leadingTerm, command));
      clock.runFor(50);
    }

    restarted.crash();
    restarted.start();
    restarted.listeners.forEach(listener -> listener.isAcknowledging = false);
    clock.runFor(2_000);

    assertThat(restarted.listeners).hasSize(PARTITION_COUNT);
    long unappliedCount =
        restarted.listeners.stream().mapToLong(listener -> listener.getCommandIds().size()).sum();
    // The limit covers the budget, which each partition may exceed by one command.
    assertThat(unappliedCount * COMMAND_BYTES).isBetween(1L, BUFFER_BYTES / 4L);

    for (RecordingListener listener : restarted.listeners) {
      listener.isAcknowledging = true;
      listener.replica.acknowledgeApplied(listener.deliveredIndex);
    }
    clock.runFor(2_000);
    List<Integer> expectedIds = IntStream.range(0, commandCount).boxed().toList();
    assertThat(restarted.listeners)
        .allSatisfy(listener -> assertThat(listener.getCommandIds()).isEqualTo(expectedIds));
  }
}
