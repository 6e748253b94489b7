package dev.dockslip.engine.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import dev.dockslip.storage.state.InMemoryStateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The base of tests that run several hosts on fakes. Node 1 is the preferred leader of partition 0.
 */
abstract class ClusterScenario {
  static final long EPOCH_OFFSET_NANOS = 1_800_000_000_000_000_000L;

  final FakeClock clock = new FakeClock();
  final List<TestNode> nodes = new ArrayList<>();
  final SplittableRandom random = new SplittableRandom(1);
  Placement placement;
  long bufferBytes = 1 << 30;

  /** Creates stopped nodes with empty disks. Every node replicates every partition. */
  void createCluster(int nodeCount, int partitionCount) {
    List<Placement.Member> members =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(id -> new Placement.Member(id, "node:" + id, "client:" + id))
            .toList();
    Placement uniform = Placement.createUniform(new UUID(1, 2), members, partitionCount, nodeCount);
    placement =
        new Placement(
            uniform.clusterId(),
            uniform.version(),
            FormatVersions.MIN,
            members,
            uniform.partitions(),
            uniform.controlGroup());
    members.forEach(member -> nodes.add(new TestNode(member.id())));
  }

  void startCluster(int nodeCount, int partitionCount) {
    createCluster(nodeCount, partitionCount);
    for (TestNode node : nodes) {
      LogTrust.bootstrap(node.logStore, node.id, placement);
      node.start();
    }
    clock.runFor(600);
  }

  TestNode getNode(int id) {
    return nodes.get(id - 1);
  }

  Optional<TestNode> findLeader() {
    return nodes.stream()
        .filter(
            node ->
                node.host != null
                    && !node.listeners.isEmpty()
                    && node.getListener().leadingTerm != 0)
        .findFirst();
  }

  /**
   * Commits a command of {@code byteCount} bytes, the first of which is {@code id}, in partition 0.
   */
  void commitCommand(int id, int byteCount) {
    clock.runUntil("there is a leader", 2_000, () -> findLeader().isPresent());
    RecordingListener leader = findLeader().orElseThrow().getListener();
    byte[] command = new byte[byteCount];
    command[0] = (byte) id;
    long index = findLeader().orElseThrow().host.getStatus().getFirst().lastIndex() + 1;
    leader.replica.propose(leader.leadingTerm, command);
    clock.runUntil("command " + id + " commits", 1_000, () -> leader.deliveredIndex >= index);
  }

  /** Waits until every node votes and has applied exactly {@code expectedIds}. */
  void awaitCommands(List<Integer> expectedIds) {
    clock.runUntil(
        "every node has applied " + expectedIds,
        5_000,
        () ->
            nodes.stream()
                .allMatch(
                    node ->
                        !node.host.isRecovering()
                            && node.getListener().getCommandIds().equals(expectedIds)));
  }

  /** Passes a connection's events to a node that is down: the connection is refused. */
  private static final class RefusingListener implements ConnectionListener {
    @Override
    public void onFrame(Connection connection, byte[] frame) {
      connection.close();
    }

    @Override
    public void onClose(Connection connection) {}
  }

  /** A node's disks, and its current process. */
  final class TestNode implements Network, HostListener {
    final int id;
    final List<RecordingListener> listeners = new ArrayList<>();
    final List<FakeConnection> dialedConnections = new ArrayList<>();
    final List<String> receivedMessages = new ArrayList<>();
    FakeLogStore logStore = new FakeLogStore(clock);
    InMemoryStateStore stateStore = new InMemoryStateStore();
    ReplicationHost host;
    boolean isIsolated;
    long nanosPerByte;
    long wallClockErrorNanos;
    long backgroundDelayMillis = 1;
    Consumer<Throwable> fatalErrorHandler =
        cause -> {
          throw new AssertionError("the host failed", cause);
        };

    TestNode(int id) {
      this.id = id;
    }

    RecordingListener getListener() {
      return listeners.getFirst();
    }

    void start() {
      host =
          new ReplicationHost(
              id,
              placement,
              List.of(),
              FormatVersions.MAX,
              new ReplicationHost.Environment(
                  clock,
                  this,
                  () -> EPOCH_OFFSET_NANOS + clock.getNanoTime() + wallClockErrorNanos,
                  random,
                  logStore,
                  stateStore,
                  new MemoryBudgets(bufferBytes),
                  task -> clock.schedule(backgroundDelayMillis * FakeClock.MILLISECOND, task),
                  /* archive= */ null,
                  cause -> fatalErrorHandler.accept(cause)),
              this);
      listeners.clear();
      host.start();
    }

    @Override
    public ReplicaListener createStateMachine(int group, Replica replica) {
      RecordingListener listener = new RecordingListener(replica);
      if (group != Placement.CONTROL_GROUP_ID) {
        listeners.add(listener);
      }
      return listener;
    }

    @Override
    public void onPlacementChanged(Placement newPlacement) {}

    @Override
    public void onNodeMessage(int senderId, byte[] message) {
      receivedMessages.add(senderId + ":" + new String(message, UTF_8));
    }

    /** Stops the process and drops its unsynced writes. */
    void crash() {
      host.close();
      host = null;
      logStore.close();
      logStore = logStore.reopen();
      stateStore = stateStore.copy();
    }

    void wipe() {
      crash();
      logStore = new FakeLogStore(clock);
      stateStore = new InMemoryStateStore();
    }

    @Override
    public Connection connect(String address, ConnectionListener listener) {
      TestNode targetNode = getNode(Integer.parseInt(address.substring("node:".length())));
      ReplicationHost target = isIsolated || targetNode.isIsolated ? null : targetNode.host;
      dialedConnections.add(
          FakeConnection.connect(
              clock, listener, target == null ? new RefusingListener() : target.getPeerListener()));
      dialedConnections.getLast().nanosPerByte = nanosPerByte;
      return dialedConnections.getLast();
    }
  }
}
