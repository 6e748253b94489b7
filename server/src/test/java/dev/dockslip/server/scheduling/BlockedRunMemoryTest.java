package dev.dockslip.server.scheduling;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockedRunMemoryTest {
  /** Runs in a JVM of its own, which exits at its first {@link OutOfMemoryError}. */
  static final class BlockedRuns {
    private static final CountDownLatch RELEASE = new CountDownLatch(1);

    private BlockedRuns() {}

    public static void main(String[] arguments) throws InterruptedException {
      var scheduler =
          new ThreadedWorkerScheduler(1, Duration.ofHours(1), Throwable::printStackTrace);
      FakePartition partition = new FakePartition(scheduler);
      List<FakeRun> runs =
          IntStream.range(0, 300)
              .mapToObj(index -> partition.submit("type", "key-" + index, BlockedRuns::holdMemory))
              .toList();
      partition.submit("other-type", "key", () -> {}).completion.join();
      for (long previousCount = -1; previousCount != countStartedRuns(runs); Thread.sleep(500)) {
        previousCount = countStartedRuns(runs);
      }
      RELEASE.countDown();
      runs.forEach(run -> run.completion.join());
      System.out.println(
          "violations: " + runs.stream().filter(run -> run.violation != null).count());
    }

    private static long countStartedRuns(List<FakeRun> runs) {
      return runs.stream().filter(run -> run.isStarted).count();
    }

    private static void holdMemory() throws InterruptedException {
      byte[][] pages = new byte[10][100_000];
      try {
        RELEASE.await();
      } finally {
        Reference.reachabilityFence(pages);
      }
    }
  }

  @Test
  void runsThatTogetherExceedTheHeapTakeTurns(@TempDir Path directory) {
    Path log = directory.resolve("log");
    List<String> command =
        JavaCommand.create(List.of("-Xmx128m"), List.of(), BlockedRuns.class.getName(), List.of());

    try (ChildProcess child = ChildProcess.start(command, Map.of(), log)) {
      waitUntil("the JVM has exited", () -> !child.isAlive());
    }

    assertThat(log).content().contains("violations: 0");
  }
}
