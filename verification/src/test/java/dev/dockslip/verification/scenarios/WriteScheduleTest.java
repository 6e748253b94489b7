package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Message;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writes of clients to a node that has many busy ones. Each simulated node has one core. */
class WriteScheduleTest extends SimulatedScenario {
  private static final int BUSY_CLIENT_COUNT = 12;
  private static final int EVENTS_PER_SECOND_AND_CLIENT = 250;
  private static final long INTERVAL_MILLIS = 30;
  private static final Duration WARM_UP = Duration.ofSeconds(2);
  private static final Duration MEASUREMENT = Duration.ofSeconds(3);

  /** {@code nanos} is the simulator's time of the write. */
  private record SentRequest(String host, long nanos, Message message) {}

  private final List<SentRequest> sentRequests = new ArrayList<>();
  private final List<Producer> busyProducers = new ArrayList<>();
  private final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {BUSY_CLIENT_COUNT, 3 * BUSY_CLIENT_COUNT})
  void busyClientsWriteTogetherOncePerInterval(int clientCount) {
    startCluster();
    startLoad(clientCount);

    runLoad(MEASUREMENT);

    long intervalCount = MEASUREMENT.toMillis() / INTERVAL_MILLIS;
    assertThat(countWrites(request -> request.message() instanceof Request.Produce))
        .isBetween(clientCount * intervalCount * 9 / 10, clientCount * intervalCount * 5 / 4);
    assertThat(
            sentRequests.stream()
                .filter(WriteScheduleTest::endsScheduledWrite)
                .map(request -> TimeUnit.NANOSECONDS.toMillis(request.nanos()))
                .distinct()
                .count())
        .as("milliseconds with a scheduled write")
        .isLessThan(4 * intervalCount);
    awaitProcessed(outcomes);
    waitUntil("all emits have arrived", () -> consumer.getEmitCount() == outcomes.size());
  }

  @Test
  void intervalFollowsTheBusyClients() {
    startCluster();
    startLoad(BUSY_CLIENT_COUNT);
    busyProducers.subList(1, BUSY_CLIENT_COUNT).clear();
    runLoad(WARM_UP);
    sentRequests.clear();

    runLoad(MEASUREMENT);

    assertThat(countWrites(request -> request.message() instanceof Request.Produce))
        .isGreaterThan(2 * MEASUREMENT.toMillis() / INTERVAL_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100})
  void closedLoopDoesNotWait(int callerCount) {
    startCluster();
    Producer caller = openRecordedProducer("caller");
    startLoad(BUSY_CLIENT_COUNT);
    createNames("caller", callerCount).forEach(key -> submitRepeatedly(caller, key));
    runLoad(Duration.ofSeconds(1));
    sentRequests.clear();

    runLoad(MEASUREMENT);

    assertThat(countWrites(request -> isBatchOf("caller", request)))
        .isGreaterThan(2 * MEASUREMENT.toMillis() / INTERVAL_MILLIS);
    assertThat(listScheduledRequests("caller")).noneMatch(Request.Produce.class::isInstance);
  }

  @Test
  void flushDoesNotWait() {
    startCluster();
    Producer caller = openRecordedProducer("caller");
    startLoad(BUSY_CLIENT_COUNT);

    for (int count = 2; count < 30; count++) {
      createNames("caller", count).forEach(key -> outcomes.add(submitTo(caller, key)));
      CompletableFuture<Void> flush = caller.flushAsync();
      runLoad(Duration.ofMillis(2 * INTERVAL_MILLIS + 1));
      assertThat(flush).isCompleted();
    }

    assertThat(listScheduledRequests("caller")).noneMatch(Request.Produce.class::isInstance);
  }

  @Test
  void consumerWaitsOnlyOnceItHasCaughtUp() {
    startsConsumer = false;
    startCluster();
    startLoad(BUSY_CLIENT_COUNT);
    int backlogCount = outcomes.size();
    SimulatedClient process = createRecordedProcess(CONSUMER_HOST);
    consumer.subscribe(
        connectClient(process),
        LOG,
        ConsumerSettings.named(SUBSCRIPTION)
            .withMaxBatchBytes(4 << 10)
            .withExecutor(process.getProcess()));

    runLoad(WARM_UP);
    assertThat(consumer.getEmitCount()).isGreaterThan(2 * backlogCount * 9 / 10);
    sentRequests.clear();
    runLoad(MEASUREMENT);

    assertThat(countWrites(request -> request.message() instanceof Request.Fetch))
        .isLessThan(MEASUREMENT.toMillis() / INTERVAL_MILLIS * 5 / 4);
  }

  @Test
  void fullFetchIsRepeatedAtOnce() {
    startsConsumer = false;
    startCluster();
    SimulatedClient process = createRecordedProcess(CONSUMER_HOST);
    consumer.subscribe(
        connectClient(process),
        LOG,
        ConsumerSettings.named(SUBSCRIPTION)
            .withMaxBatchBytes(1)
            .withExecutor(process.getProcess()));
    startLoad(BUSY_CLIENT_COUNT);

    runLoad(MEASUREMENT);

    assertThat(consumer.getEmitCount()).isGreaterThan(outcomes.size() * 9 / 10);
    assertThat(listScheduledRequests(CONSUMER_HOST)).noneMatch(Request.Fetch.class::isInstance);
  }

  @Test
  void waitingRequestsSurviveAFailover() {
    startCluster();
    startLoad(BUSY_CLIENT_COUNT);

    failOver();
    runLoad(WARM_UP);

    awaitProcessed(outcomes);
    waitUntil("all emits have arrived", () -> consumer.getEmitCount() >= outcomes.size());
    runFor(Duration.ofSeconds(1));
    assertThat(consumer.getEmitCount()).isEqualTo(outcomes.size());
  }

  @Test
  void nodeOfFormat4IsNotAskedForItsSchedule() {
    startClusterAtFormat(4);
    startLoad(BUSY_CLIENT_COUNT);

    runLoad(Duration.ofSeconds(1));

    assertThat(sentRequests)
        .isNotEmpty()
        .noneMatch(request -> request.message() instanceof Request.GetWriteSchedule);
  }

  private void startLoad(int clientCount) {
    createNames("busy", clientCount).forEach(host -> busyProducers.add(openRecordedProducer(host)));
    runLoad(WARM_UP);
    sentRequests.clear();
  }

  /** Submits through the busy producers in an open loop, at random times. */
  private void runLoad(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis++) {
      for (Producer busyProducer : busyProducers) {
        if (simulator.getRandom().nextInt(1000) < EVENTS_PER_SECOND_AND_CLIENT) {
          outcomes.add(submitTo(busyProducer, "key" + simulator.getRandom().nextInt(100)));
        }
      }
      runFor(Duration.ofMillis(1));
    }
  }

  private static CompletableFuture<Outcome> submitTo(Producer target, String key) {
    return target.trySubmit(Submission.of(ITEMS, key, "scan")).orElseThrow();
  }

  private static void submitRepeatedly(Producer target, String key) {
    var _ = submitTo(target, key).thenRun(() -> submitRepeatedly(target, key));
  }

  private long countWrites(Predicate<SentRequest> condition) {
    return sentRequests.stream()
        .filter(condition)
        .map(request -> Map.entry(request.host(), request.nanos()))
        .distinct()
        .count();
  }

  /** Returns the requests of {@code host} that have left with a scheduled write. */
  private List<Message> listScheduledRequests(String host) {
    Map<Long, List<Message>> messagesByNanos = new HashMap<>();
    List<Message> messages = new ArrayList<>();
    for (SentRequest request : sentRequests) {
      if (request.host().equals(host)) {
        List<Message> write =
            messagesByNanos.computeIfAbsent(request.nanos(), _ -> new ArrayList<>());
        write.add(request.message());
        if (endsScheduledWrite(request)) {
          messages.addAll(write);
        }
      }
    }
    return messages;
  }

  private static boolean isBatchOf(String host, SentRequest request) {
    return request.host().equals(host) && request.message() instanceof Request.Produce;
  }

  private static boolean endsScheduledWrite(SentRequest request) {
    return request.message() instanceof Request.GetWriteSchedule poll && poll.endsScheduledWrite();
  }

  private Producer openRecordedProducer(String host) {
    DockslipClient recordedClient = connectClient(createRecordedProcess(host));
    return awaitResult(recordedClient.openProducerAsync(ProducerSettings.named(host)));
  }

  private SimulatedClient createRecordedProcess(String host) {
    return new SimulatedClient(
        cluster,
        host,
        network -> (address, listener) -> new RecordedConnection(host, network, address, listener));
  }

  private final class RecordedConnection implements Connection, ConnectionListener {
    private final String host;
    private final ConnectionListener listener;
    private final Connection delegate;

    RecordedConnection(String host, Network network, String address, ConnectionListener listener) {
      this.host = host;
      this.listener = listener;
      delegate = network.connect(address, this);
    }

    @Override
    public void send(byte[] frame) {
      sentRequests.add(
          new SentRequest(host, simulator.getNowNanos(), FrameCodec.decode(frame).message()));
      delegate.send(frame);
    }

    @Override
    public boolean isWritable() {
      return delegate.isWritable();
    }

    @Override
    public void close() {
      delegate.close();
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      listener.onFrame(this, frame);
    }

    @Override
    public void onClose(Connection connection) {
      listener.onClose(this);
    }
  }
}
