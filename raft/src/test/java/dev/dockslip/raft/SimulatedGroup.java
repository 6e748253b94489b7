package dev.dockslip.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A Raft group on a simulated clock and an unreliable network, reproducible from a seed. */
final class SimulatedGroup {
  private record Event(long timeMillis, long sequence, Runnable task) {}

  final SplittableRandom random;
  final SafetyChecker checker;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final int preferredLeaderId;
  long nowMillis;
  double lossProbability;
  double duplicationProbability;

  /** The share of messages that arrive up to two seconds late. */
  double delayProbability;

  int maxJitterMillis;

  /** Whether any node has believed another to be down, which permits an early election. */
  boolean hasReportedDown;

  /** Sees every message that is sent. */
  BiConsumer<Integer, Message> sendObserver = (_, _) -> {};

  /** Selects the messages that the network drops. */
  Predicate<Message> dropFilter = _ -> false;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private final Set<List<Integer>> blockedRoutes = new HashSet<>();
  private long eventCount;

  /** Creates {@code nodeCount} stopped nodes, of which the first {@code voterCount} are members. */
  SimulatedGroup(long seed, int nodeCount, int voterCount, int preferredLeaderId) {
    this.random = new SplittableRandom(seed);
    this.preferredLeaderId = preferredLeaderId;
    this.checker =
        new SafetyChecker(
            new Membership(IntStream.rangeClosed(1, voterCount).boxed().toList(), List.of()));
    for (int id = 1; id <= nodeCount; id++) {
      nodes.add(new SimulatedNode(this, id));
    }
  }

  SimulatedNode getNode(int id) {
    return nodes.get(id - 1);
  }

  /** Returns the leader of the highest term. */
  Optional<SimulatedNode> findLeader() {
    return nodes.stream()
        .filter(SimulatedNode::isLeader)
        .max(Comparator.comparingLong(node -> node.raft.getTerm()));
  }

  void blockRoute(int senderId, int receiverId) {
    blockedRoutes.add(List.of(senderId, receiverId));
  }

  void isolateNode(int id) {
    for (SimulatedNode other : nodes) {
      blockRoute(id, other.id);
      blockRoute(other.id, id);
    }
  }

  void unblockRoutes() {
    blockedRoutes.clear();
  }

  void send(int senderId, int receiverId, Message message) {
    sendObserver.accept(receiverId, message);
    if (blockedRoutes.contains(List.of(senderId, receiverId))
        || dropFilter.test(message)
        || random.nextDouble() < lossProbability) {
      return;
    }
    do {
      int delayMillis =
          1 + random.nextInt(random.nextDouble() < delayProbability ? 2_000 : maxJitterMillis + 1);
      schedule(delayMillis, () -> getNode(receiverId).receive(senderId, message));
    } while (random.nextDouble() < duplicationProbability);
  }

  void schedule(long delayMillis, Runnable task) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, task));
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.peek().timeMillis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.task().run();
    }
    nowMillis = endMillis;
  }

  /**
   * Runs until {@code condition} holds, and fails after {@code timeoutMillis} of simulated time.
   */
  void runUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    long deadline = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      assertThat(nowMillis).as("time while waiting until %s", description).isLessThan(deadline);
      runFor(1);
    }
  }
}
