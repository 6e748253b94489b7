package dev.dockslip.verification.simulation.recovery;

import dev.dockslip.engine.replication.PartitionStatus;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Takes backups, destroys a majority's data, and leaves the nodes for the operator to recover. */
final class MajorityLoss {
  /**
   * Copies of all nodes.
   *
   * @param events what every replica held when the first copies were taken
   * @param simultaneousCopies taken at one instant, so they agree on the placement during a move
   * @param laterCopies each taken at a time of its own
   * @param snapshots block-level ones of that instant, which only the archive can detect
   * @param lastIndexes the longest log of each partition in those
   */
  private record Backup(
      Set<String> events,
      Placement placement,
      Map<SimulatedNode, NodeStorage> simultaneousCopies,
      Map<SimulatedNode, NodeStorage> laterCopies,
      Map<SimulatedNode, NodeStorage> snapshots,
      Map<Integer, Long> lastIndexes) {}

  /** Exceeds the lag of an archive without faults. */
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(5);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final RecoveryHistory history;
  private final List<Backup> backups = new ArrayList<>();

  MajorityLoss(SimulatedCluster cluster, RecoveryHistory history) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.history = history;
  }

  /** Copies all nodes now, and each one again within {@code duration}. Some then pause, and lag. */
  void takeBackup(Duration duration) {
    Backup backup =
        new Backup(
            history.copyRetainedEvents(),
            cluster.findNewestPlacement(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            findMaxIndexes(PartitionStatus::lastIndex));
    backups.add(backup);
    for (SimulatedNode node : cluster.getNodes()) {
      backup.simultaneousCopies().put(node, node.getStorage().copyFiles());
      backup.snapshots().put(node, node.getStorage().takeSnapshot());
      simulator.schedule(
          simulator.getRandom().nextLong(duration.toNanos()),
          () -> {
            if (hasNoMovesSince(backup)) {
              backup.laterCopies().put(node, node.getStorage().copyFiles());
              if (simulator.drawChance(0.2)) {
                node.pause();
              }
            }
          });
    }
  }

  /** Stops all nodes, and leaves them ready to start, with empty or restored disks. */
  void loseData(boolean hasArchive) {
    if (hasArchive && simulator.drawChance(0.5) && rollBackDisks(backups.getLast())) {
      return;
    }
    boolean isPlacementStable = hasNoMovesSince(backups.getLast());
    cluster.getNodes().forEach(SimulatedNode::losePower);
    Set<Integer> lostIds = drawLostNodeIds(backups.getLast().placement());
    if (isPlacementStable && !lostIds.isEmpty() && simulator.drawChance(0.4)) {
      clearNodes(lostIds);
    } else if (isPlacementStable && simulator.drawChance(0.5)) {
      simulator.incrementCounter("recovery.partial_restores");
      restoreBackup(backups.getLast(), /* intactShare= */ 0.3);
    } else {
      simulator.incrementCounter("recovery.full_restores");
      restoreBackup(simulator.drawElement(backups), /* intactShare= */ 0);
    }
  }

  /** Returns false, and changes no disk, if a partition has moved since {@code backup}. */
  private boolean rollBackDisks(Backup backup) {
    cluster.getNodes().forEach(SimulatedNode::resume);
    simulator.runFor(UPLOAD_DURATION);
    Map<Integer, Long> commitIndexes = findMaxIndexes(PartitionStatus::commitIndex);
    simulator.runFor(UPLOAD_DURATION);
    if (!hasNoMovesSince(backup)) {
      return false;
    }
    simulator.incrementCounter("recovery.undetected_rollbacks");
    simulator.trace("operator", () -> "roll back all disks");
    cluster
        .getNodes()
        .forEach(node -> node.replaceStorage(Objects.requireNonNull(backup.snapshots().get(node))));
    history.recordLoss(
        backup.events(),
        commitIndexes.keySet().stream()
            .filter(
                id ->
                    commitIndexes.getOrDefault(id, 0L) > backup.lastIndexes().getOrDefault(id, 0L))
            .collect(Collectors.toSet()));
    return true;
  }

  private Map<Integer, Long> findMaxIndexes(Function<PartitionStatus, Long> index) {
    return cluster.getNodes().stream()
        .flatMap(node -> node.getStatus().stream())
        .collect(Collectors.toMap(PartitionStatus::partition, index, Math::max));
  }

  private void clearNodes(Set<Integer> lostIds) {
    simulator.incrementCounter("recovery.forced_recoveries");
    simulator.trace("operator", () -> "replace the disks of nodes " + lostIds);
    for (SimulatedNode node : cluster.getNodes()) {
      if (lostIds.contains(node.getId())) {
        node.replaceStorage(NodeStorage.createEmpty(simulator));
      }
    }
    history.recordLoss(
        backups.getLast().events(), findStoppedPartitions(backups.getLast().placement(), lostIds));
  }

  private static Set<Integer> findStoppedPartitions(Placement placement, Set<Integer> lostIds) {
    return placement.partitions().stream()
        .filter(
            group ->
                2 * group.replicas().stream().filter(lostIds::contains).count()
                    > group.replicas().size())
        .map(Placement.Partition::id)
        .collect(Collectors.toSet());
  }

  private void restoreBackup(Backup backup, double intactShare) {
    Set<Integer> restoredIds = new TreeSet<>();
    for (SimulatedNode node : cluster.getNodes()) {
      if (!simulator.drawChance(intactShare)) {
        NodeStorage copy = Objects.requireNonNull(backup.simultaneousCopies().get(node));
        if (simulator.drawChance(0.5)) {
          copy = backup.laterCopies().getOrDefault(node, copy);
        }
        simulator.trace(
            "operator",
            () -> "restore backup %d on %s".formatted(backups.indexOf(backup), node.getHost()));
        node.replaceStorage(copy.copyFiles());

        restoredIds.add(node.getId());
        simulator.runFor(Duration.ofNanos(simulator.drawNanos(1, 3_000)));
      }
    }
    history.recordLoss(backup.events(), findStoppedPartitions(backup.placement(), restoredIds));
  }

  /** Returns random members, among which no group has all its replicas. */
  private Set<Integer> drawLostNodeIds(Placement placement) {
    List<Placement.Member> members = new ArrayList<>(placement.members());
    Collections.shuffle(members, simulator.getRandom());
    Set<Integer> lostIds = new TreeSet<>();
    for (Placement.Member member : members) {
      lostIds.add(member.id());
      if (simulator.drawChance(0.2)
          || placement.listGroups().stream()
              .anyMatch(group -> lostIds.containsAll(group.replicas()))) {
        lostIds.remove(member.id());
      }
    }
    return lostIds;
  }

  private boolean hasNoMovesSince(Backup backup) {
    Placement placement = cluster.findNewestPlacement();
    Map<Integer, Integer> generations = new HashMap<>();
    backup
        .placement()
        .listGroups()
        .forEach(group -> generations.put(group.id(), group.generation()));
    return backup.placement().listGroups().stream().noneMatch(Placement.Partition::isMoving)
        && placement.listGroups().stream()
            .allMatch(group -> group.generation() == generations.getOrDefault(group.id(), 0));
  }
}
