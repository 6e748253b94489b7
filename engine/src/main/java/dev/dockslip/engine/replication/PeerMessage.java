package dev.dockslip.engine.replication;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.PlacementFormat;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.Message;
import dev.dockslip.storage.state.Checkpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * What nodes send each other. A frame is a sequence of messages, each a tag and its fields.
 *
 * <pre>
 * link:      dialer    Hello           Progress, then any of Raft, Application, Ping
 *            acceptor        HelloResponse                                           Pong
 * snapshot:  dialer    Hello, SnapshotOffer    JournalChunk ...  SnapshotChunk ...  SnapshotEnd
 *            acceptor                      SnapshotCredit ...                     (closes)
 * </pre>
 */
sealed interface PeerMessage {

  /**
   * The ordinal is sent. {@code HELLO} and {@code PLACEMENT_UPDATE} are the same in all later
   * formats.
   */
  enum Tag {
    HELLO,
    HELLO_RESPONSE,
    PROGRESS,
    RAFT,
    APPLICATION,
    PING,
    PONG,
    SNAPSHOT_OFFER,
    SNAPSHOT_CHUNK,
    SNAPSHOT_END,
    SNAPSHOT_CREDIT,
    PLACEMENT_UPDATE,
    JOURNAL_CHUNK,
    RELAYED,
    ROUND_TRIP,
    ARCHIVED,
    UNCHECKED_VOTE;

    private static final Tag[] VALUES = values();
  }

  /**
   * Opens a connection.
   *
   * @param formatVersion that of the sender's placement, not the newest that it supports, so that
   *     an upgraded node still connects to the others
   */
  record Hello(
      int formatVersion,
      UUID clusterId,
      int senderId,
      int receiverId,
      long bootId,
      long placementVersion)
      implements PeerMessage {
    /** The {@code receiverId} of a connection that only asks for a newer placement. */
    static final int ANY_RECEIVER = 0;
  }

  /** Passes a placement to a node whose own is older. Either side of a link may send it. */
  record PlacementUpdate(byte[] encodedPlacement) implements PeerMessage {
    PlacementUpdate(Placement placement) {
      this(PlacementFormat.encodePlacement(placement));
    }
  }

  /** Accepts a link, and reports what the acceptor remembers of the dialer's disk. */
  record HelloResponse(long bootId, long placementVersion, DiskPosition rememberedPosition)
      implements PeerMessage {}

  /** Reports the sender's durable position. It precedes the first message after each fsync. */
  record Progress(DiskPosition position) implements PeerMessage {}

  /** A message for the receiver's replica of {@code partition}. */
  record Raft(int partition, Message message) implements PeerMessage {}

  /** The vote of a replica that is not current; see {@link ArchiveCheck}. */
  record UncheckedVote(int partition, Message vote) implements PeerMessage {}

  /** A message of {@link ReplicationHost#sendToNode}. */
  record Application(byte[] payload) implements PeerMessage {}

  /** An {@link Application} message that a third node forwards, because the direct link is down. */
  record Relayed(int senderId, int receiverId, byte[] payload) implements PeerMessage {
    /** Returns a message between no nodes, which the receiver discards. */
    static Relayed createPadding(int byteCount) {
      return new Relayed(/* senderId= */ 0, /* receiverId= */ 0, new byte[byteCount]);
    }
  }

  /** Precedes a ping if the sender's pings take long, so that the receiver extends its leases. */
  record RoundTrip(long nanos) implements PeerMessage {}

  /** The leader of {@code term} has archived the log up to {@code index} and {@code timeMillis}. */
  record Archived(int partition, long term, long index, long timeMillis, int locationId)
      implements PeerMessage {}

  /** Carries the sender's monotonic time. */
  record Ping(long timestamp, long placementVersion) implements PeerMessage {}

  /** Returns a ping's timestamp with the responder's wall clock and speed. */
  record Pong(long timestamp, long wallClockNanos, SpeedReport report) implements PeerMessage {}

