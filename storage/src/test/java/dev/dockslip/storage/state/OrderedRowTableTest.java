package dev.dockslip.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Compares a table of many pages with a sorted map. {@link RowCacheModel} has too few keys. */
class OrderedRowTableTest {
  private record Entry(String value, boolean isInserted) {}

  private final OrderedRowTable table = new OrderedRowTable();
  private final NavigableMap<String, Entry> expected = new TreeMap<>();

  @Test
  void matchesASortedMapWhilePagesSplitAndDisappear() {
    SplittableRandom random = new SplittableRandom(41);
    for (int step = 0; step < 200_000; step++) {
      String key = createKey(random);
      int choice = random.nextInt(1000);
      if (choice < 500) {
        String value = String.valueOf(step).repeat(random.nextInt(random.nextBoolean() ? 3 : 200));
        putRow(key, value, random.nextBoolean());
      } else if (choice < 800) {
        putRow(key, null, false);
      } else if (choice < 998) {
        verifyRowsFrom(key, 5);
      } else {
        String prefix = key.substring(0, Math.min(key.length(), random.nextInt(1, 4)));
        table.removePrefix(TestRows.toBytes(prefix));
        expected.keySet().removeIf(candidate -> candidate.startsWith(prefix));
        verifyRowsFrom("", Integer.MAX_VALUE);
      }
    }
    assertThat(expected).hasSizeGreaterThan(1000);

    table.removePrefix(new byte[0]);
    assertThat(table.getUsedBytes()).isZero();
    assertThat(table.seek(new byte[0]).copyKey()).isNull();
  }

  private void putRow(String key, String value, boolean isAbsent) {
    table.put(TestRows.toBytes(key), value == null ? null : TestRows.toBytes(value), isAbsent);
    Entry old = expected.get(key);
    if (value == null && old != null && old.isInserted()) {
      expected.remove(key);
    } else {
      expected.put(key, new Entry(value, old == null ? isAbsent : old.isInserted()));
    }
  }

  private void verifyRowsFrom(String startKey, int maxCount) {
    assertThat(table.find(TestRows.toBytes(startKey)) != null)
        .isEqualTo(expected.containsKey(startKey));
    OrderedRowTable.Cursor cursor = table.seek(TestRows.toBytes(startKey));
    var rows = expected.tailMap(startKey).entrySet().iterator();
    for (int count = 0; count < maxCount && rows.hasNext(); count++, cursor.advance()) {
      var row = rows.next();
      String value = row.getValue().value();
      assertThat(cursor.copyKey()).isEqualTo(TestRows.toBytes(row.getKey()));
      assertThat(cursor.getValue()).isEqualTo(value == null ? null : TestRows.toBytes(value));
    }
    assertThat(cursor.copyKey() != null).isEqualTo(rows.hasNext());
  }

  private static String createKey(SplittableRandom random) {
    return random.nextInt(20_000) + (random.nextInt(500) == 0 ? "k".repeat(5000) : "");
  }
}
