package dev.dockslip.engine.replication;

import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.engine.replication.PeerMessage.SnapshotOffer;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.transport.Connection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the first frame of each connection that a peer opens, and chooses its handler. */
final class InboundConnections {
  private final HostContext host;
  private final HostListener listener;
  private final Map<Integer, InboundLink> links = new LinkedHashMap<>();

  InboundConnections(HostContext host, HostListener listener) {
    this.host = host;
    this.listener = listener;
  }

  InboundLink getLink(int peerId) {
    return links.computeIfAbsent(peerId, _ -> new InboundLink(host, peerId, listener));
  }

  void tick() {
    links.values().forEach(InboundLink::tick);
  }

  void savePeerPositions() {
    links.values().forEach(InboundLink::savePeerPosition);
  }

  /** Returns the handler of {@code connection}, or null to close it. */
  PeerConnections.@Nullable Handler acceptConnection(
      Connection connection, List<PeerMessage> messages) {
    if (!(messages.getFirst() instanceof Hello hello)) {
      throw messages.getFirst().createUnexpectedError();
    }
    PeerConnections.checkCertifiedNodeId(connection, hello.senderId());
    if ((hello.receiverId() != host.nodeId && hello.receiverId() != Hello.ANY_RECEIVER)
        || !hello.clusterId().equals(host.placement.clusterId())) {
      throw new MalformedDataException(
          "node %d of cluster %s expected node %d, but reached node %d of cluster %s"
              .formatted(
                  hello.senderId(),
                  hello.clusterId(),
                  hello.receiverId(),
                  host.nodeId,
                  host.placement.clusterId()));
    }
    if (!host.isStarted) {
      return null;
    }
    if (hello.senderId() == host.nodeId) {
      return host.addressProbe.answerProbe(connection, hello);
    }
    if (host.isRemoved(hello.senderId())) {
      // It may not know of its removal yet.
      return PlacementFetcher.answerRequest(host, connection, hello);
    }
    if (hello.receiverId() == Hello.ANY_RECEIVER) {
      if (messages.getLast() instanceof PeerMessage.PlacementUpdate proposal) {
        host.handleProposal(hello.senderId(), proposal);
      }
      return PlacementFetcher.answerRequest(host, connection, hello);
    }
    if (hello.formatVersion() > host.maxFormatVersion) {
      throw new MalformedDataException(
          "node %d has format version %d, but this release supports at most %d"
              .formatted(hello.senderId(), hello.formatVersion(), host.maxFormatVersion));
    }
    if (messages.getLast() instanceof SnapshotOffer offer) {
      PartitionReplica replica = host.findSharedReplica(offer.partition(), hello.senderId());
      return replica == null ? null : replica.acceptSnapshot(connection, offer);
    }
    InboundLink link = getLink(hello.senderId());
    link.attach(connection, hello);
    return link;
  }
}