  /** The leader of {@code term} offers its rows as of the entry {@code checkpoint}. */
  record SnapshotOffer(int partition, long term, Checkpoint checkpoint) implements PeerMessage {}

  /** Consecutive committed entries, at least one, up to the offered checkpoint. */
  record JournalChunk(List<Entry> entries) implements PeerMessage {}

  /** One chunk of a {@code SnapshotReader}. */
  record SnapshotChunk(byte[] chunk) implements PeerMessage {}

  /** Follows the last chunk. */
  record SnapshotEnd() implements PeerMessage {}

  /** Permits {@code chunkCount} more chunks. */
  record SnapshotCredit(int chunkCount) implements PeerMessage {}

  /** Returns a frame that holds {@code messages}. */
  static byte[] encodeFrame(PeerMessage... messages) {
    ByteWriter writer = new ByteWriter();
    for (PeerMessage message : messages) {
      message.write(writer);
    }
    return writer.toByteArray();
  }

  /**
   * Returns all messages of {@code frame}, so that none of a malformed frame takes effect.
   *
   * @throws MalformedDataException if the frame is malformed or is in a format that is too old
   */
  static List<PeerMessage> decodeFrame(byte[] frame) {
    ByteReader reader = new ByteReader(frame);
    List<PeerMessage> messages = new ArrayList<>();
    do {
      messages.add(read(reader));
    } while (reader.hasRemaining());
    return messages;
  }

  /** Returns the error for a well-formed message that the protocol does not allow at this point. */
  default MalformedDataException createUnexpectedError() {
    return new MalformedDataException("unexpected " + getClass().getSimpleName() + " message");
  }

  default void write(ByteWriter writer) {
    switch (this) {
      case Hello hello ->
          writer
              .writeEnum(Tag.HELLO)
              .writeVarint(hello.formatVersion())
              .writeLong(hello.clusterId().getMostSignificantBits())
              .writeLong(hello.clusterId().getLeastSignificantBits())
              .writeVarint(hello.senderId())
              .writeVarint(hello.receiverId())
              .writeLong(hello.bootId())
              .writeVarint(hello.placementVersion());
      case PlacementUpdate update ->
          writer.writeEnum(Tag.PLACEMENT_UPDATE).writeBytes(update.encodedPlacement());
      case HelloResponse response ->
          response
              .rememberedPosition()
              .write(
                  writer
                      .writeEnum(Tag.HELLO_RESPONSE)
                      .writeLong(response.bootId())
                      .writeVarint(response.placementVersion()));
      case Progress progress -> progress.position().write(writer.writeEnum(Tag.PROGRESS));
      case Raft raft ->
          RaftMessageCodec.writeMessage(
              raft.message(), writer.writeEnum(Tag.RAFT).writeVarint(raft.partition()));
      case UncheckedVote vote ->
          RaftMessageCodec.writeMessage(
              vote.vote(), writer.writeEnum(Tag.UNCHECKED_VOTE).writeVarint(vote.partition()));
      case Application application ->
          writer.writeEnum(Tag.APPLICATION).writeBytes(application.payload());
      case Relayed relayed ->
          writer
              .writeEnum(Tag.RELAYED)
              .writeVarint(relayed.senderId())
              .writeVarint(relayed.receiverId())
              .writeBytes(relayed.payload());
      case RoundTrip roundTrip -> writer.writeEnum(Tag.ROUND_TRIP).writeVarint(roundTrip.nanos());
      case Archived archived ->
          writer
              .writeEnum(Tag.ARCHIVED)
              .writeVarint(archived.partition())
              .writeVarint(archived.term())
              .writeVarint(archived.index())
              .writeVarint(archived.timeMillis())
              .writeInt(archived.locationId());
      case Ping ping ->
          writer
              .writeEnum(Tag.PING)
              .writeLong(ping.timestamp())
              .writeVarint(ping.placementVersion());
      case Pong pong ->
          pong.report()
              .write(
                  writer
                      .writeEnum(Tag.PONG)
                      .writeLong(pong.timestamp())
                      .writeLong(pong.wallClockNanos()));
      case SnapshotOffer offer ->
          writer
              .writeEnum(Tag.SNAPSHOT_OFFER)
              .writeVarint(offer.partition())
              .writeVarint(offer.term())
              .writeBytes(offer.checkpoint().encode());
      case JournalChunk chunk ->
          RaftMessageCodec.writeEntries(
              chunk.entries(),
              writer
                  .writeEnum(Tag.JOURNAL_CHUNK)
                  .writeVarint(chunk.entries().getFirst().index() - 1));
      case SnapshotChunk chunk -> writer.writeEnum(Tag.SNAPSHOT_CHUNK).writeBytes(chunk.chunk());
      case SnapshotEnd _ -> writer.writeEnum(Tag.SNAPSHOT_END);
      case SnapshotCredit credit ->
          writer.writeEnum(Tag.SNAPSHOT_CREDIT).writeVarint(credit.chunkCount());
    }
  }

