package dev.dockslip.engine.output;

import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.key.KeyReadReserve;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.ReadResponses;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ClaimConditions;
import dev.dockslip.protocol.EmitSequences;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Serves consumers: claims, long-polling fetches and peeks, and acknowledgements. */
public final class Subscriptions {
  private static final int MAX_SUBSCRIPTIONS_PER_OUTPUT = 256;

  /** Bounds the cursors that one record rewrites, if it emits to every output. */
  private static final int MAX_SUBSCRIPTION_COUNT = 4096;

  private static final int MAX_FETCH_BYTES = 4 << 20;
  private static final int MAX_PEEK_BYTES = 256 << 10;
  private static final int MAX_WAITING_PEEK_COUNT = 64;
  private static final long MAX_WAIT_MILLIS = 60_000;

  private record WaitingFetch(Caller caller, Request.Fetch request, long deadlineNanos) {}

  private record WaitingPeek(
      Caller caller, EmitStream output, long afterSequence, long deadlineNanos) {
    long getPreviousSequence() {
      return Math.max(afterSequence, output.getTrimmedSequence());
    }
  }

  private final LeaderContext context;
  private final Streams streams;
  private final DeletedSubscriptions deletions;

  /** At most one fetch per output and subscription. */
  private final Map<List<String>, WaitingFetch> waitingFetches = new LinkedHashMap<>();

  private final List<WaitingPeek> waitingPeeks = new ArrayList<>();

  public Subscriptions(LeaderContext context, Streams streams) {
    this.context = context;
    this.streams = streams;
    deletions = new DeletedSubscriptions(context);
  }

  public Response.ClaimResult claimIfCurrent(Request.ConditionalClaim request) {
    EmitStream output = streams.getOutput(request.output());
    long condition = output.getClaimCondition(request.subscription());
    if (condition == request.expectedEpoch()) {
      return new Response.ClaimResult(
          /* isClaimed= */ true,
          claimSubscription(
              new Request.Claim(request.partition(), request.output(), request.subscription())));
    }
    if (request.expectedEpoch() == ClaimConditions.toCreationRequest(condition)
        && !wasClaimed(request)) {
      prepareCursor(request);
      condition = output.createCursor(request.subscription()).epoch();
    }
    boolean exists = output.getCursors().containsKey(request.subscription());
    List<String> declared =
        context.application().outputs().getOrDefault(request.output(), List.of());
    if (exists && declared.contains(request.subscription())) {
      return Response.ClaimResult.createDeclaredRefusal(condition);
    }
    return Response.ClaimResult.createRefusal(
        condition, exists ? 0 : deletions.getDeletionTime(request));
  }

  /** Returns whether any consumer has created or claimed the subscription on this partition. */
  public boolean wasClaimed(Request.ToSubscription request) {
    EmitStream.Cursor cursor =
        streams.getOutput(request.output()).getCursors().get(request.subscription());
    return cursor != null && cursor.epoch() != 0;
  }

  public Response.Claimed claimSubscription(Request.Claim request) {
    prepareCursor(request);
    endWaitingFetch(request);
    EmitStream output = streams.getOutput(request.output());
    EmitStream.Cursor cursor = output.claimCursor(request.subscription());
    return new Response.Claimed(
        cursor.epoch(), cursor.sequence(), output.getHistoryId(cursor.sequence()));
  }

  /** Refuses a subscription that cannot be created, and announces one that is new. */
  private void prepareCursor(Request.ToSubscription request) {
    RequestException.validate(() -> Limits.checkKey("subscription name", request.subscription()));
    EmitStream output = streams.getOutput(request.output());
    if (!output.getCursors().containsKey(request.subscription())) {
      checkSubscriptionLimits(request.output());
    }
    // A declared subscription has a cursor before its first claim.
    if (!wasClaimed(request)) {
      context.host().onSubscriptionCreated(request.output(), request.subscription());
    }
  }

