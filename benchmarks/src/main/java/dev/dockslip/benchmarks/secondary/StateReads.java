package dev.dockslip.benchmarks.secondary;

import dev.dockslip.benchmarks.verify.EmitChecker;
import dev.dockslip.benchmarks.verify.ReadChecker;
import dev.dockslip.benchmarks.verify.RunVerifier;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.client.StateReader;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Reads the state of keys with the workload's distribution. */
record StateReads(
    StateReader reader, Workload workload, EmitChecker emitChecker, ReadChecker checker)
    implements PacedReads.Reader {
  @Override
  public CompletableFuture<String> startRead(RandomGenerator random) {
    int keyIndex = workload.getKeyIndex(random.nextInt(workload.getKeyCount(), Integer.MAX_VALUE));
    long minEventCount = emitChecker.getEventCount(keyIndex);
    return RunVerifier.readState(reader, keyIndex)
        .thenApply(
            state -> {
              checker.checkState(keyIndex, minEventCount, state.orElseThrow());
              return "state_read";
            });
  }
}
