package dev.dockslip.engine.replication;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Tells whose process seems to have ended: the peer has no connection to this node, and this node's
 * latest connection to it has closed before the handshake. A firewall can look the same, so no
 * safety property depends on it. See journal/failover.md.
 */
final class PeerLiveness {
  private final IntConsumer downListener;
  private final Set<Integer> refusingIds = new HashSet<>();
  private final Set<Integer> connectedIds = new HashSet<>();

  /** Creates an instance that passes the id of each peer that goes down to {@code downListener}. */
  PeerLiveness(IntConsumer downListener) {
    this.downListener = downListener;
  }

  boolean isDown(int peerId) {
    return refusingIds.contains(peerId) && !connectedIds.contains(peerId);
  }

  /** Records the result of this node's attempt to connect to {@code peerId}. */
  void setRefusing(int peerId, boolean isRefusing) {
    updateSet(refusingIds, peerId, isRefusing);
  }

  /** Records whether a connection from {@code peerId} is open. */
  void setConnected(int peerId, boolean isConnected) {
    updateSet(connectedIds, peerId, isConnected);
  }

  private void updateSet(Set<Integer> ids, int peerId, boolean isMember) {
    boolean hasChanged = isMember ? ids.add(peerId) : ids.remove(peerId);
    if (hasChanged && isDown(peerId)) {
      downListener.accept(peerId);
    }
  }
}
