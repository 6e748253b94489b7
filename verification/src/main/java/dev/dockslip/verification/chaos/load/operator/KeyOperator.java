package dev.dockslip.verification.chaos.load.operator;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.StateReader;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.Response.KeyState;
import dev.dockslip.verification.chaos.application.KeyContents;
import dev.dockslip.verification.chaos.application.RepairEvent;
import dev.dockslip.verification.chaos.application.RepairHandler;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RepairHistory.Answer;
import dev.dockslip.verification.chaos.history.RunClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The only client of one key. It submits events, pauses the key, and repairs what fails. Some of
 * its commands race with each other, and some name a target that is gone or not yet eligible.
 */
final class KeyOperator {
  private static final int POLL_INTERVAL_MS = 30;
  private static final int MAX_PAUSE_MS = 300;
  private static final int MAX_COMMAND_DELAY_MS = 200;

  private final String key;
  private final StateReader reader;
  private final RepairHistory history;
  private final RandomGenerator random;
  private final RepairEvents events;
  private final KeyCommands commands;
  private int handledDeadLetterCount;
  private volatile boolean hasDelays = true;

  KeyOperator(
      DockslipClient client,
      Producer producer,
      String key,
      RepairHistory history,
      RandomGenerator random) {
    this.key = key;
    this.history = history;
    this.random = random;
    reader = client.getStateReader();
    events = new RepairEvents(producer, key, history, random);
    commands = new KeyCommands(client.getAdmin(), key, history);
  }

  /** Submits events, and returns once the key has consumed them. */
  void runRound() throws InterruptedException {
    events.submitBatch();
    if (random.nextInt(4) == 0) {
      sendOnceOrTwice(commands::pauseKey);
      holdPause(events::submitBatch);
    }
    handleDeadLetters();
    repairUntil(KeyOperator::isIdle);
  }

  /** Omits the delays of later pauses and commands. Thread-safe. */
  void disableDelays() {
    hasDelays = false;
  }

  /** Redrives nothing more, and repairs the key until its timers and calls have ended. */
  void finishWork() throws InterruptedException {
    handledDeadLetterCount = Integer.MAX_VALUE;
    // This event's receipt follows those of all invocations that can make an asynchronous call.
    int lastInputId = events.submitEmptyEvent();
    repairUntil(
        _ ->
            List.copyOf(history.deliveries()).stream()
                    .anyMatch(delivery -> delivery.receipt().inputId() == lastInputId)
                && !history.hasOpenAsyncCall());
    repairUntil(state -> isIdle(state) && state.timers().isEmpty());
  }

  /** Records the key's contents, and its share of {@code deadLetters}. */
  void recordFinalState(List<Response.FailedInvocation> deadLetters) {
    var contents =
        new KeyContents(
            reader
                .readValue(RepairHandler.KEY_TYPE, key, RepairHandler.VALUE)
                .join()
                .orElse(KeyContents.NO_VALUE),
            reader
                .readMapPage(
                    RepairHandler.KEY_TYPE, key, RepairHandler.ENTRIES, "", RepairEvent.SLOT_COUNT)
                .join()
                .entries(),
            readKey().timers().stream().map(Response.Timer::name).collect(Collectors.toSet()));
    List<Long> deadLetterIds =
        deadLetters.stream()
            .filter(letter -> letter.keyType().equals(RepairHandler.KEY_TYPE.name()))
            .filter(letter -> letter.key().equals(key))
            .map(Response.FailedInvocation::invocationId)
            .toList();
    history.finalStates().add(new RepairHistory.FinalState(contents, deadLetterIds));
  }

  private void repairUntil(Predicate<KeyState> condition) throws InterruptedException {
    while (!condition.test(repairKey())) {
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /** Reads the key, sends a command if it is blocked, and returns what was read. */
  private KeyState repairKey() {
    KeyState state = readKey();
    if (state.paused()) {
      holdPause(this::sendStaleCommand);
    }
    if (state.paused() || (!state.openCallIds().isEmpty() && random.nextInt(10) == 0)) {
      sendRepair(state);
    }
    return state;
  }

  private void sendRepair(KeyState state) {
    if (!state.openCallIds().isEmpty() && random.nextInt(3) != 0) {
      String callId = state.openCallIds().get(random.nextInt(state.openCallIds().size()));
      sendOnceOrTwice(() -> commands.resolveCall(callId, random.nextBoolean()));
    } else if (RepairHandler.isErrorOfEvent(state.error()) && random.nextBoolean()) {
      sendOnceOrTwice(() -> commands.skipInvocation(state.openInvocationId()));
    } else {
      sendOnceOrTwice(commands::retryKey);
    }
  }

  /** Keeps the key paused for a random time. Neither {@code action} nor a redrive resumes it. */
  private void holdPause(Runnable action) {
    long startUs = RunClock.getTimeUs();
    action.run();
    handleDeadLetters();
    sleepRandomly(MAX_PAUSE_MS);
    boolean isPaused = readKey().paused();
    var interval = new Interval(startUs, RunClock.getTimeUs());
    history.pauses().add(new RepairHistory.Pause(interval, isPaused));
  }

  /** Redrives most of the new dead letters, discards some, and leaves the others. */
  private void handleDeadLetters() {
    int deadLetterCount = history.deadLetters().size();
    while (handledDeadLetterCount < deadLetterCount) {
      long invocationId = history.deadLetters().get(handledDeadLetterCount++).invocationId();
      if (random.nextInt(10) != 0) {
        sendOnceOrTwice(
            () ->
                random.nextInt(6) == 0
                    ? commands.discardDeadLetter(invocationId)
                    : commands.redriveDeadLetter(invocationId));
      }
    }
  }

  /** Names an invocation that has committed. */
  private void sendStaleCommand() {
    int deliveryCount = history.deliveries().size();
    if (deliveryCount > 0) {
      long invocationId = history.deliveries().get(random.nextInt(deliveryCount)).invocationId();
      sendOnceOrTwice(
          () ->
              random.nextBoolean()
                  ? commands.skipInvocation(invocationId)
                  : commands.redriveDeadLetter(invocationId));
    }
  }

  /** Sends one command, or two at once as two operators would, and waits for the answers. */
  private void sendOnceOrTwice(Supplier<CompletableFuture<Answer>> command) {
    // A command that directly follows an answered read would never reach an isolated leader.
    sleepRandomly(MAX_COMMAND_DELAY_MS);
    CompletableFuture<Answer> firstAnswer = command.get();
    if (random.nextInt(4) == 0) {
      command.get().join();
    }
    firstAnswer.join();
  }

  private void sleepRandomly(int maxMs) {
    if (hasDelays) {
      RunClock.sleepFor(Duration.ofMillis(random.nextInt(maxMs)));
    }
  }

  private KeyState readKey() {
    return reader.readKey(RepairHandler.KEY_TYPE.name(), key).join();
  }

  private static boolean isIdle(KeyState state) {
    return !state.paused()
        && state.inboxSize() == 0
        && state.openInvocationId() == 0
        && state.openCallIds().isEmpty();
  }
}
