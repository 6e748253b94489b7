package dev.dockslip.api.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntConsumer;

/** Finds which element of a list each element of its modified copy stems from, in linear time. */
final class ElementMatching {
  static final int NONE = -1;

  private ElementMatching() {}

  /**
   * Returns, for each of {@code after}, an index of {@code before} or {@link #NONE}. Equal elements
   * match first. The others that follow one match correspond in order, if their counts are equal.
   *
   * @param ambiguityListener gets each index of {@code before} that may be modified or removed
   */
  static <E> int[] findOrigins(List<E> before, List<E> after, IntConsumer ambiguityListener) {
    int[] origins = matchEqualElements(before, after);
    BitSet matched = new BitSet();
    Map<Integer, List<Integer>> unmatchedByAnchor = new HashMap<>();
    int anchor = NONE;
    for (int index = 0; index < origins.length; index++) {
      if (origins[index] == NONE) {
        unmatchedByAnchor.computeIfAbsent(anchor, unused -> new ArrayList<>()).add(index);
      } else {
        anchor = origins[index];
        matched.set(anchor);
      }
    }
    unmatchedByAnchor.forEach(
        (gapAnchor, indexes) -> {
          int start = gapAnchor + 1;
          int end = matched.nextSetBit(start) < 0 ? before.size() : matched.nextSetBit(start);
          for (int origin = start; origin < end; origin++) {
            if (end - start == indexes.size()) {
              origins[indexes.get(origin - start)] = origin;
            } else {
              ambiguityListener.accept(origin);
            }
          }
        });
    return origins;
  }

  /** Among duplicates, an element of a list of unchanged size keeps its index. */
  private static <E> int[] matchEqualElements(List<E> before, List<E> after) {
    int[] origins = new int[after.size()];
    Arrays.fill(origins, NONE);
    Map<E, Queue<Integer>> indexesByElement = new HashMap<>();
    for (int index = 0; index < before.size(); index++) {
      if (before.size() == after.size() && before.get(index).equals(after.get(index))) {
        origins[index] = index;
      } else {
        indexesByElement
            .computeIfAbsent(before.get(index), unused -> new ArrayDeque<>())
            .add(index);
      }
    }
    for (int index = 0; index < origins.length; index++) {
      Queue<Integer> candidates = indexesByElement.get(after.get(index));
      if (origins[index] == NONE && candidates != null && !candidates.isEmpty()) {
        origins[index] = candidates.remove();
      }
    }
    return origins;
  }
}
