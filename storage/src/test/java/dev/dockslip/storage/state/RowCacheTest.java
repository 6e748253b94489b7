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

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  void reusedTablesHoldGenerationsOfVeryDifferentSizes() {
    Map<String, String> expectedRows = new HashMap<>();
    int[] rowCounts = {60_000, 10, 5, 3, 60_000, 1, 30_000};
    for (int round = 0; round < rowCounts.length; round++) {
      for (int index = 0; index < rowCounts[round]; index++) {
        String value = (round + "/" + index).repeat(index % 90);
        cache.put(toBytes(POINT + index), toBytes(value));
        expectedRows.put(POINT + index, value);
      }
      checkpointChanges(round % 4 != 3);
      expectedRows.forEach((key, value) -> assertThat(getValue(cache, key)).isEqualTo(value));
    }

    assertThat(readAllRows(store).equals(expectedRows)).isTrue();
  }

  @Test
  void keptRowsAreReadWithoutTheStoreUntilACheckpointIsNotKept() {
    cache.put(toBytes(POINT + "a"), toBytes("1"));
    checkpointChanges(true);
    RowChanges changes = cache.freezeChanges();
    store.writeCheckpoint(new Checkpoint(2, 1), changes);
    store.close();

    assertThat(getValue(cache, POINT + "a")).isEqualTo("1");
    cache.releaseFrozenChanges(false);
    assertThatIllegalStateException().isThrownBy(() -> getValue(cache, POINT + "a"));
  }

  @Test
  void preloadingStopsAtItsLimit() {
    cache.put(toBytes(POINT + "a"), new byte[1000]);
    cache.put(toBytes(POINT + "b"), new byte[1000]);
    checkpointChanges(false);

    assertThat(cache.preloadRow(toBytes(POINT + "a"), 1000)).isTrue();
    assertThat(cache.preloadRow(toBytes(POINT + "b"), 1000)).isFalse();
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
    long dirtyBytes = cache.getDirtyBytes();
    for (int length = 390; length <= 410; length++) {
      cache.put(key, new byte[length]);
    }

    assertThat(cache.getDirtyBytes()).isEqualTo(dirtyBytes).isBetween(400L, 500L);
  }

  @Test
  void growingValueOccupiesMemoryProportionalToItsSize() {
    for (int length = 0; length <= 100_000; length += 50) {
      cache.put(toBytes(POINT + "a"), new byte[length]);
    }

    assertThat(cache.getDirtyBytes()).isBetween(100_000L, 700_000L);
  }

  @Test
  void dirtyBytesFallWhenOrderedRowsAreDeleted() {
    cache.put(toBytes("q1"), new byte[50_000]);
    cache.put(toBytes("q2"), new byte[50_000]);
    assertThat(cache.getDirtyBytes()).isBetween(100_000L, 101_000L);
    cache.delete(toBytes("q1"));
    assertThat(cache.getDirtyBytes()).isBetween(50_000L, 51_000L);
    cache.deletePrefix(toBytes("q"));
    assertThat(cache.getDirtyBytes()).isBetween(1L, 100L);
    cache.freezeChanges();
    assertThat(cache.getDirtyBytes()).isZero();
  }

  @Test
  void refusesInvalidKeysAndRangesWithoutChangingRows() {
    for (byte[] key : List.of(toBytes(""), toBytes(POINT))) {
      assertThatIllegalArgumentException().isThrownBy(() -> cache.put(key, key));
      assertThatIllegalArgumentException().isThrownBy(() -> cache.delete(key));
      assertThatIllegalArgumentException().isThrownBy(() -> cache.deletePrefix(key));
      assertThatIllegalArgumentException().isThrownBy(() -> cache.scan(key, key, (_, _) -> true));
    }
    assertThatThrownBy(() -> cache.put(toBytes("ab"), 0, 1, 1, 2))
        .isInstanceOf(IndexOutOfBoundsException.class);

    assertThat(cache.getDirtyBytes()).isZero();
  }

  @Test
  void freezingAndReleasingMustAlternate() {
    assertThatIllegalStateException().isThrownBy(() -> cache.releaseFrozenChanges(false));
    cache.freezeChanges();
    assertThatIllegalStateException().isThrownBy(cache::freezeChanges);
  }

  private void checkpointChanges(boolean keepForReads) {
    store.writeCheckpoint(
        new Checkpoint(store.getCheckpoint().index() + 1, 1), cache.freezeChanges());
    cache.releaseFrozenChanges(keepForReads);
  }
}
