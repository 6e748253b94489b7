package dev.dockslip.engine.history;

import dev.dockslip.engine.journal.KeyId;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.LongSupplier;

/**
 * A hash of the key of each record that this leader has written recently. It lets {@link
 * JournalReadAhead} read a key's entries at once, instead of following their chain. It is only a
 * hint: a hash collision or an evicted entry costs time, and cannot change a page. See
 * journal/replay.md.
 */
public final class RecentRecordIndex {
  /** Bounds the time of {@link #findRecords}, which is a linear search. */
  private static final long MAX_BYTES = 4 << 20;

  /** About the heap bytes of an {@link EntryKeys}, its array header and its list node. */
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  private record EntryKeys(long estimatedIndex, int[] hashes) {
    long getHeapBytes() {
      return OBJECT_OVERHEAD_BYTES + (long) Integer.BYTES * hashes.length;
    }

    int countMatches(int keyHash) {
      int matchCount = 0;
      for (int hash : hashes) {
        if (hash == keyHash) {
          matchCount++;
        }
      }
      return matchCount;
    }
  }

  private final LongSupplier maxBytesSupplier;

  /** Newest first. Consecutive elements may be parts of the same entry. */
  private final Deque<EntryKeys> entries = new ConcurrentLinkedDeque<>();

  private long heapBytes;
  private long pendingIndex;
  private int[] pendingHashes = new int[16];
  private int pendingCount;

  /** Evicts the oldest entries above the bytes that {@code maxBytesSupplier} currently allows. */
  public RecentRecordIndex(LongSupplier maxBytesSupplier) {
    this.maxBytesSupplier = maxBytesSupplier;
  }

  /** {@code estimatedIndex} must not be below that of an earlier record. */
  public void addRecord(KeyId keyId, long estimatedIndex) {
    if (estimatedIndex != pendingIndex) {
      publishRecords();
      pendingIndex = estimatedIndex;
    }
    if (pendingCount == pendingHashes.length) {
      pendingHashes = Arrays.copyOf(pendingHashes, 2 * pendingCount);
    }
    pendingHashes[pendingCount++] = hashKey(keyId);
  }

  /** Makes all added records visible to {@link #findRecords}. */
  public void publishRecords() {
    if (pendingCount == 0) {
      return;
    }
    EntryKeys entry = new EntryKeys(pendingIndex, Arrays.copyOf(pendingHashes, pendingCount));
    pendingCount = 0;
    entries.addFirst(entry);
    heapBytes += entry.getHeapBytes();
    long maxBytes = Math.min(MAX_BYTES, maxBytesSupplier.getAsLong());
    while (heapBytes > maxBytes) {
      heapBytes -= entries.removeLast().getHeapBytes();
    }
  }

  /**
   * Returns the key's record count by estimated entry index, from {@code lastIndex} backward, until
   * the counts add up to {@code recordCount} or this index ends. Only this method is thread-safe.
   */
  SequencedMap<Long, Integer> findRecords(KeyId keyId, long lastIndex, int recordCount) {
    SequencedMap<Long, Integer> recordCountsByIndex = new LinkedHashMap<>();
    int keyHash = hashKey(keyId);
    int remainingCount = recordCount;
    for (EntryKeys entry : entries) {
      int matchCount = entry.estimatedIndex() > lastIndex ? 0 : entry.countMatches(keyHash);
      if (matchCount > 0) {
        recordCountsByIndex.merge(entry.estimatedIndex(), matchCount, Integer::sum);
        remainingCount -= matchCount;
        if (remainingCount <= 0) {
          break;
        }
      }
    }
    return recordCountsByIndex;
  }

  /** Both strings cache their hash codes. */
  private static int hashKey(KeyId keyId) {
    return keyId.getKeyType().hashCode() ^ keyId.getKey().hashCode();
  }
}
