package dev.dockslip.server.http;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.netty.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One request, from its head to its response. Used on the HTTP loop only. */
final class Exchange {
  /** The memory that a request is charged in addition to its body. */
  private static final int OVERHEAD_BYTES = 2 << 10;

  /**
   * How often a read runs, if its response finds the memory held by clients that may be stalled.
   */
  private static final int MAX_READ_ATTEMPT_COUNT = 3;

  private final RequestMemory memory;
  private final RequestMemory objectMemory;
  private final ScheduledExecutorService loop;
  private final RequestSequencer sequencer;

  /** Tells whether the response of an earlier request has yet to be written. */
  private final Predicate<Exchange> isQueued;

  private final BooleanSupplier isConnected;
  private final Runnable responseListener;
  private Concurrency concurrency = new Concurrency.Exclusive();
  private Runnable authorization = () -> {};
  private boolean keepAlive;
  private boolean isHead;
  private boolean isCommand;
  private @Nullable CompletableFuture<ApiResponse> runningCommand;
  private int maxBodyBytes;
  private long bodyBytes;

  /** Null before the request is admitted, and once it has been refused or started. */
  private @Nullable BodyHandler bodyHandler;

  /** The handler of a complete body, until the response. */
  private @Nullable BodyHandler finishedBody;

  /** Null unless the body has yet to be decoded. */
  private @Nullable EncodedBody encodedBody;

  private boolean isDecoding;

  private @Nullable ApiResponse response;

  Exchange(
      RequestMemory memory,
      RequestMemory objectMemory,
      ScheduledExecutorService loop,
      RequestSequencer sequencer,
      Predicate<Exchange> isQueued,
      BooleanSupplier isConnected,
      Runnable responseListener) {
    this.isConnected = isConnected;
    this.isQueued = isQueued;
    this.sequencer = sequencer;
    this.memory = memory;
    this.objectMemory = objectMemory;
    this.loop = loop;
    this.responseListener = responseListener;
  }

  /** Admits the request, or answers it with a problem. Returns whether it was admitted. */
  boolean startRequest(HttpRequest head, RouteTable routes) {
    isHead = head.method().equals(HttpMethod.HEAD);
    // A refused client that awaits "100 Continue" may or may not send its body.
    keepAlive = HttpUtil.isKeepAlive(head) && !HttpUtil.is100ContinueExpected(head);
    try {
      RouteTable.Match match = routes.matchRequest(head);
      authorization = match.authorization();
      isCommand = match.route().isCommand();
      maxBodyBytes = match.route().maxBodyBytes();
      checkBodySize(HttpUtil.getContentLength(head, 0L));
      encodedBody = EncodedBody.createIfEncoded(match.request());
      memory.reserveBytes(Math.max(OVERHEAD_BYTES, estimateHeadBytes(head)));
      concurrency = match.route().concurrency().apply(match.request());
      bodyHandler = match.route().handler().apply(match.request());
      keepAlive = HttpUtil.isKeepAlive(head);
      return true;
    } catch (RuntimeException exception) {
      failRequest(exception);
      return false;
    }
  }

  /** Passes {@code content} to the route. The rest of a refused body is read and discarded. */
  void addContent(HttpContent content) {
    BodyHandler handler = bodyHandler;
    if (handler == null) {
      return;
    }
    try {
      EncodedBody encoded = encodedBody;
      acceptChunk(
          content.content(),
          encoded == null ? chunk -> parseChunk(chunk, handler) : encoded::addChunk);
    } catch (RuntimeException exception) {
      failRequest(exception);
      return;
    }
    if (content instanceof LastHttpContent) {
      memory.finishUpload();
      objectMemory.finishUpload();
      // The limit applies to the decoded body too.
      bodyBytes = 0;
      isDecoding = true;
      // Even one slice can take longer than the time to a timer that the body cancels.
      if (encodedBody != null) {
        announceBody(handler);
      }
      decodeSlice();
    }
  }

  private void announceBody(BodyHandler handler) {
    try {
      handler.announceBody();
      finishedBody = handler;
    } catch (RuntimeException exception) {
      failRequest(exception);
    }
  }