  public void fetchEmits(Caller caller, Request.Fetch request, KeyReadReserve reserve) {
    EmitStream output =
        getClaimedOutput(request, request.epoch(), request.afterSequence(), request.historyId());
    if (request.afterSequence() < output.getTrimmedSequence()) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "cursor %d of subscription '%s' is too old: partition %d keeps output '%s' after sequence %d"
              .formatted(
                  EmitSequences.toSequence(request.afterSequence(), request.historyId()),
                  request.subscription(),
                  context.partition(),
                  request.output(),
                  EmitSequences.toSequence(
                      output.getTrimmedSequence(),
                      output.getHistoryId(output.getTrimmedSequence()))));
    }
    endWaitingFetch(request);
    WaitingFetch fetch =
        new WaitingFetch(caller, request, computeDeadline(request.maxWaitMillis()));
    if (isReady(fetch)) {
      answerOnArrival(caller, request, reserve, maxBytes -> readEmits(fetch, maxBytes));
    } else {
      waitingFetches.put(createFetchKey(request), fetch);
      output.setCommitListener(this::answerWaitingFetches);
    }
  }

  public void peekEmits(Caller caller, Request.PeekEmits request, KeyReadReserve reserve) {
    EmitStream output = streams.getOutput(request.output());
    long afterPosition = resolvePosition(output, request);
    if (waitingPeeks.size() >= MAX_WAITING_PEEK_COUNT) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "partition %d has %d waiting peeks".formatted(context.partition(), waitingPeeks.size()));
    }
    WaitingPeek peek =
        new WaitingPeek(
            caller,
            output,
            Math.min(afterPosition, output.getCommittedSequence()),
            computeDeadline(request.maxWaitMillis()));
    if (afterPosition > output.getCommittedSequence() && isReady(peek)) {
      // The reader asks for the end of the output, which a replaced leader would understate.
      context.respondAfterCommit(caller, readEmits(peek, MAX_PEEK_BYTES));
    } else if (isReady(peek)) {
      answerOnArrival(caller, request, reserve, maxBytes -> readEmits(peek, maxBytes));
    } else {
      waitingPeeks.add(peek);
      output.setCommitListener(this::answerWaitingFetches);
    }
  }

  public void acknowledgeEmits(Request.Acknowledge request) {
    EmitStream output =
        getClaimedOutput(request, request.epoch(), request.sequence(), request.historyId());
    output.advanceCursor(request.subscription(), request.sequence());
  }

  public Response.CommandResult deleteSubscription(Request.DeleteSubscription request) {
    EmitStream output = streams.getOutput(request.output());
    EmitStream.Cursor cursor = output.getCursors().get(request.subscription());
    if (cursor != null && cursor.epoch() != request.expectedVersion()) {
      return new Response.CommandResult(/* applied= */ false, cursor.epoch());
    }
    if (cursor != null) {
      deletions.recordDeletion(request);
    }
    output.removeCursor(request.subscription());
    endWaitingFetch(request);
    return Response.CommandResult.APPLIED;
  }

  /** Answers the fetches that have emits or have waited long enough. */
  public void answerWaitingFetches() {
    waitingFetches.values().removeIf(this::answerIfReady);
    waitingPeeks.removeIf(this::answerIfReady);
  }

  /** Returns the position after which {@code request} reads. */
  private static long resolvePosition(EmitStream output, Request.PeekEmits request) {
    long number = request.afterSequence();
    if (request.historyId() == Request.PeekEmits.SEQUENCE_HISTORY_ID) {
      return output.findPosition(number);
    }
    if (request.historyId() == StreamHistory.NO_ID) {
      return number <= output.getCommittedSequence() ? number : output.findPosition(number);
    }
    output.checkCursor(number, request.historyId());
    return number;
  }

  private void checkSubscriptionLimits(String output) {
    if (streams.getOutput(output).getCursors().size() >= MAX_SUBSCRIPTIONS_PER_OUTPUT) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST,
          "output '%s' has reached the limit of %d subscriptions"
              .formatted(output, MAX_SUBSCRIPTIONS_PER_OUTPUT));
    }
    if (streams.listLags().size() >= MAX_SUBSCRIPTION_COUNT) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST,
          "all outputs together have reached the limit of %d subscriptions"
              .formatted(MAX_SUBSCRIPTION_COUNT));
    }
  }

  /** Committed emits need no further commit, unless a later leader may have erased their key. */
  private void sendEmits(Caller caller, Response response) {
    context.host().respondUnderLease(caller, response, context.journal()::afterCommit);
  }

  private void answerOnArrival(
      Caller caller, Request request, KeyReadReserve reserve, IntFunction<Response> reader) {
    if (context.host().getResponseMemory().isHalfExhausted()) {
      // A page that this limit shortens is too large for the reserve, and is refused.
      reserve.answerRead(
          caller, request, () -> reader.apply(ReadResponses.MAX_SMALL_RESPONSE_BYTES));
    } else {
      sendEmits(caller, reader.apply(MAX_FETCH_BYTES));
    }
  }

  /**
   * One commit can end thousands of waits, so small pages are refused too. Their retries can use
   * the reserve.
   */
  private void answerAfterWait(Caller caller, IntFunction<Response> reader) {
    try {
      context.checkUnsentResponses(/* isRead= */ false);
      sendEmits(caller, reader.apply(MAX_FETCH_BYTES));
    } catch (RequestException exception) {
      context.host().respond(caller, exception.toFailure());
    }
  }

  private boolean answerIfReady(WaitingFetch fetch) {
    if (!isReady(fetch)) {
      return false;
    }
    answerAfterWait(fetch.caller(), maxBytes -> readEmits(fetch, maxBytes));
    return true;
  }

  private boolean answerIfReady(WaitingPeek peek) {
    if (!isReady(peek)) {
      return false;
    }
    answerAfterWait(peek.caller(), maxBytes -> readEmits(peek, maxBytes));
    return true;
  }

  private boolean isReady(WaitingFetch fetch) {
    Request.Fetch request = fetch.request();
    return (!isHeld(request)
            && request.afterSequence()
                != streams.getOutput(request.output()).getCommittedSequence())
        || context.clock().getNanoTime() - fetch.deadlineNanos() >= 0;
  }

  private boolean isHeld(Request.Fetch request) {
    return context.host().isStreamHeld(request.output(), request.subscription());
  }

  private boolean isReady(WaitingPeek peek) {
    return peek.getPreviousSequence() != peek.output().getCommittedSequence()
        || context.clock().getNanoTime() - peek.deadlineNanos() >= 0;
  }

  private Response readEmits(WaitingFetch fetch, int maxBytes) {
    Request.Fetch request = fetch.request();
    if (isHeld(request)) {
      return new Response.Emits(request.historyId(), RowWriter.EMPTY_VALUE);
    }
    EmitStream output = streams.getOutput(request.output());
    byte[] emits =
        output.readEmits(request.afterSequence(), Math.clamp(request.maxBytes(), 1, maxBytes));
    return new Response.Emits(output.getHistoryIdAfterRead(request.afterSequence()), emits);
  }

  private static Response readEmits(WaitingPeek peek, int maxBytes) {
    long previousSequence = peek.getPreviousSequence();
    return new Response.PeekedEmits(
        previousSequence,
        peek.output().getHistoryIdAfterRead(previousSequence),
        peek.output().readEmits(previousSequence, Math.min(MAX_PEEK_BYTES, maxBytes)));
  }

  private long computeDeadline(long maxWaitMillis) {
    return context.clock().getNanoTime()
        + TimeUnit.MILLISECONDS.toNanos(Math.clamp(maxWaitMillis, 0, MAX_WAIT_MILLIS));
  }

  private void endWaitingFetch(Request.ToSubscription request) {
    WaitingFetch fetch = waitingFetches.remove(createFetchKey(request));
    if (fetch != null) {
      context
          .host()
          .respond(
              fetch.caller(),
              new Response.Emits(fetch.request().historyId(), RowWriter.EMPTY_VALUE));
    }
  }

  private EmitStream getClaimedOutput(
      Request.ToSubscription request, long epoch, long sequence, long historyId) {
    EmitStream output = streams.getOutput(request.output());
    EmitStream.Cursor cursor = output.getCursors().get(request.subscription());
    if (cursor == null || cursor.epoch() != epoch || epoch == 0) {
      if (epoch != 0 && epoch < context.journal().getHeader().getIdRangeStart()) {
        // A fenced consumer claims again, so it would not learn that a recovery lost its emits.
        output.checkCursor(sequence, historyId);
      }
      throw new RequestException(
          ErrorCode.FENCED,
          "epoch %d no longer holds subscription '%s' of output '%s' on partition %d"
              .formatted(epoch, request.subscription(), request.output(), context.partition()));
    }
    output.checkCursor(sequence, historyId);
    return output;
  }

  private static List<String> createFetchKey(Request.ToSubscription request) {
    return List.of(request.output(), request.subscription());
  }
}
