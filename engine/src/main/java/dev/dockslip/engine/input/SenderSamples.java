package dev.dockslip.engine.input;

import dev.dockslip.engine.journal.KeyId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates how many of an outbox's undelivered bytes each key has sent. It keeps the sender of one
 * byte per sampling interval, so its size does not depend on the number of messages.
 */
public final class SenderSamples {
  private record Sample(long sequence, KeyId sender, long byteCount) {}

  private final long intervalBytes;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);
  private final Map<KeyId, Long> byteCountsBySender = new HashMap<>();
  private long unsampledBytes;

  public SenderSamples(long intervalBytes) {
    this.intervalBytes = intervalBytes;
  }

  public void addMessage(long sequence, KeyId sender, int byteCount) {
    unsampledBytes += byteCount;
    if (unsampledBytes >= intervalBytes) {
      samples.add(new Sample(sequence, sender, unsampledBytes));
      byteCountsBySender.merge(sender, unsampledBytes, Long::sum);
      unsampledBytes = 0;
    }
  }

  public void removeMessagesUpTo(long sequence) {
    while (!samples.isEmpty() && samples.element().sequence() <= sequence) {
      Sample sample = samples.remove();
      byteCountsBySender.merge(sample.sender(), -sample.byteCount(), Long::sum);
      byteCountsBySender.remove(sample.sender(), 0L);
    }
  }

  public long estimateBytes(KeyId sender) {
    return byteCountsBySender.getOrDefault(sender, 0L);
  }
}
