package dev.dockslip.server.startup;

import dev.dockslip.testkit.TestRuntime;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Runs a built-in application on a partition in memory. A follower runs none of the leader's code,
 * so its first leadership would otherwise wait for class loading, linking and the interpreter. The
 * user's handlers do not run. See journal/handover.md.
 */
public final class WarmUp {
  /** A pass has about 500 handler runs. The second takes 580 us for each, and the sixth 100 us. */
  private static final int ROUNDS_PER_PASS = 40;

  private static final int MAX_FURTHER_PASS_COUNT = 8;

  /** Starts the first pass when it is first used. */
  private static final class FirstPass {
    static final CompletableFuture<?> COMPLETION = startThread(WarmUp::runPass);
  }

  private WarmUp() {}

  /** Starts the pass that loads and links the code, unless this JVM has done so before. */
  public static CompletableFuture<?> startFirstPass() {
    return FirstPass.COMPLETION;
  }

  /**
   * Starts the passes that get the code compiled. They end early once {@code isNeeded} is false.
   */
  public static void startFurtherPasses(BooleanSupplier isNeeded) {
    var _ =
        startThread(
            () -> {
              for (int count = 0;
                  count < MAX_FURTHER_PASS_COUNT && isNeeded.getAsBoolean();
                  count++) {
                runPass();
              }
            });
  }

  private static CompletableFuture<?> startThread(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform().name("warm-up").daemon()::start);
  }

  private static void runPass() {
    TestRuntime runtime = TestRuntime.start(new WarmUpApplication(), Map.of());
    for (int round = 0; round < ROUNDS_PER_PASS; round++) {
      runtime.submitBatch(
          WarmUpApplication.KEYS, "key-" + round % 8, WarmUpApplication.createEvents(round));
      runtime.advanceTime(WarmUpApplication.TIMER_DELAY);
    }
    runtime.getEmits(WarmUpApplication.TOTALS);
    runtime.getState(WarmUpApplication.KEYS, "key-0", WarmUpApplication.TOTAL);
  }
}
