package dev.dockslip.engine.history;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Output;
import dev.dockslip.engine.call.StoredCall;
import dev.dockslip.engine.invocation.Effects;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.InvocationRecorder;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads back what {@link InvocationRecorder} wrote about one key. Not thread-safe. */
public final class RecordParser {
  private static final byte[] CALL_PREFIX = Table.CALL.getPrefix();
  private static final byte[] BLOCK_PREFIX = Table.STREAM_BLOCK.getPrefix();

  private final KeyId keyId;
  private final byte[] descriptionPrefix;
  private final byte[] dataPrefix;

  public RecordParser(KeyId keyId) {
    this.keyId = keyId;
    descriptionPrefix = keyId.writeTo(new ByteWriter()).toByteArray();
    dataPrefix = Table.KEY_DATA.startKey(keyId).toByteArray();
  }

  /** Returns the key of each record in {@code command}, oldest first. */
  public static List<KeyId> listKeys(byte[] command) {
    List<KeyId> keyIds = new ArrayList<>();
    for (EntryCursor cursor = EntryFormat.openCursor(command); cursor.advance(); ) {
      if (cursor.isRecordStart()) {
        keyIds.add(KeyId.readFrom(cursor.readValue()));
      }
    }
    return keyIds;
  }

  /**
   * Returns the key's records in {@code command}, oldest first, if that is the entry whose index
   * its leader estimated as {@code estimatedIndex}. No two entries have the same estimate.
   */
  public List<LoggedRecord> parseRecords(byte[] command, long estimatedIndex) {
    List<LoggedRecord> records = new ArrayList<>();
    Map<Long, Effects> effectsByInvocationId = new HashMap<>();
    EntryCursor cursor = EntryFormat.openCursor(command);
    while (cursor.advance()) {
      if (cursor.isRecordStart() && cursor.hasValuePrefix(descriptionPrefix)) {
        LoggedRecord record = parseRecord(cursor, estimatedIndex, effectsByInvocationId);
        if (record != null) {
          if (record.previousIndex() == 0) {
            records.clear(); // They are from before the key's deletion.
          }
          records.add(record);
        }
      } else if (!records.isEmpty()) {
        collectEmits(cursor, effectsByInvocationId);
      }
    }
    return records;
  }

  /** Returns the key's records in {@code command} that {@link #parseRecords} omits as deletions. */
  List<StoredRecord> parseDeletions(byte[] command, long estimatedIndex) {
    List<StoredRecord> deletions = new ArrayList<>();
    Map<Long, Effects> effectsByInvocationId = new HashMap<>();
    byte[] emptyData = new KeyData(keyId, RowReader.EMPTY).encodeInlinePart();
    for (EntryCursor cursor = EntryFormat.openCursor(command); cursor.advance(); ) {
      if (cursor.isRecordStart() && cursor.hasValuePrefix(descriptionPrefix)) {
        ByteReader description = cursor.readValue();
        description.skip(descriptionPrefix.length);
        description.readVarint();
        Invocation invocation = Invocation.readFrom(description);
        if (parseRecord(cursor, estimatedIndex, effectsByInvocationId) == null) {
          Effects effects = requireNonNull(effectsByInvocationId.get(invocation.id()));
          deletions.add(
              new StoredRecord(0, invocation, "", emptyData, List.of(), List.of(), effects));
        }
      } else {
        collectEmits(cursor, effectsByInvocationId);
      }
    }
    return deletions;
  }

  /** Returns null if the record is of another entry, or ended the key's journal by deleting it. */
  private @Nullable LoggedRecord parseRecord(
      EntryCursor cursor, long estimatedIndex, Map<Long, Effects> effectsByInvocationId) {
    ByteReader description = cursor.readValue();
    description.skip(descriptionPrefix.length);
    long previousIndex = description.readVarint();
    Invocation invocation = Invocation.readFrom(description);
    String error = description.readString();
    Effects effects = new Effects();
    effects.reply = description.hasRemaining() ? description.readBytes() : null;
    if (error.isEmpty()) {
      effectsByInvocationId.put(invocation.id(), effects);
    }

    JournalLink link = null;
    LoggedRecord.Write mainRow = null;
    List<LoggedRecord.Write> valueRows = new ArrayList<>();
    List<RowChange> rowChanges = new ArrayList<>();
    while (cursor.advance() && !cursor.isRecordEnd()) {
      if (cursor.hasKeyPrefix(dataPrefix)) {
        rowChanges.add(cursor.copyChange());
      } else if (cursor.hasKeyPrefix(keyId.getRowKey())) {
        LoggedRecord.Write write =
            new LoggedRecord.Write(
                cursor.copyKey(),
                cursor.isPatch() ? cursor.copyDeltas() : cursor.copyValue(),
                cursor.isPatch());
        if (write.key().length > keyId.getRowKey().length) {
          valueRows.add(write);
        } else if (write.bytes().length > 0) {
          mainRow = write;
          link = KeyRow.readLink(keyId, cursor.isPatch() ? cursor.copyHead() : write.bytes());
        }
      } else if (cursor.isWrite() && cursor.hasKeyPrefix(CALL_PREFIX)) {
        effects.asyncCalls.add(StoredCall.readFrom(cursor.readValue()).request());
      } else {
        collectEmits(cursor, effectsByInvocationId);
      }
    }

    return mainRow == null || requireNonNull(link).estimatedIndex() != estimatedIndex
        ? null
        : new LoggedRecord(
            link, previousIndex, invocation, error, mainRow, valueRows, rowChanges, effects);
  }

  /** Adds the emits or messages of a stream's block to the invocations that made them. */
  private static void collectEmits(EntryCursor cursor, Map<Long, Effects> effectsByInvocationId) {
    if (!cursor.isWrite() || !cursor.hasKeyPrefix(BLOCK_PREFIX)) {
      return;
    }
    String stream = Table.readFields(cursor.copyKey()).readString();
    for (ByteReader block = EmitStream.readBlock(cursor.copyValue()); block.hasRemaining(); ) {
      Emit emit = Emit.readFrom(block);
      Effects effects = effectsByInvocationId.get(emit.invocationId());
      if (effects == null) {
        continue;
      }
      if (Streams.isOutbox(stream)) {
        effects.messages.add(new Effects.KeyMessage(emit.keyType(), emit.key(), emit.payload()));
      } else if (!stream.equals(Output.DEAD_LETTERS.name())) {
        effects.emits.add(new Effects.OutputValue(stream, emit.payload()));
      }
    }
  }
}
