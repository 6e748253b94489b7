package dev.dockslip.engine.replication;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.Health;
import dev.dockslip.raft.Membership;
import dev.dockslip.raft.Message;
import dev.dockslip.raft.Message.Append;
import dev.dockslip.raft.Message.AppendAccepted;
import dev.dockslip.raft.Message.AppendRejected;
import dev.dockslip.raft.Message.RecoveryRequest;
import dev.dockslip.raft.Message.RecoveryResponse;
import dev.dockslip.raft.Message.TermOutdated;
import dev.dockslip.raft.Message.TimeoutNow;
import dev.dockslip.raft.Message.VoteKind;
import dev.dockslip.raft.Message.VoteRequest;
import dev.dockslip.raft.Message.VoteResponse;
import java.util.ArrayList;
import java.util.List;

/** The wire format of Raft messages: the term, a tag, then the remaining fields. */
final class RaftMessageCodec {
  /** The ordinal is sent. */
  private enum Tag {
    APPEND,
    APPEND_ACCEPTED,
    APPEND_REJECTED,
    TERM_OUTDATED,
    VOTE_REQUEST,
    VOTE_RESPONSE,
    TIMEOUT_NOW,
    RECOVERY_REQUEST,
    RECOVERY_RESPONSE
  }

  /** Bounds terms and indexes, so that arithmetic on them cannot overflow. */
  private static final long MAX_COUNTER = Long.MAX_VALUE / 2;

  private static final Tag[] TAGS = Tag.values();
  private static final Health[] HEALTH_VALUES = Health.values();
  private static final VoteKind[] VOTE_KINDS = VoteKind.values();
  private static final Entry.Type[] ENTRY_TYPES = Entry.Type.values();

  private RaftMessageCodec() {}

  static void writeMessage(Message message, ByteWriter writer) {
    writer.writeVarint(message.term());
    switch (message) {
      case Append append -> {
        writeEntryId(append.previous(), writer.writeEnum(Tag.APPEND));
        writeEntries(append.entries(), writer);
        writer
            .writeVarint(append.commitIndex())
            .writeLong(append.timestamp())
            .writeVarint(append.epoch());
      }
      case AppendAccepted accepted ->
          writer
              .writeEnum(Tag.APPEND_ACCEPTED)
              .writeVarint(accepted.matchIndex())
              .writeVarint(accepted.durableIndex())
              .writeLong(accepted.timestamp())
              .writeEnum(accepted.health());
      case AppendRejected rejected ->
          writeEntryId(rejected.hint(), writer.writeEnum(Tag.APPEND_REJECTED))
              .writeVarint(rejected.epoch())
              .writeLong(rejected.timestamp())
              .writeEnum(rejected.health());
      case TermOutdated _ -> writer.writeEnum(Tag.TERM_OUTDATED);
      case VoteRequest request ->
          writeEntryId(
              request.last(), writer.writeEnum(Tag.VOTE_REQUEST).writeEnum(request.kind()));
      case VoteResponse response ->
          writer
              .writeEnum(Tag.VOTE_RESPONSE)
              .writeEnum(response.kind())
              .writeBoolean(response.granted())
              .writeVarint(response.leaseDelay());
      case TimeoutNow _ -> writer.writeEnum(Tag.TIMEOUT_NOW);
      case RecoveryRequest request ->
          writer.writeEnum(Tag.RECOVERY_REQUEST).writeLong(request.nonce());
      case RecoveryResponse response ->
          writeEntryId(
                  response.last(),
                  writer.writeEnum(Tag.RECOVERY_RESPONSE).writeLong(response.nonce()))
              .writeBoolean(response.recovering());
    }
  }

  static Message readMessage(ByteReader reader) {
    long term = readCounter(reader, 0, MAX_COUNTER);
    return switch (reader.readEnum(TAGS)) {
      case APPEND -> readAppend(reader, term);
      case APPEND_ACCEPTED -> {
        long matchIndex = readCounter(reader, 0, MAX_COUNTER);
        yield new AppendAccepted(
            term,
            matchIndex,
            readCounter(reader, 0, matchIndex),
            reader.readLong(),
            reader.readEnum(HEALTH_VALUES));
      }
      case APPEND_REJECTED ->
          new AppendRejected(
              term,
              readEntryId(reader, term),
              reader.readVarint(),
              reader.readLong(),
              reader.readEnum(HEALTH_VALUES));
      case TERM_OUTDATED -> new TermOutdated(term);
      case VOTE_REQUEST ->
          new VoteRequest(term, reader.readEnum(VOTE_KINDS), readEntryId(reader, term));
      case VOTE_RESPONSE ->
          new VoteResponse(
              term,
              reader.readEnum(VOTE_KINDS),
              reader.readBoolean(),
              readCounter(reader, 0, MAX_COUNTER));
      case TIMEOUT_NOW -> new TimeoutNow(term);
      case RECOVERY_REQUEST -> new RecoveryRequest(term, reader.readLong());
      case RECOVERY_RESPONSE ->
          new RecoveryResponse(
              term, reader.readLong(), readEntryId(reader, term), reader.readBoolean());
    };
  }

  static void writeEntries(List<Entry> entries, ByteWriter writer) {
    writer.writeVarint(entries.size());
    for (Entry entry : entries) {
      writer.writeVarint(entry.term()).writeEnum(entry.type()).writeBytes(entry.payload());
    }
  }

  /** Reads an index, and at least one entry after it. */
  static List<Entry> readCommittedEntries(ByteReader reader) {
    List<Entry> entries =
        readEntries(reader, new EntryId(readCounter(reader, 0, MAX_COUNTER), 0), MAX_COUNTER);
    if (entries.isEmpty()) {
      throw new MalformedDataException("a journal chunk has no entries");
    }
    return entries;
  }

  private static ByteWriter writeEntryId(EntryId id, ByteWriter writer) {
    return writer.writeVarint(id.index()).writeVarint(id.term());
  }

  private static EntryId readEntryId(ByteReader reader, long maxTerm) {
    return new EntryId(readCounter(reader, 0, MAX_COUNTER), readCounter(reader, 0, maxTerm));
  }

  private static Append readAppend(ByteReader reader, long term) {
    EntryId previous = readEntryId(reader, term);
    return new Append(
        term,
        previous,
        readEntries(reader, previous, term),
        readCounter(reader, 0, MAX_COUNTER),
        reader.readLong(),
        reader.readVarint());
  }

  private static List<Entry> readEntries(ByteReader reader, EntryId previous, long maxTerm) {
    int entryCount = reader.readVarintAsInt();
    List<Entry> entries = new ArrayList<>();
    long entryTerm = Math.max(previous.term(), 1);
    while (entries.size() < entryCount) {
      entryTerm = readCounter(reader, entryTerm, maxTerm);
      Entry.Type type = reader.readEnum(ENTRY_TYPES);
      byte[] payload = reader.readBytes();
      if (type == Entry.Type.MEMBERSHIP) {
        checkMembership(payload);
      }
      entries.add(new Entry(previous.index() + 1 + entries.size(), entryTerm, type, payload));
    }
    return entries;
  }

  private static void checkMembership(byte[] payload) {
    try {
      Membership.decode(payload);
    } catch (IllegalArgumentException cause) {
      throw new MalformedDataException("MEMBERSHIP entry is malformed: " + cause.getMessage());
    }
  }

  private static long readCounter(ByteReader reader, long min, long max) {
    long value = reader.readVarint();
    if (value < min || value > max) {
      throw new MalformedDataException(
          "term or index %d is outside the range %d to %d".formatted(value, min, max));
    }
    return value;
  }
}
