package dev.dockslip.verification.simulation.workload;

import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import dev.dockslip.verification.simulation.history.Stalls;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads the {@link Stalls} of a client's only producer from its frames, since no API reports them.
 */
final class StallRecorder {
  private final Simulator simulator;
  private final Map<Integer, Stalls> stallsByPartition = new HashMap<>();

  StallRecorder(Simulator simulator) {
    this.simulator = simulator;
  }

  Stalls getStalls(int partition) {
    return stallsByPartition.computeIfAbsent(partition, _ -> new Stalls());
  }

  Network observeNetwork(Network network) {
    return (address, listener) -> new ObservedConnection(network, address, listener);
  }

  private final class ObservedConnection implements Connection, ConnectionListener {
    private final Map<Long, Integer> partitionsByRequestId = new HashMap<>();
    private final ConnectionListener listener;
    private final Connection connection;

    ObservedConnection(Network network, String address, ConnectionListener listener) {
      this.listener = listener;
      connection = network.connect(address, this);
    }

    @Override
    public void send(byte[] bytes) {
      Frame frame = FrameCodec.decode(bytes);
      if (frame.message() instanceof Request.Produce batch && !batch.inputs().isEmpty()) {
        partitionsByRequestId.put(frame.requestId(), batch.partition());
      }
      connection.send(bytes);
    }

    @Override
    public boolean isWritable() {
      return connection.isWritable();
    }

    @Override
    public void close() {
      connection.close();
    }

    @Override
    public void onFrame(Connection source, byte[] bytes) {
      Frame frame = FrameCodec.decode(bytes);
      Integer partition = partitionsByRequestId.remove(frame.requestId());
      if (partition != null && frame.message() instanceof Response.Produced) {
        getStalls(partition).recordAcceptance();
      } else if (partition != null
          && frame.message() instanceof Response.Failure failure
          && failure.stallsInput()) {
        getStalls(partition).recordRefusal(simulator.getNowNanos());
      }
      listener.onFrame(this, bytes);
    }

    @Override
    public void onPartialFrame(Connection source) {
      listener.onPartialFrame(this);
    }

    @Override
    public void onClose(Connection source) {
      listener.onClose(this);
    }
  }
}
