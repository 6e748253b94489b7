package dev.dockslip.verification.scenarios;

import static dev.dockslip.protocol.message.ErrorCode.CONFLICT;
import static dev.dockslip.protocol.message.ErrorCode.FENCED;
import static dev.dockslip.protocol.message.ErrorCode.INVALID_REQUEST;
import static dev.dockslip.protocol.message.ErrorCode.UNKNOWN_PRODUCER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Malformed frames end one connection, and invalid fields refuse one request. */
class InvalidRequestTest extends SimulatedScenario {
  private static final byte[] PAYLOAD = "event".getBytes(UTF_8);
  private static final String LONG_NAME = "x".repeat(513);

  static Stream<Arguments> listMalformedFrames() {
    byte[] valid = FrameCodec.encode(new Frame(1, new Request.ReadKey(0, "item", "key", "")));
    List<Input> manyInputs =
        LongStream.rangeClosed(1, 131_073)
            .mapToObj(position -> createInput(position, "k"))
            .toList();
    return Stream.of(
        Arguments.of("expected 1 bytes at offset 0", new byte[0]),
        Arguments.of("protocol version 71", "GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8)),
        Arguments.of("unknown message tag 255", new byte[] {valid[0], -1, 1}),
        Arguments.of("expected 3 bytes", Arrays.copyOf(valid, valid.length - 2)),
        Arguments.of("1 trailing bytes", Arrays.copyOf(valid, valid.length + 1)),
        Arguments.of(
            "expected a request, found Done", FrameCodec.encode(new Frame(1, new Response.Done()))),
        Arguments.of(
            "more than 131072 inputs",
            FrameCodec.encode(new Frame(1, new Request.Produce(0, "raw", 1, 0, 0, manyInputs)))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listMalformedFrames")
  void malformedFrameClosesOnlyItsConnection(String expectedError, byte[] frame) {
    startCluster();
    RawConnection connection = connectToLeader();
    RawConnection otherConnection = connectToLeader();

    connection.sendFrame(frame);
    connection.sendRequest(new Request.SubmitEvent(0, "item", "key", "id", PAYLOAD, 0));
    waitUntil("the connection is closed", connection::isClosed);

    assertThat(connection.getNotifications().getLast())
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.message()).contains("malformed frame", expectedError));
    otherConnection.exchangeRequest(new Request.Ping(0), Response.Done.class);
    assertThat(readCount("key")).isZero();
  }

  @Test
  void batchWithOneInvalidInputIsRefusedAsAWhole() {
    startCluster();
    RawConnection connection = connectToLeader();
    connection.exchangeRequest(
        new Request.OpenProducer(0, "raw", 0, 1), Response.ProducerOpened.class);

    connection.assertRefused(
        createBatch(createInput(1, "key")), INVALID_REQUEST, "position 1 must be greater than 1");
    connection.assertRefused(createBatch(createInput(-5, "key")), INVALID_REQUEST, "position -5");
    connection.assertRefused(createBatch(createInput(2, "")), INVALID_REQUEST, "key is empty");
    connection.assertRefused(
        createBatch(createInput(2, LONG_NAME)), INVALID_REQUEST, "key has 513 bytes");
    connection.assertRefused(
        createBatch(new Input(2, "", "key", PAYLOAD)), INVALID_REQUEST, "no key type ''");
    connection.assertRefused(
        createBatch(new Input(2, "item", "key", new byte[(1 << 20) + 1])),
        INVALID_REQUEST,
        "event has 1048577 bytes");

    assertThat(readCount("key")).isZero();
    connection.exchangeRequest(createBatch(createInput(2, "key")), Response.Produced.class);
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void invalidNamesAndTargetsAreRefusedWithTheirCause() {
    partitionCount = 2;
    startCluster();
    RawConnection connection = connectToLeader();
    String key = findKey(0);

    connection.assertRefused(
        new Request.GetPartitionStatus(Integer.MAX_VALUE), INVALID_REQUEST, "partition 2147483647");
    connection.assertRefused(
        new Request.ReadKey(0, "item", findKey(1), ""), INVALID_REQUEST, "is not in partition 0");
    connection.assertRefused(
        new Request.ReadKey(0, "truck", key, ""), INVALID_REQUEST, "no key type 'truck'");
    connection.assertRefused(
        new Request.OpenProducer(0, "", 0, 1), INVALID_REQUEST, "producer name is empty");
    connection.assertRefused(new Request.OpenProducer(0, "raw", -1, 1), FENCED, "epoch -1");
    connection.assertRefused(
        new Request.Produce(0, "raw", 1, 0, 0, List.of()), UNKNOWN_PRODUCER, "'raw' is not open");
    connection.assertRefused(
        new Request.Produce(0, LONG_NAME, 1, 0, 0, List.of()),
        INVALID_REQUEST,
        "producer name has 513 bytes");
    connection.assertRefused(
        new Request.SubmitEvent(0, "item", key, "", PAYLOAD, 0),
        INVALID_REQUEST,
        "idempotency key is empty");
    connection.assertRefused(
        new Request.Claim(0, ">1", "target"), INVALID_REQUEST, "no output '>1'");
    connection.assertRefused(
        new Request.Claim(0, "log", LONG_NAME), INVALID_REQUEST, "subscription name has 513 bytes");
    connection.assertRefused(
        new Request.DeleteSubscription(0, "log", SUBSCRIPTION, 0),
        CONFLICT,
        "declared by the application");
    connection.assertRefused(
        new Request.WatchPreviews("missing", "", true), INVALID_REQUEST, "no output 'missing'");
    connection.assertRefused(
        new Request.ControlKey(0, "item", key, Request.KeyAction.SKIP, -1, 1, 0),
        CONFLICT,
        "invocation -1 is not the open invocation");
    connection.assertRefused(
        new Request.ControlKey(0, "item", key, Request.KeyAction.REDRIVE, 1, 1, 0),
        CONFLICT,
        "no dead letter");
    connection.assertRefused(
        new Request.ControlKey(0, "item", key, Request.KeyAction.PAUSE, 0, 0, 0),
        INVALID_REQUEST,
        "commandId 0 is not positive");
    connection.assertRefused(
        new Request.ResolveCall(0, "item", key, "id", 0, PAYLOAD),
        CONFLICT,
        "no unresolved call id");

    processEvent(key, "event");
    assertEmits(key, "event");
  }

  @Test
  void cursorOutsideTheStreamIsRefusedAndLosesNoEmit() {
    startsConsumer = false;
    startCluster();
    processEvent("key", "event");
    RawConnection connection = connectToLeader();
    long epoch =
        connection
            .exchangeRequest(new Request.Claim(0, "log", SUBSCRIPTION), Response.Claimed.class)
            .epoch();

    long historyId =
        connection
            .exchangeRequest(
                new Request.Fetch(0, "log", SUBSCRIPTION, epoch, 0, 0, 1, 0), Response.Emits.class)
            .historyId();

    connection.assertRefused(
        new Request.Acknowledge(0, "log", SUBSCRIPTION, epoch, 2, historyId), CONFLICT, "too new");
    connection.assertRefused(
        new Request.Acknowledge(0, "log", SUBSCRIPTION, epoch + 1, 1, historyId),
        FENCED,
        "no longer holds");
    connection.assertRefused(
        new Request.Fetch(0, "log", SUBSCRIPTION, epoch, -1, historyId, 1, 0), CONFLICT, "too old");
    connection.assertRefused(
        new Request.Fetch(0, "log", SUBSCRIPTION, epoch, Long.MAX_VALUE, historyId, 1, 0),
        CONFLICT,
        "too new");

    startConsumer();
    assertEmits("key", "event");
  }

  @Test
  void everyRequestWithExtremeFieldsIsAnsweredAndAffectsNoOtherKey() {
    startCluster();
    processEvent("bystander", "before");
    RawConnection connection = connectToLeader();

    for (int count = 0; count < 200; count++) {
      drawRequests().stream()
          .map(connection::sendRequest)
          .toList()
          .forEach(connection::awaitResponse);
    }

    failOver();
    processEvent("bystander", "after");
    assertEmits("bystander", "before", "after");
  }

  private List<Request> drawRequests() {
    byte[] bytes = simulator.drawElement(List.of(new byte[0], new byte[] {0}, new byte[] {-1, -1}));
    return List.of(
        new Request.OpenProducer(0, drawText(), drawLong(), drawLong()),
        new Request.Produce(
            0,
            drawText(),
            drawLong(),
            drawLong(),
            drawLong(),
            List.of(createInput(drawLong(), drawText()))),
        new Request.SubmitEvent(0, "item", drawText(), drawText(), bytes, Math.min(drawLong(), 10)),
        new Request.ReadKey(0, "item", drawText(), drawText()),
        new Request.ReadMapEntries(0, "item", drawText(), drawText(), drawText(), drawInt()),
        new Request.ControlKey(
            0,
            "item",
            drawText(),
            simulator.drawElement(List.of(Request.KeyAction.values())),
            drawLong(),
            drawLong(),
            drawLong()),
        new Request.ResolveCall(0, "item", drawText(), drawText(), drawInt(), bytes),
        new Request.ListFailures(
            0, simulator.drawElement(List.of(Request.FailureKind.values())), bytes),
        new Request.JoinSubscription(
            0, drawText(), drawText(), drawText(), drawLong(), List.of((int) (drawLong() >>> 33))),
        new Request.Claim(0, "log", drawText()),
        new Request.Fetch(
            0,
            "log",
            drawText(),
            drawLong(),
            drawLong(),
            drawLong(),
            drawInt(),
            Math.min(drawLong(), 10)),
        new Request.Acknowledge(0, "log", drawText(), drawLong(), drawLong(), drawLong()),
        new Request.DeleteSubscription(0, drawText(), drawText(), drawLong()),
        new Request.WatchPreviews("log", drawText(), simulator.drawChance(0.5)));
  }

  private String drawText() {
    return simulator.drawElement(List.of("", "\0", "log", "%s%n", "\uDBFF\uDFFF", LONG_NAME));
  }

  private long drawLong() {
    return simulator.drawElement(List.of(0L, 0L, 1L, 1L, 2L, -1L, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  private int drawInt() {
    return simulator.drawElement(List.of(0, 1, Integer.MAX_VALUE));
  }

  private String findKey(int partition) {
    return createNames("key", 100).stream()
        .filter(key -> cluster.getPlacement().findPartition(key).id() == partition)
        .findFirst()
        .orElseThrow();
  }

  private static Input createInput(long position, String key) {
    return new Input(position, "item", key, PAYLOAD);
  }

  private static Request.Produce createBatch(Input secondInput) {
    return new Request.Produce(0, "raw", 1, 0, 0, List.of(createInput(1, "key"), secondInput));
  }
}
