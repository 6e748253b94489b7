package dev.dockslip.server.containment;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.testsupport.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each {@link StopScenario} as a guarded callback, in a JVM with a node's options. */
class StopTest {
  @TempDir Path directory;

  static final class Runner {
    private Runner() {}

    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
      var scenario =
          (Function<CompletableFuture<?>, String>)
              ApplicationClassLoader.createForClassPath()
                  .loadClass(StopScenario.class.getName())
                  .getField(arguments[0])
                  .get(null);
      try (GuardedThread thread = GuardedThread.guardCurrentThread(Duration.ofHours(1))) {
        waitUntil("the guard has allocated the reserve", Runner::hasReserve);
        CompletableFuture<?> violation =
            CompletableFuture.runAsync(
                () -> waitUntil("a violation occurs", () -> thread.findCurrentViolation() != null),
                Thread.ofPlatform().daemon()::start);
        thread.beginCallback();
        System.out.println(scenario.apply(violation));
        System.out.println("violation: " + thread.endCallback());
      }
    }

    private static boolean hasReserve() {
      Runtime runtime = Runtime.getRuntime();
      return runtime.totalMemory() - runtime.freeMemory() > HeapReserve.BYTE_COUNT;
    }
  }

  @Test
  void garbageInTheOldGenerationCausesNoStop() {
    // A small young generation makes each list reach the old one.
    assertThat(runScenario(StopScenario.DROP_LISTS, "-Xmn8m"))
        .content()
        .contains("survivors: true", "violation: null");
  }

  @Test
  void garbageOfLongJdkCallsCausesNoStop() {
    assertThat(runScenario(StopScenario.DROP_LISTS_OF_JDK, "-Xmn8m"))
        .content()
        .contains("has elements: true", "violation: null");
  }

  @Test
  void stopDuringJdkCallLetsResourceClose() {
    assertThat(runScenario(StopScenario.CLOSE_AFTER_JDK_CALL, "-Xmn8m"))
        .content()
        .contains("free connections: 1", "it had retained");
  }

  @Test
  void stopStrikesBetweenIterations() {
    assertThat(runScenario(StopScenario.RELEASE_IN_EACH_ITERATION, "-Xmn8m"))
        .content()
        .contains("free connections: 1", "it had retained");
  }

  @Test
  @ExpectedFailure(bugs = "EFFECT-F11", message = "initializer has ended: true.*it had retained")
  void stopStrikesInAClassInitializer() {
    assertThat(runScenario(StopScenario.RETAIN_IN_CLASS_INITIALIZER, "-Xmn8m"))
        .content()
        .contains("the initializer has ended: false");
  }

  @Test
  void exhaustionSparesTaskThatAllocatesNothing() {
    assertThat(runScenario(StopScenario.FILL_HEAP_BESIDE_PERIODIC_TASK, "-Xmn32m"))
        .content()
        .contains("stopped: true, task has ended: false");
  }

  private Path runScenario(StopScenario scenario, String youngGenerationOption) {
    List<String> options = new ArrayList<>(JavaCommand.readNodeOptions());
    options.removeIf(option -> option.contains("NewSize"));
    options.addAll(List.of("-Xmx" + StopScenario.HEAP_BYTES, youngGenerationOption));
    Path log = directory.resolve("log");
    List<String> command =
        JavaCommand.create(options, List.of(), Runner.class.getName(), List.of(scenario.name()));
    try (ChildProcess child = ChildProcess.start(command, Map.of(), log)) {
      waitUntil("the JVM has exited", () -> !child.isAlive());
    }
    return log;
  }
}