  private static PeerMessage read(ByteReader reader) {
    return switch (reader.readEnum(Tag.VALUES)) {
      case HELLO -> readHello(reader);
      case HELLO_RESPONSE ->
          new HelloResponse(reader.readLong(), reader.readVarint(), DiskPosition.read(reader));
      case PROGRESS -> new Progress(DiskPosition.read(reader));
      case RAFT -> new Raft(reader.readVarintAsInt(), RaftMessageCodec.readMessage(reader));
      case UNCHECKED_VOTE ->
          new UncheckedVote(reader.readVarintAsInt(), RaftMessageCodec.readMessage(reader));
      case APPLICATION -> new Application(reader.readBytes());
      case RELAYED ->
          new Relayed(reader.readVarintAsInt(), reader.readVarintAsInt(), reader.readBytes());
      case ROUND_TRIP -> new RoundTrip(reader.readVarint());
      case ARCHIVED ->
          new Archived(
              reader.readVarintAsInt(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readVarint(),
              reader.readInt());
      case PING -> new Ping(reader.readLong(), reader.readVarint());
      case PONG -> new Pong(reader.readLong(), reader.readLong(), SpeedReport.read(reader));
      case SNAPSHOT_OFFER -> readOffer(reader);
      case PLACEMENT_UPDATE -> new PlacementUpdate(reader.readBytes());
      case JOURNAL_CHUNK -> new JournalChunk(RaftMessageCodec.readCommittedEntries(reader));
      case SNAPSHOT_CHUNK -> new SnapshotChunk(reader.readBytes());
      case SNAPSHOT_END -> new SnapshotEnd();
      case SNAPSHOT_CREDIT -> new SnapshotCredit(reader.readVarintAsInt());
    };
  }

  private static Hello readHello(ByteReader reader) {
    int formatVersion = reader.readVarintAsInt();
    if (formatVersion < FormatVersions.MIN) {
      throw new MalformedDataException(
          "the peer has format version %d, but this release requires at least %d; upgrade the peer"
              .formatted(formatVersion, FormatVersions.MIN));
    }
    return new Hello(
        formatVersion,
        new UUID(reader.readLong(), reader.readLong()),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readLong(),
        reader.readVarint());
  }

  private static SnapshotOffer readOffer(ByteReader reader) {
    int partition = reader.readVarintAsInt();
    long term = reader.readVarint();
    Checkpoint checkpoint;
    try {
      checkpoint = Checkpoint.readFrom(ByteBuffer.wrap(reader.readBytes()));
    } catch (IllegalArgumentException cause) {
      throw new MalformedDataException("snapshot offer is malformed: " + cause.getMessage());
    }
    if (checkpoint.term() > term) {
      throw new MalformedDataException(
          "the leader of term %d offers %s".formatted(term, checkpoint));
    }
    return new SnapshotOffer(partition, term, checkpoint);
  }
}
