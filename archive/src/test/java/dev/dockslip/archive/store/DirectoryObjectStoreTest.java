package dev.dockslip.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.archive.Archive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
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

  @Test
  void failedStatIsAFailureAndNotAnAbsentObject() throws IOException {
    store.putObject("d/a", new byte[1]);
    // The attributes of a link to itself cannot be read, as after an I/O error.
    Files.createSymbolicLink(directory.resolve("d/b"), Path.of("b"));

    assertThatThrownBy(() -> store.listObjects("d/", "", 10)).hasMessageContaining("d/b");
    assertThatThrownBy(() -> store.listDirectories("d/")).hasMessageContaining("d/b");
  }

  @Test
  void linkToAnAbsentVolumeIsAFailureAndNotAnEmptyDirectory() throws IOException {
    Files.createSymbolicLink(directory.resolve("d"), directory.resolve("unmounted"));

    assertThatThrownBy(() -> store.listObjects("d/e/", "", 10)).isInstanceOf(IOException.class);
  }

  @Test
  void emptyMountPointGetsNoObjectOfATimeline() {
    Archive archive = new Archive(store, UUID.randomUUID());

    assertThatThrownBy(() -> archive.writeActiveVersion(0, 1, "second"))
        .hasMessageContaining("mount the archive's volume");
    assertThatThrownBy(() -> archive.getStream(0, 0, 0).writeChunk(0, 0, 0, new byte[1]))
        .hasMessageContaining("mount the archive's volume");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void fileOfAKilledWriterIsListedForDeletion() throws IOException {
    UUID clusterId = UUID.randomUUID();
    store.putObject(clusterId + "/d/e/a", new byte[1]);
    Path file = Files.createFile(directory.resolve(clusterId + "/d/e/.upload-1"));
    Archive archive = new Archive(store, clusterId);

    archive.deleteObjects(archive.listIncompleteUploads());

    assertThat(file).doesNotExist();
    assertThat(store.getObject(clusterId + "/d/e/a")).hasSize(1);
  }
}
