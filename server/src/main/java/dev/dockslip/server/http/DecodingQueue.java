package dev.dockslip.server.http;

import java.util.ArrayDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decodes a listener's large compressed bodies in slices, between which its loop serves other
 * requests. It takes one body at a time, because several decoded parts could fill the memory before
 * any is complete.
 */
final class DecodingQueue {
  private final ArrayDeque<BooleanSupplier> decoders = new ArrayDeque<>();

  /** {@code decoder} decodes the next slice, and returns whether its body is finished. */
  void addDecoder(BooleanSupplier decoder, ScheduledExecutorService loop) {
    decoders.add(decoder);
    if (decoders.size() == 1) {
      scheduleSlice(loop);
    }
  }

  /** Unlike a submitted task, a scheduled one cannot keep the loop from polling its sockets. */
  private void scheduleSlice(ScheduledExecutorService loop) {
    var _ = loop.schedule(() -> decodeSlice(loop), 0, TimeUnit.NANOSECONDS);
  }

  private void decodeSlice(ScheduledExecutorService loop) {
    boolean isFinished = true;
    try {
      isFinished = decoders.element().getAsBoolean();
    } finally {
      if (isFinished) {
        decoders.remove();
      }
      if (!decoders.isEmpty()) {
        scheduleSlice(loop);
      }
    }
  }
}
