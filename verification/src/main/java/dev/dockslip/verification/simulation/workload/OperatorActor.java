package dev.dockslip.verification.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Attends to paused keys, long-open and expired calls and dead letters, and watches the partitions'
 * backlogs.
 */
final class OperatorActor {
  static final String HOST = "operator";

  private static final int LIST_LIMIT = 1_000;
  private static final Duration MIN_STOPPED_CALL_AGE = Duration.ofMillis(200);

  private final WorkloadContext context;
  private final Simulator simulator;
  private final SimulatedClient process;

  /** By partition, when the latest request started that found no backlog. */
  private final Map<Integer, Long> drainedNanos = new HashMap<>();

  private final Map<Integer, Response.PartitionStatus> statuses = new TreeMap<>();
  private @Nullable DockslipClient client;
  private boolean isLoadStopped;

  OperatorActor(WorkloadContext context) {
    this.context = context;
    this.simulator = context.getSimulator();
    this.process = new SimulatedClient(context.cluster(), HOST);
    process.connect(
        WorkloadContext.CLIENT_SETTINGS,
        connected -> {
          client = connected;
          inspectCluster();
        });
  }

  void stopLoad() {
    isLoadStopped = true;
  }

  /** Returns whether every partition has reported an empty backlog since the last activity. */
  boolean isDrained() {
    long lastActivityNanos = context.getLastActivityNanos();
    return context.cluster().findNewestPlacement().partitions().stream()
        .allMatch(partition -> drainedNanos.getOrDefault(partition.id(), -1L) > lastActivityNanos);
  }

  Map<Integer, Response.PartitionStatus> getStatuses() {
    return statuses;
  }

  /** Pauses a random key, or skips whatever invocation it has open. */
  void runRandomCommand() {
    if (client == null) {
      return;
    }
    KeyId key = context.drawKey();
    if (simulator.drawChance(0.5)) {
      recordCommand(key, "PAUSE", 0, getAdmin().pauseKey(key.keyType(), key.key()));
    } else {
      readKey(key, state -> skipInvocation(key, state.openInvocationId()));
    }
  }

  private void inspectCluster() {
    await(getAdmin().listPausedKeys(LIST_LIMIT), keys -> keys.forEach(this::handlePausedKey));
    await(
        getAdmin().listDeadLetters(LIST_LIMIT), letters -> letters.forEach(this::handleDeadLetter));
    if (simulator.drawChance(0.3)) {
      await(getAdmin().listOpenCalls(MIN_STOPPED_CALL_AGE, LIST_LIMIT), this::stopRandomCall);
    }
    if (isLoadStopped) {
      requireNonNull(client)
          .getPlacement()
          .partitions()
          .forEach(partition -> readStatus(partition.id()));
    }
    process.getProcess().schedule(simulator.drawNanos(200, 1_000), this::inspectCluster);
  }

  private void readStatus(int partition) {
    long startNanos = context.getNowNanos();
    await(
        getAdmin().getPartitionStatus(partition),
        status -> {
          statuses.put(partition, status);
          drainedNanos.put(partition, status.backlogBytes() == 0 ? startNanos : -1);
        });
  }

  private void handlePausedKey(Response.FailedInvocation paused) {
    KeyId key = new KeyId(paused.keyType(), paused.key());
    String error = paused.error();
    var pause = new History.Pause(key, paused.invocationId(), error, context.getNowNanos());
    context.history().pauses.add(pause);
    simulator.trace(HOST, pause::toString);
    // This includes calls that are not past their deadline, whose resolution must be refused.
    readKey(key, state -> state.openCallIds().forEach(callId -> resolveCall(key, callId)));
    if (error.contains("nondeterministic")
        || (error.contains(ScriptedApplication.INJECTED_FAILURE) && simulator.drawChance(0.3))) {
      skipInvocation(key, paused.invocationId());
    } else {
      recordCommand(key, "RETRY", 0, getAdmin().retryKey(key.keyType(), key.key()));
    }
  }

  /** Only scripts with a failing step are redriven, because their requests omit the state. */
  private void handleDeadLetter(Response.FailedInvocation letter) {
    KeyId key = new KeyId(letter.keyType(), letter.key());
    long id = letter.invocationId();
    if (letter.error().contains(": step ") && simulator.drawChance(0.7)) {
      recordCommand(key, "REDRIVE", id, getAdmin().redriveDeadLetter(key.keyType(), key.key(), id));
    } else {
      recordCommand(key, "DISCARD", id, getAdmin().discardDeadLetter(key.keyType(), key.key(), id));
    }
  }

  private void skipInvocation(KeyId key, long id) {
    if (simulator.drawChance(0.3)) {
      recordCommand(key, "SKIP", id, getAdmin().skipInvocation(key.keyType(), key.key(), id));
    } else {
      var future = getAdmin().skipInvocationAndAbandonCalls(key.keyType(), key.key(), id);
      recordCommand(key, "SKIP", id, future);
      recordCommand(key, "ABANDON", id, future);
    }
  }

  private void stopRandomCall(List<Response.OpenCall> calls) {
    if (!calls.isEmpty()) {
      Response.OpenCall call = simulator.drawElement(calls);
      context.history().stopRequestNanos.putIfAbsent(call.callId(), context.getNowNanos());
      var future = getAdmin().stopCall(call.keyType(), call.key(), call.callId());
      recordCommand(new KeyId(call.keyType(), call.key()), "STOP", 0, future);
      recordEndOfAttempts(call.callId(), future);
    }
  }

  private void recordEndOfAttempts(String callId, CompletableFuture<?> command) {
    await(
        command, _ -> context.history().resolutionNanos.putIfAbsent(callId, context.getNowNanos()));
  }

  private void resolveCall(KeyId key, String callId) {
    String body = "resolved " + callId;
    context.history().callAnswers.add(new History.CallAnswer(callId, body));
    var future = getAdmin().resolveCall(key.keyType(), key.key(), callId, body.getBytes(UTF_8));
    recordCommand(key, "RESOLVE", 0, future);
    recordEndOfAttempts(callId, future);
  }

  private void readKey(KeyId key, Consumer<Response.KeyState> callback) {
    await(requireNonNull(client).getStateReader().readKey(key.keyType(), key.key()), callback);
  }

  private void recordCommand(
      KeyId key, String action, long invocationId, CompletableFuture<?> future) {
    var command = new History.OperatorCommand(key, action, invocationId, context.getNowNanos());
    context.history().operatorCommands.add(command);
    await(
        future,
        _ -> {
          context.history().commandEndNanos.put(command, context.getNowNanos());
          simulator.incrementCounter("operator." + action.toLowerCase(Locale.ROOT));
        });
  }

  /** A timeout or conflict needs no handling, because the next inspection sees what remains. */
  private <T extends @Nullable Object> void await(
      CompletableFuture<T> future, Consumer<T> callback) {
    process.awaitResult(
        future,
        callback,
        failure -> {
          if (failure.getReason() != DockslipException.Reason.TIMEOUT
              && failure.getReason() != DockslipException.Reason.CONFLICT) {
            context.history().clientErrors.add(failure.getMessage());
          }
        });
  }

  private Admin getAdmin() {
    return requireNonNull(client).getAdmin();
  }
}
