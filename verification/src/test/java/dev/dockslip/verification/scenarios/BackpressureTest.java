package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ValueState;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** At a quota, external input is refused, and everything that frees space continues. */
class BackpressureTest extends SimulatedScenario {
  private static final long QUOTA_BYTES = 64 << 10;
  private static final Request SINGLE_EVENT =
      new Request.SubmitEvent(0, "item", "refused", "id", new byte[1], 0);

  @Test
  void laggingSubscriptionRefusesInputByNameAndLosesNoEmit() {
    limitBacklog(QUOTA_BYTES);
    startsConsumer = false;
    startCluster();

    List<String> events = createNames("x".repeat(1_000), 70);
    // The first answer brings the credit with which the others pass the quota in one batch.
    processEvent("key", events.getFirst());
    awaitProcessed(events.stream().skip(1).map(event -> submitEvent("key", event)).toList());

    connectToLeader()
        .assertRefused(
            SINGLE_EVENT,
            ErrorCode.OVERLOADED,
            "subscription 'audit' of output 'log' lags by 70 emits");
    var delayed = submitEvent("delayed", "event");
    failOver();
    assertThat(delayed).isNotDone();

    startConsumer();
    assertEmits("key", events);
    assertEmits("delayed", "event");
    assertEmits("refused");
  }

  @Test
  void unreadEmitsAndAnOldIntentPinNoLogAndSurviveASnapshot() {
    startsConsumer = false;
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler =
        (context, event) ->
            context.emit(
                LOG,
                event.equals("hold")
                    ? context.call("hold", PAYMENTS, event).substring(0, 6)
                    : event);
    startCluster();
    var _ = submitEvent("waiting", "hold");
    List<String> events = Stream.generate(() -> createRandomText(10_000)).limit(300).toList();
    events.forEach(event -> processEvent("key", event));

    // The preferred leader returns with an empty disk, and takes the partition back.
    SimulatedNode replaced = findLeader();
    replaced.replaceStorage(NodeStorage.createEmpty(simulator));
    replaced.start();
    waitUntil("the replaced node leads", () -> replaced.getLeadingTerm(0) > 0);
    services.responder = RecordingServices::answerWithIndex;
    startConsumer();

    assertThat(simulator.getCounters()).containsKey("storage.snapshots_installed");
    assertEmits("key", events);
    assertEmits("waiting", "answer");
    assertThat(services.getCallIds()).hasSize(1);
  }

  @Test
  void tinyInputsCountTowardTheQueueAsTheirDecodedSize() {
    startCluster();
    RawConnection connection = connectToLeader();
    List<Input> inputs =
        LongStream.rangeClosed(1, 10_000)
            .mapToObj(position -> new Input(position, "item", "k", new byte[0], null))
            .toList();
    findFollowers().forEach(SimulatedNode::losePower);
    // Each opens an entry that cannot commit, until the leader admits nothing.
    for (int count = 0; count < 80; count++) {
      connection.sendRequest(new Request.GetPartitionStatus(0));
      runFor(Duration.ofMillis(5));
    }

    long lastId = 0;
    for (int count = 0; count < 6; count++) {
      lastId = connection.sendRequest(new Request.Produce(0, "raw", 1, 0, 0, inputs));
    }

    assertThat(connection.awaitResponse(lastId)).asString().contains("request queue");
  }

  @Test
  void lowDiskSpaceRefusesInputButNotTimersCallResultsCommandsOrAcknowledgements() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler =
        (context, event) -> {
          context.timers().set("check-in", Duration.ofSeconds(1));
          context.callAsync("text", TEXTS, event);
        };
    startCluster();
    processEvent("key", "event");

    cluster.getNodes().forEach(node -> node.setDiskSpaceLow(true));
    assertEmits("key", "timer check-in");
    services.responder = _ -> new AttemptResult.Definite(0, "sent".getBytes(UTF_8));

