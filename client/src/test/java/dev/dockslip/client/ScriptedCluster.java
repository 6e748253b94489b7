package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes and two partitions, without sockets. Nodes answer pings and metadata requests, and
 * leave every other request for the test to answer. Node 1 leads partition 0, and node 2 partition
 * 1.
 */
final class ScriptedCluster implements Network {
  static final KeyType<String> KEY_TYPE = new KeyType<>("shipment", Codec.utf8());
  static final Output<String> OUTPUT = new Output<>("milestones", Codec.utf8());

  final ManualEventLoop loop = new ManualEventLoop();
  private final List<Node> nodes = List.of(new Node(1), new Node(2), new Node(3));
  private Placement placement =
      Placement.createUniform(
          new UUID(1, 1),
          nodes.stream()
              .map(node -> new Placement.Member(node.id, "peer:" + node.id, "node:" + node.id))
              .toList(),
          2,
          3);
  private final List<Response.Leader> leaders =
      new ArrayList<>(List.of(new Response.Leader(0, 1, 1), new Response.Leader(1, 1, 2)));
  private final List<Exchange<?>> exchanges = new ArrayList<>();

  /** The message with which the nodes refuse to report their status, or null. */
  String statusRefusal;

  DockslipClient connectClient() {
    return getResult(
        DockslipClient.connectAsync(
            List.of("node:3"), ClientSettings.DEFAULTS, loop, this, new SplittableRandom(1)));
  }

  <T> T getResult(CompletableFuture<T> future) {
    loop.runDueTasks();
    assertThat(future).isCompleted();
    return future.join();
  }

  DockslipException getFailure(CompletableFuture<?> future) {
    loop.runDueTasks();
    assertThat(future).isCompletedExceptionally();
    Throwable failure = future.handle((value, cause) -> cause).join();
    return (DockslipException)
        (failure instanceof DockslipException ? failure : failure.getCause());
  }

  void advanceMillis(long millis) {
    loop.advanceTime(Duration.ofMillis(millis));
  }