  /** Returns whether the body has arrived, and awaits further calls of {@link #decodeSlice}. */
  boolean isDecoding() {
    return isDecoding;
  }

  /** Decodes a slice of the body, if it needs that, and queues the request after the last. */
  void decodeSlice() {
    if (!isDecoding) {
      return;
    }
    BodyHandler handler = requireNonNull(bodyHandler);
    try {
      if (encodedBody != null
          && !encodedBody.decodeSlice(
              decoded -> acceptChunk(decoded, chunk -> parseChunk(chunk, handler)))) {
        return;
      }
      endDecoding();
      handler.finishBody(() -> bodyHandler == null ? 0 : sequencer.getNanosSinceLastStart());
      finishedBody = handler;
    } catch (RuntimeException exception) {
      Problem problem = Problem.fromFailure(exception);
      if (!problem.getType().isTransient()) {
        handler.rejectBody();
      }
      failRequest(problem);
      return;
    }
    sequencer.addRequest(this);
  }

  private void endDecoding() {
    isDecoding = false;
    if (encodedBody != null) {
      encodedBody.close();
      encodedBody = null;
    }
  }

  private void acceptChunk(ByteBuf chunk, Consumer<ByteBuf> receiver) {
    bodyBytes += chunk.readableBytes();
    checkBodySize(bodyBytes);
    memory.reserveBytes(chunk.readableBytes());
    receiver.accept(chunk);
  }

  private void parseChunk(ByteBuf chunk, BodyHandler handler) {
    int previousBytes = handler.estimateObjectBytes();
    handler.addChunk(chunk);
    int addedBytes = handler.estimateObjectBytes() - previousBytes;
    if (addedBytes > 0) {
      objectMemory.reserveBytes(addedBytes);
    }
  }

  /** Runs the complete request. Called by the sequencer. */
  void runRequest() {
    BodyHandler handler = requireNonNull(bodyHandler);
    bodyHandler = null;
    if (isCommand) {
      // The first task may run in this iteration of the loop. The second follows a poll of the
      // socket.
      scheduleTask(() -> scheduleTask(() -> startCommand(handler)));
    } else {
      startAttempt(handler, MAX_READ_ATTEMPT_COUNT);
    }
  }

  /**
   * Drops a command whose sender has given up, as during a pause of this node. It could otherwise
   * undo a later one.
   */
  private void startCommand(BodyHandler handler) {
    if (isConnected.getAsBoolean()) {
      startAttempt(handler, MAX_READ_ATTEMPT_COUNT);
    } else {
      abortRequest("the connection is closed");
    }
  }

  private void scheduleTask(Runnable task) {
    var _ = loop.schedule(task, 0, TimeUnit.NANOSECONDS);
  }

  private void startAttempt(BodyHandler handler, int remainingAttemptCount) {
    try {
      CompletableFuture<ApiResponse> attempt =
          handler.finishRequest(byteCount -> response == null && memory.tryReserveBytes(byteCount));
      runningCommand = isCommand ? attempt : null;
      var _ =
          attempt.whenCompleteAsync(
              (result, failure) -> {
                if (remainingAttemptCount > 1 && mustRepeatRead(result)) {
                  var _ =
                      loop.schedule(
                          () -> startAttempt(handler, remainingAttemptCount - 1),
                          BufferBudget.STALL_TIMEOUT.toNanos(),
                          TimeUnit.NANOSECONDS);
                } else {
                  completeStartedRequest(result, failure);
                }
              },
              loop);
    } catch (RuntimeException exception) {
      failRequest(exception);
    }
  }

  Concurrency getConcurrency() {
    return concurrency;
  }

  /** Answers a request that has not been started, and has the connection closed after it. */
  void abortRequest(String reason) {
    keepAlive = false;
    if (response == null) {
      failRequest(new Problem(ProblemType.INVALID_REQUEST, reason));
    }
  }

