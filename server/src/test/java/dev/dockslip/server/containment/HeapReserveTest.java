package dev.dockslip.server.containment;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.logging.AsyncStandardError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each case fills the heap of its own JVM from one thread, without a {@link ResourceGuard}. */
class HeapReserveTest {
  private static final List<byte[]> ARRAYS = new ArrayList<>();

  @TempDir Path directory;

  static final class RetainUntilExhausted {
    private RetainUntilExhausted() {}

    public static void main(String[] arguments) {
      int arrayBytes = Integer.parseInt(arguments[0]) << 10;
      HeapReserve.restoreIfFreed();
      while (!HeapReserve.isHeapExhausted()) {
        ARRAYS.add(new byte[arrayBytes]);
      }
      ARRAYS.clear();
      System.gc();
      HeapReserve.restoreIfFreed();
      System.out.println("exhausted after the collection: " + HeapReserve.isHeapExhausted());
    }
  }

  static final class RequestOversizedArray {
    private RequestOversizedArray() {}

    public static void main(String[] arguments) {
      HeapReserve.restoreIfFreed();
      for (long bytes = 0; bytes < HeapUsage.MAX_BYTES / 3 * 2; bytes += 1024) {
        ARRAYS.add(new byte[1024]);
      }
      try {
        ARRAYS.add(new byte[1 << 30]);
      } catch (OutOfMemoryError _) {
        System.out.println("exhausted: " + HeapReserve.isHeapExhausted());
      }
    }
  }

  static final class ReportWithFullHeap {
    static Object @Nullable [] head;

    private ReportWithFullHeap() {}

    public static void main(String[] arguments) throws InterruptedException {
      AsyncStandardError.install();
      // Like a node, this JVM has logged before, which has resolved the writer's classes.
      System.err.println("started");
      do {
        Thread.sleep(10);
      } while (!readLog(Path.of(arguments[0])).contains("started"));
      try {
        while (true) {
          head = new Object[] {head};
        }
      } catch (OutOfMemoryError _) {
        AsyncStandardError.reportOutOfMemory();
      }
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  @Test
  void exhaustionIsReportedBeforeTheJvmThrows() {
    assertExhaustionIsReported(/* arrayKibibytes= */ 16);
  }

  /** Regions have 1 MiB, of which these arrays leave a third unused. */
  @Test
  void exhaustionOfAFragmentedHeapIsReportedBeforeTheJvmThrows() {
    assertExhaustionIsReported(/* arrayKibibytes= */ 350);
  }

  @Test
  void oversizedArrayBesideMuchLiveDataIsNoExhaustion() {
    assertThat(runMainClass(RequestOversizedArray.class, "-Xmx256m"))
        .content()
        .contains("exhausted: false");
  }

  private void assertExhaustionIsReported(int arrayKibibytes) {
    assertThat(runMainClass(RetainUntilExhausted.class, "-Xmx256m", "" + arrayKibibytes))
        .content()
        .contains("exhausted after the collection: false");
  }

  @Test
  void fatalErrorIsReportedWithoutFreeHeap() {
    Path log = getLogFile();
    try (ChildProcess child = startMainClass(ReportWithFullHeap.class, "-Xmx16m", log.toString())) {
      waitUntil("the error is logged", () -> readLog(log).contains("stops after a fatal error"));
      child.kill();
    }
  }

  private Path runMainClass(Class<?> mainClass, String heapOption, String... arguments) {
    try (ChildProcess child = startMainClass(mainClass, heapOption, arguments)) {
      waitUntil("the JVM has exited", () -> !child.isAlive());
    }
    return getLogFile();
  }

  private ChildProcess startMainClass(Class<?> mainClass, String heapOption, String... arguments) {
    List<String> options = List.of(heapOption, "-XX:-ExitOnOutOfMemoryError");
    List<String> command =
        JavaCommand.create(options, List.of(), mainClass.getName(), List.of(arguments));
    return ChildProcess.start(command, Map.of(), getLogFile());
  }

  private Path getLogFile() {
    return directory.resolve("log");
  }

  private static String readLog(Path log) {
    try {
      return Files.readString(log);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
