package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.protocol.transport.Network;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.state.StateStore;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Runs the Raft groups of one node. Only the public surface exists so far. */
public final class ReplicationHost {
  /** What the host runs on. */
  public record Environment(
      EventLoop eventLoop,
      Network network,
      LongSupplier wallClockNanos,
      RandomGenerator random,
      LogStore logStore,
      StateStore stateStore,
      Executor backgroundExecutor,
      Consumer<Throwable> fatalErrorHandler) {}

  public ReplicationHost(int nodeId, Placement placement, Environment environment) {}

  public static void bootstrap(LogStore logStore, int nodeId, Placement placement) {
    throw new UnsupportedOperationException();
  }

  public void addPartition(int partition, Function<Replica, ReplicaListener> listenerFactory) {
    throw new UnsupportedOperationException();
  }

  public void start() {
    throw new UnsupportedOperationException();
  }

  public ConnectionListener getPeerListener() {
    throw new UnsupportedOperationException();
  }

  public void sendToNode(int nodeId, byte[] message) {
    throw new UnsupportedOperationException();
  }

  public void setNodeMessageHandler(BiConsumer<Integer, byte[]> handler) {
    throw new UnsupportedOperationException();
  }

  public void close() {
    throw new UnsupportedOperationException();
  }
}
