package dev.dockslip.server.http;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** Receives the body of one request as it arrives. Either method may throw to refuse it. */
public interface BodyHandler {
  /** Takes the next part of the body. {@code chunk} is valid during the call only. */
  void addChunk(ByteBuf chunk);

  /** Runs the request, after the last chunk. What it accumulates is charged to {@code memory}. */
  CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory);
}
