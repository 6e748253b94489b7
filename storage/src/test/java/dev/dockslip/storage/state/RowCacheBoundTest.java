package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.getValue;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lower bound evicts what the store has too, and nothing else. */
final class RowCacheBoundTest {
  private static final String VALUE = "v".repeat(1000);
  private static final List<String> KEYS =
      IntStream.range(0, 100).mapToObj(index -> POINT + index).toList();

  private final PartitionStore store = new InMemoryStateStore().openPartition(0);
  private final RowCache cache = new RowCache(store, 1 << 20);

  @Test
  void changesStayUntilTheirCheckpointIsWritten() {
    putRows();
    cache.setMaxActiveBytes(2000);
    assertThat(KEYS).allMatch(key -> VALUE.equals(getValue(cache, key)));
    RowChanges changes = cache.freezeChanges();
    cache.setMaxActiveBytes(1000);
    assertThat(KEYS).allMatch(key -> VALUE.equals(getValue(cache, key)));

    store.writeCheckpoint(new Checkpoint(1, 1), changes);
    cache.releaseFrozenChanges();

    assertLastRowIsReadFromStore();
  }

  @Test
  void checkpointedAndReadRowsAreEvicted() {
    putRows();
    store.writeCheckpoint(new Checkpoint(1, 1), cache.freezeChanges());
    cache.releaseFrozenChanges();
    KEYS.forEach(key -> getValue(cache, key));

    cache.setMaxActiveBytes(1000);

    assertThat(cache.getActiveBytes()).isZero();
    assertLastRowIsReadFromStore();
  }

  private void putRows() {
    KEYS.forEach(key -> cache.put(toBytes(key), toBytes(VALUE)));
  }

  /** Changes the store behind the cache, which only an evicted row reveals. */
  private void assertLastRowIsReadFromStore() {
    writeRows(store, 2, Map.of(KEYS.getLast(), "stored"));
    assertThat(getValue(cache, KEYS.getLast())).isEqualTo("stored");
  }
}
