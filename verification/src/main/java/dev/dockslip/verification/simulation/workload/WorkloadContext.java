package dev.dockslip.verification.simulation.workload;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.ScriptGenerator;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;

/** What all actors of a run share. */
public record WorkloadContext(
    SimulatedCluster cluster,
    ScriptedApplication application,
    ScriptGenerator scripts,
    List<KeyId> keys,
    History history) {
  static final ClientSettings CLIENT_SETTINGS =
      ClientSettings.DEFAULTS.withRequestTimeout(Duration.ofSeconds(5));

  Simulator getSimulator() {
    return cluster.getSimulator();
  }

  long getNowNanos() {
    return getSimulator().getNowNanos();
  }

  KeyId drawKey() {
    return scripts.drawSkewedKey(getSimulator().getRandom());
  }

  /** Returns the time of the latest handler run, delivery or operator command. */
  long getLastActivityNanos() {
    return LongStream.of(
            findLastNanos(history.handlerStarts, History.HandlerStart::timeNanos),
            findLastNanos(history.reports, History.Delivery::timeNanos),
            findLastNanos(history.deadLetters, History.Delivery::timeNanos),
            findLastNanos(history.operatorCommands, History.OperatorCommand::timeNanos))
        .max()
        .orElseThrow();
  }

  private static <T> long findLastNanos(List<T> events, Function<T, Long> getTimeNanos) {
    return events.isEmpty() ? 0 : getTimeNanos.apply(events.getLast());
  }
}
