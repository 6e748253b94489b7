package dev.dockslip.verification.simulation;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.engine.control.SplitSettings;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.verification.simulation.fault.FaultType;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedNetwork;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import dev.dockslip.verification.simulation.kernel.Simulator;
import dev.dockslip.verification.simulation.workload.SimulatedServices;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * What one seed tests. Every seed draws its own limits, rates and subset of the faults, because a
 * run with all features at moderate levels reaches fewer extreme states than many varied runs do.
 *
 * @param meanFaultIntervalMillis the mean time between the starts of two faults
 * @param eventsPerSecond the mean rate of all producers together
 * @param hasLargeSteps whether scripts may have large payloads and bursts. Without them, the entry
 *     limit is tight
 */
record RunConfiguration(
    ClusterConfiguration cluster,
    ServicePolicy servicePolicy,
    double maxServiceLatencyMillis,
    List<FaultType> faultTypes,
    double meanFaultIntervalMillis,
    Duration faultDuration,
    int keyCount,
    int eventsPerSecond,
    boolean hasLargeSteps) {
  /** Upper bounds on one step of the scripted application, with and without large payloads. */
  private static final int MAX_LARGE_STEP_BYTES = 1 << 20;

  private static final int MAX_SMALL_STEP_BYTES = 6 << 10;

  /** Sparse and unordered, so that code which takes an id for an index fails. */
  private static final List<Integer> PARTITION_IDS = List.of(40_000, 7, 65_534, 0, 301);

  /** Leaves ids for the children of splits. */
  private static final List<Integer> PARTITION_IDS_BEFORE_SPLITS =
      List.of(40_000, 7, 65_000, 0, 301);

  static RunConfiguration draw(Simulator simulator, boolean hasSplits) {
    double faultShare = simulator.drawElement(List.of(0.1, 0.25, 0.25, 0.5, 1.0));
    boolean hasLargeSteps = simulator.drawChance(0.6);
    return new RunConfiguration(
        drawCluster(simulator, drawLimits(simulator, hasLargeSteps), hasSplits),
        new ServicePolicy(
                Duration.ofMillis(300),
                Duration.ofSeconds(simulator.drawElement(List.of(3, 86_400, 86_400))),
                simulator.drawElement(List.of(2, 1024, 1024)),
                simulator.drawElement(List.of(200.0, Double.POSITIVE_INFINITY)))
            .withMaxProcessingTime(SimulatedServices.MAX_PROCESSING_TIME),
        simulator.drawElement(List.of(1.0, 20.0, 100.0)),
        Arrays.stream(FaultType.values()).filter(_ -> simulator.drawChance(faultShare)).toList(),
        simulator.drawElement(List.of(150.0, 400.0, 1_000.0)),
        Duration.ofSeconds(simulator.getRandom().nextInt(6, 15)),
        simulator.drawElement(List.of(2, 6, 12, 40)),
        simulator.drawElement(List.of(10, 25, 50)),
        hasLargeSteps);
  }

  private static EngineLimits drawLimits(Simulator simulator, boolean hasLargeSteps) {
    EngineLimits defaults = EngineLimits.DEFAULT;
    int fullEntryBytes =
        simulator.drawElement(List.of(256, 4 << 10, 32 << 10, defaults.fullEntryBytes()));
    return new EngineLimits(
        fullEntryBytes,
        fullEntryBytes + (hasLargeSteps ? MAX_LARGE_STEP_BYTES : MAX_SMALL_STEP_BYTES),
        // Four of the smallest entries per commit would be less than the offered load.
        drawLimit(
            simulator, fullEntryBytes < 4 << 10 ? 16 : 4, defaults.maxUncommittedEntryCount()),
        drawLimit(simulator, 16, defaults.maxRoundStepCount()),
        drawLimit(simulator, 2, defaults.maxDetachedRunCount()),
        drawLimit(simulator, 1, hasLargeSteps ? defaults.pageRowCount() : 4),
        drawLimit(simulator, 64, defaults.maxBlockBytes()),
        drawLimit(simulator, 64, defaults.maxDetailBytes()),
        drawLimit(simulator, 2, defaults.maxCallWindowCount()),
        drawLimit(simulator, 128, defaults.maxUndeliveredBytesPerKey()));
  }

  private static int drawLimit(Simulator simulator, int smallLimit, int usualLimit) {
    return simulator.drawChance(0.25) ? smallLimit : usualLimit;
  }

  /** The sizes make the controller split some runs' partitions, besides the operator. */
  private static SplitSettings drawSplitSettings(Simulator simulator) {
    return new SplitSettings(
        /* isAutomatic= */ true,
        SplitSettings.DEFAULT.partitionsPerNode(),
        simulator.drawElement(List.of(128L << 10, 1L << 20, 1L << 30)));
  }

  private static ClusterConfiguration drawCluster(
      Simulator simulator, EngineLimits limits, boolean hasSplits) {
    List<Integer> partitionIds = hasSplits ? PARTITION_IDS_BEFORE_SPLITS : PARTITION_IDS;
    int replicaCount = simulator.drawElement(List.of(1, 3, 3, 3, 3, 3, 5, 5));
    int segmentBytes = simulator.drawElement(List.of(4 << 10, 16 << 10, 64 << 10));
    return new ClusterConfiguration(
        Math.max(replicaCount, simulator.drawElement(List.of(3, 3, 3, 4, 5))),
        simulator.drawElement(List.of(0, 0, 1, 3)),
        new ClusterSettings(
                List.of(),
                Duration.ofSeconds(simulator.drawElement(List.of(3, 120))),
                Duration.ofMillis(simulator.drawElement(List.of(0, 2_000, 15_000))))
            .withSplits(hasSplits ? drawSplitSettings(simulator) : SplitSettings.MANUAL),
        replicaCount,
        partitionIds.subList(0, simulator.drawElement(List.of(1, 2, 2, 3, 3, 5))),
        new NodeSettings(
            simulator.drawElement(List.of(8L << 10, 128L << 10, 1L << 20, 64L << 20)),
            simulator.drawElement(List.of(1L << 10, 4L << 20, 4L << 20)),
            simulator.drawElement(List.of(16L << 10, 256L << 10, 1L << 30, 1L << 30)),
            simulator.drawElement(List.of(8L << 10, 128L << 10, 1L << 30, 1L << 30)),
            Duration.ofMillis(simulator.drawElement(List.of(1_000, 3_000))),
            Duration.ofMillis(simulator.drawElement(List.of(50, 30_000, 30_000))),
            limits),
        new WriteAheadLog.Settings(
            segmentBytes,
            (long) segmentBytes * simulator.drawElement(List.of(2, 4, 16)),
            simulator.drawElement(List.of(0, 4 << 10, 1 << 20))),
        new SimulatedNetwork.Settings(
            simulator.drawElement(List.of(0.5, 5.0, 30.0)),
            simulator.drawElement(List.of(2 << 10, 4 << 20, 4 << 20))),
        new SimulatedWorkerScheduler.Settings(
            simulator.drawElement(List.of(0.1, 2.0, 30.0)),
            simulator.drawElement(List.of(0.0, 0.05, 0.5)),
            simulator.drawElement(List.of(1.0, 200.0))),
        simulator.drawElement(List.of(0.5, 5.0, 30.0)),
        simulator.drawElement(List.of(512, 8 << 10, 1 << 20)));
  }
}
