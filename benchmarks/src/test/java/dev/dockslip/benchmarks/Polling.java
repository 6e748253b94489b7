package dev.dockslip.benchmarks;

import java.util.concurrent.Callable;

final class Polling {
  private Polling() {}

  /** Polls {@code condition} until it holds or the test's timeout interrupts the thread. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
