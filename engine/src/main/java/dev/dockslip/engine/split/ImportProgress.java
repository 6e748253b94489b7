package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.storage.state.RowReader;

/**
 * The {@link Table#SPLIT_IMPORT} row: how far a child has imported its parent's rows.
 *
 * @param batchCount 0 while the rows of an earlier attempt are deleted
 * @param isActive whether the last batch has made the child the owner of its range
 */
public record ImportProgress(SplitMessage.Attempt attempt, long batchCount, boolean isActive) {
  public static final ImportProgress NONE = new ImportProgress(SplitMessage.Attempt.NONE, 0, false);

  /** Stands for any progress that has ended with the activation. */
  static final ImportProgress ACTIVE = new ImportProgress(SplitMessage.Attempt.NONE, 0, true);

  private static final byte[] ROW_KEY = Table.SPLIT_IMPORT.getPrefix();

  static ImportProgress load(RowReader rows) {
    byte[] value = rows.get(ROW_KEY);
    return value == null ? NONE : readFrom(new ByteReader(value));
  }

  public static ImportProgress readFrom(ByteReader reader) {
    return new ImportProgress(
        SplitMessage.Attempt.readFrom(reader), reader.readVarint(), reader.readBoolean());
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return attempt.writeTo(writer).writeVarint(batchCount).writeBoolean(isActive);
  }

  void save(Journal journal) {
    journal.put(ROW_KEY, writeTo(new ByteWriter()));
  }
}
