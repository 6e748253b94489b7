package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.PreviewStream;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.fault.DataDirectories;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.EventMix;
import dev.dockslip.verification.chaos.load.Load;
import dev.dockslip.verification.chaos.load.LoadGenerator;
import dev.dockslip.verification.chaos.load.Progress;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.Measurements;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Offers three times the cluster's capacity, and then stalls the consumer. The nodes have one
 * worker thread and the events cost CPU time, so that the nodes saturate before the clients do.
 */
final class Overload {
  private static final int PRODUCER_COUNT = 8;
  private static final int KEY_COUNT = 10_000;
  private static final int HASH_ROUND_COUNT = 10_000;
  private static final long MEBIBYTE = 1 << 20;
  private static final long FULL_BACKLOG_QUOTA_BYTES = 32 * MEBIBYTE;

  /** The log's retention, all partitions' quotas, and room for compaction. */
  private static final long MAX_DISK_MEBIBYTES = 2048;

  /** What a node may have resident besides its heap, which has a fixed size. */
  private static final long MAX_NATIVE_MEBIBYTES = 1024;

  private final ScenarioContext context;
  private final Workload workload;
  private final Measurements measurements;
  private int loadCount;

  Overload(ScenarioContext context) {
    this.context = context;
    workload = context.workload();
    measurements = context.getMeasurements();
  }

  static Map<String, String> createNodeSettings(RunSettings settings) {
    String quota = (getBacklogQuotaBytes(settings) >> 10) + "KiB";
    return Map.of("node.worker-threads", "1", "limits.backlog", quota);
  }

  private static long getBacklogQuotaBytes(RunSettings settings) {
    return settings.chooseBySize(FULL_BACKLOG_QUOTA_BYTES, 128L << 10);
  }

  void runScenario() {
    context.injectFault(
        "the cluster is overloaded",
        () -> {
          try (PreviewStream _ =
              workload.getClient().watchPreviews(ChaosApplication.PREVIEWS, _ -> {})) {
            // Small buffers make a closed loop that keeps the nodes busy without overloading them.
            long capacity =
                measureGoodput(
                    Double.POSITIVE_INFINITY, context.chooseBySize(256L << 10, 16L << 10), 15);
            long goodput =
                measureGoodput(3.0 * capacity, context.chooseBySize(32 * MEBIBYTE, 256L << 10), 20);
            measurements.addFigure("capacity_per_second", _ -> capacity);
            measurements.requireAtLeast(
                "goodput_percent", 80, _ -> 100 * goodput / Math.max(1, capacity));
          }
        });
    context.injectFault(
        "the consumer is stalled", () -> workload.getConsumer().stallDuring(this::fillBacklog));
    context.sleepScaled(10);
  }

  /** Starts producers that together offer {@code eventsPerSecond} of CPU-bound events. */
  List<LoadGenerator> startLoads(double eventsPerSecond, long bufferBytes) {
    int firstKey = workload.allocateKeys(KEY_COUNT);
    EventMix mix =
        (inputId, _, random) ->
            Event.of(
                inputId, firstKey + random.nextInt(KEY_COUNT), Operation.COMPUTE, HASH_ROUND_COUNT);
    DockslipClient client = workload.openClient();
    return Stream.generate(
            () -> Load.of("overload-" + loadCount++, mix, eventsPerSecond / PRODUCER_COUNT))
        .limit(PRODUCER_COUNT)
        .map(load -> workload.startLoad(client, load.withMaxBufferedBytes(bufferBytes)))
        .toList();
  }

  /** Returns the inputs of all loads that are acknowledged per second under an added load. */
  private long measureGoodput(double eventsPerSecond, long bufferBytes, int seconds) {
    List<LoadGenerator> generators = startLoads(eventsPerSecond, bufferBytes);
    context.sleepScaled(3);
    HistoryRecorder recorder = context.run().getRecorder();
    long startCount = recorder.getDurableCount();
    Interval interval = context.sleepScaled(seconds);
    long goodput = Math.round((recorder.getDurableCount() - startCount) / interval.getSeconds());
    measureUsage();
    generators.forEach(LoadGenerator::stop);
    generators.forEach(workload::awaitLoad);
    return goodput;
  }

  /** Waits until the unacknowledged emits make the cluster refuse all input. */
  private void fillBacklog() {
    HistoryRecorder recorder = context.run().getRecorder();
    long quotaBytes = getBacklogQuotaBytes(context.run().getSettings());
    BooleanSupplier isRefusingInput =
        () -> {
          long startCount = recorder.getDurableCount();
          context.sleepScaled(4);
          // A stall of the machine also acknowledges nothing.
          return recorder.getDurableCount() == startCount
              && readBacklogBytes().max().orElseThrow() >= quotaBytes / 2;
        };
    Progress.awaitCompletion(
        isRefusingInput,
        () -> readBacklogBytes().map(bytes -> Math.max(0, quotaBytes - bytes)).sum(),
        () -> "inputs are still accepted although the consumer is stalled");
    // Timers continue to fire and emit at the quota.
    context.sleepScaled(5);
    measureUsage();
  }

  private LongStream readBacklogBytes() {
    return workload.readPartitionStatuses().stream()
        .mapToLong(Response.PartitionStatus::backlogBytes);
  }

  private void measureUsage() {
    long backlogBytes = readBacklogBytes().max().orElseThrow();
    measurements.requireAtMost(
        "partition_backlog_mib",
        2 * FULL_BACKLOG_QUOTA_BYTES / MEBIBYTE,
        _ -> backlogBytes / MEBIBYTE);
    for (LocalNode node : context.cluster().getNodes()) {
      long diskBytes = DataDirectories.measureBytes(node.getDataDirectory());
      measurements.requireAtMost("node_disk_mib", MAX_DISK_MEBIBYTES, _ -> diskBytes / MEBIBYTE);
      long residentBytes = FaultyCluster.readPeakResidentBytes(node);
      measurements.requireAtMost(
          "node_resident_mib",
          JavaCommand.REFERENCE_HEAP_MEBIBYTES + MAX_NATIVE_MEBIBYTES,
          _ -> residentBytes / MEBIBYTE);
    }
  }
}
