package dev.dockslip.engine.journal;

import java.util.List;

/** Tells the commands whose loss matters from those that only a change of leader writes. */
public final class EntryChanges {
  private static final byte[] HEADER_KEY = PartitionHeader.getRowKey();

  /** The tables that a recovery does not need, or writes again. */
  private static final List<byte[]> DISPENSABLE_PREFIXES =
      List.of(
          Table.CALL_HANDOVER.getPrefix(),
          Table.OUTBOX_HANDOVER.getPrefix(),
          Table.KNOWN_CLIENT.getPrefix(),
          Table.RECOVERY_LOSS.getPrefix());

  private EntryChanges() {}

  /**
   * Returns the time in the header that {@code command} writes, or -1 if it changes no other row
   * that a recovery needs.
   */
  public static long findChangeTime(byte[] command, boolean isChild) {
    return findTime(command, isChild, /* needsChange= */ true);
  }

  /** Returns the time in the header that {@code command} writes. */
  public static long readTime(byte[] command, boolean isChild) {
    return findTime(command, isChild, /* needsChange= */ false);
  }

  private static long findTime(byte[] command, boolean isChild, boolean needsChange) {
    long time = 0;
    boolean hasChange = false;
    for (EntryCursor cursor = EntryFormat.openCursor(command); cursor.advance(); ) {
      if (cursor.isWrite()
          && cursor.hasKeyPrefix(HEADER_KEY)
          && cursor.copyKey().length == HEADER_KEY.length) {
        time = PartitionHeader.decode(cursor.copyValue()).getStateTime(isChild);
      } else if (!hasChange) {
        hasChange = DISPENSABLE_PREFIXES.stream().noneMatch(cursor::hasKeyPrefix);
      }
    }
    return hasChange || !needsChange ? time : -1;
  }
}
