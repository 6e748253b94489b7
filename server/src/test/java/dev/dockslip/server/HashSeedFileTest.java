package dev.dockslip.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashSeedFileTest {
  private static final int SPARSE_FILE_COUNT = 64;

  @TempDir Path directory;

  @Test
  void linkedStoreWithoutSpaceForARewriteGetsNoNewSeed() throws IOException {
    Path store = Files.createDirectory(directory.resolve("volume"));
    long fileBytes = Files.getFileStore(store).getTotalSpace() / SPARSE_FILE_COUNT + 1;
    for (int index = 0; index < SPARSE_FILE_COUNT; index++) {
      try (var file = new RandomAccessFile(store.resolve(index + ".rows").toFile(), "rw")) {
        file.setLength(fileBytes);
      }
    }
    Path link = Files.createSymbolicLink(directory.resolve("state"), store);

    HashSeedFile.readOrCreateSeed(directory.resolve("hash-seed"), link, new UUID(1, 2));

    assertThat(directory.resolve("hash-seed")).doesNotExist();
  }
}
