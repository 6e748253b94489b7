package dev.dockslip.benchmarks.verify;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.benchmarks.workload.WorkloadApplication.State;
import dev.dockslip.client.StateReader;
import dev.dockslip.examples.freight.mock.AttemptLog;
import dev.dockslip.examples.freight.mock.ServiceName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Verifies a finished run against a live cluster and the service's log. */
public final class RunVerifier {
  private static final int MAX_CONCURRENT_READ_COUNT = 2_048;

  private RunVerifier() {}

  /** Adds every difference from {@code expected} to {@code violations}. */
  public static void verifyRun(
      ExpectedResults expected,
      EmitChecker emitChecker,
      Path serviceLogDirectory,
      StateReader stateReader,
      Violations violations)
      throws IOException, InterruptedException {
    emitChecker.checkLastEmits(expected);
    CallChecker callChecker = new CallChecker(expected, violations);
    AttemptLog.forEachAttempt(serviceLogDirectory, ServiceName.PAYMENTS, callChecker::checkAttempt);
    checkStates(
        new StateChecker(expected, callChecker.collectLastResults(), violations), stateReader);
    if (expected.workload.getVariation().usesMap()) {
      MapChecker.checkMaps(expected, stateReader, violations);
    }
  }

  /** Reads the state of one key. */
  public static CompletableFuture<Optional<State>> readState(StateReader reader, int keyIndex) {
    return reader.readValue(
        WorkloadApplication.SHIPMENTS, Workload.formatKey(keyIndex), WorkloadApplication.STATE);
  }

  private static void checkStates(StateChecker checker, StateReader reader)
      throws InterruptedException {
    int[] keyIndexes = checker.expected().workload.getKeyIndexes();
    Queue<CompletableFuture<Optional<State>>> reads = new ArrayDeque<>();
    for (int index = 0; index < keyIndexes.length; index++) {
      int keyIndex = keyIndexes[index];
      while (reads.size() < Math.min(MAX_CONCURRENT_READ_COUNT, keyIndexes.length - index)) {
        reads.add(readState(reader, keyIndexes[index + reads.size()]));
      }
      try {
        checker.checkState(keyIndex, reads.remove().get());
      } catch (ExecutionException exception) {
        checker
            .violations()
            .add("cannot read " + Workload.formatKey(keyIndex) + ": " + exception.getCause());
        return;
      }
    }
  }
}
