package dev.dockslip.verification.simulation.restore;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A named producer that sends a growing source, from the position at which it is told to resume.
 */
final class SourceProducer {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(40);

  private final String name;
  private final Simulator simulator;
  private final RestoreHistory history;
  private final List<String> events = new ArrayList<>();
  private boolean isGrowing;
  private int sentCount;
  private int pendingCount;
  private @Nullable SimulatedClient process;
  private @Nullable Producer producer;

  SourceProducer(String name, Simulator simulator, RestoreHistory history) {
    this.name = name;
    this.simulator = simulator;
    this.history = history;
  }

  List<String> getEvents() {
    return events;
  }

  void setGrowing(boolean isGrowing) {
    this.isGrowing = isGrowing;
  }

  /** Returns whether the whole source is sent and acknowledged. */
  boolean isDone() {
    return producer != null && sentCount == events.size() && pendingCount == 0;
  }

  /** Starts a process, which replaces itself whenever its producer fails. */
  void start(SimulatedCluster cluster) {
    stop();
    SimulatedClient newProcess = new SimulatedClient(cluster, name);
    process = newProcess;
    newProcess.connect(
        ClientSettings.DEFAULTS,
        client ->
            newProcess.awaitResult(
                client.openProducerAsync(ProducerSettings.named(name)),
                opened -> {
                  producer = opened;
                  sentCount = Math.toIntExact(opened.getResumePosition());
                  sendEvents(cluster, newProcess, opened);
                },
                _ -> start(cluster)));
  }

  void stop() {
    if (process != null) {
      process.kill();
    }
    producer = null;
    pendingCount = 0;
  }

  private void sendEvents(SimulatedCluster cluster, SimulatedClient client, Producer opened) {
    if (isGrowing) {
      events.add(name + "-" + (events.size() + 1));
    }
    try {
      while (sentCount < events.size() && trySend(cluster, client, opened, events.get(sentCount))) {
        sentCount++;
        pendingCount++;
      }
    } catch (DockslipException _) {
      start(cluster);
      return;
    }
    client
        .getProcess()
        .schedule(SEND_INTERVAL.toNanos(), () -> sendEvents(cluster, client, opened));
  }

  private boolean trySend(
      SimulatedCluster cluster, SimulatedClient client, Producer opened, String event) {
    Optional<CompletableFuture<Outcome>> outcome =
        opened.trySubmit(
            Submission.of(RestoreApplication.ACCOUNTS, RestoreApplication.getKey(event), event)
                .withPosition(sentCount + 1L));
    outcome.ifPresent(
        future ->
            client.awaitResult(
                future, result -> onOutcome(cluster, event, result), _ -> start(cluster)));
    return outcome.isPresent();
  }

  private void onOutcome(SimulatedCluster cluster, String event, Outcome outcome) {
    if (outcome.status() == Outcome.Status.PROCESSED
        || outcome.status() == Outcome.Status.ACCEPTED) {
      pendingCount--;
      history.recordAcknowledgement(event, Instant.EPOCH.plusNanos(simulator.getEpochNanos()));
    } else {
      start(cluster);
    }
  }
}
