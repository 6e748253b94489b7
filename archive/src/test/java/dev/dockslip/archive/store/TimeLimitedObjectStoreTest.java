package dev.dockslip.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeLimitedObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @BeforeEach
  void openStore() {
    store = new TimeLimitedObjectStore(new DirectoryObjectStore(directory), Duration.ofMinutes(5));
  }

  @Test
  void blockedSystemCallIsAFailure() throws IOException, InterruptedException {
    // Opening a named pipe blocks until it has a writer.
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    try (ObjectStore limited =
        new TimeLimitedObjectStore(new DirectoryObjectStore(directory), Duration.ofMillis(50))) {
      assertThatThrownBy(() -> limited.getObject("pipe"))
          .hasMessageContaining("does not respond for pipe");
    }
    Files.newOutputStream(pipe).close();
  }
}
