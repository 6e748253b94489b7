package dev.dockslip.engine.archive;

import dev.dockslip.engine.input.ProducerRow;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.output.StreamRow;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.split.Cutover;
import dev.dockslip.engine.split.ImportProgress;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.RowReader;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The few values of a partition's rows that decide whether its state is consistent with that of
 * another: how far it has sent and received messages, and how far its splits are. It follows the
 * log without any other row.
 */
public final class PartitionSummary {
  /**
   * The progress of an outbox.
   *
   * @param acknowledgedSequences by receiver, up to where it has reported the messages as committed
   */
  public record SentMessages(long lastSequence, Map<Integer, Long> acknowledgedSequences) {}

  /** A child to which the partition has cut over. See {@link Cutover}. */
  public record Child(
      long firstHash, ImportProgress requiredProgress, Map<Long, Long> receivedSequences) {}

  private static final byte[] HEADER_KEY = PartitionHeader.getRowKey();
  private static final byte[] STREAM_PREFIX = Table.STREAM.getPrefix();
  private static final byte[] PRODUCER_PREFIX = Table.PRODUCER.getPrefix();
  private static final List<byte[]> PREFIXES =
      List.of(
          STREAM_PREFIX,
          PRODUCER_PREFIX,
          Table.SPLIT_IMPORT.getPrefix(),
          Table.SPLIT_CHILD.getPrefix());

  private final SortedMap<Long, SentMessages> sentMessages = new TreeMap<>();
  private final SortedMap<Long, Long> receivedSequences = new TreeMap<>();
  private final SortedMap<Integer, Child> children = new TreeMap<>();
  private ImportProgress importProgress = ImportProgress.NONE;
  private long timeMillis;
  private int recoveryId;
  private boolean areMessagesSuspended;
  private boolean areArchivedCallsSuspended;

  /** Reads the values from all of a partition's {@code rows}. */
  public static PartitionSummary loadFrom(RowReader rows) {
    PartitionSummary summary = new PartitionSummary();
    byte[] header = rows.get(HEADER_KEY);
    if (header != null) {
      summary.applyRow(HEADER_KEY, header);
    }
    for (byte[] prefix : PREFIXES) {
      rows.scan(
          prefix,
          prefix,
          (key, value) -> {
            summary.applyRow(key, value);
            return true;
          });
    }
    return summary;
  }

