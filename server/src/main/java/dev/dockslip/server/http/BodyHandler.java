package dev.dockslip.server.http;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Receives the body of one request as it arrives. Its methods may throw to refuse it. */
public interface BodyHandler {
  /** The most that {@link #estimateObjectBytes} returns. */
  int MAX_OBJECT_BYTES = 64 << 20;

  /** Takes the next part of the body. {@code chunk} is valid during the call only. */
  void addChunk(ByteBuf chunk);

  /** Returns the heap that the chunks so far need until the response, apart from their bytes. */
  default int estimateObjectBytes() {
    return 0;
  }

  /** Tells that the body has arrived, although its chunks await their decoding. */
  default void announceBody() {}

  /** Tells that the body is invalid, so that no retry will bring its events. */
  default void rejectBody() {}

  /**
   * Follows the last chunk, while the request may still have to wait for earlier ones of its
   * connection.
   *
   * @param stallNanos returns for how long that wait has made no progress, or 0 once it is over
   */
  default void finishBody(LongSupplier stallNanos) {}

  /** Runs the request, after the last chunk. What it accumulates is charged to {@code memory}. */
  CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory);

  /**
   * Follows {@link #announceBody} or {@link #finishBody} once the request has its response, even if
   * it has never run.
   */
  default void releaseBody() {}
}
