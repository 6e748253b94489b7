package dev.dockslip.server.containment;

import static dev.dockslip.server.Conditions.TIMEOUT;
import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.containment.FaultyApplication.COUNT;
import static dev.dockslip.server.containment.FaultyApplication.KEYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.containment.FaultyApplication.Action;
import dev.dockslip.server.containment.FaultyApplication.EntryPoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@link FaultyApplication} on three processes with small heaps. */
class ContainmentTest {
  private static final String FATAL_ERROR_FIELDS =
      "\"level\":\"ERROR\",\"logger\":\"" + DockslipServer.class.getName() + "\"";
  private static final String NATIVE_CALL_FRAME = "FaultyApplication.callNativeFunction";

  private static LocalCluster cluster;
  private static DockslipClient client;
  private static Producer producer;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.builder(directory)
            .partitionCount(3)
            .applicationProvider(FaultyApplication.class)
            .setting("log.retention", "8MiB")
            .setting("limits.min-free-disk", "16MiB")
            .jvmOptions(
                List.of(
                    "-Xmx" + System.getProperty("containment.heap", "256m"),
                    "-XX:TieredStopAtLevel=1",
                    "-XX:-CreateCoredumpOnCrash",
                    "-XX:ErrorFile=" + directory.resolve("crash-%p.log")))
            .start();
    client = DockslipClient.connect(cluster.getClientAddresses());
    producer = client.openProducer(ProducerSettings.anonymous());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void restartLostNodes() {
    cluster.start();
    cluster.awaitReady(TIMEOUT);
  }

  @ParameterizedTest
  @CsvSource({
    "HANDLER,  RETAIN_SMALL_OBJECTS,     OutOfMemoryError,      0",
    "HANDLER,  RETAIN_LARGE_ARRAYS,      OutOfMemoryError,      0",
    "HANDLER,  RETAIN_IN_STREAM,         OutOfMemoryError,      0",
    "HANDLER,  RETAIN_AND_CATCH_ERRORS,  OutOfMemoryError,      0",
    "HANDLER,  RETAIN_ON_OWN_THREAD,     OutOfMemoryError,      0",
    "HANDLER,  RETAIN_DIRECT_BUFFERS,    reserved for the node, 0",
    "HANDLER,  RETAIN_DIRECT_BY_REFERENCE, reserved for the node, 0",
    "HANDLER,  RETAIN_ARENA_SEGMENTS,    reserved for the node, 0",
    "HANDLER,  ALLOCATE_MAX_ARRAY,       OutOfMemoryError,      0",
    "HANDLER,  ALLOCATE_ARRAY_IN_JDK,    OutOfMemoryError,      0",
    "HANDLER,  EXIT,                     tried to stop the JVM, 0",
    "HANDLER,  EXIT_AND_CATCH_ERROR,     tried to stop the JVM, 0",
    "HANDLER,  HALT_BY_METHOD_REFERENCE, tried to stop the JVM, 0",
    "HANDLER,  EXIT_BY_REFLECTION,       tried to stop the JVM, 0",
    "HANDLER,  EXIT_BY_METHOD_HANDLE,    tried to stop the JVM, 0",
    "HANDLER,  HALT_BY_BOUND_HANDLE,     tried to stop the JVM, 0",
    "CODEC,    RETAIN_SMALL_OBJECTS,     OutOfMemoryError,      0",
    "CODEC,    EXIT,                     tried to stop the JVM, 0",
    "FUNCTION, RETAIN_SMALL_OBJECTS,     OutOfMemoryError,      0",
    "FUNCTION, ALLOCATE_MAX_ARRAY,       OutOfMemoryError,      0",
    "FUNCTION, EXIT,                     tried to stop the JVM, 0",
    "HANDLER,  RETAIN_IN_JDK_LOOP,       OutOfMemoryError,      1",
    "HANDLER,  CRASH_IN_NATIVE_CODE,     crashed the JVM,       1",
    "FUNCTION, CRASH_IN_NATIVE_CODE,     crashed the JVM,       1",
    "HANDLER,  ABORT_IN_NATIVE_CODE,     crashed the JVM,       1",
    "FUNCTION, ABORT_IN_NATIVE_CODE,     crashed the JVM,       1"
  })
  void inputIsQuarantined(
      EntryPoint entryPoint, Action action, String expectedError, int maxLostNodeCount) {
    assumeTrue(
        action != Action.ABORT_IN_NATIVE_CODE || OS.LINUX.isCurrentOs(),
        "AbortHandler needs glibc");
    String key = entryPoint + "-" + action;
    boolean isCrash =
        action == Action.CRASH_IN_NATIVE_CODE || action == Action.ABORT_IN_NATIVE_CODE;
    int earlierCrashCount = countCrashReports();
    long earlierFrameCount = countLogLines(NATIVE_CALL_FRAME);

    var outcome = submitEvent(key, entryPoint, action);
    waitUntil("the key is paused", () -> isPaused(key));

    assertThat(countLostNodes()).isLessThanOrEqualTo(maxLostNodeCount);
    assertThat(readKey(key).error()).contains(expectedError);
    if (isCrash) {
      waitUntil("the crashed process has exited", () -> countLostNodes() > 0);
      assertThat(countLogLines(NATIVE_CALL_FRAME) - earlierFrameCount).as("stack traces").isOne();
      assertThat(countLogLines("ObservedCallback.reportCrash")).isZero();
    }
    assertThat(awaitCount(submitEvent(key + "-other", EntryPoint.HANDLER, Action.RETURN))).isOne();
    assertThat(awaitResult(client.getStateReader().readValue(KEYS, key, COUNT))).isEmpty();
    assertThat(outcome).isNotDone();
    assertThat(countLostNodes()).isLessThanOrEqualTo(maxLostNodeCount);
    assertThat(countCrashReports() - earlierCrashCount).isEqualTo(isCrash ? 1 : 0);
    if (action == Action.RETAIN_IN_JDK_LOOP) {
      // The fault lasts until the JVM throws its error, to the run or to a thread of the node.
      waitUntil(
          "the run has ended",
          () -> cluster.getNodes().stream().anyMatch(ContainmentTest::hasJdkLoopEnded));
      awaitRecoveryOrExit();
      assertThat(awaitCount(submitEvent(key + "-later", EntryPoint.HANDLER, Action.RETURN)))
          .isOne();
      assertThat(countLostNodes()).isLessThanOrEqualTo(maxLostNodeCount);
      assertThat(isPaused(key)).isTrue();
    }
  }

