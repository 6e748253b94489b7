package dev.dockslip.engine.input;

import dev.dockslip.engine.admin.PurgePage;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.InputResult;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link Table#ERASED_IDEMPOTENCY_KEY}. They replace an erased key's rows of the {@link
 * IdempotencyTable}, and still identify duplicates, without its name, replies and errors.
 */
public final class ErasedIdempotencyRows {
  /** Precedes the id of an erasure, in place of the producer id. No event has it. */
  static final String ERASURE_PREFIX = "e";

  private final Journal journal;

  /** False only if there is no row, which spares each lookup a read. */
  private boolean mayHaveRows;

  public ErasedIdempotencyRows(Journal journal) {
    this.journal = journal;
    updateMayHaveRows();
  }

  /** Records that the erasure with {@code commandId} has finished. */
  public void putErasure(KeyId keyId, long commandId) {
    IdempotencyTable.initializeFirstDay(journal);
    putRow(
        IdempotencyTable.getToday(journal),
        keyId,
        ERASURE_PREFIX + commandId,
        RowWriter.EMPTY_VALUE);
  }

  /**
   * Makes an erasure the key's last command, so that no delayed command applies to a later life of
   * the key. It must follow {@link #eraseRows}.
   */
  public void putLastCommandId(KeyId keyId, long commandId) {
    IdempotencyTable.initializeFirstDay(journal);
    putRow(
        IdempotencyTable.getToday(journal),
        keyId,
        IdempotencyTable.COMMAND_PRODUCER_ID,
        new ByteWriter().writeLong(commandId).toByteArray());
  }

  /** Replaces a page of the key's rows. Returns whether only those of waiting events are left. */
  public boolean eraseRows(KeyId keyId, PurgePage page) {
    long firstDay = journal.getHeader().firstIdempotencyDay;
    for (long day = IdempotencyTable.getToday(journal); firstDay != 0 && day >= firstDay; day--) {
      if (!replaceRows(keyId, day, page)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Gives a page of the key's waiting events the outcome {@code FAILED}, in a partition that does
   * not serve. Returns whether none is left.
   */
  public boolean failWaitingEvents(KeyId keyId, PurgePage page) {
    return replaceRows(keyId, IdempotencyTable.WAITING_DAY, page);
  }

  boolean mayHaveRows() {
    return mayHaveRows;
  }

  byte @Nullable [] findRow(long day, KeyId keyId, String producerId) {
    return mayHaveRows ? journal.get(createKey(day, keyId, producerId)) : null;
  }

  void putRow(long day, KeyId keyId, String producerId, byte[] value) {
    mayHaveRows = true;
    journal.put(createKey(day, keyId, producerId), value);
  }

  void deleteDay(long day) {
    if (mayHaveRows) {
      journal.deletePrefix(Table.ERASED_IDEMPOTENCY_KEY.startKey().writeLong(day).toByteArray());
      updateMayHaveRows();
    }
  }

  private boolean replaceRows(KeyId keyId, long day, PurgePage page) {
    byte[] prefix = keyId.writeTo(Table.IDEMPOTENCY_KEY.startKey().writeLong(day)).toByteArray();
    return page.deleteRows(
        prefix,
        row -> {
          String producerId =
              new ByteReader(row.key(), prefix.length, row.key().length - prefix.length)
                  .readString();
          journal.delete(row.key());
          putRow(
              day == IdempotencyTable.WAITING_DAY ? IdempotencyTable.getToday(journal) : day,
              keyId,
              producerId,
              producerId.startsWith(IdempotencyTable.PRODUCER_PREFIX)
                  ? removeDetail(row.value())
                  : row.value());
        });
  }

  /** An erased event that was only accepted is never processed. */
  private static byte[] removeDetail(byte[] value) {
    ByteReader reader = new ByteReader(value);
    ByteWriter writer = new ByteWriter().writeLong(reader.readLong());
    InputResult.Status status = reader.readEnum(InputResult.Status.values());
    InputResultRows.copyWithoutDetail(
        status == InputResult.Status.ACCEPTED ? InputResult.Status.FAILED : status, reader, writer);
    return writer.toByteArray();
  }

  private void updateMayHaveRows() {
    mayHaveRows = false;
    byte[] prefix = Table.ERASED_IDEMPOTENCY_KEY.getPrefix();
    journal.scan(
        prefix,
        prefix,
        (_, _) -> {
          mayHaveRows = true;
          return false;
        });
  }

  private static byte[] createKey(long day, KeyId keyId, String producerId) {
    UUID digest =
        UUID.nameUUIDFromBytes(
            keyId.writeTo(new ByteWriter()).writeString(producerId).toByteArray());
    return Table.ERASED_IDEMPOTENCY_KEY
        .startKey()
        .writeLong(day)
        .writeLong(Placement.hashKey(keyId.getKey()))
        .writeLong(digest.getMostSignificantBits())
        .writeLong(digest.getLeastSignificantBits())
        .toByteArray();
  }
}
