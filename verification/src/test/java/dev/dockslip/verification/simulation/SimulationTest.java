package dev.dockslip.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.simulation.fault.FaultType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SimulationTest {
  private static final int SEED_COUNT = 100;

  /**
   * Seeds that once had a violation. Their runs have changed since, so DiskLossTest and
   * DataLossFaultsTest script those bugs. See journal/bugs/D4-loosened-tests.md.
   */
  private static final long[] REGRESSION_SEEDS = {1_014_597, 1_044_527, 1_099_884};

  /** Seeds that remove a node. Only about 3% do, so the consecutive ones may include none. */
  private static final long[] REMOVAL_SEEDS = {
    110, 120, 122, 166, 168, 185, 196, 198, 211, 257, 294, 308
  };

  @Test
  void fixedSeedsKeepEveryPromiseAndReachEveryFault() {
    List<RunResult> results =
        LongStream.concat(
                LongStream.rangeClosed(1, SEED_COUNT),
                LongStream.concat(Arrays.stream(REGRESSION_SEEDS), Arrays.stream(REMOVAL_SEEDS)))
            .parallel()
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.violations())
                    .as("bin/simulate --seed %d --trace", result.seed())
                    .isEmpty());
    Set<String> counterNames = new TreeSet<>();
    results.forEach(result -> counterNames.addAll(result.counters().keySet()));
    assertThat(counterNames)
        .containsAll(
            Arrays.stream(FaultType.values())
                .map(type -> "fault." + type.name().toLowerCase(Locale.ROOT))
                .toList())
        .contains(
            "call.repeats",
            "call.wait_timeouts",
            "client.journal_records",
            "client.producers_fenced",
            "control.members_set_removed",
            "disk.opened_corrupt",
            "event.outcome_not_applied",
            "event.outcome_unknown",
            "event.refused_by_inbox",
            "invocation.discarded_runs",
            "invocation.replays_after_failover",
            "lifecycle.broadcast",
            "lifecycle.complete_expiries",
            "lifecycle.erase",
            "lifecycle.erased_inputs",
            "lifecycle.exports",
            "lifecycle.purge",
            "lifecycle.restores",
            "operator.redrive",
            "recovery.forced_recoveries",
            "recovery.full_restores",
            "recovery.partial_restores",
            "restore.active_children",
            "restore.cuts_moved_back",
            "restore.earlier_points",
            "restore.keys_with_lost_calls",
            "restore.latest_points",
            "restore.repeated_steps",
            "operator.stop",
            "split.cutovers_under_faults",
            "storage.cold_main_rows",
            "storage.cold_value_rows",
            "storage.partitions_deleted",
            "storage.recoveries_completed",
            "storage.snapshots_installed");
  }

  @Test
  void seedDeterminesTrace() {
    Set<List<String>> traces = new HashSet<>();
    for (long seed = 1; seed <= 8; seed++) {
      List<String> trace = new ArrayList<>();
      List<String> repeatedTrace = new ArrayList<>();
      RunResult result = runTraced(seed, trace);
      runTraced(seed, repeatedTrace);

      assertThat(Arrays.mismatch(trace.toArray(), repeatedTrace.toArray()))
          .as("first differing trace line of seed %d", seed)
          .isEqualTo(-1);
      assertThat(Simulation.runSeed(seed, null)).as("result without tracing").isEqualTo(result);
      assertThat(traces.add(trace.subList(0, 1_000))).as("seed %d is distinct", seed).isTrue();
    }
  }

  private static RunResult runTraced(long seed, List<String> trace) {
    return Simulation.runSeed(seed, line -> trace.add(SimulateCommand.normalizeTrace(line)));
  }
}
