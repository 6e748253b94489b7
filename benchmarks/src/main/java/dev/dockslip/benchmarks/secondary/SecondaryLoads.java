package dev.dockslip.benchmarks.secondary;

import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.verify.EmitChecker;
import dev.dockslip.benchmarks.verify.ReadChecker;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import dev.dockslip.client.DockslipClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The secondary loads that the options of one run select. */
public final class SecondaryLoads {
  private final List<SecondaryLoad> loads = new ArrayList<>();
  private final List<FutureTask<Map<String, Number>>> runs = new ArrayList<>();
  private final @Nullable ConsumerPause consumerPause;

  public SecondaryLoads(
      SecondaryOptions options,
      DockslipClient client,
      Workload workload,
      EmitChecker emitChecker,
      Violations violations) {
    ReadChecker checker = new ReadChecker(workload, violations);
    if (options.stateReadsPerSecond > 0) {
      loads.add(
          new PacedReads(
              options.stateReadsPerSecond,
              new StateReads(client.getStateReader(), workload, emitChecker, checker),
              violations));
    }
    if (options.journalReadsPerSecond > 0) {
      loads.add(
          new PacedReads(
              options.journalReadsPerSecond,
              new JournalReads(
                  client.getJournalReader(), workload.getKeyCount(), emitChecker, checker),
              violations));
    }
    if (workload.getVariation().callsAsynchronously()) {
      loads.add(new BacklogDrain(client));
    }
    consumerPause =
        options.consumerPauseSeconds == 0
            ? null
            : new ConsumerPause(
                Duration.ofSeconds(options.consumerPauseSeconds), workload.getEventShare());
    if (consumerPause != null) {
      loads.add(consumerPause);
    }
  }

  /** Returns what the consumer is to call instead of {@code listener}. */
  public Consumer<Progress> wrapListener(Consumer<Progress> listener) {
    return consumerPause == null ? listener : listener.andThen(consumerPause::countEmit);
  }

  /** Starts every load, beside the events of {@code rate}. */
  public void startLoads(Rate rate, Duration warmUp, Duration duration) {
    runs.clear();
    for (SecondaryLoad load : loads) {
      runs.add(new FutureTask<>(() -> load.measureLoad(rate, warmUp, duration)));
      Thread.ofPlatform().name("bench-secondary").daemon().start(runs.getLast());
    }
  }

  /** Waits for the started loads, and returns their figures by name. */
  public Map<String, Number> collectFigures() throws InterruptedException {
    Map<String, Number> figures = new LinkedHashMap<>();
    for (FutureTask<Map<String, Number>> run : runs) {
      try {
        figures.putAll(run.get());
      } catch (ExecutionException exception) {
        throw new IllegalStateException(
            "a secondary load failed: " + exception.getCause(), exception);
      }
    }
    return figures;
  }
}