  /** Stops the retries of a command whose sender has given up. It may have taken effect. */
  void abortCommand() {
    if (runningCommand != null) {
      runningCommand.completeExceptionally(
          new Problem(ProblemType.TIMEOUT, "the connection is closed"));
    }
  }

  /** To be called once the response is passed to the channel or dropped. */
  void releaseMemory() {
    memory.releaseBytes();
    objectMemory.releaseBytes();
  }

  /** Returns false once the request's token has lost the route's role. */
  boolean isAuthorized() {
    try {
      authorization.run();
      return true;
    } catch (Problem _) {
      return false;
    }
  }

  boolean isHead() {
    return isHead;
  }

  boolean isKeepAlive() {
    return keepAlive;
  }

  @Nullable ApiResponse getResponse() {
    return response;
  }

  private static int estimateHeadBytes(HttpRequest head) {
    int byteCount = head.uri().length();
    for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      byteCount +=
          BudgetedRequestDecoder.HEADER_OVERHEAD_BYTES
              + header.getKey().length()
              + header.getValue().length();
    }
    return byteCount;
  }

  private void checkBodySize(long byteCount) {
    if (byteCount > maxBodyBytes) {
      throw new Problem(
          ProblemType.CONTENT_TOO_LARGE,
          "the body has at least %d bytes; the limit is %d".formatted(byteCount, maxBodyBytes));
    }
  }

  private void failRequest(RuntimeException cause) {
    completeRequest(null, cause);
  }

  /**
   * Returns whether {@code result} is to be dropped and read again once stalled clients can be
   * closed. A client that pipelines is refused instead, since it may be one of them.
   */
  private boolean mustRepeatRead(@Nullable ApiResponse result) {
    return concurrency instanceof Concurrency.Read
        && result instanceof ApiResponse.Content content
        && !sequencer.hasWaitingRequests()
        && !isQueued.test(this)
        && memory.isHeldByTransfers(content.body().length);
  }

  /** Only the route's own problem, or a partition's refusal, shows that a write had no effect. */
  private void completeStartedRequest(@Nullable ApiResponse result, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    boolean isUnknown =
        cause instanceof IllegalArgumentException && !(concurrency instanceof Concurrency.Read);
    completeRequest(
        result,
        isUnknown
            ? Problem.fromFailure(requireNonNull(cause))
                .addMember("outcome", Outcome.Status.UNKNOWN)
            : failure);
  }

  private void completeRequest(@Nullable ApiResponse result, @Nullable Throwable failure) {
    releaseMemory();
    if (finishedBody != null) {
      finishedBody.releaseBody();
      finishedBody = null;
    }
    bodyHandler = null;
    endDecoding();
    response =
        reserveResponse(
            failure == null ? requireNonNull(result) : Problem.fromFailure(failure).toResponse());
    if (isOverloadedRead() && sequencer.hasWaitingRequests()) {
      // A client that does not read would never back off, and short refusals never fill its socket.
      keepAlive = false;
    }
    responseListener.run();
    sequencer.finishRequest(this);
  }

  private boolean isOverloadedRead() {
    return concurrency instanceof Concurrency.Read
        && response instanceof ApiResponse.Content content
        && (content.status() == ProblemType.OVERLOADED.getStatus()
            || content.status() == ProblemType.TIMEOUT.getStatus());
  }

  /**
   * Charges a response until it is written, which may wait for earlier requests. Replaces a large
   * one that does not fit, since every request is safe to repeat. A small one that neither fits nor
   * can be written at once is the connection's last.
   */
  private ApiResponse reserveResponse(ApiResponse candidate) {
    int bodyLength = candidate instanceof ApiResponse.Content content ? content.body().length : 0;
    try {
      memory.reserveBytes(Math.max(OVERHEAD_BYTES, bodyLength));
      return candidate;
    } catch (Problem problem) {
      if (bodyLength > OVERHEAD_BYTES) {
        return reserveResponse(problem.addMember("outcome", Outcome.Status.UNKNOWN).toResponse());
      }
      keepAlive &= !isQueued.test(this);
      return candidate;
    }
  }
}
