package dev.dockslip.benchmarks.workload;

import java.util.function.ToIntFunction;

/**
 * The keys of one of several generators: those of every {@code count}th partition.
 *
 * @param index from 0
 * @param partitionFinder returns the partition of a key
 */
public record Shard(int index, int count, ToIntFunction<String> partitionFinder) {
  /** The shard of a generator that runs alone. */
  public static final Shard ALL_KEYS = new Shard(0, 1, _ -> 0);

  boolean containsKey(int keyIndex) {
    return count == 1 || partitionFinder.applyAsInt(Workload.formatKey(keyIndex)) % count == index;
  }
}