  @Test
  void unreachableDirectMemoryDoesNotCountTowardsTheLimit() {
    var outcome = submitEvent("direct-garbage", EntryPoint.HANDLER, Action.CREATE_DIRECT_GARBAGE);

    assertThat(awaitCount(outcome)).isOne();
  }

  @Test
  void slowKeysRunOnceAndInOrderBesideKeysThatFillTheHeap() {
    SplittableRandom random = new SplittableRandom(Long.getLong("containment.seed", 1));
    List<Action> slowActions = List.of(Action.BLOCK, Action.SPIN, Action.CREATE_GARBAGE);
    List<Action> fatalActions =
        List.of(Action.RETAIN_SMALL_OBJECTS, Action.RETAIN_LARGE_ARRAYS, Action.EXIT);
    Map<String, List<CompletableFuture<Outcome>>> outcomesByKey = new HashMap<>();
    List<String> faultyKeys = new ArrayList<>();

    for (int index = 0; index < 1000; index++) {
      if (random.nextInt(100) == 0) {
        faultyKeys.add("faulty-" + index);
        var _ =
            submitEvent(faultyKeys.getLast(), EntryPoint.HANDLER, drawAction(random, fatalActions));
      }
      String key = "slow-" + random.nextInt(30);
      Action action = random.nextInt(10) == 0 ? drawAction(random, slowActions) : Action.RETURN;
      outcomesByKey
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(submitEvent(key, EntryPoint.HANDLER, action));
    }

    outcomesByKey.forEach(
        (key, outcomes) -> {
          waitUntil(key + " has ended", () -> outcomes.getLast().isDone() || isPaused(key));
          assertThat(readKey(key).error()).isEmpty();
          assertThat(outcomes.stream().map(ContainmentTest::awaitCount))
              .containsExactlyElementsOf(
                  IntStream.rangeClosed(1, outcomes.size()).boxed().toList());
        });
    faultyKeys.forEach(key -> waitUntil(key + " is paused", () -> isPaused(key)));
    assertThat(countLostNodes()).isZero();
  }

  private static Action drawAction(SplittableRandom random, List<Action> actions) {
    return actions.get(random.nextInt(actions.size()));
  }

  private static CompletableFuture<Outcome> submitEvent(
      String key, EntryPoint entryPoint, Action action) {
    return producer.submit(KEYS, key, FaultyApplication.createEvent(entryPoint, action));
  }

  private static int awaitCount(CompletableFuture<Outcome> outcome) {
    return awaitResult(outcome).decodeReply(COUNT.codec()).orElseThrow();
  }

  private static boolean isPaused(String key) {
    var state = client.getStateReader().readKey(KEYS.name(), key);
    waitUntil("the key is read", () -> state.isDone() || countLostNodes() > 1);
    assertThat(countLostNodes()).as("lost nodes").isLessThan(2);
    return state.join().paused();
  }

  private static Response.KeyState readKey(String key) {
    return awaitResult(client.getStateReader().readKey(KEYS.name(), key));
  }

  /** A node whose own thread has run out of memory stays alive while it flushes its log. */
  private static void awaitRecoveryOrExit() {
    try {
      cluster.awaitReady(TIMEOUT);
    } catch (IllegalStateException exception) {
      if (countLostNodes() == 0) {
        throw exception;
      }
    }
    waitUntil(
        "each node with a fatal error has exited",
        () ->
            cluster.getNodes().stream()
                .noneMatch(node -> node.isAlive() && hasLogged(node, FATAL_ERROR_FIELDS)));
  }

  private static boolean hasJdkLoopEnded(LocalNode node) {
    return !node.isAlive() || hasLogged(node, FaultyApplication.JDK_LOOP_END);
  }

  private static boolean hasLogged(LocalNode node, String text) {
    return readLog(node).contains(text);
  }

  private static long countLogLines(String text) {
    return cluster.getNodes().stream()
        .flatMap(node -> readLog(node).lines())
        .filter(line -> line.contains(text))
        .count();
  }

  private static String readLog(LocalNode node) {
    try {
      return Files.readString(node.getLogFile(), StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static int countCrashReports() {
    return cluster.getDirectory().toFile().list((_, name) -> name.startsWith("crash-")).length;
  }

  private static long countLostNodes() {
    return cluster.getNodes().size()
        - cluster.getNodes().stream().filter(LocalNode::isAlive).count();
  }
}
