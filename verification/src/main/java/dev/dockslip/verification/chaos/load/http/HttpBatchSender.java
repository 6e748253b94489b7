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
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Sends NDJSON batches whose positions skip values. They are pipelined, a retry is split anew, and
 * a batch may start at positions that are already used, with the same events or others. Not
 * thread-safe.
 */
public final class HttpBatchSender {
  private static final int POSITION_STEP = 2;
  private static final int MAX_EVENT_COUNT = 2000;
  private static final int MAX_PIPELINED_BATCH_COUNT = 3;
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

  /**
   * The events from {@code firstIndex} to {@code endIndex}, exclusive, except for the {@code
   * replacedLines}, which count from 1.
   */
  private record Batch(int firstIndex, int endIndex, Set<Integer> replacedLines) {}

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
    while (!sendBatches(splitEvents())) {
      Thread.sleep(HttpCluster.RETRY_DELAY);
      if (random.nextDouble() < ABANDON_PROBABILITY) {
        sequence.abandonEvents();
        events.clear();
        durableCount = 0;
        return;
      }
    }
  }

  private List<Batch> splitEvents() {
    int overlapCount =
        random.nextDouble() < OVERLAP_PROBABILITY
            ? Math.min(durableCount, random.nextInt(MAX_OVERLAP_COUNT) + 1)
            : 0;
    int[] endIndexes =
        IntStream.concat(
                IntStream.of(events.size()),
                random.ints(
                    random.nextInt(MAX_PIPELINED_BATCH_COUNT), durableCount + 1, events.size() + 1))
            .sorted()
            .distinct()
            .toArray();
    List<Batch> batches = new ArrayList<>();
    int firstIndex = durableCount - overlapCount;
    for (int endIndex : endIndexes) {
      batches.add(new Batch(firstIndex, endIndex, chooseReplacedLines(durableCount - firstIndex)));
      firstIndex = endIndex;
    }
    return batches;
  }

  /** Half of the overlapping batches are true resends. */
  private Set<Integer> chooseReplacedLines(int overlapCount) {
    return IntStream.rangeClosed(1, random.nextBoolean() ? overlapCount : 0)
        .filter(_ -> random.nextBoolean())
        .boxed()
        .collect(Collectors.toSet());
  }

  /** Returns whether all events are durable. */
  private boolean sendBatches(List<Batch> batches) {
    List<HttpAnswer> answers =
        http.pipelineCalls(batches.stream().map(this::createCall).toList(), random);
    for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
      Batch batch = batches.get(batchIndex);
      HttpAnswer answer = answers.get(batchIndex);
      answer.checkConflicts(batch.replacedLines());
      boolean followsFailure = batch.firstIndex() > durableCount;
      for (int index = Math.max(durableCount, batch.firstIndex());
          index < batch.endIndex();
          index++) {
        recorder.recordOutcome(
            events.get(index),
            answer.status() == 200
                ? findOutcome(answer.body(), index - batch.firstIndex() + 1)
                : answer.parseOutcome(followsFailure));
      }
      if (answer.status() == 200 && !followsFailure) {
        durableCount = batch.endIndex();
      }
    }
    return durableCount == events.size();
  }

  private HttpCall createCall(Batch batch) {
    StringBuilder lines = new StringBuilder();
    for (int index = batch.firstIndex(); index < batch.endIndex(); index++) {
      boolean isReplaced = batch.replacedLines().contains(index - batch.firstIndex() + 1);
      lines.append(
          formatLine(index, isReplaced ? sequence.createForbiddenEvent() : events.get(index)));
    }
    return HttpCall.createPost(
        "/v1/events?producer=%s&previous_position=%d"
            .formatted(sequence.getProducerName(), batch.firstIndex() * POSITION_STEP),
        "application/x-ndjson",
        lines.toString());
  }

  private static Outcome findOutcome(JsonNode success, int lineNumber) {
    for (JsonNode result : success.required("results")) {
      if (result.required("line").asInt() == lineNumber) {
        return HttpAnswer.parseOutcome(result);
      }
    }
    return lineNumber <= success.required("duplicate_count").asInt() ? ACCEPTED : PROCESSED;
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
