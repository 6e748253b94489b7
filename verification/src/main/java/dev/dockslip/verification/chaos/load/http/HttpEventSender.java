package dev.dockslip.verification.chaos.load.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Outcome.Status;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.load.EventSequence;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Sends single events with idempotency keys, each after the previous one is durable. It also
 * repeats earlier requests, with the same body or another one, and pipelines chains of events that
 * name their predecessors. Not thread-safe.
 */
public final class HttpEventSender {
  private static final double REPEAT_PROBABILITY = 0.1;
  private static final double REUSE_PROBABILITY = 0.05;
  private static final double CHAIN_PROBABILITY = 0.05;
  private static final int CHAIN_LENGTH = 5;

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
    if (random.nextDouble() < CHAIN_PROBABILITY) {
      sendChain();
    } else if (!durableEvents.isEmpty() && random.nextDouble() < REPEAT_PROBABILITY) {
      repeatEvent(chooseDurableEvent());
    } else if (!durableEvents.isEmpty() && random.nextDouble() < REUSE_PROBABILITY) {
      reuseIdempotencyKey(chooseDurableEvent().event());
    } else {
      sendNewEvent();
    }
  }

  private DurableEvent chooseDurableEvent() {
    return durableEvents.get(random.nextInt(durableEvents.size()));
  }

  /** Half of the pipelines are shuffled, as if their requests had taken different paths. */
  private void sendChain() throws InterruptedException {
    List<Event> chain = new ArrayList<>(List.of(sequence.createEvent()));
    while (chain.size() < CHAIN_LENGTH) {
      chain.add(sequence.createEvent(chain.getFirst().key()));
    }
    BitSet durableIndexes = new BitSet();
    for (int firstIndex = 0;
        firstIndex < CHAIN_LENGTH;
        firstIndex = durableIndexes.nextClearBit(0)) {
      List<Integer> indexes =
          new ArrayList<>(IntStream.range(firstIndex, CHAIN_LENGTH).boxed().toList());
      if (random.nextBoolean()) {
        Collections.shuffle(indexes, random);
      }
      List<HttpAnswer> answers =
          http.pipelineCalls(
              indexes.stream().map(index -> createChainedCall(chain, index)).toList(), random);
      for (int answerIndex = 0; answerIndex < answers.size(); answerIndex++) {
        int index = indexes.get(answerIndex);
        Outcome outcome =
            answers.get(answerIndex).parseOutcome(/* mayLackPredecessor= */ index > firstIndex);
        recorder.recordOutcome(chain.get(index), outcome);
        if (outcome.isDurable()) {
          durableIndexes.set(index);
        }
      }
      if (!durableIndexes.get(firstIndex)) {
        Thread.sleep(HttpCluster.RETRY_DELAY);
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
    HttpAnswer answer =
        http.sendCall(
            createCall(sequence.createForbiddenEvent(earlier.key()), earlier.inputId()), random);
    if (!answer.isTransient() && !answer.hasProblem("idempotency-key-reused")) {
      throw new IllegalStateException(
          "another body with the idempotency key of " + earlier + " got " + answer);
    }
  }

  private Outcome submitEvent(Event event) throws InterruptedException {
    Outcome outcome =
        http.sendCall(createCall(event, event.inputId()), random)
            .parseOutcome(/* mayLackPredecessor= */ false);
    recorder.recordOutcome(event, outcome);
    return outcome;
  }

  private HttpCall createChainedCall(List<Event> chain, int index) {
    HttpCall call = createCall(chain.get(index), chain.get(index).inputId());
    return index == 0
        ? call
        : call.withHeader(
            "Previous-Idempotency-Key", Integer.toString(chain.get(index - 1).inputId()));
  }

  private HttpCall createCall(Event event, int idempotencyKey) {
    int waitMs = WAIT_TIMES_MS.get(random.nextInt(WAIT_TIMES_MS.size()));
    return HttpCall.createPost(
            HttpCluster.getKeyPath(event.key()) + "/events?wait_ms=" + waitMs,
            HttpCall.JSON,
            new String(ChaosApplication.LEDGERS.eventCodec().encode(event), UTF_8))
        .withHeader("Idempotency-Key", Integer.toString(idempotencyKey));
  }
}
