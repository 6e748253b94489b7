package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SnapshotTest extends ClusterScenario {
  private final List<Integer> commandIds = new ArrayList<>();
  private TestNode follower;

  /** Leaves node 3 stopped, and 12 MiB behind the start of the other nodes' logs. */
  @BeforeEach
  void truncateLogsWhileFollowerIsDown() {
    startCluster(3, 1);
    follower = getNode(3);
    follower.crash();
    for (int count = 0; count < 12; count++) {
      commitAndCheckpoint(1 << 20);
    }
  }

  @Test
  void oneSnapshotSufficesWhileLeaderKeepsTruncating() {
    follower.backgroundDelayMillis = 200;
    follower.start();
    for (int count = 0; count < 40; count++) {
      commitAndCheckpoint(10);
    }
    awaitCommands(commandIds);
    assertThat(follower.getListener().openCount).isEqualTo(2);
    clock.runFor(1_000);
    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isEqualTo(53);
  }

  @Test
  void oneSnapshotSufficesIfInstallationExceedsSilenceTimeout() {
    // Each window of chunks takes one delay. The last chunks and the installation take two.
    follower.backgroundDelayMillis = 1_000;
    follower.start();
    clock.runFor(3_500);
    follower.backgroundDelayMillis = 150_000;
    commitAndCheckpoint(10);

    clock.runUntil(
        "the snapshot is installed", 160_000, () -> follower.getListener().openCount == 2);
    follower.backgroundDelayMillis = 1;

    awaitCommands(commandIds);
    assertThat(follower.getListener().openCount).isEqualTo(2);
  }

  @Test
  void snapshotFinishesIfOneChunkTakesLongerThanTheSilenceTimeout() {
    getNode(1).nanosPerByte = 12_000;
    follower.start();

    clock.runUntil(
        "the snapshot is installed", 200_000, () -> follower.getListener().openCount == 2);
  }

  @Test
  void logIsReleasedIfInstallationNeverEnds() {
    follower.backgroundDelayMillis = 1_000;
    follower.start();
    clock.runFor(3_500);
    follower.backgroundDelayMillis = 3_600_000;
    commitAndCheckpoint(10);

    clock.runFor(500_000);
    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isEqualTo(13);
    clock.runFor(300_000);
    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isEqualTo(14);
  }

  @Test
  void oneSnapshotSufficesIfCatchUpExceedsItsTimeout() {
    follower.backgroundDelayMillis = 4_000;
    follower.start();
    clock.runFor(500);
    for (int count = 0; count < 40; count++) {
      commitAndCheckpoint(1 << 20);
    }
    clock.runUntil(
        "the snapshot is installed", 60_000, () -> follower.getListener().openCount == 2);
    follower.backgroundDelayMillis = 1;
    clock.runUntil(
        "the follower has reduced its lag",
        1_000,
        () -> follower.logStore.getLog(0).getLastIndex() > 24);
    follower.logStore.isStalled = true;
    clock.runFor(130_000);
    follower.logStore.isStalled = false;

    awaitCommands(commandIds);
    assertThat(follower.getListener().openCount).isEqualTo(2);
  }

  @Test
  void recoversFromCrashBetweenInstallationAndLogReset() {
    follower.start();
    follower.getListener().storeOpenedAction = () -> follower.logStore.isStalled = true;
    clock.runUntil("the snapshot is installed", 1_000, () -> follower.getListener().openCount == 2);
    follower.crash();
    assertThat(follower.logStore.getLog(0).getLastIndex()).isEqualTo(1);
    follower.start();
    commitAndCheckpoint(10);
    awaitCommands(commandIds);
    assertThat(follower.getListener().openCount).isEqualTo(1);
  }

  @Test
  void nextLeaderRepeatsInterruptedTransfer() {
    getNode(1).backgroundDelayMillis = 200;
    follower.start();
    clock.runFor(500);
    assertThat(follower.getListener().openCount).isEqualTo(1);
    getNode(1).crash();
    clock.runUntil("the snapshot is installed", 2_000, () -> follower.getListener().openCount == 2);
    assertThat(follower.getListener().getCommandIds()).isEqualTo(commandIds);
  }

  @Test
  void logIsReleasedWhenFollowerFailsDuringTransfer() {
    follower.backgroundDelayMillis = 200;
    follower.start();
    clock.runFor(300);
    commitAndCheckpoint(10);
    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isEqualTo(13);
    follower.crash();
    clock.runFor(1_000);
    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isEqualTo(14);
  }

  @Test
  void logIsReleasedWhenFollowerIsMovedAwayAfterTransfer() {
    follower.backgroundDelayMillis = 200;
    follower.start();
    clock.runFor(300);
    commitAndCheckpoint(10);
    follower.getListener().storeOpenedAction = () -> follower.logStore.isStalled = true;
    clock.runUntil(
        "the snapshot is installed", 10_000, () -> follower.getListener().openCount == 2);
    follower.crash();
    commitAndCheckpoint(10);
    clock.runFor(1_000);
    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isEqualTo(13);

    Placement.Partition moved = placement.getGroup(0).startMove(List.of(1, 2)).finishMove();
    getNode(1)
        .host
        .offerPlacement(
            new Placement(
                placement.clusterId(),
                placement.version() + 1,
                placement.formatVersion(),
                placement.members(),
                List.of(moved),
                placement.controlGroup()));
    clock.runFor(1_000);
    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isEqualTo(15);
  }

  @Test
  void logIsReleasedWhenFollowerNeedsSnapshotDuringHandover() {
    RecordingListener formerLeader = getNode(1).getListener();
    formerLeader.drainAction = _ -> {};
    getNode(1).host.transferLeadership(0, 2);
    clock.runUntil("node 1 resigns", 100, () -> formerLeader.leadingTerm == 0);
    follower.start();
    clock.runFor(2_000);
    assertThat(findLeader()).contains(getNode(2));
    awaitCommands(commandIds);

    formerLeader.writeCheckpoint();
    clock.runFor(1_000);

    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isEqualTo(14);
  }

  private void commitAndCheckpoint(int byteCount) {
    commandIds.add(commandIds.size());
    commitCommand(commandIds.getLast(), byteCount);
    clock.runFor(60);
    // A follower learns of the commit with one tick's heartbeat, and applies it at its own next
    // tick.
    clock.runUntil(
        "node 2 has applied it",
        60,
        () -> getNode(2).getListener().getCommandIds().equals(commandIds));
    getNode(1).getListener().writeCheckpoint();
    getNode(2).getListener().writeCheckpoint();
    clock.runFor(1);
  }
}
