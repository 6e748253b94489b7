package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Rows and tombstones in key order, as a tree of {@link OrderedRowPage}s. With an object for each
 * row, the garbage collector paused for 100 ms and more to copy a burst of new rows. See
 * journal/ordered-rows.md.
 */
final class OrderedRowTable {
  private static final byte[] LEAST_KEY = {};

  /** No page is empty. */
  private final PageDirectory pages = new PageDirectory();

  private long usedBytes;
  private long tombstoneCount;

  /** Returns the number of tombstones written, including those that were replaced since. */
  long getTombstoneCount() {
    return tombstoneCount;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns a cursor at the row or tombstone of {@code key}, or null if there is neither. */
  @Nullable Cursor find(byte[] key) {
    OrderedRowPage page = pages.findFloor(key);
    int index = page == null ? -1 : page.findIndex(key);
    return index < 0 ? null : new Cursor(page, index);
  }

  /** Returns a cursor at the first row or tombstone whose key is at least {@code key}. */
  Cursor seek(byte[] key) {
    OrderedRowPage page = pages.findFloor(key);
    return page == null
        ? new Cursor(pages.findHigher(key), 0)
        : new Cursor(page, findCeilingIndex(page, key));
  }

  /**
   * Sets a row, or deletes it if {@code value} is null.
   *
   * @param isAbsent promises that no layer has the row now, so that deleting it later needs no
   *     tombstone
   */
  void put(byte[] key, byte @Nullable [] value, boolean isAbsent) {
    OrderedRowPage page = findPageWithRoom(key);
    int index = page.findIndex(key);
    if (index >= 0 && value == null && page.isInserted(index)) {
      removeRows(page, index, index + 1);
      return;
    }
    tombstoneCount += value == null ? 1 : 0;
    usedBytes -= page.getUsedBytes();
    if (index >= 0) {
      page.setValue(index, value);
    } else {
      page.addRow(~index, key, value, isAbsent);
    }
    usedBytes += page.getUsedBytes();
  }

  /** Removes the rows and tombstones whose key starts with {@code prefix}. */
  void removePrefix(byte[] prefix) {
    byte[] endKey = RowKeys.getPrefixEnd(prefix);
    boolean mayContinue = true;
    for (Cursor cursor = seek(prefix); mayContinue && cursor.page != null; cursor = seek(prefix)) {
      OrderedRowPage page = cursor.page;
      int endIndex = endKey == null ? page.getRowCount() : findCeilingIndex(page, endKey);
      mayContinue = endIndex == page.getRowCount();
      removeRows(page, cursor.index, endIndex);
    }
  }

  private OrderedRowPage findPageWithRoom(byte[] key) {
    OrderedRowPage page = pages.findFloor(key);
    if (page == null) {
      return addPage(new OrderedRowPage(LEAST_KEY));
    }
    if (!page.isFull()) {
      return page;
    }
    usedBytes -= page.getUsedBytes();
    OrderedRowPage upper = addPage(page.split());
    usedBytes += page.getUsedBytes();
    return RowKeys.ORDER.compare(key, upper.lowerBound) >= 0 ? upper : page;
  }

  private OrderedRowPage addPage(OrderedRowPage page) {
    pages.add(page);
    usedBytes += page.getUsedBytes();
    return page;
  }

  private void removeRows(OrderedRowPage page, int startIndex, int endIndex) {
    usedBytes -= page.getUsedBytes();
    if (endIndex - startIndex == page.getRowCount()) {
      pages.remove(page);
    } else {
      page.removeRows(startIndex, endIndex);
      usedBytes += page.getUsedBytes();
    }
  }

  private static int findCeilingIndex(OrderedRowPage page, byte[] key) {
    int index = page.findIndex(key);
    return index >= 0 ? index : ~index;
  }

  /** A position in the table, which is valid until the table changes. */
  final class Cursor {
    private @Nullable OrderedRowPage page;
    private int index;

    private Cursor(@Nullable OrderedRowPage page, int index) {
      this.page = page;
      this.index = index;
      skipPageEnd();
    }

    /** Returns the key, or null past the last row. */
    byte @Nullable [] copyKey() {
      return page == null ? null : page.copyKey(index);
    }

    /** Returns the value, or null for a tombstone. */
    byte @Nullable [] getValue() {
      return requireNonNull(page).getValue(index);
    }

    void advance() {
      index++;
      skipPageEnd();
    }

    private void skipPageEnd() {
      if (page != null && index == page.getRowCount()) {
        page = pages.findHigher(page.lowerBound);
        index = 0;
      }
    }
  }
}
