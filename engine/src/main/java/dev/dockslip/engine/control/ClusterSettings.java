package dev.dockslip.engine.control;

import dev.dockslip.protocol.Durations;
import dev.dockslip.protocol.FormatVersions;
import java.time.Duration;
import java.util.List;

/**
 * How a node finds its cluster, and how it manages the cluster while it leads the control group.
 *
 * @param seeds the peer addresses that a node without data asks for the placement
 * @param deadNodeTimeout how long a node may be silent before its replicas are replaced
 * @param rebalanceDelay how long the members must be unchanged before replicas move for balance, so
 *     that nodes which are added together are planned together
 * @param maxFormatVersion the newest format that the node reports and accepts; tests model other
 *     releases with it
 */
public record ClusterSettings(
    List<String> seeds,
    Duration deadNodeTimeout,
    Duration rebalanceDelay,
    int maxFormatVersion,
    SplitSettings splits) {
  public static final ClusterSettings DEFAULT =
      new ClusterSettings(List.of(), Duration.ofMinutes(2), Duration.ofSeconds(15));

  public ClusterSettings {
    Durations.checkRange("deadNodeTimeout", deadNodeTimeout, /* minMillis= */ 1);
    Durations.checkRange("rebalanceDelay", rebalanceDelay, /* minMillis= */ 0);
  }

  public ClusterSettings(List<String> seeds, Duration deadNodeTimeout, Duration rebalanceDelay) {
    this(seeds, deadNodeTimeout, rebalanceDelay, FormatVersions.MAX, SplitSettings.DEFAULT);
  }

  public ClusterSettings withSplits(SplitSettings newSplits) {
    return new ClusterSettings(seeds, deadNodeTimeout, rebalanceDelay, maxFormatVersion, newSplits);
  }
}
