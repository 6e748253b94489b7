package dev.dockslip.engine.invocation;

import java.util.random.RandomGenerator;

/** A run's random numbers. Draws by several threads would come in another order in each replay. */
record GuardedRandom(RandomGenerator source, RunGuard guard) implements RandomGenerator {
  @Override
  public int nextInt() {
    guard.checkActive();
    return source.nextInt();
  }

  @Override
  public long nextLong() {
    guard.checkActive();
    return source.nextLong();
  }
}
