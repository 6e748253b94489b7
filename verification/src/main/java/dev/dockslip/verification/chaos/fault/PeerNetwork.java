package dev.dockslip.verification.chaos.fault;

import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.verification.chaos.history.RunClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One {@link TcpProxy} for each ordered pair of nodes, so that each direction can be cut. */
public final class PeerNetwork implements AutoCloseable {
  /** Lets heartbeats pass, also if the nodes have stalled while the traffic was measured. */
  private static final double MIN_BYTES_PER_SECOND = 32 << 10;

  private record Direction(int sourceNodeId, int targetNodeId) {}

  private final Map<Direction, Gate> gates = new HashMap<>();
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final int firstPort;

  PeerNetwork(int firstPort) {
    this.firstPort = firstPort;
  }

  /** Stops what {@code source} sends to {@code target}, whichever of them connected. */
  public void cutDirection(LocalNode source, LocalNode target) {
    getGate(source.getId(), target.getId()).setOpen(false);
  }

  public void cutLink(LocalNode first, LocalNode second) {
    cutDirection(first, second);
    cutDirection(second, first);
  }

  /** Limits each link of {@code node}, in both directions, to {@code fraction} of its traffic. */
  public void narrowLinks(LocalNode node, double fraction) {
    Map<Gate, Long> startBytesByGate = new HashMap<>();
    gates.forEach(
        (direction, gate) -> {
          if (direction.sourceNodeId() == node.getId()
              || direction.targetNodeId() == node.getId()) {
            startBytesByGate.put(gate, gate.getPassedBytes());
          }
        });
    RunClock.sleepFor(Duration.ofSeconds(1));
    startBytesByGate.forEach(
        (gate, startBytes) ->
            gate.setBytesPerSecond(
                Math.max(MIN_BYTES_PER_SECOND, fraction * (gate.getPassedBytes() - startBytes))));
  }

  /** Ends all cuts and limits. The bytes that they held arrive late. */
  public void healLinks() {
    for (Gate gate : gates.values()) {
      gate.setOpen(true);
      gate.setBytesPerSecond(Double.POSITIVE_INFINITY);
    }
  }

  @Override
  public void close() {
    healLinks();
    proxies.forEach(TcpProxy::close);
  }

  /** Starts the proxy through which one node reaches another, and returns its address. */
  String startProxy(int sourceNodeId, int targetNodeId, String targetAddress) {
    String address = LoopbackPorts.HOST + ":" + (firstPort + proxies.size());
    try {
      proxies.add(
          new TcpProxy(
              TcpProxy.resolveAddress(address),
              TcpProxy.resolveAddress(targetAddress),
              getGate(sourceNodeId, targetNodeId),
              getGate(targetNodeId, sourceNodeId),
              Thread.ofPlatform().name("peer-proxy").daemon().factory()));
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot listen on " + address, exception);
    }
    return address;
  }

  private Gate getGate(int sourceNodeId, int targetNodeId) {
    return gates.computeIfAbsent(new Direction(sourceNodeId, targetNodeId), _ -> new Gate());
  }
}