  public static PartitionSummary readFrom(ByteReader reader) {
    PartitionSummary summary = new PartitionSummary();
    summary.timeMillis = reader.readVarint();
    summary.recoveryId = reader.readVarintAsInt();
    summary.areMessagesSuspended = reader.readBoolean();
    summary.areArchivedCallsSuspended = reader.readBoolean();
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      long id = reader.readVarint();
      SentMessages sent = new SentMessages(reader.readVarint(), new TreeMap<>());
      for (int receiverCount = reader.readVarintAsInt(); receiverCount > 0; receiverCount--) {
        sent.acknowledgedSequences.put(reader.readVarintAsInt(), reader.readVarint());
      }
      summary.sentMessages.put(id, sent);
    }
    summary.receivedSequences.putAll(readSequences(reader));
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      summary.children.put(
          reader.readVarintAsInt(),
          new Child(reader.readLong(), ImportProgress.readFrom(reader), readSequences(reader)));
    }
    summary.importProgress = ImportProgress.readFrom(reader);
    return summary;
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarint(timeMillis)
        .writeVarint(recoveryId)
        .writeBoolean(areMessagesSuspended)
        .writeBoolean(areArchivedCallsSuspended)
        .writeVarint(sentMessages.size());
    sentMessages.forEach(
        (id, sent) -> {
          writer
              .writeVarint(id)
              .writeVarint(sent.lastSequence())
              .writeVarint(sent.acknowledgedSequences().size());
          sent.acknowledgedSequences()
              .forEach(
                  (receiverId, sequence) -> writer.writeVarint(receiverId).writeVarint(sequence));
        });
    writeSequences(receivedSequences, writer);
    writer.writeVarint(children.size());
    children.forEach(
        (id, child) ->
            writeSequences(
                child.receivedSequences(),
                child
                    .requiredProgress()
                    .writeTo(writer.writeVarint(id).writeLong(child.firstHash()))));
    importProgress.writeTo(writer);
  }

  public PartitionSummary copy() {
    PartitionSummary copy = new PartitionSummary();
    copy.timeMillis = timeMillis;
    copy.recoveryId = recoveryId;
    copy.areMessagesSuspended = areMessagesSuspended;
    copy.areArchivedCallsSuspended = areArchivedCallsSuspended;
    copy.sentMessages.putAll(sentMessages);
    copy.receivedSequences.putAll(receivedSequences);
    copy.children.putAll(children);
    copy.importProgress = importProgress;
    return copy;
  }

  /** Advances past {@code entry}, which directly follows the entries applied so far. */
  public void applyEntry(Entry entry) {
    if (entry.type() != Entry.Type.COMMAND) {
      return;
    }
    for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
      if (cursor.isWrite() && isSummarized(cursor)) {
        applyRow(cursor.copyKey(), cursor.copyValue());
      } else if (!importProgress.isActive() && cursor.hasKeyPrefix(PRODUCER_PREFIX)) {
        // A child deletes the rows of an abandoned copy.
        String id = Table.readFields(cursor.copyKey()).readString();
        if (ProducerRow.isOutbox(id)) {
          receivedSequences.remove(Long.parseLong(ProducerRow.getName(id)));
        }
      }
    }
  }

  /** Takes the new value of a row of any table. */
  public void applyRow(byte[] key, byte[] value) {
    if (Arrays.equals(key, HEADER_KEY)) {
      PartitionHeader header = PartitionHeader.decode(value);
      timeMillis = header.time;
      recoveryId = header.recoveryId;
      areMessagesSuspended = header.areMessagesSuspended();
      areArchivedCallsSuspended = header.areArchivedCallsSuspended();
    } else if (Table.STREAM.hasRow(key)) {
      String name = Table.readFields(key).readString();
      if (Streams.isOutbox(name)) {
        StreamRow row = StreamRow.decode(value);
        long id = Streams.getOutboxId(name);
        SentMessages sent = new SentMessages(row.getLastSequence(), new TreeMap<>());
        row.getCursors()
            .forEach(
                (subscriber, cursor) ->
                    sent.acknowledgedSequences.put(
                        Outbox.getReceiverId(id, subscriber), cursor.sequence()));
        sentMessages.put(id, sent);
      }
    } else if (Table.SPLIT_IMPORT.hasRow(key)) {
      importProgress = ImportProgress.readFrom(new ByteReader(value));
    } else if (Table.SPLIT_CHILD.hasRow(key)) {
      Cutover cutover = Cutover.decode(key, value);
      children.put(
          cutover.childId(),
          new Child(cutover.firstHash(), cutover.requiredProgress(), cutover.receivedSequences()));
    } else if (Table.PRODUCER.hasRow(key)) {
      String id = Table.readFields(key).readString();
      if (ProducerRow.isOutbox(id)) {
        receivedSequences.put(
            Long.parseLong(ProducerRow.getName(id)), ProducerRow.decodeLastPosition(id, value));
      }
    }
  }

  /** Returns the partition's time at its last command, in epoch milliseconds, or 0 before one. */
  public long getTimeMillis() {
    return timeMillis;
  }

  public int getRecoveryId() {
    return recoveryId;
  }

  /** Returns whether the partition sends no messages, after a forced recovery. */
  public boolean areMessagesSuspended() {
    return areMessagesSuspended;
  }

  /** Returns whether even the calls with archived intents wait for an operator. */
  public boolean areArchivedCallsSuspended() {
    return areArchivedCallsSuspended;
  }

  /** Returns the outboxes, by the {@link Outbox#createId} of their target. */
  public Map<Long, SentMessages> getSentMessages() {
    return Collections.unmodifiableMap(sentMessages);
  }

  /** Returns the last received sequences, by the {@link Outbox#createId} of their source. */
  public Map<Long, Long> getReceivedSequences() {
    return Collections.unmodifiableMap(receivedSequences);
  }

  /** Returns the children by id. */
  public Map<Integer, Child> getChildren() {
    return Collections.unmodifiableMap(children);
  }

  public ImportProgress getImportProgress() {
    return importProgress;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionSummary summary
        && timeMillis == summary.timeMillis
        && recoveryId == summary.recoveryId
        && areMessagesSuspended == summary.areMessagesSuspended
        && areArchivedCallsSuspended == summary.areArchivedCallsSuspended
        && sentMessages.equals(summary.sentMessages)
        && receivedSequences.equals(summary.receivedSequences)
        && children.equals(summary.children)
        && importProgress.equals(summary.importProgress);
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        timeMillis,
        recoveryId,
        areMessagesSuspended,
        areArchivedCallsSuspended,
        sentMessages,
        receivedSequences,
        children,
        importProgress);
  }

  @Override
  public String toString() {
    return "time %d, recovery id %d, sent %s, received %s, children %s, import %s"
        .formatted(
            timeMillis, recoveryId, sentMessages, receivedSequences, children, importProgress);
  }

  private static Map<Long, Long> readSequences(ByteReader reader) {
    Map<Long, Long> sequences = new TreeMap<>();
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      sequences.put(reader.readVarint(), reader.readVarint());
    }
    return sequences;
  }

  private static void writeSequences(Map<Long, Long> sequences, ByteWriter writer) {
    writer.writeVarint(sequences.size());
    sequences.forEach((id, sequence) -> writer.writeVarint(id).writeVarint(sequence));
  }

  private static boolean isSummarized(EntryCursor cursor) {
    for (byte[] prefix : PREFIXES) {
      if (cursor.hasKeyPrefix(prefix)) {
        return true;
      }
    }
    return cursor.hasKeyPrefix(HEADER_KEY);
  }
}
