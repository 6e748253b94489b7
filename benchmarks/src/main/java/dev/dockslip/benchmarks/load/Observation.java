package dev.dockslip.benchmarks.load;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one generator observed at one rate. {@link Measurement} describes the components.
 *
 * @param commitsByWindow the commit latencies of consecutive 10 s windows
 */
public record Observation(
    double eventsPerSecond,
    List<Latencies> commitsByWindow,
    Latencies callFreeCommits,
    List<Long> callFreeMaxMicrosBySecond,
    Latencies hubCommits,
    Latencies emits,
    Latencies sendDelays,
    Latencies timerLateness,
    long unsentCount,
    boolean backlogGrowing,
    @Nullable Double cpuUsPerEvent,
    double generatorCores) {}
