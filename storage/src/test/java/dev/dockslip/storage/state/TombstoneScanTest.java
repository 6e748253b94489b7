package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.toText;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Scans of a store that, like RocksDB before a compaction, steps over every deleted row. */
final class TombstoneScanTest {
  private static final int ROW_COUNT = 20_000;
  private static final long NANOS_PER_TOMBSTONE = 1_000;

  private final NavigableSet<String> tombstones = new TreeSet<>();
  private final PartitionStore rows = new InMemoryStateStore().openPartition(0);
  private final PartitionStore store = createStore();
  private long passedTombstoneCount;
  private final RowCache cache = createCache();

  @Test
  void scanPassesLeadingTombstonesOnlyOnce() {
    fillAndDelete(0, ROW_COUNT - 2);

    assertSecondScanIsShort(createKey(ROW_COUNT - 2), createKey(ROW_COUNT - 1));
  }

  @Test
  void scanPassesTombstonesBetweenRowsOnlyOnce() {
    fillAndDelete(1, ROW_COUNT - 1);

    assertSecondScanIsShort(createKey(0), createKey(ROW_COUNT - 1));
  }

  @Test
  void scanPassesTrailingTombstonesOnlyOnce() {
    fillAndDelete(1, ROW_COUNT);

    assertSecondScanIsShort(createKey(0));
  }

  @Test
  void scanFindsARowThatIsSetAmongTheTombstones() {
    fillAndDelete(0, ROW_COUNT);
    assertThat(scanKeys()).isEmpty();

    cache.put(toBytes(createKey(500)), toBytes("value"));

    assertSecondScanIsShort(createKey(500));
  }

  private static String createKey(int index) {
    return "map/%05d".formatted(index);
  }

  private void assertSecondScanIsShort(String... expectedKeys) {
    assertThat(scanKeys()).containsExactly(expectedKeys);
    checkpointChanges();
    passedTombstoneCount = 0;

    assertThat(scanKeys()).containsExactly(expectedKeys);
    assertThat(passedTombstoneCount).as("tombstones that the second scan passed").isZero();
  }

  private void fillAndDelete(int startIndex, int endIndex) {
    for (int index = 0; index < ROW_COUNT; index++) {
      cache.put(toBytes(createKey(index)), toBytes("value"));
    }
    checkpointChanges();
    for (int index = startIndex; index < endIndex; index++) {
      cache.delete(toBytes(createKey(index)));
      tombstones.add(createKey(index));
    }
    checkpointChanges();
  }

  private void checkpointChanges() {
    rows.writeCheckpoint(
        new Checkpoint(rows.getCheckpoint().index() + 1, 1), cache.freezeChanges());
    cache.releaseFrozenChanges();
  }

  private List<String> scanKeys() {
    List<String> keys = new ArrayList<>();
    cache.scan(toBytes("map/"), toBytes("map/"), (key, _) -> keys.add(toText(key)));
    return keys;
  }

  private RowCache createCache() {
    return new RowCache(
        store, Long.MAX_VALUE, _ -> false, () -> passedTombstoneCount * NANOS_PER_TOMBSTONE);
  }

  private PartitionStore createStore() {
    return (PartitionStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {PartitionStore.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("scan")) {
                return method.invoke(rows, arguments);
              }
              scanStore((byte[]) arguments[0], (byte[]) arguments[1], (RowVisitor) arguments[2]);
              return null;
            });
  }

  private void scanStore(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    List<Row> storedRows = new ArrayList<>();
    rows.scan(prefix, startKey, (key, value) -> storedRows.add(new Row(key, value)));
    String previousKey = toText(startKey);
    for (Row row : storedRows) {
      passedTombstoneCount +=
          tombstones.subSet(previousKey, false, toText(row.key()), false).size();
      previousKey = toText(row.key());
      if (!visitor.visitRow(row.key(), row.value())) {
        return;
      }
    }
    passedTombstoneCount += tombstones.tailSet(previousKey, false).size();
  }
}
