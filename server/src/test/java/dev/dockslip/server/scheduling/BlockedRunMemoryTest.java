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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockedRunMemoryTest {
  /** Runs in a JVM of its own, which exits at its first {@link OutOfMemoryError}. */
  static final class BlockedRuns {
    private static final CountDownLatch RELEASE = new CountDownLatch(1);

    private BlockedRuns() {}

    public static void main(String[] arguments) throws InterruptedException {
      FakePartition partition = createPartition();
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

  /** Its young generation exceeds half of the heap, so garbage fills that without a collection. */
  static final class RunsWithGarbage {
    private static final int RUN_COUNT = 200;
    static volatile Object garbage;

    private RunsWithGarbage() {}

    public static void main(String[] arguments) throws InterruptedException {
      int allocatingRunInterval = Integer.parseInt(arguments[0]);
      FakePartition partition = createPartition();
      CountDownLatch starts = new CountDownLatch(RUN_COUNT);
      for (int index = 0; index < RUN_COUNT; index++) {
        int arrayCount = index % allocatingRunInterval == 0 ? 4096 : 0;
        partition.submit(
            "type",
            "key-" + index,
            () -> {
              for (int count = 0; count < arrayCount; count++) {
                garbage = new byte[1024];
              }
              starts.countDown();
              new CountDownLatch(1).await();
            });
      }
      starts.await();
      // Garbage of other threads must not delay the runs either.
      for (int count = 0; count < 200; count++) {
        garbage = new byte[1000][1024];
        partition.submit("type", "fast-key", () -> {}).completion.join();
      }
      System.out.println("all runs have started");
    }
  }

  @Test
  void runsThatTogetherExceedTheHeapTakeTurns(@TempDir Path directory) {
    assertThat(runProgram(directory, BlockedRuns.class, List.of("-Xmx128m")))
        .content()
        .contains("violations: 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2"})
  void garbageOfBlockedRunsDelaysNoOthers(String allocatingRunInterval, @TempDir Path directory) {
    List<String> options =
        List.of("-Xms128m", "-Xmx128m", "-Xmn96m", "-XX:+ExplicitGCInvokesConcurrent");

    assertThat(runProgram(directory, RunsWithGarbage.class, options, allocatingRunInterval))
        .content()
        .contains("all runs have started");
  }

  private static FakePartition createPartition() {
    return new FakePartition(
        new ThreadedWorkerScheduler(1, Duration.ofHours(1), Throwable::printStackTrace));
  }

  /** Returns the log of the program, once it has exited. */
  private static Path runProgram(
      Path directory, Class<?> program, List<String> options, String... arguments) {
    Path log = directory.resolve("log");
    List<String> command =
        JavaCommand.create(options, List.of(), program.getName(), List.of(arguments));
    try (ChildProcess child = ChildProcess.start(command, Map.of(), log)) {
      waitUntil("the JVM has exited", () -> !child.isAlive());
    }
    return log;
  }
}
