package dev.dockslip.verification.simulation.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.Simulator;
import dev.dockslip.verification.simulation.lifecycle.Operation.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** Starts random operations, which overlap, and repeats each until it completes. */
final class LifecycleWriter {
  static final String HOST = "writer";

  private static final Duration MAX_WAIT = Duration.ofSeconds(1);
  private static final int LIST_LIMIT = 1_000;

  private final Simulator simulator;
  private final SimulatedClient process;
  private final DockslipClient client;
  private final LifecycleHistory history;
  private final List<KeyId> keys;
  private boolean isLoadStopped;

  /** Resumes the incomplete operations of {@code history}. */
  LifecycleWriter(
      Simulator simulator,
      SimulatedClient process,
      DockslipClient client,
      LifecycleHistory history,
      List<KeyId> keys) {
    this.simulator = simulator;
    this.process = process;
    this.client = client;
    this.history = history;
    this.keys = keys;
    history.getOperations().stream()
        .filter(operation -> !operation.isComplete())
        .forEach(this::sendOperation);
    resumePausedKeys();
  }

  void startLoad() {
    if (!isLoadStopped) {
      startRandomOperation(simulator.drawElement(keys));
      process.getProcess().schedule(simulator.drawNanos(1, 150), this::startLoad);
    }
  }

  void stopLoad() {
    isLoadStopped = true;
  }

  void schedulePurge(String keyType) {
    Operation purge = history.addOperation(Kind.PURGE, "purge-", keyType, /* key= */ null);
    process.getProcess().schedule(simulator.drawNanos(200, 4_000), () -> sendOperation(purge));
  }

  void stop() {
    process.kill();
  }

  private void startRandomOperation(KeyId key) {
    int percentile = simulator.getRandom().nextInt(100);
    if (percentile < 4) {
      startOperation(Kind.BROADCAST, LifecycleApplication.BROADCAST, key);
    } else if (percentile < 12) {
      startOperation(Kind.ERASE, "erase-", key);
    } else if (percentile < 17) {
      startOperation(Kind.DELETE, LifecycleApplication.DELETE, key);
    } else if (percentile < 27) {
      resendEvent(key);
    } else {
      String idPrefix = percentile < 45 ? LifecycleApplication.CALL : LifecycleApplication.APPEND;
      startOperation(Kind.APPEND, idPrefix, key);
    }
  }

  private void startOperation(Kind kind, String idPrefix, KeyId key) {
    sendOperation(
        history.addOperation(
            kind, idPrefix, key.keyType(), kind == Kind.BROADCAST ? null : key.key()));
  }

  /** A duplicate has no effect, whatever has happened to its key since. */
  private void resendEvent(KeyId key) {
    List<Operation> events =
        history.getOperations().stream()
            .filter(event -> event.isEvent() && event.isComplete() && event.appliesTo(key))
            .toList();
    if (!events.isEmpty()) {
      process.awaitResult(submitEvent(simulator.drawElement(events)), _ -> {}, _ -> {});
    }
  }

  private void sendOperation(Operation operation) {
    simulator.trace(HOST, () -> "send " + operation);
    Admin admin = client.getAdmin();
    CompletableFuture<Boolean> completion =
        switch (operation.kind) {
          case APPEND, DELETE ->
              submitEvent(operation).thenApply(outcome -> recordOutcome(operation, outcome));
          case BROADCAST ->
              admin
                  .broadcastEvent(
                      LifecycleApplication.getKeyType(operation.keyType),
                      operation.id,
                      operation.id)
                  .thenApply(_ -> true);
          case ERASE ->
              admin.eraseKey(operation.keyType, requireNonNull(operation.key)).thenApply(_ -> true);
          case PURGE -> admin.purgeKeyType(operation.keyType).thenApply(_ -> true);
        };
    process.awaitResult(
        completion,
        isComplete -> {
          if (isComplete) {
            completeOperation(operation);
          } else {
            scheduleRetry(operation);
          }
        },
        failure -> handleFailure(operation, failure));
  }

  private CompletableFuture<Outcome> submitEvent(Operation event) {
    return client.submitEvent(
        Submission.of(
            LifecycleApplication.getKeyType(event.keyType), requireNonNull(event.key), event.id),
        event.id,
        MAX_WAIT);
  }

  /** Returns whether {@code outcome} is final. */
  private boolean recordOutcome(Operation event, Outcome outcome) {
    event.isFailed = outcome.status() == Outcome.Status.FAILED;
    if (event.isFailed) {
      simulator.incrementCounter("lifecycle.erased_inputs");
      history.checkFailure(event, new KeyId(event.keyType, requireNonNull(event.key)));
    }
    return event.isFailed || outcome.status() == Outcome.Status.PROCESSED;
  }

  private void completeOperation(Operation operation) {
    operation.complete(simulator.getNowNanos());
    simulator.trace(HOST, () -> (operation.isFailed ? "failed " : "completed ") + operation);
    simulator.incrementCounter("lifecycle." + operation.kind.name().toLowerCase(Locale.ROOT));
  }

  /** A purge has a conflict while a member does not answer. */
  private void handleFailure(Operation operation, DockslipException failure) {
    simulator.trace(HOST, () -> operation + ": " + failure);
    DockslipException.Reason reason = failure.getReason();
    if (reason == DockslipException.Reason.TIMEOUT
        || reason == DockslipException.Reason.OVERLOADED
        || (reason == DockslipException.Reason.CONFLICT && operation.kind == Kind.PURGE)) {
      scheduleRetry(operation);
    } else {
      history.addViolation(LifecycleCheck.LIFECYCLE_COMPLETES, operation + ": " + failure);
    }
  }

  private void scheduleRetry(Operation operation) {
    process.getProcess().schedule(simulator.drawNanos(20, 500), () -> sendOperation(operation));
  }

  /** Handler timeouts pause keys, and so do the calls that a restore has lost. */
  private void resumePausedKeys() {
    Admin admin = client.getAdmin();
    process.awaitResult(
        admin.listPausedKeys(LIST_LIMIT),
        pauses ->
            pauses.stream()
                .filter(pause -> keys.contains(new KeyId(pause.keyType(), pause.key())))
                .forEach(
                    pause ->
                        process.awaitResult(
                            admin.retryKey(pause.keyType(), pause.key()), _ -> {}, _ -> {})),
        _ -> {});
    process.getProcess().schedule(simulator.drawNanos(500, 2_000), this::resumePausedKeys);
  }
}
