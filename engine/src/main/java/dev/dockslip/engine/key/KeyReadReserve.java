package dev.dockslip.engine.key;

import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.ReadResponses;
import dev.dockslip.protocol.message.Response;
import java.util.LinkedHashSet;
import java.util.function.Supplier;

/** Answers small reads while large ones have used up the memory for responses. */
public final class KeyReadReserve {
  private static final int MAX_RESERVED_BYTES = 128 << 10;
  private static final int MAX_LARGE_READ_COUNT = 128;

  private final LeaderContext context;

  /** Refused reads, whose retries are refused again without computing their responses. */
  private final LinkedHashSet<Object> largeReads = new LinkedHashSet<>();

  private int reservedBytes;

  public KeyReadReserve(LeaderContext context) {
    this.context = context;
  }

  /** {@code readId} is equal for all attempts of one read. */
  public void answerRead(Caller caller, Object readId, Supplier<Response> query) {
    if (!context.host().getResponseMemory().isHalfExhausted()
        || reservedBytes >= MAX_RESERVED_BYTES
        || largeReads.contains(readId)) {
      context.checkUnsentResponses(/* isRead= */ true);
      context.respondAfterCommit(caller, query.get());
      largeReads.remove(readId);
      return;
    }
    Response response = query.get();
    int byteCount = caller.encodeResponse(response).length;
    if (ReadResponses.isSmallKeyRead(response, byteCount)) {
      reservedBytes += byteCount;
      context.respondAfterCommit(caller, response);
      context.journal().afterCommit(() -> reservedBytes -= byteCount);
      return;
    }
    largeReads.add(readId);
    if (largeReads.size() > MAX_LARGE_READ_COUNT) {
      largeReads.removeFirst();
    }
    context.respondAfterCommit(caller, ReadResponses.createRefusal(byteCount));
  }
}
