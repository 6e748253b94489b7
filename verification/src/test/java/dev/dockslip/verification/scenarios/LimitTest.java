package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.MapState;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.Outcome;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each documented limit admits its value, and refuses the next one with an error that names it. */
class LimitTest extends SimulatedScenario {
  private static final int MIB = 1 << 20;
  private static final ValueState<String> VALUE = new ValueState<>("value", Codec.utf8());
  private static final MapState<String> ENTRIES = new MapState<>("entries", Codec.utf8());

  static Stream<Arguments> listHandlerLimits() {
    return Stream.of(
        createTextLimit("state value", MIB, (context, text) -> context.state(VALUE).set(text)),
        createTextLimit(
            "map entry", MIB, (context, text) -> context.state(ENTRIES).put("entry", text)),
        createTextLimit("emit", MIB, (context, text) -> context.emit(LOG, text)),
        createTextLimit("reply", MIB, (context, text) -> context.reply(Codec.utf8(), text)),
        createTextLimit("event", MIB, (context, text) -> context.send(ITEMS, "target", text)),
        createTextLimit("request", MIB, (context, text) -> context.call("call", PAYMENTS, text)),
        createTextLimit("request", MIB, (context, text) -> context.callAsync("call", TEXTS, text)),
        createTextLimit(
            "timer payload",
            MIB,
            (context, text) -> context.timers().set("timer", Duration.ZERO, Codec.utf8(), text)),
        createTextLimit("key", 512, (context, text) -> context.send(ITEMS, text, "event")),
        createTextLimit(
            "map entry key", 512, (context, text) -> context.state(ENTRIES).put(text, "value")),
        createTextLimit(
            "timer name", 512, (context, text) -> context.timers().set(text, Duration.ZERO)),
        createTextLimit(
            "call name", 512, (context, text) -> context.call(text, PAYMENTS, "request")),
        createCountLimit(
            "24 value states per key",
            24,
            (context, index) ->
                context.state(ValueState.of("value" + index, Integer.class)).set(index)),
        createCountLimit(
            "256 calls per invocation",
            256,
            (context, _) -> context.call("call", PAYMENTS, "request")),
        // Each effect also counts its key and about 128 bytes, and each call its response.
        createCountLimit(
            "the sum of the invocation's effects",
            4,
            (context, _) -> context.emit(LOG, "x".repeat(MIB - 256))),
        createCountLimit(
            "the sum of the invocation's effects",
            4,
            (context, index) -> context.state(ENTRIES).put("entry" + index, "x".repeat(MIB - 256))),
        createCountLimit(
            "the invocation's call log",
            4,
            (context, _) -> context.call("call", PAYMENTS, "x".repeat(MIB - 8))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listHandlerLimits")
  void handlerMayReachALimitButNotExceedIt(
      String expectedError, int limit, ObjIntConsumer<Context> action) {
    eventHandler =
        (context, event) -> {
          if (context.key().equals("at") || context.key().equals("over")) {
            action.accept(context, Integer.parseInt(event));
          }
        };
    startCluster();

    var _ = submitEvent("over", Integer.toString(limit + 1));
    Response.KeyState state = waitUntilPaused("over");

    assertThat(state.error()).contains(expectedError);
    assertThat(state.values()).isEmpty();
    assertThat(processEvent("at", Integer.toString(limit)).status())
        .isEqualTo(Outcome.Status.PROCESSED);
    assertEmits("over");
  }

  @Test
  void largestKeyAndEventAreProcessedAndLargerOnesRefused() {
    startCluster();
    String key = "é".repeat(256);
    String event = createRandomText(MIB);
    RawConnection connection = connectToLeader();

    processEvent(key, event);

    assertEmits(key, event);
    assertThatThrownBy(() -> processEvent(key + "x", "event"))
        .hasMessage("key has 513 bytes; the limit is 512");
    assertThatThrownBy(() -> processEvent("key", event + "x"))
        .hasMessage("event has 1048577 bytes; the limit is 1048576");
    connection.assertRefused(
        new Request.SubmitEvent(0, "item", key + "x", "id", new byte[0], 0),
        ErrorCode.INVALID_REQUEST,
        "key has 513 bytes");
    connection.assertRefused(
        new Request.SubmitEvent(0, "item", "key", "id", new byte[MIB + 1], 0),
        ErrorCode.INVALID_REQUEST,
        "event has 1048577 bytes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largestInvocationFitsTheEntryLimit(boolean fails) {
    String text = createRandomText(MIB - 256);
    services.responder = _ -> new AttemptResult.Definite(0, text.getBytes(UTF_8));
    eventHandler =
        (context, event) -> {
          // The record also holds up to 2 MiB of the values that it clears.
          for (String name : createNames("value", 3)) {
            var value = context.state(new ValueState<>(name, Codec.utf8()));
            if (event.isEmpty()) {
              value.set(text);
            } else {
              value.clear();
            }
          }
          if (event.isEmpty()) {
            return;
          }
          context.call("first", PAYMENTS, text);
          context.call("second", PAYMENTS, text);
          context.call("last", PAYMENTS, "");
          if (fails) {
            List.of("first", "second", "last").forEach(context::abandonCall);
            throw new TerminalException(text);
          }
          IntStream.range(0, 4).forEach(_ -> context.emit(LOG, text));
          context.reply(Codec.utf8(), text);
        };
    startCluster();
    processEvents(List.of("key"), "");

    assertThat(processEvent("key", text).status())
        .isEqualTo(fails ? Outcome.Status.FAILED : Outcome.Status.PROCESSED);
  }

  @Test
  void queuedInputOfAllPartitionsTogetherStaysWithinTheNodesBudget() {
    int budgetBytes = 8 * MIB;
    partitionCount = 24;
    nodeSettings = nodeSettings.withMaxBufferBytes(budgetBytes);
    startCluster();
    findFollowers().forEach(follower -> follower.stallDisk(Duration.ofMillis(300).toNanos()));
    RawConnection connection = connectToLeader();
    Placement placement = cluster.getPlacement();
    byte[] event = new byte[20_000];

    List<Long> requestIds =
        createNames("key", 2_400).stream()
            .map(
                key ->
                    new Request.SubmitEvent(
                        placement.findPartition(key).id(), "item", key, "id", event, 0))
            .map(connection::sendRequest)
            .toList();

    assertThat(requestIds)
        .map(connection::awaitResponse)
        .filteredOn(Response.Submitted.class::isInstance)
        .hasSizeBetween(partitionCount / 3, budgetBytes / event.length);
  }

  @Test
  void producerIsToldOfALateOutcomeAfterItsEvictionFromTheCache() {
    nodeSettings = nodeSettings.withMaxBufferBytes(16 << 10);
    eventHandler = (context, event) -> context.call("call", PAYMENTS, event);
    startCluster();

    var outcome = submitEvent("key", "event");
    runFor(Duration.ofSeconds(1));

    assertThat(outcome).isDone();
  }

  @Test
  void oversizedResponseIsAmbiguousAndEndsInAPauseThatNamesIt() {
    paymentPolicy =
        ServicePolicy.DEFAULT
            .withTimeout(Duration.ofSeconds(1))
            .withIdempotencyWindow(Duration.ofSeconds(10));
    services.responder =
        attempt -> new AttemptResult.Definite(0, new byte[Integer.parseInt(attempt.request())]);
    eventHandler =
        (context, size) ->
            context.emit(LOG, context.call("call", PAYMENTS, size).length() + " bytes");
    startCluster();

    var _ = submitEvent("over", Integer.toString(MIB + 1));
    processEvent("at", Integer.toString(MIB));

    assertEmits("at", MIB + " bytes");
    assertThat(waitUntilPaused("over").error())
        .contains("the response has 1048577 bytes; the limit is 1048576");
    assertThat(services.getCallIds()).hasSize(2);
  }

  @Test
  void repliesOfOneBatchMayExceedTheFrameLimit() {
    String reply = "x".repeat(MIB);
    eventHandler = (context, _) -> context.reply(Codec.utf8(), reply);
    startCluster();

    var outcomes = createNames("key", 40).stream().map(key -> submitEvent(key, "event")).toList();

    outcomes.forEach(outcome -> assertThat(awaitResult(outcome).reply()).hasSize(MIB));
  }

  @Test
  void repliesOfAResentBatchMayExceedTheFrameLimit() {
    String reply = "x".repeat(MIB);
    AtomicInteger runCount = new AtomicInteger();
    eventHandler =
        (context, _) -> {
          runCount.incrementAndGet();
          context.reply(Codec.utf8(), reply);
        };
    startCluster();
    SimulatedNode leader = findLeader();
    cluster.getNetwork().blockLink(leader.getHost(), CLIENT_HOST);

    var outcomes = createNames("key", 40).stream().map(key -> submitEvent(key, "event")).toList();
    waitUntil("all events have run", () -> runCount.get() == 40);
    runFor(Duration.ofSeconds(1));
    leader.losePower();

    outcomes.forEach(outcome -> assertThat(awaitResult(outcome).reply()).hasSize(MIB));
    assertThat(runCount).hasValue(40);
  }

  @Test
  void burstOfLargeReadsIsRefusedInPartInsteadOfBuffered() {
    eventHandler = (context, event) -> context.state(VALUE).set(event);
    startCluster();
    processEvent("key", "x".repeat(MIB));
    RawConnection connection = connectToLeader();
    Request read = new Request.ReadKey(0, "item", "key", "");

    List<Long> requestIds =
        IntStream.range(0, 200).mapToObj(_ -> connection.sendRequest(read)).toList();
    List<Response> responses = requestIds.stream().map(connection::awaitResponse).toList();

    assertThat(responses)
        .filteredOn(response -> !(response instanceof Response.KeyState))
        .hasSizeBetween(100, 199)
        .allMatch(response -> ((Response.Failure) response).code() == ErrorCode.OVERLOADED);
    assertThat(connection.exchangeRequest(read)).isInstanceOf(Response.KeyState.class);
  }

  @Test
  void readingTooManyMapEntriesAtOnceFailsInsteadOfFillingTheHeap() {
    eventHandler =
        (context, event) -> {
          if (event.startsWith("entry")) {
            context.state(ENTRIES).put(event, "x".repeat(MIB - 256));
          } else {
            context.emit(
                LOG,
                context.state(ENTRIES).getEntries("", Integer.parseInt(event)).size() + " entries");
          }
        };
    startCluster();
    createNames("entry", 18).forEach(entry -> processEvent("key", entry));

    processEvent("key", "16");
    var _ = submitEvent("key", Integer.toString(Integer.MAX_VALUE));

    assertThat(waitUntilPaused("key").error()).contains("map 'entries'", "16777216");
    assertEmits("key", "16 entries");
  }

  private static Arguments createTextLimit(
      String description, int maxBytes, BiConsumer<Context, String> action) {
    ObjIntConsumer<Context> sizedAction =
        (context, size) -> action.accept(context, "x".repeat(size));
    return Arguments.of(
        "%s has %d bytes; the limit is %d".formatted(description, maxBytes + 1, maxBytes),
        maxBytes,
        sizedAction);
  }

  private static Arguments createCountLimit(
      String expectedError, int maxCount, ObjIntConsumer<Context> action) {
    ObjIntConsumer<Context> repeatedAction =
        (context, count) ->
            IntStream.range(0, count).forEach(index -> action.accept(context, index));
    return Arguments.of(expectedError, maxCount, repeatedAction);
  }
}
