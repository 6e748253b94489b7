package dev.dockslip.server.scheduling;

import static dev.dockslip.server.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.containment.ApplicationHooks;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Suspects run one after another, so each starts on the heap that its predecessor has left. */
class SuspectRunTest {
  /** Runs in a JVM of its own, whose heap it fills. */
  static final class TwoSuspects {
    static volatile Object garbage;

    private TwoSuspects() {}

    public static void main(String[] arguments) throws InterruptedException {
      var scheduler =
          new ThreadedWorkerScheduler(1, Duration.ofMinutes(1), Throwable::printStackTrace);
      FakePartition partition = new FakePartition(scheduler);
      FakeRun guilty = new FakeRun("type", "guilty", TwoSuspects::exhaustHeap, true);
      FakeRun innocent = new FakeRun("type", "innocent", TwoSuspects::createGarbage, true);
      partition.submitRun(guilty);
      partition.submitRun(innocent).completion.join();
      System.out.println("violation of the second run: " + innocent.violation);
      var _ = scheduler.stop(Duration.ofMinutes(1));
    }

    /** Retains arrays until the JVM clears soft references, its last step before an error. */
    private static void exhaustHeap() {
      // The guard's thread may not have allocated its reserve yet, so this array prevents the
      // error.
      SoftReference<byte[]> probe = new SoftReference<>(new byte[8 << 20]);
      List<byte[]> arrays = new ArrayList<>();
      while (probe.get() != null) {
        arrays.add(new byte[64 << 10]);
      }
      garbage = arrays.size();
    }

    private static void createGarbage() {
      try {
        for (int count = 0; count < 100_000; count++) {
          garbage = new byte[1024];
          ApplicationHooks.pollStopRequestsAndHeap();
        }
      } catch (Throwable _) {
        // The run's violation shows the stop.
      }
    }
  }

  @Test
  void garbageOfThePreviousSuspectIsNotHeldAgainstTheNext(@TempDir Path directory) {
    Path log = directory.resolve("log");
    List<String> command =
        JavaCommand.create(List.of("-Xmx128m"), List.of(), TwoSuspects.class.getName(), List.of());

    try (ChildProcess child = ChildProcess.start(command, Map.of(), log)) {
      waitUntil("the JVM has exited", () -> !child.isAlive());
    }

    assertThat(log).content(UTF_8).contains("violation of the second run: null");
  }
}
