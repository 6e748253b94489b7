package dev.dockslip.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The current key's entries of a {@link MapState}. Reads include this invocation's changes and
 * decode new objects. An entry that cannot be decoded pauses the key.
 */
public interface StoredMap<V> {
  /** Returns the value of {@code entryKey}. */
  Optional<V> get(String entryKey);

  /** Encodes {@code value} now, and stores it when the invocation commits. */
  void put(String entryKey, V value);

  /** Removes the entry of {@code entryKey}, if there is one. */
  void remove(String entryKey);

  /** Removes all entries, at a cost that does not depend on their number. */
  void clear();

  /**
   * Returns up to {@code limit} entries whose key is {@code firstEntryKey} or greater, ordered by
   * the keys' UTF-8 bytes. Pass an empty string to start with the first entry.
   *
   * @throws IllegalArgumentException if the entries before the last one exceed 16 MiB
   */
  List<Map.Entry<String, V>> getEntries(String firstEntryKey, int limit);
}
