package dev.dockslip.verification.chaos.fault;

import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.server.cluster.LocalNode;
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
    return (long) MetricsProbe.readValue(node, "jvm_buffer_memory_used_bytes\\{.*id=\"direct\".*}");
  }

  private static OptionalLong findNumber(Pattern pattern, String text) {
    return pattern
        .matcher(text)
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .findFirst();
  }
}
