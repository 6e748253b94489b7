package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Message;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the blocking API on real threads and sockets, against a node that loses connections. */
@Timeout(60)
class ConcurrentProducerTest {
  private static final int PARTITION_COUNT = 4;
  private static final int THREAD_COUNT = 4;
  private static final int EVENTS_PER_THREAD = 5000;

  private final NettyEventLoop nodeLoop = new NettyEventLoop("node");
  private final ExecutorService submitters = Executors.newFixedThreadPool(THREAD_COUNT);
  private final FlakyNode node = new FlakyNode();
  private String address;

  @BeforeEach
  void startNode() throws IOException {
    address = "127.0.0.1:" + new NettyNetwork(nodeLoop).listen("127.0.0.1:0", node).getPort();
    node.placement =
        Placement.createUniform(
            new UUID(1, 1), List.of(new Placement.Member(1, address, address)), PARTITION_COUNT, 1);
  }

  @AfterEach
  void stopThreads() {
    submitters.shutdownNow();
    nodeLoop.close();
  }

  @Test
  void appliesEachThreadsEventsOnceAndInOrderUnderBackpressure() throws Exception {
    try (DockslipClient client = DockslipClient.connect(List.of(address));
        Producer producer =
            client.openProducer(ProducerSettings.named("feed").withMaxBufferedBytes(16 << 10))) {
      List<Future<List<CompletableFuture<Outcome>>>> threads = new ArrayList<>();
      for (int index = 0; index < THREAD_COUNT; index++) {
        String key = "key-" + index;
        threads.add(submitters.submit(() -> submitEvents(producer, key)));
      }
      for (var thread : threads) {
        List<CompletableFuture<Outcome>> outcomes = thread.get();
        producer.flush();
        assertThat(outcomes)
            .allMatch(
                outcome -> outcome.isDone() && outcome.join().status() == Outcome.Status.PROCESSED);
      }
    }
    nodeLoop.close();

    assertThat(node.droppedConnectionCount).isPositive();
    assertThat(node.eventsByKey.values())
        .hasSize(THREAD_COUNT)
        .allSatisfy(
            events ->
                assertThat(events).hasSize(EVENTS_PER_THREAD).isSorted().doesNotHaveDuplicates());
  }

  @Test
  void releasesABlockedSubmitterWhenTheClientCloses() {
    DockslipClient client = DockslipClient.connect(List.of(address));
    Producer producer =
        client.openProducer(ProducerSettings.anonymous().withMaxBufferedBytes(1 << 10));
    nodeLoop.close();
    Submission submission = Submission.ofBytes("shipment", "key", new byte[1 << 10]);
    CompletableFuture<Outcome> queued = producer.submit(submission);
    Future<?> blocked = submitters.submit(() -> producer.submit(submission).join());
    client.close();

    assertThatThrownBy(blocked::get).hasMessageContaining("the client is closed");
    assertThat(queued.join().isDurable()).isFalse();
  }

  private static List<CompletableFuture<Outcome>> submitEvents(Producer producer, String key) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int number = 0; number < EVENTS_PER_THREAD; number++) {
      outcomes.add(producer.submit(ScriptedCluster.KEY_TYPE, key, Integer.toString(number)));
    }
    return outcomes;
  }

  /** Deduplicates like a partition, and closes the connection instead of every 50th answer. */
  private static final class FlakyNode implements ConnectionListener {
    final Map<String, List<Integer>> eventsByKey = new HashMap<>();
    volatile Placement placement;
    int droppedConnectionCount;
    private final long[] lastPositions = new long[PARTITION_COUNT];
    private int batchCount;

    @Override
    public void onFrame(Connection connection, byte[] bytes) {
      Frame frame = FrameCodec.decode(bytes);
      Response response = handleRequest(frame.message());
      if (response instanceof Response.Produced && ++batchCount % 50 == 0) {
        droppedConnectionCount++;
        connection.close();
      }
      connection.send(FrameCodec.encode(new Frame(frame.requestId(), response)));
    }

    @Override
    public void onClose(Connection connection) {}

    private Response handleRequest(Message request) {
      if (request instanceof Request.GetMetadata) {
        List<Response.Leader> leaders =
            placement.partitions().stream()
                .map(partition -> new Response.Leader(partition.id(), 1, 1))
                .toList();
        return new Response.Metadata(1, placement, leaders, List.of("shipment"), List.of());
      }
      if (request instanceof Request.GetNodeStatus) {
        return ScriptedCluster.createNodeStatus(placement, 1);
      }
      if (request instanceof Request.OpenNamedProducer) {
        return ProducerFixture.createOpenState(1, 0, 0);
      }
      if (request instanceof Request.OpenProducer) {
        return new Response.ProducerOpened(1, 0, 0);
      }
      return request instanceof Request.Produce batch ? applyBatch(batch) : new Response.Done();
    }

    private Response applyBatch(Request.Produce batch) {
      if (batch.previousPosition() > lastPositions[batch.partition()]) {
        return new Response.Failure(ErrorCode.POSITION_GAP, "gap");
      }
      for (Input input : batch.inputs()) {
        if (input.position() > lastPositions[batch.partition()]) {
          lastPositions[batch.partition()] = input.position();
          eventsByKey
              .computeIfAbsent(input.key(), key -> new ArrayList<>())
              .add(Integer.valueOf(new String(input.payload(), UTF_8)));
        }
      }
      return new Response.Produced(List.of());
    }
  }
}
