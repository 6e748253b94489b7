package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.toText;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ScanCacheTest {
  private static final int KEY_COUNT = 3000;

  private final PartitionStore store = new InMemoryStateStore().openPartition(0);
  private final TreeMap<String, String> rows = new TreeMap<>();
  private int storeScanCount;
  private final ScanCache cache =
      new ScanCache(
          (prefix, startKey, visitor) -> {
            storeScanCount++;
            store.scan(prefix, startKey, visitor);
          });

  @Test
  void readerThatAdvancesThroughAnIndexRarelyScansTheStore() {
    for (int index = 0; index < KEY_COUNT; index += 3) {
      rows.put(createKey(index), "");
    }
    writeRows(store, 1, rows);
    for (int index = 0; index < KEY_COUNT; index++) {
      checkScan(index, 1);
    }

    assertThat(storeScanCount).isLessThan(10);
  }

  @Test
  void readAheadGrowsForAReaderThatContinues() {
    for (int index = 0; index < KEY_COUNT; index++) {
      rows.put(createKey(index), "");
    }
    writeRows(store, 1, rows);
    for (int index = 0; index < KEY_COUNT; index++) {
      checkScan(index, 2);
    }

    assertThat(storeScanCount).isLessThanOrEqualTo(4);
  }

  @Test
  void scansInAnyOrderMatchTheStore() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < KEY_COUNT; index += random.nextInt(1, 4)) {
      rows.put(createKey(index), random.nextInt(100) == 0 ? "value" : "");
    }
    writeRows(store, 1, rows);
    int index = 0;
    for (int step = 0; step < 20_000; step++) {
      index = Math.floorMod(index + random.nextInt(-10, 30), KEY_COUNT + 100);
      checkScan(index, random.nextInt(1, random.nextBoolean() ? 4 : 300));
    }
  }

  private void checkScan(int startIndex, int maxCount) {
    String startKey = createKey(startIndex);
    List<String> keys = new ArrayList<>();
    cache.scan(
        toBytes("h"),
        toBytes(startKey),
        (key, _) -> keys.add(toText(key)) && keys.size() < maxCount);
    assertThat(keys).isEqualTo(rows.tailMap(startKey).keySet().stream().limit(maxCount).toList());
  }

  private static String createKey(int index) {
    return "h%04d".formatted(index);
  }
}
