package dev.dockslip.engine.leader;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeyHistory} at the end of recently read pages. Without it, the next page undoes all
 * newer records again. Thread-safe.
 */
final class HistoryCache {
  private static final int MAX_ENTRY_COUNT = 64;

  /** For all entries but the newest. */
  private static final long MAX_BYTES = 1 << 20;

  private final SequencedMap<JournalPosition, KeyHistory> histories = new LinkedHashMap<>();

  synchronized void put(JournalPosition position, KeyHistory history) {
    while (histories.size() >= MAX_ENTRY_COUNT
        || histories.values().stream().mapToLong(KeyHistory::measureBytes).sum() > MAX_BYTES) {
      histories.pollFirstEntry();
    }
    histories.put(position, history);
  }

  synchronized @Nullable KeyHistory remove(JournalPosition position) {
    return histories.remove(position);
  }
}
