package dev.dockslip.engine.history;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeyHistory} at both ends of recently read pages. Without it, the next page or a retry
 * undoes all newer records again. Thread-safe.
 */
public final class HistoryCache {
  private static final int MAX_ENTRY_COUNT = 64;

  /** For all entries but the newest. */
  private static final long MAX_BYTES = 1 << 20;

  private final SequencedMap<JournalPosition, KeyHistory> histories = new LinkedHashMap<>();

  /** Stores a copy of {@code history}. */
  synchronized void put(JournalPosition position, KeyHistory history) {
    while (histories.size() >= MAX_ENTRY_COUNT
        || histories.values().stream().mapToLong(KeyHistory::measureBytes).sum() > MAX_BYTES) {
      histories.pollFirstEntry();
    }
    histories.put(position, new KeyHistory(history));
  }

  /** Returns a copy of the history at {@code position}, or null. */
  synchronized @Nullable KeyHistory get(JournalPosition position) {
    KeyHistory history = histories.get(position);
    return history == null ? null : new KeyHistory(history);
  }
}
