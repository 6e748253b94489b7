package dev.dockslip.verification.chaos.load.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Outcome.Status;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.EventSequence;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Sends NDJSON batches whose positions skip values. A retry may be split, and a batch may start at
 * positions that are already used, with the same events or others. Not thread-safe.
 */
public final class HttpBatchSender {
  private static final int POSITION_STEP = 2;
  private static final int MAX_EVENT_COUNT = 2000;
  private static final int MAX_OVERLAP_COUNT = 20;
  private static final double OVERLAP_PROBABILITY = 0.2;

  /** An abandoned batch shows whether the outcome {@code not_applied} is true. */
  private static final double ABANDON_PROBABILITY = 0.1;

  private static final Outcome ACCEPTED = new Outcome(Status.ACCEPTED, null, null);
  private static final Outcome PROCESSED = new Outcome(Status.PROCESSED, null, null);

  private final HttpCluster http;
  private final EventSequence sequence;
  private final HistoryRecorder recorder;
  private final RandomGenerator random;

  /** The events of the current producer. The first {@link #durableCount} got status 200. */
  private final List<Event> events = new ArrayList<>();

  private int durableCount;
  private long previousStartUs = RunClock.getTimeUs();

  public HttpBatchSender(
      HttpCluster http, EventSequence sequence, HistoryRecorder recorder, RandomGenerator random) {
    this.http = http;
    this.sequence = sequence;
    this.recorder = recorder;
    this.random = random;
  }

  /**
   * Sends the events that became due since the previous call, until they are durable or abandoned.
   *
   * @throws IllegalStateException if an answer contradicts the documentation
   */
  public void sendEvents(double eventsPerSecond) throws InterruptedException {
    Interval elapsed = new Interval(previousStartUs, RunClock.getTimeUs());
    previousStartUs = elapsed.endUs();
    int eventCount =
        Math.clamp(Math.round(elapsed.getSeconds() * eventsPerSecond), 1, MAX_EVENT_COUNT);
    for (int count = 0; count < eventCount; count++) {
      events.add(sequence.createEvent());
    }
    int endIndex = events.size();
    while (durableCount < events.size()) {
      if (sendBatch(endIndex)) {
        durableCount = endIndex;
        endIndex = events.size();
      } else if (random.nextDouble() < ABANDON_PROBABILITY) {
        sequence.abandonEvents();
        events.clear();
        durableCount = 0;
      } else {
        Thread.sleep(HttpCluster.RETRY_DELAY);
        endIndex = random.nextInt(durableCount, events.size()) + 1;
      }
    }
  }

  /** Returns whether the events before {@code endIndex} are durable. */
  private boolean sendBatch(int endIndex) throws InterruptedException {
    int overlapCount =
        random.nextDouble() < OVERLAP_PROBABILITY
            ? Math.min(durableCount, random.nextInt(MAX_OVERLAP_COUNT) + 1)
            : 0;
    int firstIndex = durableCount - overlapCount;
    StringBuilder lines = new StringBuilder();
    for (int index = firstIndex; index < endIndex; index++) {
      boolean isReplaced = index < durableCount && random.nextBoolean();
      lines.append(
          formatLine(index, isReplaced ? sequence.createForbiddenEvent() : events.get(index)));
    }
    HttpAnswer answer =
        http.sendRequest(
            "/v1/events?producer=%s&previous_position=%d"
                .formatted(sequence.getProducerName(), firstIndex * POSITION_STEP),
            HttpCluster.createPost("application/x-ndjson", lines.toString()),
            random);
    for (int index = durableCount; index < endIndex; index++) {
      recorder.recordOutcome(events.get(index), findOutcome(answer, index - firstIndex + 1));
    }
    return answer.status() == 200;
  }

  private static Outcome findOutcome(HttpAnswer answer, int lineNumber) {
    if (answer.status() != 200) {
      return answer.parseOutcome();
    }
    for (JsonNode result : answer.body().required("results")) {
      if (result.required("line").asInt() == lineNumber) {
        return HttpAnswer.parseOutcome(result);
      }
    }
    return lineNumber <= answer.body().required("duplicate_count").asInt() ? ACCEPTED : PROCESSED;
  }

  private static String formatLine(int index, Event event) {
    return "{\"position\":%d,\"key_type\":\"%s\",\"key\":\"%d\",\"event\":%s}\n"
        .formatted(
            (index + 1) * POSITION_STEP,
            ChaosApplication.LEDGERS.name(),
            event.key(),
            new String(ChaosApplication.LEDGERS.eventCodec().encode(event), UTF_8));
  }
}
