package dev.dockslip.verification.chaos.load;

import dev.dockslip.client.ProducerSettings;

/**
 * What a {@link LoadGenerator} submits.
 *
 * @param name identifies the inputs in the history
 * @param eventsPerSecond the open-loop rate. A generator falls behind while its buffer is full
 */
public record Load(
    String name, ProducerSettings settings, EventMix mix, double eventsPerSecond, int eventCount) {
  /** Returns an endless load from a named producer. */
  public static Load of(String name, EventMix mix, double eventsPerSecond) {
    return new Load(name, ProducerSettings.named(name), mix, eventsPerSecond, Integer.MAX_VALUE);
  }

  public boolean isEndless() {
    return eventCount == Integer.MAX_VALUE;
  }

  public Load withEventCount(int count) {
    return new Load(name, settings, mix, eventsPerSecond, count);
  }

  public Load withSettings(ProducerSettings producerSettings) {
    return new Load(name, producerSettings, mix, eventsPerSecond, eventCount);
  }

  public Load withMaxBufferedBytes(long byteCount) {
    return withSettings(settings.withMaxBufferedBytes(byteCount));
  }
}
