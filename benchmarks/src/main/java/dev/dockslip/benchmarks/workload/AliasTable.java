package dev.dockslip.benchmarks.workload;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Samples a discrete distribution with one memory access, by Vose's alias method. */
public final class AliasTable {
  private static final long LOW_BITS = 0xFFFF_FFFFL;

  /** Each slot holds its alias in the high 32 bits, and the threshold for using it in the low. */
  private final long[] slots;

  public AliasTable(double[] weights) {
    int count = weights.length;
    double scale = count / Arrays.stream(weights).sum();
    double[] remaining = Arrays.stream(weights).map(weight -> weight * scale).toArray();
    slots = new long[count];
    Deque<Integer> underfull = new ArrayDeque<>();
    Deque<Integer> overfull = new ArrayDeque<>();
    for (int index = 0; index < count; index++) {
      slots[index] = (long) index << 32;
      (remaining[index] < 1 ? underfull : overfull).push(index);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int index = underfull.pop();
      int alias = overfull.pop();
      slots[index] = (long) alias << 32 | (long) (remaining[index] * 0x1p32);
      remaining[alias] = (remaining[alias] - 1) + remaining[index];
      (remaining[alias] < 1 ? underfull : overfull).push(alias);
    }
  }

  int size() {
    return slots.length;
  }

  /** Maps 64 uniformly random bits to an index. */
  public int sampleIndex(long randomBits) {
    int index = (int) (((randomBits >>> 32) * slots.length) >>> 32);
    long slot = slots[index];
    return (randomBits & LOW_BITS) < (slot & LOW_BITS) ? index : (int) (slot >>> 32);
  }
}
