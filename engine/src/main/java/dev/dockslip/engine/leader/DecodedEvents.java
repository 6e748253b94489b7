package dev.dockslip.engine.leader;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.Input;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The events of one batch, decoded on another thread ahead of the partition's. A key's handlers run
 * one at a time, and this is the part of their work that need not. Nothing waits for it: a run
 * whose event is not ready decodes it itself, and so also reports a codec's failure.
 */
final class DecodedEvents {
  /** A smaller batch saves less than the wake-up of a thread costs. */
  static final int MIN_BATCH_SIZE = 128;

  /** Skipped on falling behind, so that the two threads do not decode the same events. */
  private static final int LEAD_COUNT = 8;

  private final List<Input> inputs;
  private final Application application;
  private final AtomicReferenceArray<@Nullable Object> events;
  private final AtomicInteger takenIndex = new AtomicInteger();

  DecodedEvents(List<Input> inputs, Application application) {
    this.inputs = inputs;
    this.application = application;
    events = new AtomicReferenceArray<>(inputs.size());
  }

  /** Decodes the events that have not been taken yet. Runs on any thread. */
  void decodeRemaining() {
    for (int index = 0; ; index++) {
      index = Math.max(index, takenIndex.getOpaque() + LEAD_COUNT);
      if (index >= inputs.size()) {
        return;
      }
      events.setRelease(index, tryDecode(inputs.get(index)));
    }
  }

  /** Returns the event of input {@code index}, or null if it is not ready. Indexes must rise. */
  @Nullable Object takeEvent(int index) {
    takenIndex.setOpaque(index);
    return events.getAndSet(index, null);
  }

  private @Nullable Object tryDecode(Input input) {
    Application.KeyTypeBinding<?> binding = application.keyTypes().get(input.keyType());
    try {
      return binding == null ? null : binding.keyType().eventCodec().decode(input.payload());
    } catch (RuntimeException | StackOverflowError _) {
      return null;
    }
  }
}
