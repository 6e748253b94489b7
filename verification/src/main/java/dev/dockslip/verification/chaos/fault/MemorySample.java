package dev.dockslip.verification.chaos.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * The memory of a node's process after a full garbage collection.
 *
 * @param leaderCount the reachable instances of {@link PartitionProcessor}, each of which retains a
 *     term's rows
 */
public record MemorySample(long liveHeapBytes, long directBytes, long leaderCount) {
  private static final Pattern HEAP_BYTES = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");
  private static final Pattern LEADER_COUNT =
      Pattern.compile(
          "(?m)(\\d+) +\\d+ +" + Pattern.quote(PartitionProcessor.class.getName()) + "$");
  private static final Pattern DIRECT_BYTES =
      Pattern.compile("jvm_buffer_memory_used_bytes\\{.*id=\"direct\".*} (\\S+)");

  /** Measures {@code node}, which pauses it for the collection. */
  public static MemorySample measureNode(LocalNode node) {
    String histogram =
        ShellCommand.runCommand(
            Path.of(System.getProperty("java.home"), "bin", "jcmd"),
            node.getPid(),
            "GC.class_histogram");
    return new MemorySample(
        findNumber(HEAP_BYTES, histogram).orElseThrow(),
        readDirectBytes(node),
        findNumber(LEADER_COUNT, histogram).orElse(0));
  }

  /** Returns the direct memory of {@code node}, without a collection. */
  public static long readDirectBytes(LocalNode node) {
    try (InputStream body =
        node.getHttpUrl()
            .resolve("/metrics")
            .toURL()
            .openConnection(Proxy.NO_PROXY)
            .getInputStream()) {
      return findNumber(DIRECT_BYTES, new String(body.readAllBytes(), UTF_8)).orElseThrow();
    } catch (IOException exception) {
      throw new IllegalStateException("cannot read the metrics of node " + node.getId(), exception);
    }
  }

  private static OptionalLong findNumber(Pattern pattern, String text) {
    return pattern
        .matcher(text)
        .results()
        .mapToLong(match -> (long) Double.parseDouble(match.group(1)))
        .findFirst();
  }
}
