package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Installations that last longer than an election. */
final class SnapshotInstallationTest extends ClusterScenario {
  private static final long BACKGROUND_DELAY_MILLIS = 4_000;

  private TestNode receiver;

  /** Leaves node 3 installing node 1's snapshot, while node 2 still has the entries before it. */
  @BeforeEach
  void startSlowInstallation() {
    startCluster(3, 1);
    receiver = getNode(3);
    receiver.crash();
    commitCommand(1, 10);
    commitCommand(2, 10);
    getNode(1).getListener().writeCheckpoint();
    receiver.backgroundDelayMillis = BACKGROUND_DELAY_MILLIS;
    receiver.start();
    // The chunks are written after one delay, and the installation ends after a second one.
    clock.runFor(BACKGROUND_DELAY_MILLIS + 500);
    assertThat(receiver.getListener().openCount).isEqualTo(1);
  }

  @Test
  void leaderStepsDownBeforeSnapshotReplacesItsStore() {
    RecordingListener listener = receiver.getListener();
    getNode(1).crash();
    clock.runUntil("node 3 catches up", 2_000, () -> listener.getCommandIds().size() == 2);
    getNode(2).host.transferLeadership(0, 3);
    clock.runUntil("node 3 leads", 500, () -> listener.leadingTerm != 0);
    commitCommand(3, 10);
    List<Long> leadingTerms = new ArrayList<>();
    listener.storeOpenedAction = () -> leadingTerms.add(listener.leadingTerm);

    clock.runUntil("the snapshot is installed", 4_000, () -> listener.openCount == 2);

    assertThat(leadingTerms).as("leading term at the replacement of the store").containsExactly(0L);
    commitCommand(4, 10);
    getNode(1).start();
    awaitCommands(List.of(1, 2, 3, 4));
  }
}
