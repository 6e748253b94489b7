package dev.dockslip.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.protocol.transport.FrameBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResponseCoalescerTest implements EventLoop {
  private static final long INTERVAL_NANOS = WriteScheduler.MAX_INTERVAL_NANOS;
  private static final long TICK_NANOS = INTERVAL_NANOS / WriteScheduler.TICKS_PER_INTERVAL;
  private static final long MAX_LINGER_NANOS =
      INTERVAL_NANOS / ResponseCoalescer.LINGERS_PER_INTERVAL + TICK_NANOS;
  private static final Response PRODUCED = new Response.Produced(List.of());
  private static final Response EMITS = new Response.Emits(1, new byte[1]);

  private final TreeMap<Long, Runnable> tasksByNanos = new TreeMap<>();
  private final List<Long> sentRequestIds = new ArrayList<>();
  private final WriteScheduler scheduler = new WriteScheduler(this, /* coreCount= */ 2);
  private final ResponseCoalescer responses = createCoalescer();
  private long nowNanos;

  @BeforeEach
  void startBusyConnections() {
    runBusyConnections(30);
  }

  @Test
  void intervalFollowsTheBusyConnectionsPerCore() {
    assertThat(scheduler.getIntervalNanos()).isEqualTo(INTERVAL_NANOS);
    runBusyConnections(300);
    assertThat(scheduler.getIntervalNanos()).isEqualTo(INTERVAL_NANOS);
    runBusyConnections(WriteScheduler.FREE_CONNECTION_COUNT + 4);
    assertThat(scheduler.getIntervalNanos())
        .isEqualTo(2 * WriteScheduler.NANOS_PER_CONNECTION_AND_CORE);
    runBusyConnections(WriteScheduler.FREE_CONNECTION_COUNT);
    assertThat(scheduler.getIntervalNanos()).isZero();
  }

  @Test
  void answersToAScheduledWriteLeaveInOrderWithTheLastBatchAnswer() {
    receiveScheduledWrite(/* batchCount= */ 2);

    sendResponse(1, new Response.Done());
    sendResponse(2, EMITS);
    advanceTime(INTERVAL_NANOS / 2);
    sendResponse(3, PRODUCED);
    assertThat(sentRequestIds).isEmpty();
    sendResponse(4, PRODUCED);

    assertThat(sentRequestIds).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void slowPartitionDelaysTheOthersByOneLingerAtMost() {
    receiveScheduledWrite(/* batchCount= */ 2);

    sendResponse(1, PRODUCED);
    advanceTime(MAX_LINGER_NANOS);

    assertThat(sentRequestIds).containsExactly(1L);
  }

  @Test
  void lateEmitsWaitForOneIntervalAtMost() {
    receiveScheduledWrite(/* batchCount= */ 0);
    sendResponse(1, EMITS);
    advanceTime(MAX_LINGER_NANOS);

    sendResponse(2, EMITS);
    advanceTime(INTERVAL_NANOS - 1);
    assertThat(sentRequestIds).containsExactly(1L);
    advanceTime(TICK_NANOS);

    assertThat(sentRequestIds).containsExactly(1L, 2L);
  }

  @Test
  void nothingWaitsAfterAnUnscheduledRequest() {
    receiveScheduledWrite(/* batchCount= */ 2);
    sendResponse(1, PRODUCED);
    responses.recordRequest(new Request.Ping(0));

    sendResponse(2, new Response.Done());

    assertThat(sentRequestIds).containsExactly(1L, 2L);
  }

  @Test
  void nothingWaitsForAClientThatHasPaused() {
    receiveScheduledWrite(/* batchCount= */ 0);
    advanceTime(2 * INTERVAL_NANOS);

    sendResponse(1, EMITS);

    assertThat(sentRequestIds).containsExactly(1L);
    assertThat(tasksByNanos).isEmpty();
  }

  @Test
  void failuresLeaderChangesAndLargeFramesDoNotWait() {
    receiveScheduledWrite(/* batchCount= */ 3);

    sendResponse(1, new Response.Failure(ErrorCode.OVERLOADED, "full"));
    assertThat(sentRequestIds).hasSize(1);
    sendResponse(2, new Response.Emits(1, new byte[FrameBuffer.FULL_BYTES]));
    assertThat(sentRequestIds).hasSize(2);
    sendResponse(Frame.NOTIFICATION_ID, new Response.Leader(0, 2, 1));
    assertThat(sentRequestIds).hasSize(3);
  }

  @Test
  void batchesOfAFormerLeaderAreNotAwaited() {
    receiveScheduledWrite(/* batchCount= */ 3);
    sendResponse(Frame.NOTIFICATION_ID, new Response.Leader(0, 2, 1));
    receiveScheduledWrite(/* batchCount= */ 1);

    sendResponse(1, PRODUCED);

    assertThat(sentRequestIds).containsExactly(Frame.NOTIFICATION_ID, 1L);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    assertThat(tasksByNanos.put(nowNanos + delayNanos, task)).as("second task of a tick").isNull();
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  private ResponseCoalescer createCoalescer() {
    return new ResponseCoalescer(
        scheduler, frame -> sentRequestIds.add(FrameCodec.decodeHeader(frame).requestId()));
  }

  private void runBusyConnections(int connectionCount) {
    List<ResponseCoalescer> connections = new ArrayList<>();
    while (connections.size() < connectionCount) {
      connections.add(createCoalescer());
    }
    long stepNanos = WriteScheduler.SAMPLE_NANOS / 100;
    for (int step = 0; step < 300; step++) {
      advanceTime(stepNanos);
      connections.forEach(connection -> connection.recordRequest(new Request.Ping(0)));
    }
  }

  private void receiveScheduledWrite(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      responses.recordRequest(
          new Request.Produce(
              index,
              "feed",
              /* epoch= */ 1,
              /* previousPosition= */ 0,
              /* settledPosition= */ 0,
              /* answeredPosition= */ 0,
              /* allowsRefusedInputs= */ false,
              List.of(),
              /* instanceId= */ 0,
              PositionToken.NONE));
    }
    responses.recordRequest(new Request.GetWriteSchedule(0, /* endsScheduledWrite= */ true));
  }

  private void sendResponse(long requestId, Response response) {
    responses.sendFrame(FrameCodec.encode(new Frame(requestId, response)));
  }

  private void advanceTime(long nanos) {
    long endNanos = nowNanos + nanos;
    while (!tasksByNanos.isEmpty() && tasksByNanos.firstKey() <= endNanos) {
      Map.Entry<Long, Runnable> task = tasksByNanos.pollFirstEntry();
      nowNanos = task.getKey();
      task.getValue().run();
    }
    nowNanos = endNanos;
  }
}
