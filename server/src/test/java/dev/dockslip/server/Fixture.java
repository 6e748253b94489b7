package dev.dockslip.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RocksDbStateStore;
import dev.dockslip.storage.state.SnapshotReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What {@link FixtureWriter} and {@link DataFormatTest} agree on. */
public final class Fixture {
  /** Prefixes the keys whose rows are in the state store. */
  static final String CHECKPOINTED = "checkpointed";

  /** Prefixes the keys whose rows are only in the log. */
  static final String LOGGED = "logged";

  static final String SUBSCRIPTION = "reader";

  /** Maps each key with an open call to that call's id. */
  static final String CALL_IDS_FILE = "call-ids.properties";

  private static final int PARTITION_COUNT = 2;

  /** RocksDB's diagnostics name the writer's directories, and scratch holds its native library. */
  private static final Pattern OMITTED_FILE =
      Pattern.compile(".*/state/(rocksdb/LOG[^/]*|scratch/.*)");

  private Fixture() {}

  static LocalClusterBuilder configureCluster(Path directory) {
    return LocalCluster.builder(directory)
        .partitionCount(PARTITION_COUNT)
        .applicationProvider(FixtureApplication.class)
        .setting("cluster.id", "5d0c7a52-3f0e-4b7d-9a41-6c2e8f1b0d93")
        .setting("log.retention", "8MiB")
        .setting("limits.min-free-disk", "16MiB")
        .jvmOptions(ScriptedCluster.JVM_OPTIONS);
  }

  static ServerConfiguration loadConfiguration(LocalNode node) {
    return ServerConfiguration.load(node.getConfigurationFile());
  }

  /** Checks that the state store of each stopped node has the one set of keys and not the other. */
  static void checkStoredRows(LocalCluster cluster) throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      StringBuilder rows = new StringBuilder();
      try (RocksDbStateStore store = new DataDirectory(loadConfiguration(node)).openStateStore()) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          try (PartitionStore partitionStore = store.openPartition(partition);
              SnapshotReader reader = partitionStore.openSnapshot()) {
            for (byte[] chunk; (chunk = reader.readChunk(1 << 20)) != null; ) {
              rows.append(new String(chunk, ISO_8859_1));
            }
          }
        }
      }
      assertThat(rows)
          .contains(CHECKPOINTED + "-state", "journaled quote", CHECKPOINTED + "-emit 3")
          .doesNotContain(LOGGED);
    }
  }

  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Copies the files below {@code source}, except those that a fixture omits. */
  public static void copyDirectory(Path source, Path target) throws IOException {
    for (Path file : listFiles(source)) {
      if (!OMITTED_FILE.matcher(file.toString()).matches()) {
        Path copy = target.resolve(source.relativize(file).toString());
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
  }
}
