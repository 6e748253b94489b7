package dev.dockslip.engine.history;

import dev.dockslip.engine.invocation.Effects;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.journal.RowChange;
import java.util.List;

/**
 * An invocation's record as the log holds it. {@link KeyHistory} turns its patches into values.
 *
 * @param mainRow the write of the key's main row
 * @param valueRows the writes of the rows of single values
 * @param orderedChanges the changes to the rest of the key's data
 */
record LoggedRecord(
    JournalLink link,
    long previousIndex,
    Invocation invocation,
    String error,
    Write mainRow,
    List<Write> valueRows,
    List<RowChange> orderedChanges,
    Effects effects) {

  /**
   * A write of a point row.
   *
   * @param bytes the deltas of a patch, or else the value, which is empty for a deletion
   */
  record Write(byte[] key, byte[] bytes, boolean isPatch) {}

  /** Returns about the memory that this record occupies. */
  long measureBytes() {
    return valueRows.stream().mapToLong(write -> write.bytes.length).sum()
        + toStoredRecord(mainRow.bytes, List.of(), orderedChanges).encode().length;
  }

  StoredRecord toStoredRecord(
      byte[] inlineData, List<RowChange> previousValues, List<RowChange> rowChanges) {
    return new StoredRecord(
        previousIndex, invocation, error, inlineData, previousValues, rowChanges, effects);
  }
}
