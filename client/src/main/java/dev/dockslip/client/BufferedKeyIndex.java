package dev.dockslip.client;

import dev.dockslip.protocol.message.BufferedKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The unaccepted inputs of one producer for one partition, by key. It is filled only when the
 * leader asks about keys, so it costs nothing unless the producer lags while timers are due.
 */
final class BufferedKeyIndex {
  private static final class Entry {
    final BufferedKey key;
    final long position;

    /** The key's next entry. */
    @Nullable Entry next;

    /** The key's last entry, if this is its first. */
    Entry last = this;

    Entry(BufferedKey key, long position) {
      this.key = key;
      this.position = position;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Map<Long, Entry> firstEntriesByHash = new HashMap<>();

  /** Returns the position of the last input in the index, or 0. */
  long getLastPosition() {
    return entries.isEmpty() ? 0 : entries.getLast().position;
  }

  void addInputs(List<PendingInput> inputs) {
    for (PendingInput input : inputs) {
      long hash = BufferedKey.hashKey(input.getInput().keyType(), input.getInput().key());
      Entry entry =
          new Entry(new BufferedKey(hash, input.getSubmitTimeNanos()), input.getPosition());
      entries.add(entry);
      Entry first = firstEntriesByHash.putIfAbsent(hash, entry);
      if (first != null) {
        first.last.next = entry;
        first.last = entry;
      }
    }
  }

  void removeInputsUpTo(long position) {
    while (!entries.isEmpty() && entries.element().position <= position) {
      Entry entry = entries.remove();
      if (entry.next == null) {
        firstEntriesByHash.remove(entry.key.keyHash());
      } else {
        entry.next.last = entry.last;
        firstEntriesByHash.put(entry.key.keyHash(), entry.next);
      }
    }
  }

  @Nullable BufferedKey findKey(Long keyHash) {
    Entry first = firstEntriesByHash.get(keyHash);
    return first == null ? null : first.key;
  }
}
