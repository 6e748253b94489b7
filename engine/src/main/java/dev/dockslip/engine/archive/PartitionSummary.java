package dev.dockslip.engine.archive;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.input.ProducerRow;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.output.StreamRow;
import dev.dockslip.engine.output.Streams;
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
 * another: how far it has sent and received messages. It follows the log without any other row.
 */
public final class PartitionSummary {
  /**
   * The progress of an outbox.
   *
   * @param acknowledgedSequence the target has reported the messages up to here as committed
   */
  public record SentMessages(long lastSequence, long acknowledgedSequence) {}

  private static final byte[] HEADER_KEY = PartitionHeader.getRowKey();
  private static final byte[] STREAM_PREFIX = Table.STREAM.getPrefix();
  private static final byte[] PRODUCER_PREFIX = Table.PRODUCER.getPrefix();

  private final SortedMap<Long, SentMessages> sentMessages = new TreeMap<>();
  private final SortedMap<Long, Long> receivedSequences = new TreeMap<>();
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
    for (byte[] prefix : List.of(STREAM_PREFIX, PRODUCER_PREFIX)) {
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
      summary.sentMessages.put(
          reader.readVarint(), new SentMessages(reader.readVarint(), reader.readVarint()));
    }
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      summary.receivedSequences.put(reader.readVarint(), reader.readVarint());
    }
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
        (id, sent) ->
            writer
                .writeVarint(id)
                .writeVarint(sent.lastSequence())
                .writeVarint(sent.acknowledgedSequence()));
    writer.writeVarint(receivedSequences.size());
    receivedSequences.forEach((id, sequence) -> writer.writeVarint(id).writeVarint(sequence));
  }

  public PartitionSummary copy() {
    PartitionSummary copy = new PartitionSummary();
    copy.timeMillis = timeMillis;
    copy.recoveryId = recoveryId;
    copy.areMessagesSuspended = areMessagesSuspended;
    copy.areArchivedCallsSuspended = areArchivedCallsSuspended;
    copy.sentMessages.putAll(sentMessages);
    copy.receivedSequences.putAll(receivedSequences);
    return copy;
  }

  /** Advances past {@code entry}, which directly follows the entries applied so far. */
  public void applyEntry(Entry entry) {
    if (entry.type() != Entry.Type.COMMAND) {
      return;
    }
    for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
      if (cursor.isWrite()
          && (cursor.hasKeyPrefix(HEADER_KEY)
              || cursor.hasKeyPrefix(STREAM_PREFIX)
              || cursor.hasKeyPrefix(PRODUCER_PREFIX))) {
        applyRow(cursor.copyKey(), cursor.copyValue());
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
        sentMessages.put(
            Streams.getOutboxId(name),
            new SentMessages(
                row.getLastSequence(),
                requireNonNull(row.getCursors().get(Outbox.SUBSCRIBER)).sequence()));
      }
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

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionSummary summary
        && timeMillis == summary.timeMillis
        && recoveryId == summary.recoveryId
        && areMessagesSuspended == summary.areMessagesSuspended
        && areArchivedCallsSuspended == summary.areArchivedCallsSuspended
        && sentMessages.equals(summary.sentMessages)
        && receivedSequences.equals(summary.receivedSequences);
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        timeMillis,
        recoveryId,
        areMessagesSuspended,
        areArchivedCallsSuspended,
        sentMessages,
        receivedSequences);
  }

  @Override
  public String toString() {
    return "time %d, recovery id %d, sent %s, received %s"
        .formatted(timeMillis, recoveryId, sentMessages, receivedSequences);
  }
}
