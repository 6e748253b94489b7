package dev.dockslip.verification.chaos.load.operator;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.verification.chaos.application.RepairEvent;
import dev.dockslip.verification.chaos.application.RepairEvent.Effect;
import dev.dockslip.verification.chaos.application.RepairEvent.Failure;
import dev.dockslip.verification.chaos.application.RepairHandler;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RunClock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Submits random events to one key, and records them. */
final class RepairEvents {
  private static final int MAX_BATCH_SIZE = 4;
  private static final int MAX_TIMER_DELAY_MS = 1000;
  private static final int MAX_FAILURE_COUNT = 4;

  private final Producer producer;
  private final String key;
  private final RepairHistory history;
  private final RandomGenerator random;
  private int nextInputId;

  RepairEvents(Producer producer, String key, RepairHistory history, RandomGenerator random) {
    this.producer = producer;
    this.key = key;
    this.history = history;
    this.random = random;
  }

  /** Submits a few events at once, and waits until they are durable. */
  void submitBatch() {
    submitEvents(
        Stream.generate(this::createEvent).limit(1L + random.nextInt(MAX_BATCH_SIZE)).toList());
  }

  /** Submits an event without effects, and returns its id once it is durable. */
  int submitEmptyEvent() {
    submitEvents(List.of(new RepairEvent(nextInputId, List.of(), 0, Failure.NONE, 0)));
    return nextInputId++;
  }

  private void submitEvents(List<RepairEvent> events) {
    long startUs = RunClock.getTimeUs();
    List<CompletableFuture<Outcome>> outcomes =
        events.stream().map(event -> producer.submit(RepairHandler.KEY_TYPE, key, event)).toList();
    for (int index = 0; index < events.size(); index++) {
      Outcome outcome = outcomes.get(index).join();
      if (!outcome.isDurable()) {
        throw new IllegalStateException(events.get(index) + " has the outcome " + outcome);
      }
      var interval = new Interval(startUs, RunClock.getTimeUs());
      history.inputs().add(new RepairHistory.Input(events.get(index), interval));
    }
  }

  private RepairEvent createEvent() {
    List<Effect> effects = new ArrayList<>();
    addWithProbability(effects, Effect.WRITE, 0.7);
    addWithProbability(effects, Effect.SET_TIMER, 0.4);
    addWithProbability(effects, Effect.DELETE_KEY, 0.15);
    addWithProbability(effects, Effect.CALL, 0.15);
    addWithProbability(effects, Effect.CALL, effects.contains(Effect.CALL) ? 0.5 : 0);
    addWithProbability(effects, Effect.CALL_ASYNC, 0.1);
    Collections.shuffle(effects, random);
    Failure failure =
        switch (random.nextInt(8)) {
          case 0 -> Failure.RETRYABLE;
          case 1 -> Failure.TERMINAL;
          default -> Failure.NONE;
        };
    int failureCount = 1 + random.nextInt(MAX_FAILURE_COUNT);
    return new RepairEvent(
        nextInputId++, effects, random.nextInt(MAX_TIMER_DELAY_MS), failure, failureCount);
  }

  private void addWithProbability(List<Effect> effects, Effect effect, double probability) {
    if (random.nextDouble() < probability) {
      effects.add(effect);
    }
  }
}
