package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.Limits;
import dev.dockslip.storage.state.PointKeyPage;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowVisitor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One pass over the rows that a split can move, as they are stored: first the ordered rows, and
 * then the point rows. It visits each row that exists throughout the pass.
 */
final class RowPager {
  /** A call's timeout precedes the call, from which its owner is derived. */
  private static final List<Table> TABLES =
      Stream.of(Table.values())
          .filter(table -> table.getOwner() != Table.Owner.PARTITION)
          .sorted(Comparator.comparing(table -> table != Table.CALL_TIMEOUT))
          .toList();

  private final RowCache rows;
  private final int pageRowCount;
  private final Queue<byte[]> pointKeys = new ArrayDeque<>();
  private int tableIndex;
  private byte[] startKey = TABLES.getFirst().getPrefix();
  private long pointPosition;
  private boolean hasListedPointKeys;

  RowPager(RowCache rows, int pageRowCount) {
    this.rows = rows;
    this.pageRowCount = pageRowCount;
  }

  boolean isDone() {
    return hasListedPointKeys && pointKeys.isEmpty();
  }

  /**
   * Visits up to a page of rows, by count and by size, and stops after one for which {@code
   * visitor} returns false. The visitor must not write rows.
   *
   * @param pointRowFilter selects the point rows that are read and visited, by their keys
   */
  void visitPage(Predicate<byte[]> pointRowFilter, RowVisitor visitor) {
    long[] pageBytes = {0};
    RowVisitor boundedVisitor =
        (key, value) -> {
          pageBytes[0] += key.length + value.length;
          return visitor.visitRow(key, value) && pageBytes[0] < Limits.MAX_PAYLOAD_BYTES;
        };
    if (tableIndex < TABLES.size()) {
      visitOrderedRows(boundedVisitor);
      return;
    }
    if (pointKeys.isEmpty()) {
      PointKeyPage page = rows.listPointKeys(pointPosition, pageRowCount);
      page.keys().stream().filter(pointRowFilter).forEach(pointKeys::add);
      pointPosition = page.nextPosition();
      hasListedPointKeys = pointPosition == 0;
    }
    for (byte[] key; (key = pointKeys.poll()) != null; ) {
      byte[] value = rows.get(key);
      if (value != null && !boundedVisitor.visitRow(key, value)) {
        return;
      }
    }
  }

  private void visitOrderedRows(RowVisitor visitor) {
    int[] visitedCount = {0};
    boolean[] isPageFull = {false};
    while (!isPageFull[0] && tableIndex < TABLES.size()) {
      rows.scan(
          TABLES.get(tableIndex).getPrefix(),
          startKey,
          (key, value) -> {
            startKey = Arrays.copyOf(key, key.length + 1);
            isPageFull[0] = !visitor.visitRow(key, value) || ++visitedCount[0] == pageRowCount;
            return !isPageFull[0];
          });
      if (!isPageFull[0] && ++tableIndex < TABLES.size()) {
        startKey = TABLES.get(tableIndex).getPrefix();
      }
    }
  }
}
