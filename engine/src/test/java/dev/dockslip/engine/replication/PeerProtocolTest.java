package dev.dockslip.engine.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.engine.replication.PeerMessage.SnapshotChunk;
import dev.dockslip.engine.replication.PeerMessage.SnapshotEnd;
import dev.dockslip.engine.replication.PeerMessage.SnapshotOffer;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.Health;
import dev.dockslip.raft.Message;
import dev.dockslip.storage.state.Checkpoint;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class PeerProtocolTest extends ClusterScenario {
  private static final List<Message> RAFT_MESSAGES =
      List.of(
          new Message.Append(
              7,
              new EntryId(4, 5),
              List.of(
                  new Entry(5, 6, Entry.Type.NO_OP, new byte[0]),
                  new Entry(6, 7, Entry.Type.COMMAND, new byte[] {1, 2})),
              3,
              -8,
              9),
          new Message.AppendAccepted(7, 6, 5, -8, Health.LAGGING),
          new Message.AppendRejected(7, new EntryId(4, 5), 9, -8, Health.RECOVERING),
          new Message.TermOutdated(7),
          new Message.VoteRequest(7, Message.VoteKind.TRANSFER, new EntryId(4, 5)),
          new Message.VoteResponse(7, Message.VoteKind.ELECTION, true, 250_000_000),
          new Message.TimeoutNow(7),
          new Message.RecoveryRequest(7, -3),
          new Message.RecoveryResponse(7, -3, new EntryId(4, 5), true));

  @Test
  void decodesWhatItEncodes() {
    PeerMessage[] messages =
        RAFT_MESSAGES.stream()
            .map(message -> new PeerMessage.Raft(300, message))
            .toArray(PeerMessage[]::new);
    assertThat(PeerMessage.decodeFrame(PeerMessage.encodeFrame(messages)))
        .usingRecursiveComparison()
        .isEqualTo(List.of(messages));
  }

  @Test
  void damagedFramesDecodeOrAreReportedAsMalformed() {
    int malformedCount = 0;
    for (int count = 0; count < 20_000; count++) {
      byte[] frame =
          PeerMessage.encodeFrame(
              new PeerMessage.Raft(0, RAFT_MESSAGES.get(count % RAFT_MESSAGES.size())));
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      try {
        assertThat(
                PeerMessage.decodeFrame(Arrays.copyOf(frame, frame.length + random.nextInt(-1, 2))))
            .isNotEmpty();
      } catch (MalformedDataException expected) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isBetween(1, 19_999);
  }

  @Test
  void invalidFrameClosesOnlyItsConnection() {
    startCluster(3, 1);
    UUID clusterId = placement.clusterId();

    List<byte[]> frames =
        List.of(
            new byte[0],
            new byte[] {99},
            PeerMessage.encodeFrame(new Hello(FormatVersions.MIN - 1, clusterId, 2, 1, 0, 1)),
            PeerMessage.encodeFrame(new Hello(FormatVersions.MAX + 1, clusterId, 2, 1, 0, 1)),
            PeerMessage.encodeFrame(new PeerMessage.Ping(1, 1)),
            PeerMessage.encodeFrame(new Hello(FormatVersions.MIN, new UUID(3, 4), 2, 1, 0, 1)),
            PeerMessage.encodeFrame(new Hello(FormatVersions.MIN, clusterId, 2, 3, 0, 1)),
            PeerMessage.encodeFrame(
                new Hello(FormatVersions.MIN, clusterId, 2, 1, 0, 1),
                new SnapshotOffer(5, 1, new Checkpoint(9, 1))));
    for (byte[] frame : frames) {
      assertConnectionCloses(1, frame);
    }
    assertThat(getNode(2).dialedConnections)
        .filteredOn(connection -> !connection.isClosed)
        .hasSize(2);
    commitCommand(1, 10);
  }

  @Test
  void damagedOrIncompleteSnapshotIsDiscarded() {
    startCluster(3, 1);
    byte[] offer =
        PeerMessage.encodeFrame(
            new Hello(FormatVersions.MIN, placement.clusterId(), 1, 2, 0, 1),
            new SnapshotOffer(0, 1, new Checkpoint(9, 1)));
    assertConnectionCloses(
        2, offer, PeerMessage.encodeFrame(new SnapshotChunk(new byte[40]), new SnapshotEnd()));
    assertConnectionCloses(2, offer, PeerMessage.encodeFrame(new SnapshotEnd()));
    commitCommand(1, 10);
    awaitCommands(List.of(1));
    assertThat(getNode(2).getListener().openCount).isEqualTo(1);
  }

  @Test
  void nodeMessagesArriveInOrder() {
    startCluster(3, 1);
    for (String text : List.of("a", "b")) {
      getNode(1).host.sendToNode(1, text.getBytes(UTF_8));
      getNode(1).host.sendToNode(2, text.getBytes(UTF_8));
    }
    assertThat(getNode(1).receivedMessages).isEmpty();
    clock.runFor(1);
    assertThat(getNode(1).receivedMessages).containsExactly("1:a", "1:b");
    assertThat(getNode(2).receivedMessages).containsExactly("1:a", "1:b");
  }

  @Test
  void nodeMessagesAreDroppedWhileConnectionIsBackedUp() {
    startCluster(3, 1);
    for (int count = 0; count < 30; count++) {
      getNode(1).host.sendToNode(2, new byte[1 << 20]);
    }
    clock.runFor(5);
    assertThat(getNode(2).receivedMessages).hasSize(10);
  }

  @Test
  void silentConnectionsAreReplaced() {
    startCluster(3, 1);
    nodes.forEach(node -> node.dialedConnections.forEach(FakeConnection::silence));
    clock.runFor(3_000);
    commitCommand(1, 10);
    awaitCommands(List.of(1));
  }

  private void assertConnectionCloses(int nodeId, byte[]... frames) {
    FakeConnection connection =
        FakeConnection.connect(
            clock,
            new ConnectionListener() {
              @Override
              public void onFrame(Connection source, byte[] frame) {}

              @Override
              public void onClose(Connection source) {}
            },
            getNode(nodeId).host.getPeerListener());
    Arrays.stream(frames).forEach(connection::send);
    clock.runFor(10);
    assertThat(connection.isClosed).isTrue();
  }
}
