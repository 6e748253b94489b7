package dev.dockslip.storage.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pages of an {@link OrderedRowTable}, sorted by their lower bounds, in a tree of two levels. A
 * search compares the bounds' first bytes in one array per level, where a {@code TreeMap} missed
 * the CPU cache twice per comparison. See journal/follower-path.md.
 */
final class PageDirectory {
  private static final int MAX_LEAF_SIZE = 128;

  /** No leaf is empty, and the bound of each is that of its first page. */
  private final Node<Node<OrderedRowPage>> root = new Node<>();

  /** Returns the last page whose lower bound is at most {@code key}, or null. */
  @Nullable OrderedRowPage findFloor(byte[] key) {
    int leafIndex = root.findFloorIndex(key);
    if (leafIndex < 0) {
      return null;
    }
    Node<OrderedRowPage> leaf = root.children.get(leafIndex);
    return leaf.children.get(leaf.findFloorIndex(key));
  }

  /** Returns the first page whose lower bound exceeds {@code key}, or null. */
  @Nullable OrderedRowPage findHigher(byte[] key) {
    int leafIndex = root.findFloorIndex(key);
    if (leafIndex >= 0) {
      Node<OrderedRowPage> leaf = root.children.get(leafIndex);
      int index = leaf.findFloorIndex(key) + 1;
      if (index < leaf.children.size()) {
        return leaf.children.get(index);
      }
    }
    return leafIndex + 1 < root.children.size()
        ? root.children.get(leafIndex + 1).children.getFirst()
        : null;
  }

  /** Adds a page whose lower bound no other page has. */
  void add(OrderedRowPage page) {
    if (root.children.isEmpty()) {
      root.add(0, page.lowerBound, new Node<>());
    }
    int leafIndex = Math.max(0, root.findFloorIndex(page.lowerBound));
    Node<OrderedRowPage> leaf = root.children.get(leafIndex);
    leaf.add(leaf.findFloorIndex(page.lowerBound) + 1, page.lowerBound, page);
    root.setBound(leafIndex, leaf.bounds.getFirst());
    if (leaf.children.size() == MAX_LEAF_SIZE) {
      Node<OrderedRowPage> upper = leaf.split();
      root.add(leafIndex + 1, upper.bounds.getFirst(), upper);
    }
  }

  /** Removes a page of this directory. */
  void remove(OrderedRowPage page) {
    int leafIndex = root.findFloorIndex(page.lowerBound);
    Node<OrderedRowPage> leaf = root.children.get(leafIndex);
    leaf.remove(leaf.findFloorIndex(page.lowerBound));
    if (leaf.children.isEmpty()) {
      root.remove(leafIndex);
    } else {
      root.setBound(leafIndex, leaf.bounds.getFirst());
    }
  }

  /** Children in the order of their lower bounds. */
  private static final class Node<T> {
    private static final int PREFIX_WORD_COUNT = 2;

    final List<T> children = new ArrayList<>();
    final List<byte[]> bounds = new ArrayList<>();

    /** What all bounds start with, such as a table, a day and a key type. */
    private byte[] commonStart = {};

    /** The words of each bound that follow {@link #commonStart}, padded with zeros. */
    private long[] prefixes = {};

    /** Returns the index of the last bound that is at most {@code key}, or -1. */
    int findFloorIndex(byte[] key) {
      int start = commonStart.length;
      if (start > 0 && !RowKeys.startsWith(key, commonStart)) {
        return RowKeys.ORDER.compare(key, commonStart) < 0 ? -1 : children.size() - 1;
      }
      long firstWord = readWord(key, start);
      long secondWord = readWord(key, start + Long.BYTES);
      int low = 0;
      for (int end = children.size(); low < end; ) {
        int middle = (low + end) >>> 1;
        int comparison = Long.compareUnsigned(prefixes[middle * PREFIX_WORD_COUNT], firstWord);
        if (comparison == 0) {
          comparison = Long.compareUnsigned(prefixes[middle * PREFIX_WORD_COUNT + 1], secondWord);
        }
        if (comparison == 0) {
          comparison = RowKeys.ORDER.compare(bounds.get(middle), key);
        }
        if (comparison <= 0) {
          low = middle + 1;
        } else {
          end = middle;
        }
      }
      return low - 1;
    }

    void add(int index, byte[] bound, T child) {
      if (prefixes.length == children.size() * PREFIX_WORD_COUNT) {
        prefixes = Arrays.copyOf(prefixes, Math.max(PREFIX_WORD_COUNT, 2 * prefixes.length));
      }
      movePrefixes(index, index + 1);
      children.add(index, child);
      bounds.add(index, bound);
      setBound(index, bound);
    }

    void remove(int index) {
      movePrefixes(index + 1, index);
      children.remove(index);
      bounds.remove(index);
    }

    void setBound(int index, byte[] bound) {
      bounds.set(index, bound);
      if (RowKeys.startsWith(bound, commonStart)) {
        updatePrefix(index);
      } else {
        updateCommonStart();
      }
    }

    private void updateCommonStart() {
      byte[] first = bounds.getFirst();
      int length = Arrays.mismatch(first, bounds.getLast());
      commonStart = length < 0 ? first : Arrays.copyOf(first, length);
      for (int index = 0; index < bounds.size(); index++) {
        updatePrefix(index);
      }
    }

    private void updatePrefix(int index) {
      byte[] bound = bounds.get(index);
      prefixes[index * PREFIX_WORD_COUNT] = readWord(bound, commonStart.length);
      prefixes[index * PREFIX_WORD_COUNT + 1] = readWord(bound, commonStart.length + Long.BYTES);
    }

    /** Moves the upper half of the children to a new node, and returns it. */
    Node<T> split() {
      int size = children.size();
      Node<T> upper = new Node<>();
      for (int index = size / 2; index < size; index++) {
        upper.add(upper.children.size(), bounds.get(index), children.get(index));
      }
      children.subList(size / 2, size).clear();
      bounds.subList(size / 2, size).clear();
      updateCommonStart();
      upper.updateCommonStart();
      return upper;
    }

    /** Moves the prefixes from {@code sourceIndex} to the end. */
    private void movePrefixes(int sourceIndex, int targetIndex) {
      System.arraycopy(
          prefixes,
          sourceIndex * PREFIX_WORD_COUNT,
          prefixes,
          targetIndex * PREFIX_WORD_COUNT,
          (children.size() - sourceIndex) * PREFIX_WORD_COUNT);
    }

    private static long readWord(byte[] key, int offset) {
      if (offset + Long.BYTES <= key.length) {
        return ByteBuffer.wrap(key).getLong(offset);
      }
      long word = 0;
      for (int index = offset; index < offset + Long.BYTES; index++) {
        word = word << Byte.SIZE | (index < key.length ? Byte.toUnsignedLong(key[index]) : 0);
      }
      return word;
    }
  }
}
