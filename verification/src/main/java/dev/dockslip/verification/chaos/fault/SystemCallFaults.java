package dev.dockslip.verification.chaos.fault;

import static java.util.Objects.requireNonNull;

import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Skews a node's clock and breaks its disk, through {@code system_call_faults.c}. That library is
 * preloaded into the node, and maps a control file that this class writes. Needs Linux and cc.
 */
public final class SystemCallFaults {
  private static final String SOURCE_NAME = "system_call_faults.c";
  private static final int CLOCK_OFFSET_POSITION = 0;
  private static final int DISK_MODE_POSITION = 8;
  private static final int CONTROL_BYTES = 16;

  /** The values of {@code enum disk_mode} in the library. */
  public enum DiskMode {
    HEALTHY,
    /** No space is free, and writes that would grow a file fail. */
    FULL,
    /** Writes and fsyncs block. */
    STALLED,
    /** Every fsync fails. */
    FSYNC_FAILS,
    /** Every fsync takes 100 ms longer. */
    SLOW
  }

  private final Path library;
  private final Map<Integer, ByteBuffer> controls = new HashMap<>();

  /** Compiles the library into {@code directory}. */
  SystemCallFaults(Path directory, int nodeCount) throws IOException {
    library = directory.resolve("system_call_faults.so");
    Path source = directory.resolve(SOURCE_NAME);
    try (InputStream input =
        requireNonNull(SystemCallFaults.class.getResourceAsStream(SOURCE_NAME))) {
      Files.copy(input, source);
    }
    ShellCommand.runCommand("cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl");
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      try (FileChannel file =
          FileChannel.open(
              getControlFile(nodeId),
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE)) {
        controls.put(
            nodeId,
            file.map(FileChannel.MapMode.READ_WRITE, 0, CONTROL_BYTES)
                .order(ByteOrder.nativeOrder()));
      }
    }
  }

  /** Steps the wall clock of {@code node} to the real time plus {@code offset}. */
  public void setClockOffset(LocalNode node, Duration offset) {
    getControl(node).putLong(CLOCK_OFFSET_POSITION, offset.toSeconds());
  }

  public void setDiskMode(LocalNode node, DiskMode mode) {
    getControl(node).putLong(DISK_MODE_POSITION, mode.ordinal());
  }

  Map<String, String> createEnvironment(LocalNode node) {
    return Map.of(
        "LD_PRELOAD", library.toString(),
        "CHAOS_CONTROL_FILE", getControlFile(node.getId()).toString(),
        "CHAOS_DATA_DIRECTORY", node.getDataDirectory() + "/");
  }

  private ByteBuffer getControl(LocalNode node) {
    return requireNonNull(controls.get(node.getId()));
  }

  private Path getControlFile(int nodeId) {
    return library.resolveSibling("node-" + nodeId + ".faults");
  }
}
