package dev.dockslip.engine.journal;

/** Tells the commands whose loss matters from those that only a change of leader writes. */
public final class EntryChanges {
  private static final byte[] HEADER_KEY = PartitionHeader.getRowKey();
  private static final byte[] HANDOVER_PREFIX = Table.CALL_HANDOVER.getPrefix();
  private static final byte[] LOSS_PREFIX = Table.RECOVERY_LOSS.getPrefix();

  private EntryChanges() {}

  /**
   * Returns the time in the header that {@code command} writes, or -1 if it changes no other row
   * than that of a handover, which a recovery ignores, or that of its loss, which it writes again.
   */
  public static long findChangeTime(byte[] command) {
    long time = 0;
    boolean hasChange = false;
    for (EntryCursor cursor = EntryFormat.openCursor(command); cursor.advance(); ) {
      if (cursor.isWrite()
          && cursor.hasKeyPrefix(HEADER_KEY)
          && cursor.copyKey().length == HEADER_KEY.length) {
        time = PartitionHeader.decode(cursor.copyValue()).time;
      } else {
        hasChange |= !cursor.hasKeyPrefix(HANDOVER_PREFIX) && !cursor.hasKeyPrefix(LOSS_PREFIX);
      }
    }
    return hasChange ? time : -1;
  }
}
