package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.getValue;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cache evicts what the store has too, and nothing else. */
final class RowCacheBoundTest {
  private static final String VALUE = "v".repeat(1000);
  private static final List<String> KEYS =
      IntStream.range(0, 100).mapToObj(index -> POINT + index).toList();

  private final PartitionStore store = new InMemoryStateStore().openPartition(0);
  private final RowCache cache = new RowCache(store, 1 << 20, _ -> false);

  @Test
  void changesStayUntilTheirCheckpointIsWritten() {
    putRows();
    cache.setMaxBytes(2000);
    assertThat(KEYS).allMatch(key -> VALUE.equals(getValue(cache, key)));
    RowChanges changes = cache.freezeChanges();
    cache.setMaxBytes(1000);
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

    cache.setMaxBytes(1000);

    assertThat(cache.getUsedBytes()).isZero();
    assertLastRowIsReadFromStore();
  }

  @Test
  void priorityRowsOutlastFourTimesTheMemoryOfOtherRows() {
    RowCache weighted = new RowCache(store, 1 << 20, key -> key[1] != 'x');
    for (int index = 0; index < 4000; index++) {
      if (index % 40 == 0) {
        weighted.put(toBytes(KEYS.get(index / 40)), toBytes(VALUE));
      }
      weighted.put(toBytes(POINT + "x" + index), toBytes(VALUE));
      if (index % 100 == 99) {
        store.writeCheckpoint(new Checkpoint(index, 1), weighted.freezeChanges());
        weighted.releaseFrozenChanges();
      }
    }
    store.close();

    assertThat(KEYS).allMatch(key -> VALUE.equals(getValue(weighted, key)));
    assertThat(weighted.createLoad(List.of(toBytes(POINT + "x0")))).isNotNull();
  }

  @Test
  void referencedRowsOutlastAScanOfOtherRows() {
    putRows();
    store.writeCheckpoint(new Checkpoint(1, 1), cache.freezeChanges());
    cache.releaseFrozenChanges();
    byte[] referencedKey = toBytes(KEYS.getFirst());

    for (int index = 0; index < 100_000; index++) {
      assertThat(cache.get(toBytes(POINT + "absent" + index))).isNull();
      if (index % 1000 == 0) {
        assertThat(cache.createLoad(List.of(referencedKey))).isNull();
        assertThat(cache.get(referencedKey)).hasSize(VALUE.length());
      }
    }

    assertThat(cache.createLoad(List.of(toBytes(KEYS.getLast())))).isNotNull();
  }

  /** Each checkpoint is written on another thread, while its rows are changed, moved and swept. */
  @ParameterizedTest
  @ValueSource(ints = {40, 1000, 20_000})
  void concurrentCheckpointsHoldTheirFrozenRowsWithinTheBound(int maxValueBytes) {
    int maxBytes = 2 << 20;
    cache.setMaxBytes(maxBytes);
    SplittableRandom random = new SplittableRandom(maxValueBytes);
    int keyCount = 8 * maxBytes / (maxValueBytes + 200);
    Map<String, String> expectedRows = new HashMap<>();
    for (int index = 1; index <= 12; index++) {
      Map<String, String> frozenRows = new HashMap<>(expectedRows);
      RowChanges changes = cache.freezeChanges();
      Checkpoint checkpoint = new Checkpoint(index, 1);
      var writer = CompletableFuture.runAsync(() -> store.writeCheckpoint(checkpoint, changes));
      while (cache.getActiveBytes() < maxBytes / 8) {
        String key = POINT + random.nextInt(1 + random.nextInt(keyCount));
        assertThat(getValue(cache, key)).isEqualTo(expectedRows.get(key));
        if (random.nextBoolean()) {
          expectedRows.put(key, index + "v".repeat(random.nextInt(maxValueBytes)));
          cache.put(toBytes(key), toBytes(expectedRows.get(key)));
        }
        assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(maxBytes);
      }
      writer.join();
      cache.releaseFrozenChanges();
      assertThat(TestRows.readAllRows(store).equals(frozenRows)).isTrue();
    }
  }

  @Test
  void timelyCheckpointsKeepPriorityRowsDuringABurstOfOtherRows() {
    RowCache weighted = new RowCache(store, 1 << 20, key -> key[1] != 'x');
    List<String> priorityKeys = IntStream.range(0, 550).mapToObj(index -> POINT + index).toList();
    priorityKeys.forEach(key -> weighted.put(toBytes(key), toBytes(VALUE)));
    assertThat(weighted.displacesPriorityRows()).isFalse();
    RowChanges changes = weighted.freezeChanges();
    for (int index = 1; index <= 1000; index++) {
      if (index == 1 || weighted.displacesPriorityRows()) {
        store.writeCheckpoint(new Checkpoint(index, 1), changes);
        weighted.releaseFrozenChanges();
        changes = weighted.freezeChanges();
      }
      weighted.put(toBytes(POINT + "x" + index), toBytes(VALUE));
    }

    assertThat(weighted.getUsedBytes()).isLessThanOrEqualTo(1 << 20);
    assertThat(weighted.createLoad(priorityKeys.stream().map(TestRows::toBytes).toList())).isNull();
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
