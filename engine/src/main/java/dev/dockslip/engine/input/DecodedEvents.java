package dev.dockslip.engine.input;

import dev.dockslip.api.Application;
import dev.dockslip.engine.spi.OptionalTask;
import dev.dockslip.protocol.message.Input;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The events of one batch, decoded on another thread ahead of the partition's. A key's handlers run
 * one at a time, and this is the part of their work that need not. Nothing waits for it: a run
 * whose event is not ready decodes it itself, and so also reports a codec's failure.
 */
final class DecodedEvents implements OptionalTask {
  /** Skipped on falling behind, so that the two threads do not decode the same events. */
  private static final int MAX_LEAD_COUNT = 8;

  private final List<Input> inputs;
  private final Application application;
  private final AtomicReferenceArray<@Nullable Object> events;
  private final AtomicInteger takenCount = new AtomicInteger();
  private final int leadCount;
  private int nextIndex;

  DecodedEvents(List<Input> inputs, Application application) {
    this.inputs = inputs;
    this.application = application;
    events = new AtomicReferenceArray<>(inputs.size());
    leadCount = Math.min(MAX_LEAD_COUNT, inputs.size() / 4);
  }

  @Override
  public int getMaxStepCount() {
    return inputs.size();
  }

  /** Decodes one event that has not been taken yet. */
  @Override
  public boolean runStep(BooleanSupplier hasViolation) {
    int index = Math.max(nextIndex, takenCount.getOpaque() + leadCount);
    if (index >= inputs.size()) {
      return false;
    }
    Object event = tryDecode(inputs.get(index));
    if (hasViolation.getAsBoolean()) {
      return false;
    }
    events.setRelease(index, event);
    nextIndex = index + 1;
    return true;
  }

  /** Returns the event of input {@code index}, or null if it is not ready. Indexes must rise. */
  @Nullable Object takeEvent(int index) {
    takenCount.setOpaque(index + 1);
    return events.getAndSet(index, null);
  }

  private @Nullable Object tryDecode(Input input) {
    Application.KeyTypeBinding<?> binding = application.keyTypes().get(input.keyType());
    try {
      return binding == null ? null : binding.keyType().eventCodec().decode(input.payload());
    } catch (Exception | StackOverflowError _) {
      return null;
    }
  }
}