  Node getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  String findKey(int partition) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "key-" + index)
        .filter(key -> placement.findPartition(key).id() == partition)
        .findFirst()
        .orElseThrow();
  }

  /** Changes what every node's metadata says, and returns the notification without sending it. */
  Response.Leader electLeader(int partition, int nodeId) {
    leaders.set(
        partition, new Response.Leader(partition, leaders.get(partition).term() + 1, nodeId));
    return leaders.get(partition);
  }

  /** Starts the terms of {@code partition} again, as a new founding does. */
  void resetLeader(int partition, int nodeId) {
    leaders.set(partition, new Response.Leader(partition, 1, nodeId));
  }

  /** Marks {@code nodeId} as removed in every node's metadata, without a notification. */
  void removeMember(int nodeId) {
    placement =
        new Placement(
            placement.clusterId(),
            placement.version() + 1,
            placement.formatVersion(),
            placement.members().stream()
                .map(
                    member ->
                        member.id() == nodeId
                            ? member.withState(Placement.MemberState.REMOVED, member.dead())
                            : member)
                .toList(),
            placement.partitions(),
            placement.controlGroup());
  }

  /** Removes and returns the received requests of {@code type}, in arrival order. */
  <Q extends Request> List<Exchange<Q>> takeRequests(Class<Q> type) {
    loop.runDueTasks();
    List<Exchange<Q>> taken =
        exchanges.stream()
            .filter(exchange -> type.isInstance(exchange.request()))
            .map(
                exchange ->
                    new Exchange<>(
                        exchange.nodeId(), type.cast(exchange.request()), exchange.responder()))
            .toList();
    exchanges.removeIf(exchange -> type.isInstance(exchange.request()));
    return taken;
  }

  <Q extends Request> Exchange<Q> takeRequest(Class<Q> type) {
    List<Exchange<Q>> taken = takeRequests(type);
    assertThat(taken).as("%s requests", type.getSimpleName()).hasSize(1);
    return taken.get(0);
  }

  @Override
  public Connection connect(String address, ConnectionListener listener) {
    int port = Integer.parseInt(address.substring("node:".length()));
    Node node = getNode(port % 10);
    FakeConnection connection = new FakeConnection(node, listener);
    node.connections.add(connection);
    node.connectionCount++;
    if (node.killed || node.port != port) {
      connection.close();
    }
    return connection;
  }

  /** A request that awaits the test's answer. */
  record Exchange<Q extends Request>(int nodeId, Q request, Consumer<Response> responder) {
    void respond(Response response) {
      responder.accept(response);
    }

    void refuse(ErrorCode code) {
      respond(new Response.Failure(code, "scripted " + code));
    }
  }

  final class Node {
    private final int id;
    private final List<FakeConnection> connections = new ArrayList<>();
    UUID clusterId = new UUID(1, 1);
    boolean paused;
    boolean killed;
    int connectionCount;

    /** Its last digit is the node's id. */
    int port;

    /** Replaces the cluster's placement in this node's metadata. */
    @Nullable Placement ownPlacement;

    private Node(int id) {
      this.id = id;
      port = id;
    }

    void closeConnections() {
      List.copyOf(connections).forEach(FakeConnection::close);
      loop.runDueTasks();
    }

    void kill() {
      killed = true;
      closeConnections();
    }

    void sendNotification(Response notification) {
      sendBytes(FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, notification)));
    }

    void sendBytes(byte[] bytes) {
      loop.runDueTasks();
      List.copyOf(connections).forEach(connection -> connection.deliverFrame(bytes));
      loop.runDueTasks();
    }

    void sendPartialFrame() {
      connections.forEach(connection -> connection.listener.onPartialFrame(connection));
    }

    private Response.Metadata getMetadata() {
      Placement placement = ownPlacement == null ? ScriptedCluster.this.placement : ownPlacement;
      return new Response.Metadata(
          id,
          new Placement(
                  clusterId,
                  placement.version(),
                  placement.formatVersion(),
                  placement.members(),
                  placement.partitions(),
                  placement.controlGroup())
              .withTimelineId(placement.timelineId()),
          leaders,
          List.of(KEY_TYPE.name()),
          List.of(OUTPUT.name()));
    }
  }

  private final class FakeConnection implements Connection {
    private final Node node;
    private final ConnectionListener listener;
    private boolean closed;

    FakeConnection(Node node, ConnectionListener listener) {
      this.node = node;
      this.listener = listener;
    }

    @Override
    public void send(byte[] bytes) {
      Frame frame = FrameCodec.decode(bytes);
      Consumer<Response> responder =
          response -> deliverFrame(FrameCodec.encode(new Frame(frame.requestId(), response)));
      if (closed || node.paused) {
        return;
      }
      if (frame.message() instanceof Request.Ping
          || frame.message() instanceof Request.RegisterClient
          || frame.message() instanceof Request.RegisterInputs) {
        responder.accept(new Response.Done());
      } else if (frame.message() instanceof Request.GetMetadata) {
        responder.accept(node.getMetadata());
      } else if (frame.message() instanceof Request.GetNodeStatus) {
        responder.accept(
            statusRefusal != null
                ? new Response.Failure(ErrorCode.FORBIDDEN, statusRefusal)
                : createNodeStatus(placement, node.id));
      } else {
        exchanges.add(
            new Exchange<>(
                node.id,
                (Request) frame.message(),
                responder.andThen(response -> loop.runDueTasks())));
      }
    }

    @Override
    public boolean isWritable() {
      return !closed;
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        node.connections.remove(this);
        loop.execute(() -> listener.onClose(this));
      }
    }

    void deliverFrame(byte[] bytes) {
      if (!closed) {
        loop.execute(() -> listener.onFrame(this, bytes));
      }
    }
  }

  /** Returns the status of a node that supports no newer format than that of {@code placement}. */
  static Response.NodeStatus createNodeStatus(Placement placement, int nodeId) {
    return new Response.NodeStatus(
        placement.findMember(nodeId),
        placement.version(),
        placement.formatVersion(),
        /* controllerId= */ 0,
        List.of(),
        List.of());
  }
}
