import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;

/** Compares three ways to overwrite blocks durably. Argument: a file to create and delete. */
public final class SyncBenchmark {
  private static final int FILE_BYTES = 128 << 20;
  private static final ByteBuffer BUFFER = Arena.global().allocate(1 << 20, 4096).asByteBuffer();

  public static void main(String[] arguments) throws IOException {
    Path path = Path.of(arguments[0]);
    OpenOption direct = ExtendedOpenOption.DIRECT;
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE, direct)) {
      while (file.size() < FILE_BYTES) {
        file.write(BUFFER.clear());
      }
      file.force(true);
    }
    for (int repetition = 0; repetition < 5; repetition++) {
      for (int writeBytes : new int[] {4 << 10, 64 << 10, 256 << 10, 1 << 20}) {
        measureWrites("buffered", path, writeBytes, Set.of(WRITE));
        measureWrites("direct", path, writeBytes, Set.of(WRITE, direct));
        measureWrites("direct+dsync", path, writeBytes, Set.of(WRITE, direct, DSYNC));
      }
    }
    Files.delete(path);
  }

  private static void measureWrites(String name, Path path, int writeBytes, Set<OpenOption> options)
      throws IOException {
    long[] latencies = new long[Math.min(1000, FILE_BYTES / writeBytes)];
    try (FileChannel file = FileChannel.open(path, options)) {
      long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < latencies.length; i++) {
        long startNanos = System.nanoTime();
        file.write(BUFFER.clear().limit(writeBytes));
        if (!options.contains(DSYNC)) {
          file.force(false);
        }
        latencies[i] = System.nanoTime() - startNanos;
      }
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
      Arrays.sort(latencies);
      System.out.printf(
          "%d %s cpu_us %d p50_us %d%n",
          writeBytes,
          name,
          cpuNanos / latencies.length / 1000,
          latencies[latencies.length / 2] / 1000);
    }
  }
}
