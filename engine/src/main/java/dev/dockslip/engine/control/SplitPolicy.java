package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the automatic splits: for added nodes, for a partition's size, and for its load. No split
 * can be undone, so each rule stops where a further one would not help. See
 * journal/partition-split.md.
 */
final class SplitPolicy {
  /** A split at {@code firstHash}, and its reason for the log. */
  record Split(long firstHash, String reason) {}

  /** Halving a range that exceeds its target by more than this factor brings it closer. */
  private static final double MAX_WIDTH_RATIO = Math.sqrt(2);

  /** The share of the time from which a partition's one thread limits its keys. */
  private static final double MIN_BUSY_SHARE = 0.75;

  /** Outlasts a burst, and most backlogs after an outage. */
  private static final long MIN_HOT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** If the other partitions are over half as busy, the cluster lacks cores, not partitions. */
  private static final double MIN_BUSY_RATIO = 2;

  /** Hot keys come and go, so they may only multiply the partitions by this factor. */
  private static final int MAX_HOT_GROWTH_FACTOR = 2;

  /** A partition that owns its range, with its leader's report. */
  private record Range(Placement.Partition partition, long lastHash, Response.GroupStatus status) {
    long getFirstHash() {
      return partition.firstHash();
    }

    long getMiddleHash() {
      return getFirstHash() + (lastHash - getFirstHash()) / 2 + 1;
    }

    /** Returns the range's share of all hashes, and so of all keys. */
    double getWidth() {
      return (lastHash - getFirstHash() + 1.0) / Long.MAX_VALUE;
    }
  }

  private final SplitSettings settings;
  private final ReportTable reports;

  /** By partition, since when every report has shown it hot. */
  private final Map<Integer, Long> hotStartNanos = new HashMap<>();

  SplitPolicy(SplitSettings settings, ReportTable reports) {
    this.settings = settings;
    this.reports = reports;
  }

  /**
   * Returns the split that should start now, if any. A node leads one split at a time.
   *
   * @param movingNodeIds the nodes of running and planned moves. Their partitions wait, so that the
   *     copy loads the nodes that keep them
   */
  @Nullable Split findSplit(
      Placement placement, Set<Integer> movingNodeIds, long nowNanos, long minTimeNanos) {
    if (!settings.isAutomatic()) {
      return null;
    }
    List<Range> ranges = listRanges(placement, minTimeNanos);
    Rules rules = new Rules(placement, ranges, nowNanos);
    updateHotTimes(ranges, rules, nowNanos);
    Set<Integer> splittingNodeIds = new HashSet<>();
    for (Placement.Partition child : placement.partitions()) {
      Placement.Origin origin = child.origin();
      if (origin != null && origin.pending()) {
        splittingNodeIds.add(placement.getGroup(origin.parentId()).replicas().getFirst());
      }
    }
    for (Range range : ranges) {
      List<Integer> replicas = range.partition.replicas();
      if (range.lastHash == range.getFirstHash()
          || splittingNodeIds.contains(replicas.getFirst())
          || replicas.stream().anyMatch(movingNodeIds::contains)) {
        continue;
      }
      Split split = rules.findSplit(range);
      if (split != null
          && SplitPlanner.findRefusal(placement, range.partition, reports, minTimeNanos) == null) {
        hotStartNanos.remove(range.partition.id());
        return split;
      }
    }
    return null;
  }

  /** Returns the partitions with a current report, the widest first. */
  private List<Range> listRanges(Placement placement, long minTimeNanos) {
    List<Range> ranges = new ArrayList<>();
    long lastHash = Long.MAX_VALUE;
    for (Placement.Partition partition : placement.partitions().reversed()) {
      if (!partition.isPending()) {
        ReportTable.GroupReport report = reports.findGroupReport(partition.id(), minTimeNanos);
        if (report != null) {
          ranges.add(new Range(partition, lastHash, report.status()));
        }
        lastHash = partition.firstHash() - 1;
      }
    }
    ranges.sort(Comparator.comparingDouble(Range::getWidth).reversed());
    return ranges;
  }

  private void updateHotTimes(List<Range> ranges, Rules rules, long nowNanos) {
    Map<Integer, Long> previous = Map.copyOf(hotStartNanos);
    hotStartNanos.clear();
    for (Range range : ranges) {
      int id = range.partition.id();
      if (rules.findHotSplit(range) != null) {
        hotStartNanos.put(id, previous.getOrDefault(id, nowNanos));
      }
    }
  }

  /** The three rules, with the figures of the whole cluster that they compare a partition to. */
  private final class Rules {
    private final long nowNanos;
    private final long nodeCount;
    private final long targetCount;
    private final boolean allowsHotSplits;
    private final double medianBytesPerWidth;
    private final double totalBusyShare;
    private final int rangeCount;

    Rules(Placement placement, List<Range> ranges, long nowNanos) {
      this.nowNanos = nowNanos;
      List<Placement.Partition> founding = placement.listFoundingPartitions();
      long founderCount =
          founding.stream().flatMap(partition -> partition.founders().stream()).distinct().count();
      nodeCount = placement.members().stream().filter(Placement.Member::isEligible).count();
      targetCount =
          nodeCount * Math.min(settings.partitionsPerNode(), founding.size() / founderCount);
      allowsHotSplits =
          placement.partitions().size()
              < MAX_HOT_GROWTH_FACTOR
                  * Math.max(founding.size(), nodeCount * settings.partitionsPerNode());
      rangeCount = ranges.size();
      medianBytesPerWidth =
          ranges.stream()
              .mapToDouble(range -> range.status.divisibleBytes() / range.getWidth())
              .sorted()
              .skip(Math.max(0, rangeCount - 1) / 2)
              .findFirst()
              .orElse(0);
      totalBusyShare = ranges.stream().mapToDouble(range -> range.status.busyShare()).sum();
    }

    @Nullable Split findSplit(Range range) {
      if (range.getWidth() * targetCount > MAX_WIDTH_RATIO) {
        return new Split(range.getMiddleHash(), "the cluster has grown to " + nodeCount + " nodes");
      }
      // Hashes spread the keys evenly. So a partition that is denser than most has one large key,
      // which no split would shrink.
      long keyBytes = range.status.divisibleBytes();
      if (Math.min((double) keyBytes, medianBytesPerWidth * range.getWidth())
          > (double) settings.maxPartitionBytes()) {
        return new Split(range.getMiddleHash(), "its keys take " + keyBytes + " bytes");
      }
      return allowsHotSplits
              && nowNanos - hotStartNanos.getOrDefault(range.partition.id(), nowNanos)
                  >= MIN_HOT_NANOS
          ? findHotSplit(range)
          : null;
    }

    /** A key with most of the runs loses its upper neighbours first, and then its lower ones. */
    @Nullable Split findHotSplit(Range range) {
      double busyShare = range.status.busyShare();
      if (busyShare < MIN_BUSY_SHARE) {
        return null;
      }
      for (Response.HotKey key : range.status.hotKeys()) {
        long hash = Placement.hashKey(key.key());
        if (2.0 * key.runsPerSecond() > range.status.runsPerSecond()
            && hash >= range.getFirstHash()
            && hash <= range.lastHash) {
          return new Split(
              hash < range.lastHash ? hash + 1 : hash, "one key has most of its handler runs");
        }
      }
      return busyShare * (rangeCount - 1) >= MIN_BUSY_RATIO * (totalBusyShare - busyShare)
          ? new Split(range.getMiddleHash(), "it is far busier than the other partitions")
          : null;
    }
  }
}
