package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the segments that it has sent and its peer has not received. */
public final class SimulatedConnection implements Connection {
  private static final double MIN_LATENCY_MILLIS = 0.05;
  private static final long PARTIAL_FRAME_INTERVAL_NANOS = 100_000_000;

  private enum SegmentType {
    OPEN,
    PARTIAL_FRAME,
    FRAME,
    CLOSE
  }

  private record Segment(SegmentType type, byte[] frame, long arrivalNanos) {}

  private final SimulatedNetwork network;
  private final Simulator simulator;
  private final int id;
  private final SimulatedProcess process;
  private final ConnectionListener listener;
  private final String serverAddress;
  private final String remoteHost;
  private final long retransmissionTimeoutNanos;
  private final Deque<Segment> segments = new ArrayDeque<>();
  private Function<byte[], String> frameFormatter = frame -> frame.length + " bytes";
  private @Nullable SimulatedConnection peer;
  private long queuedBytes;
  private long stalledUntilNanos;
  private long transmissionEndNanos;
  private boolean isDeliveryScheduled;
  private boolean isClosed;

  private SimulatedConnection(
      SimulatedNetwork network,
      int id,
      SimulatedProcess process,
      ConnectionListener listener,
      String serverAddress,
      String remoteHost) {
    this.network = network;
    this.simulator = network.getSimulator();
    this.id = id;
    this.process = process;
    this.listener = listener;
    this.serverAddress = serverAddress;
    this.remoteHost = remoteHost;
    this.retransmissionTimeoutNanos = simulator.drawNanos(1_000, 900_000);
  }

  static SimulatedConnection connect(
      SimulatedNetwork network,
      int id,
      SimulatedProcess process,
      ConnectionListener listener,
      String address) {
    String remoteHost = address.substring(0, address.lastIndexOf(':'));
    var connection = new SimulatedConnection(network, id, process, listener, address, remoteHost);
    network.addConnection(connection);
    connection.enqueue(SegmentType.OPEN, new byte[0]);
    return connection;
  }

  @Override
  public void send(byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      close();
    } else if (!isClosed && process.isAlive()) {
      network.recordSentFrame(serverAddress, frame.length);
      enqueue(SegmentType.FRAME, frame);
    }
  }

  @Override
  public boolean isWritable() {
    return !isClosed && queuedBytes < network.getSettings().maxQueuedBytes();
  }

  @Override
  public void close() {
    if (!isClosed) {
      markClosed();
      enqueue(SegmentType.CLOSE, new byte[0]);
    }
  }

  /**
   * Closes this end and drops a random suffix of the frames in flight from it.
   *
   * @param notifiesPeer if false, the peer's end stays open until it sends
   */
  public void abort(boolean notifiesPeer) {
    for (int count = simulator.getRandom().nextInt(segments.size() + 1); count > 0; count--) {
      queuedBytes -= segments.removeLast().frame().length;
      simulator.incrementCounter("network.frames_lost");
    }
    markClosed();
    if (notifiesPeer) {
      enqueue(SegmentType.CLOSE, new byte[0]);
    }
  }

  /** Delivers nothing from this end for {@code durationNanos}, even if it is closed meanwhile. */
  public void stall(long durationNanos) {
    stalledUntilNanos = simulator.getNowNanos() + durationNanos;
  }

  String getRemoteHost() {
    return remoteHost;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public String toString() {
    return process.getHost() + ">" + remoteHost + "#" + id;
  }

  private void markClosed() {
    if (!isClosed) {
      isClosed = true;
      network.removeConnection(this);
      simulator.trace(toString(), () -> "closed");
      process.execute(() -> listener.onClose(this));
    }
  }

  private void enqueue(SegmentType type, byte[] frame) {
    long latencyNanos =
        simulator.drawNanos(MIN_LATENCY_MILLIS, network.getSettings().maxLatencyMillis())
            + network.getDelayNanos(process.getHost())
            + network.getDelayNanos(remoteHost);
    long startNanos = Math.max(transmissionEndNanos, simulator.getNowNanos());
    transmissionEndNanos =
        startNanos + network.computeTransmissionNanos(process.getHost(), remoteHost, frame.length);
    for (long nanos = startNanos + PARTIAL_FRAME_INTERVAL_NANOS;
        nanos < transmissionEndNanos;
        nanos += PARTIAL_FRAME_INTERVAL_NANOS) {
      segments.add(new Segment(SegmentType.PARTIAL_FRAME, new byte[0], nanos + latencyNanos));
    }
    segments.add(new Segment(type, frame, transmissionEndNanos + latencyNanos));
    queuedBytes += frame.length;
    scheduleDelivery(latencyNanos);
  }

  private void scheduleDelivery(long delayNanos) {
    if (!isDeliveryScheduled) {
      isDeliveryScheduled = true;
      simulator.schedule(delayNanos, this::deliverSegments);
    }
  }

  private void deliverSegments() {
    isDeliveryScheduled = false;
    long nowNanos = simulator.getNowNanos();
    while (!segments.isEmpty()) {
      Segment segment = segments.element();
      long waitNanos = Math.max(segment.arrivalNanos(), stalledUntilNanos) - nowNanos;
      if (waitNanos > 0) {
        scheduleDelivery(waitNanos);
        return;
      }
      boolean isReachable = network.isReachable(process.getHost(), remoteHost);
      if (!isReachable && nowNanos - segment.arrivalNanos() > retransmissionTimeoutNanos) {
        segments.clear();
        markClosed();
        return;
      }
      if (!isReachable || (peer != null && peer.process.isPaused())) {
        scheduleDelivery(simulator.drawNanos(30, 300));
        return;
      }
      segments.remove();
      queuedBytes -= segment.frame().length;
      deliverSegment(segment);
    }
  }

  private void deliverSegment(Segment segment) {
    SimulatedConnection receiver = peer;
    if (receiver == null) {
      acceptOrRefuse();
    } else if (segment.type() == SegmentType.CLOSE) {
      receiver.markClosed();
    } else if (receiver.isClosed) {
      // The remote host answers with a reset, which follows whatever it still has in flight.
      if (!isClosed && receiver.segments.isEmpty()) {
        receiver.enqueue(SegmentType.CLOSE, new byte[0]);
      }
    } else if (segment.type() == SegmentType.PARTIAL_FRAME) {
      receiver.process.runTask(() -> receiver.listener.onPartialFrame(receiver));
    } else {
      if (isClosed) {
        simulator.incrementCounter("network.frames_delivered_after_close");
      }
      simulator.trace(toString(), () -> frameFormatter.apply(segment.frame()));
      receiver.process.runTask(() -> receiver.listener.onFrame(receiver, segment.frame()));
    }
  }

  private void acceptOrRefuse() {
    SimulatedNetwork.Acceptor acceptor = network.findAcceptor(serverAddress);
    if (acceptor == null
        || network.isRefused(process.getHost(), remoteHost)
        || (isClosed && segments.size() < 2)) {
      segments.clear();
      markClosed();
      return;
    }
    var accepted =
        new SimulatedConnection(
            network, id, acceptor.process(), acceptor.listener(), serverAddress, process.getHost());
    network.addConnection(accepted);
    accepted.peer = this;
    accepted.frameFormatter = acceptor.frameFormatter();
    peer = accepted;
    frameFormatter = acceptor.frameFormatter();
  }
}
