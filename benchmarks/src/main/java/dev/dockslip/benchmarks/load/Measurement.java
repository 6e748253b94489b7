package dev.dockslip.benchmarks.load;

import dev.dockslip.examples.freight.SnakeCaseJson;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one rate, after its warm-up. Latencies run from an event's scheduled send time.
 *
 * @param eventsPerSecond the acknowledgements that arrived, over the measured time
 * @param worstWindowCommitP99Ms the highest p99 among consecutive 10 s windows
 * @param sendDelayP99Ms the part of the latency that passed before the producer took the event
 * @param unsentCount events that were due but never sent, because too many were in flight
 * @param sustained whether a fixed rate held with p99 commit latency within 100 ms, and without a
 *     growing backlog of acknowledgements or emits
 * @param cpuUsPerEvent the CPU time of all server processes; null for a remote cluster
 * @param generatorCores the average number of cores that the generator and consumer kept busy
 */
@SnakeCaseJson
public record Measurement(
    String rate,
    long eventsPerSecond,
    double commitP50Ms,
    double commitP99Ms,
    double commitP999Ms,
    double commitMaxMs,
    double worstWindowCommitP99Ms,
    double callFreeCommitP50Ms,
    double callFreeCommitP99Ms,
    double emitP50Ms,
    double emitP99Ms,
    double sendDelayP99Ms,
    long unsentCount,
    boolean backlogGrowing,
    boolean sustained,
    @Nullable Double cpuUsPerEvent,
    double generatorCores) {}
