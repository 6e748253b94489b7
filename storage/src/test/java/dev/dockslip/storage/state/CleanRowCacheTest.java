package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CleanRowCacheTest {
  private static final int VALUE_BYTES = 1000;

  private final CleanRowCache cache = new CleanRowCache();

  @Test
  void fullCacheEvictsOnlyItsOldestRows() {
    long maxBytes = 48 << 20;
    int rowsPerTable = 5000;
    for (int tableIndex = 0; tableIndex < 20; tableIndex++) {
      int endIndex = (tableIndex + 1) * rowsPerTable;
      addRows(endIndex - rowsPerTable, endIndex, maxBytes);

      assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(maxBytes);
      assertThat(findMissingRows(Math.max(0, endIndex - 35_000), endIndex)).isEmpty();
    }
    assertThat(findMissingRows(0, 50_000)).hasSize(50_000);
  }

  @Test
  void evictedRowsStayAbsentWhenSlabIndexesWrapAround() {
    int rowCount = 100_000;
    for (int index = 0; index < rowCount; index++) {
      addRows(index, index + 1, /* maxBytes= */ 0);
      assertThat(findMissingRows(index, index + 1)).isEmpty();
    }

    assertThat(findMissingRows(0, rowCount - 10)).hasSize(rowCount - 10);
  }

  private void addRows(int startIndex, int endIndex, long maxBytes) {
    PointRowTable table = new PointRowTable();
    for (int index = startIndex; index < endIndex; index++) {
      byte[] key = toBytes(POINT + index);
      table.put(key, 0, key.length, createValue(index), 0, VALUE_BYTES);
    }
    cache.setMaxBytes(maxBytes);
    cache.addTable(table);
    cache.takeSpareTable();
  }

  /** Also checks the values of the rows that are present. */
  private List<Integer> findMissingRows(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).filter(index -> !hasRow(index)).boxed().toList();
  }

  private boolean hasRow(int index) {
    byte[] key = toBytes(POINT + index);
    PointRowTable table = cache.getMergedTable();
    long row = table.findRow(key, PointRowTable.hashKey(key, 0, key.length));
    if (row == PointRowTable.NOT_FOUND) {
      return false;
    }
    assertThat(table.copyValue(row)).isEqualTo(createValue(index));
    return true;
  }

  private static byte[] createValue(int index) {
    return ByteBuffer.allocate(VALUE_BYTES).putInt(index).array();
  }
}
