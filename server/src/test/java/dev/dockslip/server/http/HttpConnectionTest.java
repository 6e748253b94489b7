package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.netty.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The transport, with the bytes of requests and responses and without a socket. */
class HttpConnectionTest {
  private static final String JSON_BODY = "Content-Type: application/json\r\n";
  private static final int MAX_BODY_BYTES = 100 << 20;

  private final List<CompletableFuture<ApiResponse>> pendingResponses = new ArrayList<>();
  private final List<MemoryReservation> reservations = new ArrayList<>();
  private final List<Consumer<Object>> eventSinks = new ArrayList<>();
  private final AtomicLong nanoTime = new AtomicLong();
  private final BufferBudget budget = new BufferBudget(128 << 20, nanoTime::get);
  private final BufferBudget objectBudget =
      new BufferBudget(BodyHandler.MAX_OBJECT_BYTES, nanoTime::get);
  private final RouteTable routes =
      new RouteTable(
          List.of(
              Route.get("/echo/{name}", Role.CONSUME)
                  .acceptQuery("q")
                  .handleRequest(
                      request ->
                          CompletableFuture.completedFuture(
                              ApiResponse.ofJson(new TreeMap<>(request.parameters())))),
              Route.get("/events", Role.CONSUME)
                  .handleRequest(
                      _ ->
                          CompletableFuture.completedFuture(
                              new ApiResponse.EventStream(this::addSink))),
              Route.get("/deferred", Role.CONSUME).handleChunks(_ -> new DeferredHandler()),
              Route.post("/write/{name}", Role.PRODUCE)
                  .allowConcurrency(
                      request ->
                          new Concurrency.Write(
                              "type",
                              request.getParameter("name"),
                              request.headers().contains("Previous")))
                  .handleChunks(_ -> new DeferredHandler()),
              Route.post("/deferred", Role.ADMIN)
                  .acceptBody(MAX_BODY_BYTES, Json.MEDIA_TYPE)
                  .handleChunks(_ -> new DeferredHandler())),
          new LoopbackAuthorizer());
  private final DecodingQueue decodingQueue = new DecodingQueue();
  private final EmbeddedChannel channel = openChannel();
  private int announcedBodyCount;
  private int rejectedBodyCount;
  private int unannouncedChunkCount;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      localhost:7401      |                        | 200
      127.0.0.1           | http://127.0.0.1       | 200
      [::1]:7401          | http://[::1]:7401      | 200
      rebound.example     | http://rebound.example | 403
      127.0.0.1.example   |                        | 403
      localhost.example   |                        | 403
      ''                  |                        | 403
      localhost:7401      | http://localhost:8080  | 403
      localhost:7401      | null                   | 403
      """)
  void foreignHostOrOriginIsRefused(String host, String origin, int expectedStatus) {
    String request =
        "GET /echo/a HTTP/1.1\r\nHost: "
            + host
            + "\r\n"
            + (origin == null ? "" : "Origin: " + origin + "\r\n")
            + "\r\n";
    assertThat(sendText(channel, request)).startsWith("HTTP/1.1 " + expectedStatus);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET /echo/a+b%2F?q=c+d;e | 200 | {"name":"a+b/","q":"c d;e"}
      GET /echo/%FF            | 400 | not percent-encoded UTF-8
      GET /echo/%2             | 400 | not percent-encoded UTF-8
      GET /echo/a?r=1          | 400 | unknown query parameter
      GET /echo/a?q=1&q=2      | 400 | is repeated
      GET /echo                | 404 | no route matches
      OPTIONS /echo/a          | 405 | allow: GET, HEAD
      """)
  void requestLineIsDecodedOrRefused(String requestLine, int expectedStatus, String expectedText) {
    assertThat(sendText(channel, createHead(requestLine, "")))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains(expectedText);
  }

  @Test
  void refusedBodyIsDiscardedAndConnectionStaysUsable() {
    String refused =
        createHead("POST /deferred", "Content-Type: text/plain\r\nContent-Length: 2\r\n") + "{}";
    assertThat(sendText(channel, refused + createHead("GET /echo/a", "")))
        .containsSubsequence("HTTP/1.1 415", "HTTP/1.1 200");
    assertThat(pendingResponses).isEmpty();
  }

  @Test
  void oversizedBodyIsRefusedBeforeItArrives() {
    assertThat(
            sendText(
                channel,
                createHead(
                    "POST /deferred",
                    JSON_BODY + "Content-Length: " + (MAX_BODY_BYTES + 1) + "\r\n")))
        .startsWith("HTTP/1.1 413");
  }

  @Test
  void responsesKeepOrderOfPipelinedRequests() {
    assertThat(sendText(channel, createHead("POST /write/a", "Previous: 1\r\n").repeat(300)))
        .isEmpty();
    assertThat(channel.config().isAutoRead()).isFalse();

    for (int index = 299; index >= 0; index--) {
      pendingResponses.get(index).complete(ApiResponse.ofJson(List.of(index)));
    }

    assertThat(sendText(channel, "")).containsSubsequence("[0]", "[1]", "[150]", "[299]");
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET /deferred  | GET /deferred  | false | 2
      GET /deferred  | POST /deferred | false | 1
      POST /deferred | GET /deferred  | false | 1
      POST /deferred | POST /deferred | false | 1
      POST /write/a  | POST /write/b  | false | 2
      POST /write/a  | POST /write/a  | false | 1
      POST /write/a  | POST /write/a  | true  | 2
      POST /write/a  | GET /deferred  | false | 1
      POST /deferred | POST /write/a  | true  | 1
      """)
  void pipelinedRequestWaitsForConflictingOne(
      String first, String second, boolean namesPredecessor, int expectedStartedCount) {
    sendText(
        channel,
        createHead(first, "") + createHead(second, namesPredecessor ? "Previous: 1\r\n" : ""));
    assertThat(pendingResponses).hasSize(expectedStartedCount);

    pendingResponses.getFirst().complete(ApiResponse.ofJson(List.of()));
    runPendingTasks();
    assertThat(pendingResponses).hasSize(2);
  }

  @Test
  void startedCommandIsAbortedAfterDisconnect() {
    sendText(channel, createHead("POST /deferred", ""));
    runPendingTasks();

    channel.close().syncUninterruptibly();

    assertThat(pendingResponses.getFirst()).isCompletedExceptionally();
  }

  @Test
  void waitingRequestIsNotStartedAfterDisconnect() {
    sendText(channel, createHead("POST /deferred", "").repeat(2));

    channel.close().syncUninterruptibly();
    pendingResponses.getFirst().complete(ApiResponse.ofJson(List.of()));
    runPendingTasks();

    assertThat(pendingResponses).hasSize(1);
  }

  @Test
  void continueWaitsForEarlierResponses() {
    String expecting =
        createHead("POST /deferred", JSON_BODY + "Content-Length: 2\r\nExpect: 100-continue\r\n");
    assertThat(sendText(channel, createHead("POST /deferred", "") + expecting)).isEmpty();
    pendingResponses.getFirst().complete(ApiResponse.ofJson(List.of()));
    assertThat(sendText(channel, "")).containsSubsequence("HTTP/1.1 200", "HTTP/1.1 100");
  }

  @Test
  void headResponseHasNoBody() {
    assertThat(sendText(channel, createHead("HEAD /echo/a", "")))
        .contains("content-length: 12")
        .endsWith("\r\n\r\n");
  }

  @Test
  void fullMemoryRefusesRequestsUntilStalledUploadTimesOut() {
    EmbeddedChannel second = openChannel();
    assertThat(uploadPartially(channel)).isEmpty();
    assertThat(uploadPartially(second)).startsWith("HTTP/1.1 429").contains("retry-after: 1");

    channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);

    assertThat(channel.isOpen()).isFalse();
    assertThat(uploadPartially(openChannel())).isEmpty();
    assertThat(pendingResponses).isEmpty();
  }

  @Test
  void tricklingUploadIsClosedOnlyOnceItsMemoryIsNeeded() {
    assertThat(uploadPartially(channel)).isEmpty();
    nanoTime.addAndGet(BufferBudget.STALL_TIMEOUT.toNanos());
    sendText(channel, " ");
    assertThat(sendText(openChannel(), createHead("GET /echo/a", ""))).startsWith("HTTP/1.1 200");
    assertThat(channel.isOpen()).isTrue();

    assertThat(uploadPartially(openChannel())).isEmpty();

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void readWaitsUntilAStalledClientCanBeClosed() {
    ApiResponse large = ApiResponse.ofBytes("text/plain", new byte[30 << 20]);
    uploadPartially(channel);
    EmbeddedChannel reader = openChannel();
    reader.freezeTime();
    sendText(reader, createHead("HEAD /deferred", ""));
    pendingResponses.getLast().complete(large);
    assertThat(sendText(reader, "")).isEmpty();

    nanoTime.addAndGet(BufferBudget.STALL_TIMEOUT.toNanos());
    reader.advanceTimeBy(BufferBudget.STALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    reader.runPendingTasks();
    pendingResponses.getLast().complete(large);

    assertThat(sendText(reader, "")).startsWith("HTTP/1.1 200");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void runningRequestReservesMemoryUntilItIsAnswered() {
    sendText(channel, createHead("POST /deferred", ""));
    MemoryReservation memory = reservations.getFirst();
    assertThat(memory.tryReserveBytes(100 << 20)).isTrue();
    assertThat(memory.tryReserveBytes(100 << 20)).isFalse();

    completeResponses(ApiResponse.ofJson(List.of()));

    assertThat(memory.tryReserveBytes(1)).isFalse();
    assertThat(budget.ensureCapacity(128 << 20, 128 << 20)).as("all memory is released").isTrue();
  }

  @Test
  void requestThatWaitsForTheNodeIsNotClosed() {
    uploadPartially(channel);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[1 << 20]));
    assertThat(pendingResponses).hasSize(1);
    nanoTime.addAndGet(BufferBudget.STALL_TIMEOUT.toNanos());

    assertThat(uploadPartially(openChannel())).startsWith("HTTP/1.1 429");

    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void pipelinedReadsOverlapMoreWhileResponsesAreSmall() {
    sendText(channel, createHead("GET /deferred", "").repeat(100));
    assertThat(pendingResponses).hasSize(2);

    completeResponses(ApiResponse.ofJson(List.of()));
    assertThat(pendingResponses).hasSize(4);
    completeResponses(ApiResponse.ofJson(List.of()));
    assertThat(pendingResponses).hasSize(8);
    completeResponses(ApiResponse.ofBytes("text/plain", new byte[1 << 20]));
    assertThat(pendingResponses).hasSize(2);
  }

  @Test
  void overloadEndsAPipelineOfReadsButNotASequentialClient() {
    ApiResponse refusal = new Problem(ProblemType.OVERLOADED, "full").toResponse();
    sendText(channel, createHead("GET /deferred", ""));
    pendingResponses.removeFirst().complete(refusal);
    assertThat(sendText(channel, "")).contains("connection: keep-alive");

    sendText(channel, createHead("GET /deferred", "").repeat(10));
    pendingResponses.getFirst().complete(refusal);

    assertThat(sendText(channel, "")).startsWith("HTTP/1.1 429").contains("connection: close");
    assertThat(pendingResponses).hasSize(2);
  }

  @Test
  void noRequestStartsWhileClientIsNotReading() {
    sendText(channel, createHead("POST /deferred", "").repeat(2));
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    completeResponses(ApiResponse.ofJson(List.of()));
    assertThat(pendingResponses).isEmpty();

    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
    runPendingTasks();
    assertThat(pendingResponses).hasSize(1);
  }

  @Test
  void queuedResponsesAreBoundedAndReleasedOnDisconnect() {
    ApiResponse large = ApiResponse.ofBytes("text/plain", new byte[50 << 20]);
    sendText(channel, createHead("POST /write/a", "Previous: 1\r\n").repeat(3));
    pendingResponses.get(1).complete(large);
    pendingResponses.get(2).complete(large);
    runPendingTasks();
    EmbeddedChannel second = openChannel();
    sendText(second, createHead("POST /deferred", ""));
    pendingResponses.get(3).complete(large);
    assertThat(sendText(second, "")).startsWith("HTTP/1.1 429").contains("\"outcome\":\"unknown\"");

    channel.close().syncUninterruptibly();
    pendingResponses.getFirst().complete(large);
    runPendingTasks();

    assertThat(uploadPartially(second)).isEmpty();
  }

  @Test
  void refusalsThatWaitBehindARequestAreBounded() {
    BufferBudget smallBudget = new BufferBudget(1 << 20, nanoTime::get);
    EmbeddedChannel target =
        new EmbeddedChannel(new HttpResponseEncoder(), new HttpRequestDecoder());
    target
        .pipeline()
        .addLast(new HttpConnection(target, routes, smallBudget, objectBudget, decodingQueue));
    sendText(target, createHead("POST /deferred", "") + createHead("GET /x", "").repeat(3000));

    pendingResponses.getFirst().complete(ApiResponse.ofJson(List.of()));

    String responses = sendText(target, "");
    assertThat(responses.split("HTTP/1.1 404", -1).length).as("refusal count").isBetween(256, 1024);
    assertThat(responses).containsOnlyOnce("connection: close");
    assertThat(smallBudget.ensureCapacity(1 << 20, 1 << 20)).as("all memory is released").isTrue();
  }

  @Test
  void invalidArgumentAfterAWriteHasStartedHasUnknownOutcome() {
    sendText(channel, createHead("POST /deferred", ""));

    pendingResponses.getFirst().completeExceptionally(new NumberFormatException("overflow"));

    assertThat(sendText(channel, "")).contains("\"outcome\":\"unknown\"");
  }

  @Test
  void requestAfterConnectionCloseIsNotStarted() {
    sendText(
        channel,
        createHead("POST /deferred", "Connection: close\r\n") + createHead("POST /deferred", ""));
    assertThat(pendingResponses).hasSize(1);
  }

  @Test
  void eventStreamDropsEventsOfSlowClientAndStopsOnDisconnect() {
    sendText(channel, createHead("GET /events", ""));
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    eventSinks.getFirst().accept("dropped");
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
    eventSinks.getFirst().accept("a\nb");
    assertThat(sendText(channel, "")).isEqualTo("data: \"a\\nb\"\n\n");

    channel.close().syncUninterruptibly();
    assertThat(eventSinks).isEmpty();
  }

  /** A command starts two iterations of the event loop after the task that runs it. */
  private void runPendingTasks() {
    for (int iteration = 0; iteration < 4; iteration++) {
      channel.runPendingTasks();
    }
  }

  private void completeResponses(ApiResponse response) {
    List<CompletableFuture<ApiResponse>> started = List.copyOf(pendingResponses);
    pendingResponses.clear();
    started.forEach(future -> future.complete(response));
    sendText(channel, "");
  }

  private String uploadPartially(EmbeddedChannel target) {
    sendText(
        target,
        createHead("POST /deferred", JSON_BODY + "Content-Length: " + MAX_BODY_BYTES + "\r\n"));
    byte[] chunk = new byte[1 << 20];
    for (int count = 0; count < 99; count++) {
      target.writeInbound(Unpooled.wrappedBuffer(chunk));
    }
    return sendText(target, "");
  }

  private Runnable addSink(Consumer<Object> sink) {
    eventSinks.add(sink);
    return () -> eventSinks.remove(sink);
  }

  @Test
  void objectsOfParsedBodiesAreBoundedUntilTheirResponse() {
    String request =
        createHead("POST /deferred", "Content-Type: application/json\r\nContent-Length: 3\r\n")
            + "###";
    assertThat(sendText(channel, request)).isEmpty();

    assertThat(sendText(openChannel(), request)).startsWith("HTTP/1.1 429");
    pendingResponses.getFirst().complete(ApiResponse.ofJson(List.of()));
    channel.runPendingTasks();

    assertThat(sendText(openChannel(), request)).isEmpty();
    assertThat(pendingResponses).hasSize(2);
  }

  @Test
  void stalledUploadGivesUpItsObjects() {
    String head =
        createHead("POST /deferred", "Content-Type: application/json\r\nContent-Length: 4\r\n");
    assertThat(sendText(channel, head + "###")).isEmpty();
    nanoTime.addAndGet(BufferBudget.STALL_TIMEOUT.toNanos());

    assertThat(sendText(openChannel(), head + "####")).isEmpty();

    assertThat(pendingResponses).hasSize(1);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void otherConnectionIsAnsweredWhileALargeCompressedBodyIsDecoded() throws IOException {
    channel.pipeline().fireChannelRead(createCompressedRequest());

    assertThat(pendingResponses).as("started requests").isEmpty();
    assertThat(announcedBodyCount).isEqualTo(1);
    assertThat(unannouncedChunkCount).as("chunks decoded before the announcement").isZero();
    assertThat(sendText(openChannel(), createHead("GET /echo/a", ""))).startsWith("HTTP/1.1 200");

    decodeBodies();
    assertThat(pendingResponses).hasSize(1);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void invalidCompressedBodyIsRejected() {
    String headers = JSON_BODY + "Content-Encoding: gzip\r\nContent-Length: 12\r\n";

    String response = sendText(channel, createHead("POST /deferred", headers) + "no gzip data");

    assertThat(response).startsWith("HTTP/1.1 400");
    assertThat(rejectedBodyCount).isEqualTo(1);
  }

  @Test
  void pipelinedRequestDoesNotPassABodyThatIsDecoded() throws IOException {
    channel.pipeline().fireChannelRead(createCompressedRequest());
    assertThat(sendText(channel, createHead("GET /deferred", ""))).isEmpty();
    decodeBodies();

    assertThat(pendingResponses).as("started requests").hasSize(1);
    pendingResponses.getFirst().complete(ApiResponse.ofJson("first"));
    assertThat(sendText(channel, "")).contains("first");
    assertThat(pendingResponses).hasSize(2);
  }

  @Test
  void bodyOfAClosedConnectionIsNotDecodedFurther() throws IOException {
    EmbeddedChannel closed = openChannel();
    channel.pipeline().fireChannelRead(createCompressedRequest());
    closed.pipeline().fireChannelRead(createCompressedRequest());

    var _ = closed.close();
    decodeBodies();

    assertThat(pendingResponses).hasSize(1);
    assertThat(budget.ensureCapacity(122 << 20, Long.MAX_VALUE)).isTrue();
  }

  private void decodeBodies() {
    for (int count = 0; count < 100; count++) {
      channel.runPendingTasks();
    }
  }

  /** Its body has 4 MiB. */
  private static ByteBuf createCompressedRequest() throws IOException {
    var body = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(body)) {
      output.write(new byte[4 << 20]);
    }
    String headers =
        JSON_BODY + "Content-Encoding: gzip\r\nContent-Length: " + body.size() + "\r\n";
    return Unpooled.wrappedBuffer(
        createHead("POST /deferred", headers).getBytes(UTF_8), body.toByteArray());
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel opened =
        new EmbeddedChannel(new HttpResponseEncoder(), new HttpRequestDecoder());
    opened
        .pipeline()
        .addLast(new HttpConnection(opened, routes, budget, objectBudget, decodingQueue));
    return opened;
  }

  private static String createHead(String requestLine, String headers) {
    return requestLine + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\n";
  }

  /** Returns what the server has written since the previous call. */
  private static String sendText(EmbeddedChannel target, String text) {
    target.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
    StringBuilder output = new StringBuilder();
    for (ByteBuf buffer = target.readOutbound(); buffer != null; buffer = target.readOutbound()) {
      output.append(buffer.toString(UTF_8));
      buffer.release();
    }
    return output.toString();
  }

  private final class DeferredHandler implements BodyHandler {
    private int objectBytes;

    /** Each {@code #} stands for lines that fill a quarter of the budget for objects. */
    @Override
    public void addChunk(ByteBuf chunk) {
      unannouncedChunkCount += announcedBodyCount == 0 ? 1 : 0;
      objectBytes +=
          (int) chunk.toString(UTF_8).chars().filter(next -> next == '#').count()
              * (MAX_OBJECT_BYTES / 4);
    }

    @Override
    public void announceBody() {
      announcedBodyCount++;
    }

    @Override
    public void rejectBody() {
      rejectedBodyCount++;
    }

    @Override
    public int estimateObjectBytes() {
      return objectBytes;
    }

    @Override
    public CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory) {
      reservations.add(memory);
      pendingResponses.add(new CompletableFuture<>());
      return pendingResponses.getLast();
    }
  }
}
