package dev.dockslip.engine.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PartitionRowsTest {
  private static final byte[] PREFIX =
      Table.KEY_DATA.startKey(new KeyId("item", "key")).toByteArray();
  private static final byte[] BUNDLE_KEY = PartitionRows.findBundleKey(PREFIX);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void bundledRowsBehaveLikeOrderedOnesBeforeAndAfterTheyOutgrowTheBundle() {
    int bundledTrialCount = 0;
    for (int trial = 0; trial < 200; trial++) {
      RowCache cache = createCache();
      cache.put(BUNDLE_KEY, RowWriter.EMPTY_VALUE);
      PartitionRows actual = new PartitionRows(cache);
      PartitionRows expected = new PartitionRows(createCache());
      for (int step = 0; step < 60; step++) {
        byte[] key = drawKey();
        byte[] value = new byte[random.nextInt(1 + 4 * trial)];
        random.nextBytes(value);
        Consumer<PartitionRows> operation =
            switch (random.nextInt(10)) {
              case 0 -> rows -> rows.deletePrefix(key);
              case 1, 2 -> rows -> rows.delete(key);
              default -> rows -> rows.put(key, value);
            };
        List.of(actual, expected).forEach(operation);

        byte[] prefix = random.nextBoolean() ? PREFIX : drawKey();
        byte[] startKey = drawKey();
        assertThat(actual.get(startKey)).isEqualTo(expected.get(startKey));
        assertThat(scanRows(actual, prefix, startKey))
            .isEqualTo(scanRows(expected, prefix, startKey));
      }
      if (cache.get(BUNDLE_KEY) != null) {
        bundledTrialCount++;
        assertThat(scanRows(cache, PREFIX, PREFIX)).isEmpty();
      }

      actual.deletePrefix(PREFIX);

      assertThat(cache.get(BUNDLE_KEY)).isNull();
      assertThat(scanRows(cache, PREFIX, PREFIX)).isEmpty();
    }
    assertThat(bundledTrialCount).isBetween(20, 180);
  }

  private byte[] drawKey() {
    ByteWriter key = new ByteWriter().writeRaw(PREFIX);
    random.ints(random.nextInt(1, 4), 0, 3).forEach(key::writeByte);
    return key.toByteArray();
  }

  private static RowCache createCache() {
    return new RowCache(new InMemoryStateStore().openPartition(0));
  }

  private static List<String> scanRows(RowReader reader, byte[] prefix, byte[] startKey) {
    List<String> rows = new ArrayList<>();
    reader.scan(
        prefix,
        startKey,
        (key, value) -> rows.add(Arrays.toString(key) + Arrays.hashCode(value)) && rows.size() < 5);
    return rows;
  }
}
