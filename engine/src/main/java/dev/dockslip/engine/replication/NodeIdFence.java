package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;

/**
 * Keeps two processes from using one node id. Otherwise each would replace the other's peer
 * connections, and the placement would alternate between their addresses.
 */
final class NodeIdFence {
  private NodeIdFence() {}

  /**
   * Checks a new placement before the node stores it, so that a restart meets the same check. Peers
   * send their placement before a handshake completes, so a replaced node tells them nothing.
   *
   * @throws IllegalStateException if {@code offered} gives {@code nodeId} to another live node
   */
  static void checkPlacement(
      int nodeId, Placement configured, Placement current, Placement offered) {
    Placement.Member self = configured.findMember(nodeId);
    Placement.Member member = offered.findMember(nodeId);
    if (self == null
        || member == null
        || member.dead()
        || member.peerAddress().equals(self.peerAddress())) {
      return;
    }
    // Unless one of these holds, the member is this node before a change of its address.
    Placement.Member previous = current.findMember(nodeId);
    boolean isReplaced =
        member.countFormerProcesses(self.peerAddress())
            > (previous == null ? 0 : previous.countFormerProcesses(self.peerAddress()));
    boolean isJoiningWithUsedId =
        configured.version() == 0 && (previous == null || previous.dead());
    if (isReplaced || isJoiningWithUsedId) {
      throw new IllegalStateException(
          "node.id = %d belongs to the member at %s, which is not dead; give the node at %s an unused id and an empty data directory"
              .formatted(nodeId, member.peerAddress(), self.peerAddress()));
    }
  }
}
