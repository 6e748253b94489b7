package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects that no connected node has the client's placement any more, although none has a higher
 * version. A restore or a new founding lowers the version, and changed member settings keep it.
 */
final class PlacementReports {
  /** Time for a node that merely lags to catch up, and for the other links to connect. */
  private static final int MAX_UNCONFIRMED_CHECK_COUNT = 3;

  private final Set<NodeLink> confirmingLinks = new HashSet<>();

  /** The differing placements of nodes that know a leader, since the previous check. */
  private final Map<NodeLink, Placement> replacementsByLink = new LinkedHashMap<>();

  private int unconfirmedCheckCount;

  void addReport(NodeLink link, Response.Metadata metadata, Placement current) {
    if (metadata.placement().equals(current)) {
      confirmingLinks.add(link);
      return;
    }
    confirmingLinks.remove(link);
    if (unconfirmedCheckCount > 0
        && metadata.leaders().stream().anyMatch(leader -> leader.leaderId() != 0)) {
      replacementsByLink.put(link, metadata.placement());
    }
  }

  void removeLink(NodeLink link) {
    confirmingLinks.remove(link);
  }

  /** To be called when the client's placement changes. */
  void clearReports() {
    confirmingLinks.clear();
    replacementsByLink.clear();
    unconfirmedCheckCount = 0;
  }

  /** Called periodically. Returns the placement to adopt, if the current one is obsolete. */
  @Nullable Placement findReplacement(List<NodeLink> readyLinks) {
    Placement newest =
        replacementsByLink.values().stream()
            .max(Comparator.comparingLong(Placement::version))
            .orElse(null);
    replacementsByLink.clear();
    if (readyLinks.isEmpty() || readyLinks.stream().anyMatch(confirmingLinks::contains)) {
      unconfirmedCheckCount = 0;
      return null;
    }
    readyLinks.forEach(NodeLink::requestMetadata);
    return ++unconfirmedCheckCount >= MAX_UNCONFIRMED_CHECK_COUNT ? newest : null;
  }
}
