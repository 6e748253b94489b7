package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedProcess;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A connection to one node, for requests that the client library would not send. */
final class RawConnection implements ConnectionListener {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Simulator simulator;
  private final Connection connection;
  private final Map<Long, Response> responses = new HashMap<>();
  private final List<Response> notifications = new ArrayList<>();
  private long lastRequestId;
  private boolean isClosed;

  RawConnection(SimulatedCluster cluster, SimulatedNode node) {
    simulator = cluster.getSimulator();
    connection =
        cluster
            .getNetwork()
            .attachProcess(new SimulatedProcess(simulator, "raw"))
            .connect(cluster.getClientAddresses().get(node.getId() - 1), this);
  }

  void sendFrame(byte[] frame) {
    connection.send(frame);
  }

  /** Sends {@code request} and returns its id. */
  long sendRequest(Request request) {
    sendFrame(FrameCodec.encode(new Frame(++lastRequestId, request)));
    return lastRequestId;
  }

  Response awaitResponse(long requestId) {
    simulator.runUntil(() -> isClosed || responses.containsKey(requestId), TIMEOUT);
    assertThat(simulator.getFatalErrors()).isEmpty();
    Response response = responses.remove(requestId);
    assertThat(response).as("response %d; connection closed: %s", requestId, isClosed).isNotNull();
    return response;
  }

  Response exchangeRequest(Request request) {
    return awaitResponse(sendRequest(request));
  }

  <T extends Response> T exchangeRequest(Request request, Class<T> expectedType) {
    Response response = exchangeRequest(request);
    assertThat(response).isInstanceOf(expectedType);
    return expectedType.cast(response);
  }

  void assertRefused(Request request, ErrorCode expectedCode, String expectedText) {
    Response.Failure failure = exchangeRequest(request, Response.Failure.class);
    assertThat(failure.message()).contains(expectedText);
    assertThat(failure.code()).isEqualTo(expectedCode);
  }

  Collection<Response> getUnreadResponses() {
    return responses.values();
  }

  List<Response> getNotifications() {
    return notifications;
  }

  void close() {
    connection.close();
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void onFrame(Connection source, byte[] bytes) {
    Frame frame = FrameCodec.decode(bytes);
    if (frame.requestId() == Frame.NOTIFICATION_ID) {
      notifications.add((Response) frame.message());
    } else {
      responses.put(frame.requestId(), (Response) frame.message());
    }
  }

  @Override
  public void onClose(Connection source) {
    isClosed = true;
  }
}
