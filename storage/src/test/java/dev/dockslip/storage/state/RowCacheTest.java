package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.getValue;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.scanRows;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RowCacheTest {
  private final PartitionStore store = new InMemoryStateStore().openPartition(0);
  private final RowCache cache = new RowCache(store);

  @Test
  void matchesTheModel() {
    for (int seed = 1000; seed < 1100; seed++) {
      new RowCacheModel(seed, new InMemoryStateStore().openPartition(0)).runSteps(3000);
    }
  }

  @Test
  void holdsEpochsOfVeryDifferentSizes() {
    Map<String, String> expectedRows = new HashMap<>();
    int[] rowCounts = {60_000, 10, 5, 3, 60_000, 1, 30_000};
    for (int round = 0; round < rowCounts.length; round++) {
      for (int index = 0; index < rowCounts[round]; index++) {
        String value = (round + "/" + index).repeat(index % 90);
        cache.put(toBytes(POINT + index), toBytes(value));
        expectedRows.put(POINT + index, value);
      }
      checkpointChanges();
      expectedRows.forEach((key, value) -> assertThat(getValue(cache, key)).isEqualTo(value));
    }

    assertThat(readAllRows(store).equals(expectedRows)).isTrue();
  }

  @Test
  void rowsStayInMemoryAcrossCheckpoints() {
    cache.put(toBytes(POINT + "used"), toBytes("1"));
    cache.put(toBytes(POINT + "unused"), toBytes("2"));
    checkpointChanges();
    assertThat(getValue(cache, POINT + "used")).isEqualTo("1");
    checkpointChanges();
    store.close();

    assertThat(getValue(cache, POINT + "used")).isEqualTo("1");
    assertThat(getValue(cache, POINT + "unused")).isEqualTo("2");
  }

  @Test
  void loadedRowsAndAbsencesAreReadWithoutTheStore() {
    writeRows(store, 1, Map.of(POINT + "a", "1"));
    List<byte[]> keys = List.of(toBytes(POINT + "a"), toBytes(POINT + "absent"));
    RowLoad load = cache.createLoad(keys);
    keys.forEach(_ -> load.readNextRow());
    cache.finishLoad(load);
    store.close();

    assertThat(cache.createLoad(keys)).isNull();
    assertThat(getValue(cache, POINT + "a")).isEqualTo("1");
    assertThat(getValue(cache, POINT + "absent")).isNull();
  }

  @Test
  void loadReadsARepeatedKeyOnce() {
    RowLoad load = cache.createLoad(List.of(toBytes(POINT + "a"), toBytes(POINT + "a")));

    load.readNextRow();

    assertThat(load.hasUnclaimedRows()).isFalse();
  }

  @Test
  void loadHoldsNoMoreValuesThanTheCacheCanKeep() {
    Map<String, String> rows = new HashMap<>();
    IntStream.range(0, 100).forEach(key -> rows.put(POINT + key, "v".repeat(1000)));
    writeRows(store, 1, rows);
    RowCache limited = new RowCache(store, 42_000, _ -> false);
    RowLoad load = limited.createLoad(rows.keySet().stream().map(TestRows::toBytes).toList());

    rows.forEach((_, _) -> load.readNextRow());
    limited.finishLoad(load);

    assertThat(Arrays.stream(load.values).filter(Objects::nonNull).count()).isEqualTo(10);
    rows.forEach((key, value) -> assertThat(getValue(limited, key)).isEqualTo(value));
  }

  @Test
  void unfinishedLoadsShareOneBudget() {
    List<byte[]> keys = writeLargeRows();
    RowCache limited = new RowCache(store, 42_000, _ -> false);
    RowLoad first = limited.createLoad(keys.subList(0, 8));
    RowLoad second = limited.createLoad(keys.subList(8, 16));

    assertThat(List.of(countRetainedRows(first), countRetainedRows(second)))
        .containsExactly(8L, 2L);
    limited.finishLoad(first);
    limited.finishLoad(second);

    assertThat(countRetainedRows(limited.createLoad(keys.subList(16, 100)))).isEqualTo(10);
  }

  @Test
  void loadEndsWithTheRowThatReachesItsLimit() {
    assertThat(countRetainedRows(cache.createLoad(writeLargeRows(), 2500))).isEqualTo(3);
  }

  private List<byte[]> writeLargeRows() {
    Map<String, String> rows = new HashMap<>();
    IntStream.range(0, 100).forEach(key -> rows.put(POINT + key, "v".repeat(1000)));
    writeRows(store, 1, rows);
    return rows.keySet().stream().map(TestRows::toBytes).toList();
  }

  private static long countRetainedRows(RowLoad load) {
    while (load.hasUnclaimedRows()) {
      load.readNextRow();
    }
    return Arrays.stream(load.values).filter(Objects::nonNull).count();
  }

  /** Keys of a narrow hash range would form one probe sequence in any table that takes them. */
  @Test
  void firstPageOfAListingSpreadsOverAllHashes() {
    IntStream.range(0, 100_000).forEach(key -> cache.put(toBytes(POINT + key), new byte[0]));

    int[] keyCounts = new int[16];
    for (byte[] key : cache.listPointKeys(0, 1600).keys()) {
      keyCounts[store.getKeyHasher().hashKey(key) >>> 28]++;
    }

    assertThat(Arrays.stream(keyCounts)).allMatch(count -> count > 50 && count < 150);
  }

  @Test
  void failedLoadIsNotTakenForAnAbsence() {
    RowLoad load = cache.createLoad(List.of(toBytes(POINT + "a")));
    store.close();
    load.readNextRow();
    cache.finishLoad(load);

    assertThatIllegalStateException().isThrownBy(() -> getValue(cache, POINT + "a"));
  }

  @Test
  void readsAreNotKeptBeyondTheLimit() {
    RowCache limited = new RowCache(store, 10_000, _ -> false);
    for (int key = 0; key < 1000; key++) {
      assertThat(getValue(limited, POINT + key)).isNull();
    }

    assertThat(limited.getUsedBytes()).isBetween(5000L, 10_000L);
  }

  @Test
  void deletedPrefixIsScannedWithoutTheStore() {
    writeRows(store, 1, Map.of("q1", "stored"));
    store.close();
    cache.deletePrefix(toBytes("q"));
    cache.put(toBytes("q2"), toBytes("new"));

    assertThat(scanRows(cache, "q", "", 9)).containsExactly(Map.entry("q2", "new"));
  }

  @Test
  void queueTailIsScannedWithoutTheStoreOnceKnownToHaveNoStoredRows() {
    writeRows(store, 1, Map.of("q1", "stored"));
    assertThat(scanRows(cache, "q", "q2", 9)).isEmpty();
    store.close();
    cache.put(toBytes("q3"), toBytes("new"));

    assertThat(scanRows(cache, "q", "q3", 9)).containsExactly(Map.entry("q3", "new"));
    assertThatIllegalStateException().isThrownBy(() -> scanRows(cache, "q", "q1", 9));
  }

  @Test
  void overwritingWithSimilarSizesAddsNoDirtyBytes() {
    byte[] key = toBytes(POINT + "a");
    cache.put(key, new byte[400]);
    long dirtyBytes = cache.getActiveBytes();
    for (int length = 390; length <= 408; length++) {
      cache.put(key, new byte[length]);
    }

    assertThat(cache.getActiveBytes()).isEqualTo(dirtyBytes).isBetween(400L, 500L);
  }

  @Test
  void growingValueOccupiesMemoryProportionalToItsSize() {
    for (int length = 0; length <= 100_000; length += 50) {
      cache.put(toBytes(POINT + "a"), new byte[length]);
    }

    assertThat(cache.getUsedBytes()).isBetween(100_000L, 300_000L);
  }

  @Test
  void dirtyBytesFallWhenOrderedRowsAreDeleted() {
    cache.put(toBytes("q1"), new byte[50_000]);
    cache.put(toBytes("q2"), new byte[50_000]);
    assertThat(cache.getActiveBytes()).isBetween(100_000L, 101_000L);
    cache.delete(toBytes("q1"));
    assertThat(cache.getActiveBytes()).isBetween(50_000L, 51_000L);
    cache.deletePrefix(toBytes("q"));
    assertThat(cache.getActiveBytes()).isBetween(1L, 100L);
    cache.freezeChanges();
    assertThat(cache.getActiveBytes()).isZero();
  }

  @Test
  void refusesInvalidKeysAndRangesWithoutChangingRows() {
    for (byte[] key : List.of(toBytes(""), toBytes(POINT))) {
      assertThatIllegalArgumentException().isThrownBy(() -> cache.put(key, key));
      assertThatIllegalArgumentException().isThrownBy(() -> cache.delete(key));
      assertThatIllegalArgumentException().isThrownBy(() -> cache.deletePrefix(key));
      assertThatIllegalArgumentException().isThrownBy(() -> cache.scan(key, key, (_, _) -> true));
    }
    assertThatThrownBy(() -> cache.put(toBytes("a"), toBytes("ab"), 1, 2))
        .isInstanceOf(IndexOutOfBoundsException.class);

    assertThat(cache.getActiveBytes()).isZero();
  }

  @Test
  void freezingAndReleasingMustAlternate() {
    assertThatIllegalStateException().isThrownBy(() -> cache.releaseFrozenChanges());
    cache.freezeChanges();
    assertThatIllegalStateException().isThrownBy(cache::freezeChanges);
  }

  private void checkpointChanges() {
    store.writeCheckpoint(
        new Checkpoint(store.getCheckpoint().index() + 1, 1), cache.freezeChanges());
    cache.releaseFrozenChanges();
  }
}
