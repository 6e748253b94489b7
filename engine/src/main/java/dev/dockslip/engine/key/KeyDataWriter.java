package dev.dockslip.engine.key;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.SectionedRow;
import dev.dockslip.protocol.Limits;

/** Writes one invocation's changes to its key's own rows, those of values as patches. */
final class KeyDataWriter implements RowWriter {
  /**
   * A patch also holds the bytes that it removes, which count toward no limit of the invocation.
   * Beyond this many, rows are replaced without one, and the key's journal cannot be read further.
   */
  private static final int MAX_REMOVED_BYTES = 2 * Limits.MAX_PAYLOAD_BYTES;

  private final Journal journal;
  private final boolean hasJournal;
  private int removedBytes;

  /** {@code hasJournal} is false for a deleted key, whose changes nobody will undo. */
  KeyDataWriter(Journal journal, boolean hasJournal) {
    this.journal = journal;
    this.hasJournal = hasJournal;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    if (!tryPatch(key, SectionedRow.of(value))) {
      journal.put(key, value);
    }
  }

  @Override
  public void delete(byte[] key) {
    if (!tryPatch(key, SectionedRow.of(null))) {
      journal.delete(key);
    }
  }

  @Override
  public void deletePrefix(byte[] prefix) {
    journal.deletePrefix(prefix);
  }

  private boolean tryPatch(byte[] key, SectionedRow after) {
    if (!hasJournal || !KeyId.isPointRowKey(key)) {
      return false;
    }
    SectionedRow before = SectionedRow.of(journal.get(key));
    int sizeLimit = after.getLength() + MAX_REMOVED_BYTES - removedBytes;
    int patchBytes = journal.patch(key, before, after, sizeLimit);
    removedBytes += Math.max(0, patchBytes - after.getLength());
    return patchBytes > 0;
  }
}
