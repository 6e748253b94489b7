package dev.dockslip.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs random faults against a group while {@link SafetyChecker} watches, then heals it and
 * requires progress. {@code -Draft.seedCount=N} and {@code -Draft.firstSeed=N} choose other seeds.
 */
final class RaftSimulationTest {
  private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 150);
  private static final int FAULT_COUNT = 120;

  private enum Fault {
    CRASH,
    CRASH_ALL,
    RESTART,
    PAUSE,
    ISOLATE,
    BLOCK_ROUTE,
    UNBLOCK,
    SLOW_DISK,
    HEALTH,
    COMPACT,
    TRANSFER,
    CHANGE_MEMBERSHIP,
    WIPE,
    COPY_DISK,
    ROLL_BACK,
    LOSE_STATE,
    REPORT_DOWN
  }

  @ParameterizedTest(name = "{1} voters on {0} nodes")
  @CsvSource({"1, 1", "3, 3", "5, 5", "5, 3"})
  void staysSafeUnderFaultsAndProgressesAfterThem(int nodeCount, int voterCount) {
    long committedDuringFaults = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        Run run = new Run(seed, nodeCount, voterCount);
        run.injectFaults();
        committedDuringFaults += run.group.checker.getCommitIndex();
        run.healAndRequireProgress();
      } catch (RuntimeException | AssertionError cause) {
        throw new AssertionError("seed " + seed + " failed", cause);
      }
    }
    assertThat(committedDuringFaults).isGreaterThan(20 * SEED_COUNT);
  }

  private static final class Run {
    private record DiskCopy(MemoryStorage.Contents log, EntryId checkpoint) {}

    private final SimulatedGroup group;
    private final SplittableRandom random;
    private final boolean changesMembership;
    private final int maxRecoveringCount;
    private final List<Fault> faults =
        new ArrayList<>(List.of(Fault.RESTART, Fault.RESTART, Fault.UNBLOCK));
    private final Map<Integer, DiskCopy> diskCopies = new HashMap<>();
    private long commandCount;

    /** Each run enables a random subset of the faults, so that none always masks another. */
    Run(long seed, int nodeCount, int voterCount) {
      group = new SimulatedGroup(seed, nodeCount, voterCount, (int) (seed % 2));
      random = group.random;
      changesMembership = nodeCount > voterCount;
      maxRecoveringCount = (voterCount - 1) / 2;
      Arrays.stream(Fault.values()).filter(_ -> random.nextInt(3) > 0).forEach(faults::add);
      group.lossProbability = random.nextInt(3) * random.nextDouble(0.1);
      group.duplicationProbability = random.nextInt(2) * 0.1;
      group.delayProbability = random.nextInt(2) * 0.03;
      group.maxJitterMillis = random.nextInt(3) * random.nextInt(30);
      for (SimulatedNode node : group.nodes) {
        node.clockRate = random.nextDouble(0.93, 1.07);
        node.storage.cachedEntryCount = random.nextInt(10);
        node.start();
      }
    }

    void injectFaults() {
      for (int count = 0; count < FAULT_COUNT; count++) {
        for (int stepCount = random.nextInt(8); stepCount > 0; stepCount--) {
          group.runFor(random.nextInt(100));
          proposeOnLeaders();
        }
        group.runFor(random.nextInt(5));
        SimulatedNode node = chooseNode();
        inject(
            faults.get(random.nextInt(faults.size())),
            random.nextInt(3) == 0 ? group.findLeader().orElse(node) : node);
      }
    }

    void healAndRequireProgress() {
      group.unblockRoutes();
      group.nodes.forEach(node -> node.downIds.clear());
      group.lossProbability = 0;
      group.delayProbability = 0;
      for (SimulatedNode node : group.nodes) {
        node.health = Health.HEALTHY;
        node.fsyncMillis = 1;
        restart(node);
      }
      long targetIndex = group.checker.getCommitIndex() + 10;
      group.runUntil(
          "every member commits new entries and votes",
          20_000,
          () -> {
            if (group.nowMillis % 100 == 0) {
              proposeOnLeaders();
            }
            return group.findLeader().stream()
                .anyMatch(
                    leader ->
                        leader.raft.getMembership().getMembers().stream()
                            .map(id -> group.getNode(id).raft)
                            .allMatch(
                                member ->
                                    member.getCommitIndex() >= targetIndex
                                        && !member.isRecovering()));
          });
    }

    private void inject(Fault fault, SimulatedNode node) {
      switch (fault) {
        case CRASH -> {
          node.crash();
          group.schedule(random.nextLong(2) * random.nextInt(2_000), () -> restart(node));
        }
        case CRASH_ALL -> {
          if (random.nextInt(4) == 0) {
            group.nodes.forEach(SimulatedNode::crash);
            group.nodes.forEach(SimulatedNode::start);
          }
        }
        case RESTART -> restart(node);
        case PAUSE -> node.pause(random.nextInt(1_500));
        case ISOLATE -> group.isolateNode(node.id);
        case BLOCK_ROUTE -> group.blockRoute(node.id, chooseNode().id);
        case REPORT_DOWN -> reportDown(node);
        case UNBLOCK -> group.unblockRoutes();
        case SLOW_DISK -> node.fsyncMillis = random.nextBoolean() ? 1 : random.nextInt(400);
        case HEALTH ->
            node.health =
                random.nextInt(4) > 0
                    ? Health.HEALTHY
                    : random.nextBoolean() ? Health.LAGGING : Health.STALLED;
        case COMPACT -> node.compactLog();
        case TRANSFER -> node.schedule(0, () -> node.raft.transferLeadership(chooseNode().id));
        case CHANGE_MEMBERSHIP ->
            group.nodes.forEach(member -> member.schedule(0, () -> changeMembership(member.raft)));
        case COPY_DISK ->
            diskCopies.put(
                node.id, new DiskCopy(node.storage.copyDurableContents(), node.checkpoint));
        case WIPE -> damageDisk(node, node::wipe);
        case LOSE_STATE -> damageDisk(node, () -> node.checkpoint = EntryId.NONE);
        case ROLL_BACK ->
            Optional.ofNullable(diskCopies.get(node.id))
                .ifPresent(
                    copy ->
                        damageDisk(
                            node,
                            () -> {
                              copy.log().hardState = copy.log().hardState.withRecovering(true);
                              node.storage.replaceContents(copy.log());
                              node.checkpoint = copy.checkpoint();
                            }));
      }
    }

    /** Makes most nodes believe for a while that {@code node} is down, whether it is or not. */
    private void reportDown(SimulatedNode node) {
      if (random.nextBoolean()) {
        group.isolateNode(node.id);
        group.schedule(random.nextInt(1_000), group::unblockRoutes);
      }
      for (SimulatedNode other : group.nodes) {
        if (other.id != node.id && random.nextInt(5) > 0) {
          other.reportDown(node.id, random.nextBoolean());
          group.schedule(random.nextInt(500), () -> other.downIds.remove(node.id));
        }
      }
    }

    /** Keeps within the fault model: a majority of the disks is always intact. */
    private void damageDisk(SimulatedNode node, Runnable damage) {
      if (group.nodes.stream().filter(other -> other.id != node.id && other.isRecovering()).count()
          < maxRecoveringCount) {
        node.crash();
        damage.run();
        node.start();
      }
    }

    /** Moves one node a step between voter, learner and non-member, and keeps three voters. */
    private void changeMembership(RaftNode raft) {
      Set<Integer> voters = new TreeSet<>(raft.getMembership().voters());
      Set<Integer> learners = new TreeSet<>(raft.getMembership().learners());
      int id = chooseNode().id;
      if (learners.remove(id)) {
        voters.add(id);
      } else if (!voters.remove(id) || random.nextBoolean()) {
        learners.add(id);
      }
      if (changesMembership && voters.size() >= 3) {
        raft.changeMembership(new Membership(List.copyOf(voters), List.copyOf(learners)));
      }
    }

    private void proposeOnLeaders() {
      group.nodes.stream()
          .filter(SimulatedNode::isLeader)
          .forEach(leader -> leader.propose(Long.toString(commandCount++).getBytes(UTF_8)));
    }

    private static void restart(SimulatedNode node) {
      if (!node.isRunning()) {
        node.start();
      }
    }

    private SimulatedNode chooseNode() {
      return group.nodes.get(random.nextInt(group.nodes.size()));
    }
  }
}
