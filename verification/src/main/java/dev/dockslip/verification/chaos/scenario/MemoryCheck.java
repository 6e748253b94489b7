package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.fault.MemorySample;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.CheckedRun;
import dev.dockslip.verification.chaos.run.Measurements;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.util.List;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requires that the nodes' memory returns to its level from before the run, apart from the caches
 * of what the run has stored. Both samples are taken without load, because they pause the nodes.
 */
final class MemoryCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemoryCheck.class);

  /** The cached rows of a key, with its map entries, timers and receipts. */
  private static final long CACHE_BYTES_PER_KEY = 1024;

  private final CheckedRun run;
  private final FaultyCluster cluster;
  private final List<MemorySample> earlierSamples;

  /** Measures the earlier level. */
  MemoryCheck(CheckedRun run, FaultyCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    earlierSamples = measureNodes();
  }

  void compareMemory() {
    List<MemorySample> samples = measureWithoutElection();
    RunSettings settings = run.getSettings();
    Measurements measurements = run.getMeasurements();
    // The constant parts are the log's cache and index, and pooled buffers.
    long maxHeapMebibytes = settings.chooseBySize(128, 24) + (estimateCachedBytes() >> 20);
    measurements.requireAlwaysAtMost(
        "live_heap_growth_mib",
        maxHeapMebibytes,
        _ -> computeGrowthMebibytes(samples, MemorySample::liveHeapBytes));
    measurements.requireAlwaysAtMost(
        "direct_memory_growth_mib",
        settings.chooseBySize(64, 32),
        _ -> computeGrowthMebibytes(samples, MemorySample::directBytes));
    long leaderCount = countLeaders(samples);
    long retainedCount = Math.max(0, leaderCount - countPartitions(readLeaders()));
    measurements.requirePositive("live_leader_count", _ -> leaderCount);
    measurements.requireZero("retained_leader_count", _ -> retainedCount);
  }

  private long estimateCachedBytes() {
    return CACHE_BYTES_PER_KEY * run.getRecorder().getKeys().length;
  }

  private long computeGrowthMebibytes(
      List<MemorySample> samples, ToLongFunction<MemorySample> bytes) {
    return (samples.stream().mapToLong(bytes).max().orElseThrow()
            - earlierSamples.stream().mapToLong(bytes).max().orElseThrow())
        >> 20;
  }

  /** A sample's pause can cause an election, and two nodes then rightly count a leader each. */
  private List<MemorySample> measureWithoutElection() {
    long deadlineUs = RunClock.computeDeadlineUs(Workload.PROGRESS_TIMEOUT);
    while (RunClock.getTimeUs() < deadlineUs) {
      List<List<Response.Leader>> leaders = readLeaders();
      List<MemorySample> samples = measureNodes();
      if (countLeaders(samples) <= countPartitions(leaders) || leaders.equals(readLeaders())) {
        return samples;
      }
    }
    throw new IllegalStateException("the leaders still change after " + Workload.PROGRESS_TIMEOUT);
  }

  private static long countLeaders(List<MemorySample> samples) {
    return samples.stream().mapToLong(MemorySample::leaderCount).sum();
  }

  private static long countPartitions(List<List<Response.Leader>> leaders) {
    return leaders.stream()
        .flatMap(List::stream)
        .map(Response.Leader::partition)
        .distinct()
        .count();
  }

  private List<List<Response.Leader>> readLeaders() {
    return cluster.getNodes().stream()
        .filter(LocalNode::isStarted)
        .map(cluster::readLeaders)
        .toList();
  }

  private List<MemorySample> measureNodes() {
    List<MemorySample> samples =
        cluster.getNodes().parallelStream()
            .filter(LocalNode::isStarted)
            .map(MemorySample::measureNode)
            .toList();
    LOGGER.info("The nodes' memory is {}", samples);
    return samples;
  }
}
