package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.storage.state.PointKeyBatch;
import java.util.Arrays;

/** Steps through the operations of one log entry, and copies only what is asked for. */
public final class EntryCursor {
  private final byte[] buffer;
  private final ByteReader reader;
  private int operation;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;

  EntryCursor(byte[] buffer) {
    this.buffer = buffer;
    reader = new ByteReader(buffer);
  }

  /** Moves to the next operation, and returns whether there is one. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    operation = reader.readByte();
    keyLength = isRecordStart() || isRecordEnd() ? 0 : reader.readVarintAsInt();
    keyOffset = reader.skip(keyLength);
    valueLength = isRecordStart() || isWrite() || isPatch() ? reader.readVarintAsInt() : 0;
    valueOffset = reader.skip(valueLength);
    return true;
  }

  /** Returns whether the operation starts a record. Its value is the record's description. */
  public boolean isRecordStart() {
    return operation == EntryFormat.BEGIN_RECORD;
  }

  public boolean isRecordEnd() {
    return operation == EntryFormat.END_RECORD;
  }

  /** Returns whether the operation sets a row. */
  public boolean isWrite() {
    return operation == EntryFormat.PUT || operation == EntryFormat.INSERT;
  }

  /** Returns whether the operation patches a row. Its value is the patch. */
  public boolean isPatch() {
    return operation == EntryFormat.PATCH;
  }

  int getOperation() {
    return operation;
  }

  /** Adds the key, which is a point row's, to {@code keys}, whose source is this entry. */
  void addKeyTo(PointKeyBatch keys) {
    keys.addKey(keyOffset, keyLength);
  }

  public boolean hasKeyPrefix(byte[] prefix) {
    return startsWith(keyOffset, keyLength, prefix);
  }

  public boolean hasValuePrefix(byte[] prefix) {
    return startsWith(valueOffset, valueLength, prefix);
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(buffer, keyOffset, keyOffset + keyLength);
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(buffer, valueOffset, valueOffset + valueLength);
  }

  /** Returns the new head of a patched row. */
  public byte[] copyHead() {
    ByteReader patch = readValue();
    patch.readVarint();
    return patch.readBytes();
  }

  /** Returns the {@link Delta}s of a patch. */
  public byte[] copyDeltas() {
    ByteReader patch = readValue();
    patch.readVarint();
    patch.skip(patch.readVarintAsInt());
    return Arrays.copyOfRange(buffer, patch.getOffset(), valueOffset + valueLength);
  }

  public ByteReader readValue() {
    return new ByteReader(buffer, valueOffset, valueLength);
  }

  /** Copies the operation, which changes rows. */
  public RowChange copyChange() {
    return new RowChange(
        copyKey(), isWrite() ? copyValue() : null, operation == EntryFormat.DELETE_PREFIX);
  }

  private boolean startsWith(int offset, int length, byte[] prefix) {
    return length >= prefix.length
        && Arrays.equals(buffer, offset, offset + prefix.length, prefix, 0, prefix.length);
  }
}
