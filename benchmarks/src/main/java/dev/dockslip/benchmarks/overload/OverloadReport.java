package dev.dockslip.benchmarks.overload;

import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run. Percentages are of the capacity.
 *
 * @param finalCapacityPercent the capacity after the drain, which shows a drift of the data or host
 * @param drainPercent null if the backlog drained too quickly for a measurement
 * @param slowestClientPercent that client's rate during the overload, relative to the mean
 */
@SnakeCaseJson
record OverloadReport(
    boolean verified,
    long capacityEventsPerSecond,
    double finalCapacityPercent,
    double goodputPercent,
    long failedPingCount,
    long timelyPingCount,
    long maxIdleTimerLatenessMs,
    long maxCallWaitMs,
    @Nullable Double drainPercent,
    long maxLightClientLatencyMs,
    double slowestClientPercent,
    long maxPartitionBacklogBytes,
    long seed,
    List<String> violations) {
  String formatTable() {
    return String.format(
        Locale.ROOT,
        """
        Capacity                                  %d events/s, and %.1f%% of that at the end
        Goodput during the overload               %.1f%%
        Timely pings that failed to cancel        %d of %d
        Latest timer of an idle key               %d ms
        Longest wait for a call's first attempt   %d ms
        Throughput while the backlog drains       %s
        Longest latency of a light client         %d ms
        Slowest client, relative to the mean      %.1f%%
        Largest backlog in the partitions         %d bytes
        Seed                                      %d
        Verified                                  %s""",
        capacityEventsPerSecond,
        finalCapacityPercent,
        goodputPercent,
        failedPingCount,
        timelyPingCount,
        maxIdleTimerLatenessMs,
        maxCallWaitMs,
        drainPercent == null ? "no backlog" : String.format(Locale.ROOT, "%.1f%%", drainPercent),
        maxLightClientLatencyMs,
        slowestClientPercent,
        maxPartitionBacklogBytes,
        seed,
        verified ? "yes" : "no: " + String.join("; ", violations));
  }
}
