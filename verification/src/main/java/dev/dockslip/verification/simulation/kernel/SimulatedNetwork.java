package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Connects simulated processes with TCP's guarantees and no more. A connection delivers a prefix of
 * its frames, in order, after any delay. Loss, duplication and reordering of messages arise as in
 * production: from resets, from resending, and from old connections that deliver late.
 */
public final class SimulatedNetwork {
  /**
   * The behavior of a network without faults.
   *
   * @param maxLatencyMillis the upper bound of a frame's one-way delay
   * @param maxQueuedBytes the undelivered bytes above which a connection is not writable
   */
  public record Settings(double maxLatencyMillis, int maxQueuedBytes) {
    public static final Settings DEFAULT = new Settings(1, 4 << 20);
  }

  /** A listening socket. {@code frameFormatter} renders frames in traces. */
  record Acceptor(
      SimulatedProcess process,
      ConnectionListener listener,
      Function<byte[], String> frameFormatter) {}

  private record Link(String sourceHost, String targetHost) {}

  private final Simulator simulator;
  private final Settings settings;
  private final Map<String, Acceptor> acceptors = new HashMap<>();
  private final Map<Link, Integer> blockCounts = new HashMap<>();
  private final List<Link> refusedLinks = new ArrayList<>();
  private final Set<String> poweredOffHosts = new HashSet<>();
  private final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();
  private final Map<String, Long> delayNanosByHost = new HashMap<>();
  private final Map<Link, Double> bytesPerSecondByLink = new HashMap<>();
  private final Map<String, Long> frameCountsByServerAddress = new TreeMap<>();
  private final Map<String, Long> sentBytesByServerAddress = new HashMap<>();
  private int connectionCount;
  private double bytesPerSecond = Double.POSITIVE_INFINITY;

  public SimulatedNetwork(Simulator simulator, Settings settings) {
    this.simulator = simulator;
    this.settings = settings;
  }

  /** Returns the network as {@code process} sees it. */
  public Network attachProcess(SimulatedProcess process) {
    poweredOffHosts.remove(process.getHost());
    return (address, listener) ->
        SimulatedConnection.connect(this, ++connectionCount, process, listener, address);
  }

  /** Accepts connections to {@code address} for as long as {@code process} lives. */
  public void listen(
      String address,
      SimulatedProcess process,
      ConnectionListener listener,
      Function<byte[], String> frameFormatter) {
    acceptors.put(address, new Acceptor(process, listener, frameFormatter));
  }

  /**
   * Kills {@code process}. A suffix of what it sent is lost.
   *
   * @param isPowerLoss if true, peers get no reset until the host is back and they send again
   */
  public void killProcess(SimulatedProcess process, boolean isPowerLoss) {
    process.kill();
    if (isPowerLoss) {
      poweredOffHosts.add(process.getHost());
    }
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (connection.getProcess().equals(process)) {
        connection.abort(/* notifiesPeer= */ !isPowerLoss);
      }
    }
  }

  /** Holds back everything that {@code sourceHost} sends to {@code targetHost}. Calls nest. */
  public void blockLink(String sourceHost, String targetHost) {
    blockCounts.merge(new Link(sourceHost, targetHost), 1, Integer::sum);
  }

  /** Undoes one {@link #blockLink}. Frames that were held back arrive late. */
  public void unblockLink(String sourceHost, String targetHost) {
    blockCounts.computeIfPresent(
        new Link(sourceHost, targetHost), (link, count) -> count == 1 ? null : count - 1);
  }

  /**
   * Resets the connections between {@code host} and {@code peerHosts}, and refuses new ones, as a
   * firewall does. Returns the action that ends this. Calls nest.
   */
  public Runnable refuseConnections(String host, List<String> peerHosts) {
    List<Link> links =
        peerHosts.stream()
            .filter(peerHost -> !peerHost.equals(host))
            .flatMap(peerHost -> Stream.of(new Link(host, peerHost), new Link(peerHost, host)))
            .toList();
    refusedLinks.addAll(links);
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (isRefused(connection.getProcess().getHost(), connection.getRemoteHost())) {
        connection.abort(/* notifiesPeer= */ true);
      }
    }
    return () -> links.forEach(refusedLinks::remove);
  }

  /** Limits each direction of each connection to {@code bytesPerSecond}, for later frames. */
  public void limitBandwidth(double bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Like {@link #limitBandwidth}, for what {@code sourceHost} sends to {@code targetHost}. */
  public void limitLinkBandwidth(String sourceHost, String targetHost, double linkBytesPerSecond) {
    bytesPerSecondByLink.put(new Link(sourceHost, targetHost), linkBytesPerSecond);
  }

  /** Adds {@code delay} to each later frame that {@code host} sends or receives. */
  public void setDelay(String host, Duration delay) {
    delayNanosByHost.put(host, delay.toNanos());
  }

  long getDelayNanos(String host) {
    return delayNanosByHost.getOrDefault(host, 0L);
  }

  /** Returns the open ends of all connections, oldest first. */
  public List<SimulatedConnection> getOpenConnections() {
    return List.copyOf(openConnections);
  }

  /**
   * Returns the bytes of all frames so far, in both directions, on connections to {@code address}.
   */
  public long getSentBytes(String address) {
    return sentBytesByServerAddress.getOrDefault(address, 0L);
  }

  /** Returns the number of the frames that {@link #getSentBytes} counts. */
  public long getSentFrameCount(String address) {
    return frameCountsByServerAddress.getOrDefault(address, 0L);
  }

  void recordSentFrame(String serverAddress, long byteCount) {
    frameCountsByServerAddress.merge(serverAddress, 1L, Long::sum);
    sentBytesByServerAddress.merge(serverAddress, byteCount, Long::sum);
  }

  long computeTransmissionNanos(String sourceHost, String targetHost, int byteCount) {
    double rate =
        bytesPerSecondByLink.isEmpty()
            ? bytesPerSecond
            : bytesPerSecondByLink.getOrDefault(new Link(sourceHost, targetHost), bytesPerSecond);
    return (long) (byteCount * 1e9 / rate);
  }

  boolean isReachable(String sourceHost, String targetHost) {
    return !poweredOffHosts.contains(targetHost)
        && (blockCounts.isEmpty() || !blockCounts.containsKey(new Link(sourceHost, targetHost)));
  }

  boolean isRefused(String sourceHost, String targetHost) {
    return refusedLinks.contains(new Link(sourceHost, targetHost));
  }

  @Nullable Acceptor findAcceptor(String address) {
    Acceptor acceptor = acceptors.get(address);
    return acceptor != null && acceptor.process().isAlive() ? acceptor : null;
  }

  void addConnection(SimulatedConnection connection) {
    openConnections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    openConnections.remove(connection);
  }

  Simulator getSimulator() {
    return simulator;
  }

  Settings getSettings() {
    return settings;
  }
}
