package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets a scan of all partitions follow the splits that happen meanwhile. A client learns of a split
 * before any later answer of the parent. So an answer omits exactly the keys of the children that
 * are known by then, and the scan repeats its request on each new one. Thread-safe.
 */
final class SplitTracker {
  private final Router router;
  private final Set<Integer> knownIds = ConcurrentHashMap.newKeySet();

  /** Starts from the {@code partitions} that the scan has planned to visit. */
  SplitTracker(Router router, Collection<Integer> partitions) {
    this.router = router;
    knownIds.addAll(partitions);
  }

  /** Returns the children of {@code partition} that no earlier call has returned. */
  List<Integer> takeNewChildren(int partition) {
    return router.getPlacement().listChildren(partition).stream()
        .map(Placement.Partition::id)
        .filter(knownIds::add)
        .toList();
  }
}
