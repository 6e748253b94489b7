package dev.dockslip.verification.chaos.load;

import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.history.History.Source;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.RunClock;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/** Creates and records the events of one HTTP or Kafka sender. Not thread-safe. */
public final class EventSequence {
  private static final Source FORBIDDEN_SOURCE = new Source("forbidden", 0);

  private final EventMix mix;
  private final HistoryRecorder recorder;
  private final RandomGenerator random;
  private Source source;
  private int eventCount;

  public EventSequence(
      String name, EventMix mix, HistoryRecorder recorder, RandomGenerator random) {
    this.mix = mix;
    this.recorder = recorder;
    this.random = random;
    source = new Source(name, 0);
  }

  /** Returns a name that changes with each {@link #abandonEvents}. */
  public String getProducerName() {
    return source.name() + "-" + source.instance();
  }

  /** Returns an event that must follow the earlier ones of its key. */
  public Event createEvent() {
    return recordEvent(source, IntUnaryOperator.identity());
  }

  /** Like {@link #createEvent()}, for {@code key}. */
  public Event createEvent(int key) {
    return recordEvent(source, _ -> key);
  }

  /** Returns an event that must never be applied. */
  public Event createForbiddenEvent() {
    return recordForbiddenEvent(IntUnaryOperator.identity());
  }

  /** Like {@link #createForbiddenEvent()}, for {@code key}. */
  public Event createForbiddenEvent(int key) {
    return recordForbiddenEvent(_ -> key);
  }

  /** Declares that later events need not follow the earlier ones, which may never be applied. */
  public void abandonEvents() {
    source = new Source(source.name(), source.instance() + 1);
  }

  private Event recordForbiddenEvent(IntUnaryOperator keyMapper) {
    Event event = recordEvent(FORBIDDEN_SOURCE, keyMapper);
    recorder.recordForbiddenInput(event);
    return event;
  }

  private Event recordEvent(Source eventSource, IntUnaryOperator keyMapper) {
    int sequence = eventCount++;
    return recorder.recordInput(
        inputId -> {
          Event event = mix.createEvent(inputId, sequence, random);
          return event.withKey(keyMapper.applyAsInt(event.key()));
        },
        eventSource,
        RunClock.getTimeUs());
  }
}
