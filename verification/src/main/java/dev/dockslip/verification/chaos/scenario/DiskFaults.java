package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.fault.DataDirectories;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.fault.SystemCallFaults.DiskMode;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Loses, rolls back, corrupts, fills and stalls disks. */
final class DiskFaults {
  /** What happens to a data directory while its node is down. */
  enum Damage {
    EMPTY,
    /** Replaced by a copy of an older backup. */
    RESTORED,
    /** Reverted in place, so that the node cannot tell from its own files. */
    ROLLED_BACK,
    CORRUPT_LOG,
    CORRUPT_STATE
  }

  private static final List<DiskMode> FAULTY_MODES =
      List.of(DiskMode.FULL, DiskMode.STALLED, DiskMode.FSYNC_FAILS);

  private final ScenarioContext context;
  private final FaultyCluster cluster;
  private final Path backup;

  DiskFaults(ScenarioContext context) {
    this.context = context;
    cluster = context.cluster();
    backup = context.run().getSettings().directory().resolve("backup");
  }

  void runScenario() {
    List<Damage> damages = List.of(Damage.values());
    for (Damage damage : context.chooseBySize(damages, List.of(context.chooseRandomly(damages)))) {
      damageDirectory(context.chooseNode(), damage);
    }
    for (DiskMode mode : context.chooseBySize(FAULTY_MODES, List.of(chooseFaultyMode()))) {
      breakDisk(context.chooseNode(), mode);
    }
    stallMajority(context.chooseNode());
  }

  DiskMode chooseFaultyMode() {
    return context.chooseRandomly(FAULTY_MODES);
  }

  /**
   * Damages the directory of {@code node} while the only other up-to-date replica is down. The
   * third replica is stale, so a damaged node that votes for it loses acknowledged inputs.
   */
  void damageDirectory(LocalNode node, Damage damage) {
    LocalNode staleNode = cluster.getPeers(node).getFirst();
    LocalNode currentNode = cluster.getPeers(node).getLast();
    context.injectFault(
        "the disk of node %d is %s, node %d is stale and node %d is down"
            .formatted(node.getId(), damage, staleNode.getId(), currentNode.getId()),
        () -> {
          if (damage == Damage.RESTORED || damage == Damage.ROLLED_BACK) {
            node.kill();
            DataDirectories.copyDirectory(node.getDataDirectory(), backup);
            context.recoverCluster();
          }
          staleNode.pause();
          context.holdFaultThroughFailover();
          List.of(node, currentNode, staleNode).forEach(LocalNode::kill);
          applyDamage(node.getDataDirectory(), damage);
          staleNode.start();
          node.start();
          Interval withoutCurrentNode =
              Interval.measureAction(
                  () -> RunClock.sleepFor(Duration.ofSeconds(context.chooseBySize(6, 4))));
          // With an intact log, the node still has every entry that it acknowledged.
          if (damage != Damage.CORRUPT_STATE) {
            context.requireNoAcknowledgement(withoutCurrentNode);
          }
          cluster.superviseNode(node);
          context.recoverCluster();
        });
  }

  /** Breaks the disk of a running node. It may stop itself, and must if an fsync fails. */
  void breakDisk(LocalNode node, DiskMode mode) {
    context.injectFault(
        "the disk of node " + node.getId() + " is " + mode,
        () -> {
          cluster.getSystemCalls().setDiskMode(node, mode);
          Interval interval = context.holdFaultThroughFailover();
          if (mode == DiskMode.FSYNC_FAILS
              && !RunClock.waitUntil(() -> !node.isAlive(), Workload.PROGRESS_TIMEOUT)) {
            throw new IllegalStateException(
                "node " + node.getId() + " still runs after a failed fsync");
          }
          cluster.getSystemCalls().setDiskMode(node, DiskMode.HEALTHY);
          context
              .getMeasurements()
              .addFigure(
                  "disk_" + mode.name().toLowerCase(Locale.ROOT) + "_unavailable_ms",
                  statistics -> statistics.computeMaxUnavailableMs(interval));
          if (mode == DiskMode.FULL) {
            cluster.superviseNode(node);
          } else if (mode == DiskMode.FSYNC_FAILS) {
            node.start();
          }
          context.recoverCluster();
        });
  }

  /** Stalls every disk but that of {@code healthyNode}, so that no majority can fsync. */
  private void stallMajority(LocalNode healthyNode) {
    List<LocalNode> peers = cluster.getPeers(healthyNode);
    context.injectFault(
        "only the disk of node " + healthyNode.getId() + " makes progress",
        () -> {
          peers.forEach(peer -> cluster.getSystemCalls().setDiskMode(peer, DiskMode.STALLED));
          context.requireNoAcknowledgement(context.sleepThroughFailover());
          peers.forEach(peer -> cluster.getSystemCalls().setDiskMode(peer, DiskMode.HEALTHY));
          context.recoverCluster();
        });
  }

  private void applyDamage(Path directory, Damage damage) {
    switch (damage) {
      case EMPTY -> DataDirectories.deleteDirectory(directory);
      case RESTORED -> DataDirectories.copyDirectory(backup, directory);
      case ROLLED_BACK -> DataDirectories.rollBackDirectory(backup, directory);
      case CORRUPT_LOG -> DataDirectories.corruptFiles(directory.resolve("log"), context.random());
      case CORRUPT_STATE ->
          DataDirectories.corruptFiles(directory.resolve("state"), context.random());
    }
  }
}
