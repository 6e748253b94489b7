package dev.dockslip.benchmarks.workload;

/**
 * One of the generators of a run.
 *
 * @param index from 0
 */
public record GeneratorId(int index, int count) {
  /** A generator that runs alone. */
  public static final GeneratorId SINGLE = new GeneratorId(0, 1);

  /** Returns how many numbers below {@code totalCount} are {@link #index} modulo {@link #count}. */
  public int countOwnNumbers(int totalCount) {
    return Math.ceilDiv(totalCount - index, count);
  }
}
