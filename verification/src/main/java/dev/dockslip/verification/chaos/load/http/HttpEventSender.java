package dev.dockslip.verification.chaos.load.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Outcome.Status;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.load.EventSequence;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Sends single events with idempotency keys, each after the previous one is durable. It also
 * repeats earlier requests, with the same body or another one. Not thread-safe.
 */
public final class HttpEventSender {
  private static final double REPEAT_PROBABILITY = 0.1;
  private static final double REUSE_PROBABILITY = 0.05;

  /** An abandoned event shows whether the outcome {@code not_applied} is true. */
  private static final double ABANDON_PROBABILITY = 0.25;

  private static final List<Integer> WAIT_TIMES_MS = List.of(0, 500, 500);

  private final HttpCluster http;
  private final EventSequence sequence;
  private final HistoryRecorder recorder;
  private final RandomGenerator random;
  private final List<DurableEvent> durableEvents = new ArrayList<>();

  private record DurableEvent(Event event, Status status) {}

  public HttpEventSender(
      HttpCluster http, EventSequence sequence, HistoryRecorder recorder, RandomGenerator random) {
    this.http = http;
    this.sequence = sequence;
    this.recorder = recorder;
    this.random = random;
  }

  /** Throws {@link IllegalStateException} if an answer contradicts the documentation. */
  public void sendNextEvent() throws InterruptedException {
    double draw = random.nextDouble();
    if (durableEvents.isEmpty() || draw >= REPEAT_PROBABILITY + REUSE_PROBABILITY) {
      sendNewEvent();
    } else {
      DurableEvent earlier = durableEvents.get(random.nextInt(durableEvents.size()));
      if (draw < REPEAT_PROBABILITY) {
        repeatEvent(earlier);
      } else {
        reuseIdempotencyKey(earlier.event());
      }
    }
  }

  private void sendNewEvent() throws InterruptedException {
    Event event = sequence.createEvent();
    Outcome outcome = submitEvent(event);
    while (!outcome.isDurable()) {
      Thread.sleep(HttpCluster.RETRY_DELAY);
      if (random.nextDouble() < ABANDON_PROBABILITY) {
        sequence.abandonEvents();
        return;
      }
      outcome = submitEvent(event);
    }
    durableEvents.add(new DurableEvent(event, outcome.status()));
  }

  private void repeatEvent(DurableEvent earlier) throws InterruptedException {
    if (submitEvent(earlier.event()).status() == Status.ACCEPTED
        && earlier.status() != Status.ACCEPTED) {
      throw new IllegalStateException("a repeated request is only accepted, after " + earlier);
    }
  }

  private void reuseIdempotencyKey(Event earlier) throws InterruptedException {
    HttpAnswer answer = postEvent(sequence.createForbiddenEvent(earlier.key()), earlier.inputId());
    if (!answer.isTransient() && !answer.hasProblem("idempotency-key-reused")) {
      throw new IllegalStateException(
          "another body with the idempotency key of " + earlier + " got " + answer);
    }
  }

  private Outcome submitEvent(Event event) throws InterruptedException {
    Outcome outcome = postEvent(event, event.inputId()).parseOutcome();
    recorder.recordOutcome(event, outcome);
    return outcome;
  }

  private HttpAnswer postEvent(Event event, int idempotencyKey) throws InterruptedException {
    int waitMs = WAIT_TIMES_MS.get(random.nextInt(WAIT_TIMES_MS.size()));
    return http.sendRequest(
        HttpCluster.getKeyPath(event.key()) + "/events?wait_ms=" + waitMs,
        HttpCluster.createPost(
                HttpCluster.JSON,
                new String(ChaosApplication.LEDGERS.eventCodec().encode(event), UTF_8))
            .header("Idempotency-Key", Integer.toString(idempotencyKey)),
        random);
  }
}
