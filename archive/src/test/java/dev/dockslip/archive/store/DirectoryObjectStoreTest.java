package dev.dockslip.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @BeforeEach
  void openStore() {
    store = new DirectoryObjectStore(directory);
  }

  @Test
  void absentRootIsAFailureAndNotAnEmptyArchive() {
    Path root = directory.resolve("unmounted");
    ObjectStore absent = new DirectoryObjectStore(root);
    assertThatThrownBy(() -> absent.listDirectories(""))
        .hasMessageContaining(root + " does not exist");
    assertThatThrownBy(() -> absent.putObject("a", new byte[1])).isInstanceOf(IOException.class);
    assertThat(root).doesNotExist();
  }
}
