package dev.dockslip.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.InputResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The inputs that must not create an erased key again: those that it had consumed after the cut of
 * a restore, which has lost their deduplication, and the messages to it that its own partition had
 * not delivered yet. Each is identified by its key, {@link Trigger.Event#writeIdentity} and
 * content, so no other input is dropped. See journal/erasure.md.
 */
public final class ErasedInputs {
  private static final byte[] ERROR = "the input was erased with its key".getBytes(UTF_8);
  private static final byte[] INBOX_PREFIX = Table.INBOX.getPrefix();
  private static final byte[] OPEN_INVOCATION_PREFIX = Table.OPEN_INVOCATION.getPrefix();

  /** A seek skips the further rows of a key, and costs about as much as reading this many. */
  private static final int ROWS_PER_SEEK = 64;

  private final Journal journal;

  /** The hashes of the keys that may have rows. */
  private final Set<Long> keyHashes = new HashSet<>();

  private ErasedInputs(Journal journal) {
    this.journal = journal;
  }

  static ErasedInputs load(Journal journal) {
    ErasedInputs inputs = new ErasedInputs(journal);
    for (long nextHash = 0; nextHash >= 0; ) {
      List<Long> page = new ArrayList<>();
      journal.scan(
          Table.ERASED_INPUT.getPrefix(),
          Table.ERASED_INPUT.startKey().writeLong(nextHash).toByteArray(),
          (rowKey, _) ->
              page.add(Table.readFields(rowKey).readLong()) && page.size() < ROWS_PER_SEEK);
      inputs.keyHashes.addAll(page);
      nextHash = page.size() < ROWS_PER_SEEK ? -1 : page.getLast() + 1;
    }
    return inputs;
  }

  /** Returns an instance for {@link #addMessage} alone, which reads no stored rows in advance. */
  public static ErasedInputs createWriter(Journal journal) {
    return new ErasedInputs(journal);
  }

  /** Adds a message of {@code partition} to one of its own keys, unless that has arrived. */
  public void addMessage(KeyId keyId, int partition, long outboxId, long sequence, Emit message) {
    String producerId =
        ProducerRow.createOutboxId(Outbox.createId(partition, Outbox.getRecoveryId(outboxId)));
    byte[] producer = journal.get(ProducerTable.createProducerKey(producerId));
    if (producer == null || sequence > ProducerRow.decodeLastPosition(producerId, producer)) {
      keyHashes.add(Placement.hashKey(keyId.getKey()));
      journal.put(
          createRowKey(
              keyId,
              new Trigger.Event(
                  producerId,
                  sequence,
                  message.payload(),
                  /* traceContext= */ null,
                  message.isLegacy(),
                  message.origin())),
          RowWriter.EMPTY_VALUE);
    }
  }

  /** Returns the row keys for the events that the log entry {@code command} has of erased keys. */
  public static List<byte[]> listRowKeys(byte[] command, Predicate<KeyId> isErased) {
    List<byte[]> rowKeys = new ArrayList<>();
    for (EntryCursor cursor = EntryFormat.openCursor(command); cursor.advance(); ) {
      boolean isInboxRow = cursor.isWrite() && cursor.hasKeyPrefix(INBOX_PREFIX);
      boolean isOpenRow = cursor.isWrite() && cursor.hasKeyPrefix(OPEN_INVOCATION_PREFIX);
      if (!cursor.isRecordStart() && !isInboxRow && !isOpenRow) {
        continue;
      }
      ByteReader value = cursor.readValue();
      KeyId keyId =
          KeyId.readFrom(cursor.isRecordStart() ? value : Table.readFields(cursor.copyKey()));
      if (!isErased.test(keyId)) {
        continue;
      }
      if (cursor.isRecordStart()) {
        value.readVarint();
      }
      Invocation invocation =
          isInboxRow ? KeyStore.readInboxItem(value).invocation() : Invocation.readFrom(value);
      if (invocation.trigger() instanceof Trigger.Event event) {
        rowKeys.add(createRowKey(keyId, event));
      }
    }
    return rowKeys;
  }

  static InputResult createResult(Trigger.Event event) {
    return new InputResult(event.position(), InputResult.Status.FAILED, ERROR);
  }

  /** Returns whether {@code event} was erased. The caller must then deduplicate its repetitions. */
  boolean removeInput(KeyId keyId, Trigger.Event event) {
    if (keyHashes.isEmpty() || !keyHashes.contains(Placement.hashKey(keyId.getKey()))) {
      return false;
    }
    byte[] rowKey = createRowKey(keyId, event);
    boolean isErased = journal.get(rowKey) != null;
    if (isErased) {
      journal.delete(rowKey);
    }
    return isErased;
  }

  /** A producer may resend its JSON in another format. */
  private static byte[] createRowKey(KeyId keyId, Trigger.Event event) {
    UUID digest =
        UUID.nameUUIDFromBytes(
            event
                .writeIdentity(keyId.writeTo(new ByteWriter()))
                .writeLong(JsonValueHash.hashPayload(event.payload()))
                .toByteArray());
    return Table.ERASED_INPUT
        .startKey()
        .writeLong(Placement.hashKey(keyId.getKey()))
        .writeLong(digest.getMostSignificantBits())
        .writeLong(digest.getLeastSignificantBits())
        .toByteArray();
  }
}