    assertEmits("key", "timer check-in", "result sent");
    connectToLeader().assertRefused(SINGLE_EVENT, ErrorCode.OVERLOADED, "low on disk space");
    awaitResult(client.getAdmin().pauseKey("item", "key"));
    assertThat(readPartitionStatus().backlogBytes()).isZero();
  }

  @Test
  void inputIsRefusedWhileEveryMajorityHasAReplicaThatIsLowOnDiskSpace() {
    startCluster();
    List<SimulatedNode> followers = findFollowers();
    followers.getFirst().setDiskSpaceLow(true);
    runFor(Duration.ofSeconds(1));
    processEvent("key", "first");

    followers.getLast().setDiskSpaceLow(true);
    runFor(Duration.ofSeconds(1));
    connectToLeader()
        .assertRefused(SINGLE_EVENT, ErrorCode.OVERLOADED, "low on disk space on nodes [2, 3]");

    followers.getFirst().setDiskSpaceLow(false);
    processEvent("key", "second");
    assertEmits("key", "first", "second");
  }

  @Test
  void nodeThatIsLowOnDiskSpaceHandsOverAndLeadsAgainOnlyWithSpace() {
    startCluster();
    SimulatedNode preferred = findLeader();

    preferred.setDiskSpaceLow(true);
    processEvent("key", "first");
    runFor(Duration.ofSeconds(1));
    processEvent("key", "second");
    SimulatedNode successor = findLeader();
    long term = successor.getLeadingTerm(0);
    runFor(Duration.ofMinutes(2));

    assertThat(successor).isNotSameAs(preferred);
    assertThat(successor.getLeadingTerm(0)).isEqualTo(term);

    preferred.setDiskSpaceLow(false);
    waitUntil("the preferred node leads", () -> preferred.getLeadingTerm(0) > term);
    processEvent("key", "third");
    assertEmits("key", "first", "second", "third");
  }

  @Test
  void leaderStaysWhileEveryReplicaIsLowOnDiskSpace() {
    startCluster();
    findFollowers().forEach(follower -> follower.setDiskSpaceLow(true));
    runFor(Duration.ofSeconds(1));
    SimulatedNode leader = findLeader();
    long term = leader.getLeadingTerm(0);

    leader.setDiskSpaceLow(true);
    runFor(Duration.ofSeconds(30));

    assertThat(leader.getLeadingTerm(0)).isEqualTo(term);
  }

  @Test
  void inboxesOfManyKeysGrowUpToTheQuotaAndThenDelayInput() {
    limitBacklog(QUOTA_BYTES);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler =
        (context, event) -> {
          if (event.equals("hold")) {
            context.call("hold", PAYMENTS, event);
          } else {
            context.emit(LOG, event);
          }
        };
    startCluster();
    List<String> keys = createNames("key", 70);
    String event = "x".repeat(1_000);
    var _ = keys.stream().map(key -> submitEvent(key, "hold")).toList();
    processEvent("other", "event");
    var outcomes = keys.stream().map(key -> submitEvent(key, event)).toList();

    pollUntil("the inboxes hold all events", () -> readKey(keys.getLast()).inboxSize() == 1);
    connectToLeader()
        .assertRefused(SINGLE_EVENT, ErrorCode.OVERLOADED, "largest part is inboxes: key item/key");
    connectToLeader()
        .assertRefused(SINGLE_EVENT, ErrorCode.OVERLOADED, "its quota is " + QUOTA_BYTES);
    failOver();
    services.responder = RecordingServices::answerWithIndex;

    awaitProcessed(outcomes);
    assertEmitsOfEach(keys, event);
    assertThat(readPartitionStatus().backlogBytes()).isZero();
  }

  @Test
  void fullPartitionsThatMessageEachOtherDoNotDeadlock() {
    partitionCount = 3;
    limitBacklog(1);
    startsConsumer = false;
    List<String> keys = createNames("key", 12);
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (event.length() < 4) {
            keys.forEach(key -> context.send(ITEMS, key, event + "+"));
          }
        };
    startCluster();

    // No consumer frees the quota, so every partition stays full from its first emit on.
    processEvent(keys.getFirst(), "+");
    failOver();

    int expectedCount = 1 + 12 + 12 * 12 + 12 * 12 * 12;
    pollUntil(
        "all messages are processed",
        () -> keys.stream().mapToInt(this::readCount).sum() >= expectedCount);
    runFor(Duration.ofSeconds(2));
    assertThat(keys.stream().mapToInt(this::readCount).sum()).isEqualTo(expectedCount);
  }

  @Test
  void smallReadIsAnsweredWhileLargeReadsFillTheMemoryForResponses() {
    assertThat(readBehindLargeReads(createKeyRead("small")))
        .as("answered reads")
        .containsExactly(true, false, false, true);
  }

  @Test
  @ExpectedFailure(bugs = "K16", message = "the last read is answered")
  void largeReadIsAnsweredWhileLargeReadsFillTheMemoryForResponses() {
    assertThat(readBehindLargeReads(createKeyRead("large")).getLast())
        .as("the last read is answered")
        .isTrue();
  }

  @Test
  void smallListingIsAnsweredWhileLargeReadsFillTheMemoryForResponses() {
    Request listing = new Request.ListOpenCalls(0, 0, new byte[0]);

    boolean isAnswered = readBehindLargeReads(listing).getLast();

    connectToLeader().exchangeRequest(listing, Response.OpenCalls.class);
    assertThat(isAnswered).as("the small listing is answered").isTrue();
  }

  @Test
  void smallFetchIsAnsweredWhileLargeReadsFillTheMemoryForResponses() {
    assertThat(fetchBehindLargeReads("text")).as("the small fetch is answered").isTrue();
  }

  @Test
  void largeFetchIsRefusedWhileLargeReadsFillTheMemoryForResponses() {
    assertThat(fetchBehindLargeReads(createRandomText(100_000)))
        .as("the large fetch is answered")
        .isFalse();
  }

  private boolean fetchBehindLargeReads(String emit) {
    return readBehindLargeReads(
            () -> {
              Response.Claimed claim =
                  connectToLeader()
                      .exchangeRequest(
                          new Request.Claim(0, LOG.name(), "reader"), Response.Claimed.class);
              processEvent("emitter", emit);
              return new Request.Fetch(
                  0,
                  LOG.name(),
                  "reader",
                  claim.epoch(),
                  /* afterSequence= */ 0,
                  claim.historyId(),
                  /* maxBytes= */ 1 << 20,
                  /* maxWaitMillis= */ 0);
            })
        .getLast();
  }

  private static Request createKeyRead(String key) {
    return new Request.ReadKey(0, ITEMS.name(), key, "text");
  }

  /** Returns whether each of three large reads, and {@code lastRequest}, is answered. */
  private List<Boolean> readBehindLargeReads(Request lastRequest) {
    return readBehindLargeReads(() -> lastRequest);
  }

  private List<Boolean> readBehindLargeReads(Supplier<Request> lastRequestSupplier) {
    nodeSettings = nodeSettings.withMaxBufferBytes(4 << 20);
    ValueState<String> text = ValueState.of("text", String.class);
    eventHandler =
        (context, event) -> {
          context.state(text).set(event);
          if (context.key().equals("emitter")) {
            context.emit(LOG, event);
          }
        };
    startCluster();
    processEvent("large", createRandomText(500_000));
    processEvent("small", "text");
    Request lastRequest = lastRequestSupplier.get();
    RawConnection connection = connectToLeader();

    Request largeRead = createKeyRead("large");
    List<Long> requestIds =
        Stream.of(largeRead, largeRead, largeRead, lastRequest)
            .map(connection::sendRequest)
            .toList();

    return requestIds.stream()
        .map(connection::awaitResponse)
        .map(
            response ->
                response instanceof Response.KeyState
                    || response instanceof Response.OpenCalls
                    || (response instanceof Response.Emits(long _, byte[] emits)
                        && emits.length > 0))
        .toList();
  }

  @Test
  void burstBeyondTheInputQueueIsRefusedOrDelayedAndNeverPartlyApplied() {
    startCluster();
    findFollowers().forEach(follower -> follower.stallDisk(TimeUnit.MILLISECONDS.toNanos(500)));
    RawConnection connection = connectToLeader();
    List<Long> requestIds =
        createNames("id", 200).stream()
            .map(
                id ->
                    connection.sendRequest(
                        new Request.SubmitEvent(
                            0,
                            "item",
                            "flooded",
                            id,
                            createRandomText(100_000).getBytes(UTF_8),
                            0)))
            .toList();
    runFor(Duration.ofMillis(100));
    List<String> events = createNames("event", 100);
    events.forEach(
        event -> {
          var _ = submitEvent("key", event);
        });

    List<Response> responses = requestIds.stream().map(connection::awaitResponse).toList();

    assertThat(responses)
        .filteredOn(Response.Failure.class::isInstance)
        .isNotEmpty()
        .allMatch(response -> ((Response.Failure) response).retryAfterMillis() > 0);
    assertThat(responses)
        .filteredOn(Response.Submitted.class::isInstance)
        .hasSize(readCount("flooded"));
    assertEmits("key", events);
  }
}
