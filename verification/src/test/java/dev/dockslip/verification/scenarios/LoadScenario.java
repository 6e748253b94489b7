package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.util.function.Supplier;

/** A partition whose worker has a limited capacity, and producers that submit at a set rate. */
abstract class LoadScenario extends SimulatedScenario {
  private static final Duration SUBMIT_INTERVAL = Duration.ofMillis(5);

  void startCluster(SimulatedWorkerScheduler.Costs costs) {
    startCluster();
    cluster.getNodes().forEach(node -> node.setWorkerCosts(costs));
  }

  static double convertToSeconds(Duration duration) {
    return duration.toNanos() / 1e9;
  }

  /** A producer in a client of its own. Each submission must fit its buffer, and be processed. */
  final class Load {
    private final Producer loadProducer;
    private final Supplier<Submission> submissions;
    private double dueCount;
    double eventsPerSecond;
    long maxPendingCount = Long.MAX_VALUE;
    long submittedCount;
    long processedCount;
    Duration maxLatency = Duration.ZERO;

    Load(String host, Supplier<Submission> submissions) {
      this.submissions = submissions;
      loadProducer =
          awaitResult(
              connectClient(new SimulatedClient(cluster, host))
                  .openProducerAsync(ProducerSettings.anonymous()));
      submitDueEvents();
    }

    long getPendingCount() {
      return submittedCount - processedCount;
    }

    void submitEvents(int eventCount) {
      for (int index = 0; index < eventCount && getPendingCount() < maxPendingCount; index++) {
        long startNanos = simulator.getNowNanos();
        submittedCount++;
        var _ =
            loadProducer
                .trySubmit(submissions.get())
                .orElseThrow()
                .thenAccept(outcome -> recordOutcome(outcome, startNanos));
      }
    }

    /** Returns the processed events per second during the next {@code duration}. */
    double measureRate(Duration duration) {
      long startCount = processedCount;
      runFor(duration);
      return (processedCount - startCount) / convertToSeconds(duration);
    }

    /** Returns the rate with a bounded number of pending events, and then lets those finish. */
    double measureCapacity() {
      maxPendingCount = 200;
      eventsPerSecond = 100_000;
      // Timers have to reach their steady rate.
      runFor(Duration.ofSeconds(10));
      double capacity = measureRate(Duration.ofSeconds(5));
      eventsPerSecond = 0;
      maxPendingCount = Long.MAX_VALUE;
      waitUntil("the pending events are processed", () -> getPendingCount() == 0);
      assertThat(capacity).as("capacity").isPositive();
      return capacity;
    }

    private void recordOutcome(Outcome outcome, long startNanos) {
      if (outcome.status() == Outcome.Status.PROCESSED) {
        processedCount++;
      }
      Duration latency = Duration.ofNanos(simulator.getNowNanos() - startNanos);
      if (latency.compareTo(maxLatency) > 0) {
        maxLatency = latency;
      }
    }

    private void submitDueEvents() {
      dueCount += eventsPerSecond * convertToSeconds(SUBMIT_INTERVAL);
      submitEvents((int) dueCount);
      dueCount %= 1;
      simulator.schedule(SUBMIT_INTERVAL.toNanos(), this::submitDueEvents);
    }
  }
}
