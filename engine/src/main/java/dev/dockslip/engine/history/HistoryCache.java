package dev.dockslip.engine.history;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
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

  /**
   * Returns the cached position from which a scan reaches {@code target} soonest, among those up to
   * {@code maxIndex}, with a copy of its history. Returns null if there is none.
   */
  synchronized Map.@Nullable Entry<JournalPosition, KeyHistory> findStart(
      JournalPosition target, long maxIndex) {
    JournalPosition start =
        histories.containsKey(target)
            ? target
            : histories.keySet().stream()
                .filter(position -> position.keyId().equals(target.keyId()))
                .filter(position -> position.estimatedIndex() > target.estimatedIndex())
                .filter(position -> position.estimatedIndex() <= maxIndex)
                .min(Comparator.comparingLong(JournalPosition::estimatedIndex))
                .orElse(null);
    return start == null
        ? null
        : Map.entry(start, new KeyHistory(requireNonNull(histories.get(start))));
  }
}
