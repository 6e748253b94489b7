package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTransactionTest {
  private static final int STEP_COUNT = 5_000;

  private final RowCache base = new RowCache(new InMemoryStateStore().openPartition(0));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesASortedMapAndChangesItsBaseOnlyWhenApplied(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TreeMap<String, String> committed = new TreeMap<>();
    TreeMap<String, String> expected = new TreeMap<>();
    RowTransaction transaction = new RowTransaction(base);
    for (int step = 0; step < STEP_COUNT; step++) {
      String prefix = "t" + random.nextInt(3);
      String key = prefix + random.nextInt(20);
      int choice = random.nextInt(100);
      if (choice < 60) {
        String value = "v".repeat(random.nextInt(8));
        transaction.put(encodeText(key), encodeText(value));
        expected.put(key, value);
      } else if (choice < 88) {
        transaction.delete(encodeText(key));
        expected.remove(key);
      } else if (choice < 90) {
        transaction.deletePrefix(encodeText(prefix));
        expected.keySet().removeIf(existing -> existing.startsWith(prefix));
      } else {
        if (choice < 97) {
          transaction.applyTo(new CacheWriter(base));
          committed = expected;
        }
        transaction = new RowTransaction(base);
        expected = new TreeMap<>(committed);
      }

      byte[] value = transaction.get(encodeText(key));
      assertThat(value == null ? null : new String(value, UTF_8)).isEqualTo(expected.get(key));
      String startKey = prefix + random.nextInt(20);
      int maxCount = random.nextInt(25);
      long maxBytes = random.nextInt(150);
      assertThat(transaction.scan(encodeText(prefix), encodeText(startKey), maxCount, maxBytes))
          .map(row -> Map.entry(new String(row.getKey(), UTF_8), new String(row.getValue(), UTF_8)))
          .isEqualTo(limitRows(expected.subMap(startKey, prefix + "~"), maxCount, maxBytes));
    }
  }

  @Test
  void countsOnlyTheLatestChangeOfEachRow() {
    RowTransaction transaction = new RowTransaction(base);
    transaction.put(encodeText("t1"), new byte[1_000]);
    long byteCount = transaction.getByteCount();

    transaction.put(encodeText("t1"), new byte[400]);
    assertThat(transaction.getByteCount()).isEqualTo(byteCount - 600);
    transaction.deletePrefix(encodeText("t1"));
    transaction.deletePrefix(encodeText("t1"));
    assertThat(transaction.getByteCount()).isEqualTo(byteCount - 1_000);
  }

  private static List<Map.Entry<String, String>> limitRows(
      SortedMap<String, String> rows, int maxCount, long maxBytes) {
    List<Map.Entry<String, String>> limited = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<String, String> row : rows.entrySet()) {
      if (limited.size() < maxCount && byteCount <= maxBytes) {
        limited.add(row);
        byteCount += row.getKey().length() + row.getValue().length();
      }
    }
    return limited;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}
