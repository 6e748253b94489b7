package dev.dockslip.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * RocksDB writes the options of all partitions to a new numbered file when it adds or drops any.
 */
class ManyPartitionsTest {
  private static final String OPTIONS_PREFIX = "OPTIONS-";
  private static final List<Integer> PARTITIONS = IntStream.range(0, 100).boxed().toList();

  @Test
  void startsWriteFarFewerFilesThanThereArePartitions(@TempDir Path directory) throws IOException {
    for (int count = 0; count < 2; count++) {
      try (StateStore store = RocksDbStateStore.open(directory, StateStoreSettings.DEFAULT, 1)) {
        store.preparePartitions(PARTITIONS);
        PARTITIONS.forEach(partition -> store.openPartition(partition).close());
      }
    }

    expectFewOptionsFiles(directory, PARTITIONS.size() / 2);
  }

  @Test
  @ExpectedFailure(bugs = "OPS4-F3", message = "to be less than")
  void snapshotsDoNotEachRewriteTheOptions(@TempDir Path directory) throws IOException {
    try (StateStore store = RocksDbStateStore.open(directory, StateStoreSettings.DEFAULT, 1)) {
      store.preparePartitions(PARTITIONS);
      for (int partition : PARTITIONS.subList(0, 20)) {
        try (PartitionStore source = store.openPartition(PARTITIONS.getLast());
            SnapshotReader reader = source.openSnapshot();
            SnapshotWriter writer = store.createSnapshotWriter(partition)) {
          for (byte[] chunk; (chunk = reader.readChunk(1024)) != null; ) {
            writer.writeChunk(chunk);
          }
          writer.install(reader.getCheckpoint()).close();
        }
      }
    }

    expectFewOptionsFiles(directory, PARTITIONS.size() / 2);
  }

  private static void expectFewOptionsFiles(Path directory, int maxNumber) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(
              files
                  .map(file -> file.getFileName().toString())
                  .filter(name -> name.startsWith(OPTIONS_PREFIX))
                  .map(name -> Integer.parseInt(name.substring(OPTIONS_PREFIX.length()))))
          .isNotEmpty()
          .allSatisfy(number -> assertThat(number).isLessThan(maxNumber));
    }
  }
}
