package dev.dockslip.server.containment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Crash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningInputsTest {
  private Path file;
  private RunningInputs inputs;
  private RunningInputs.Slot slot;

  @BeforeEach
  void beginRun(@TempDir Path directory) throws IOException {
    file = directory.resolve("running-inputs");
    inputs = openFile();
    slot = inputs.acquireSlot();
    slot.beginRun(1, 3, /* isTrial= */ true);
  }

  @Test
  void killReportsTheUnfinishedRunsOnce() throws IOException {
    try (RunningInputs.Slot finished = inputs.acquireSlot()) {
      finished.beginRun(5, 7, /* isTrial= */ false);
    }

    assertThat(openFile().getPreviousCrash())
        .contains(new Crash(2, 9, false, List.of(new Crash.Run(1, 0, true))));
    assertThat(openFile().getPreviousCrash()).isEmpty();
  }

  @Test
  void exhaustedHeapReportsARunThatEndsBeforeTheProcess() throws IOException {
    inputs.recordFailure(new CompletionException(new OutOfMemoryError()));
    slot.endRun();

    assertThat(openFile().getPreviousCrash())
        .contains(new Crash(2, 9, true, List.of(new Crash.Run(1, 3, true))));
  }

  @Test
  void failedDiskIsNoEvidence() throws IOException {
    inputs.recordFailure(new IOException("No space left on device"));

    assertThat(openFile().getPreviousCrash()).isEmpty();
  }

  @Test
  void damagedFileIsNoEvidence() throws IOException {
    file = Files.writeString(file.resolveSibling("damaged"), "x".repeat(1000));

    assertThat(openFile().getPreviousCrash()).isEmpty();
  }

  private RunningInputs openFile() throws IOException {
    return RunningInputs.openFile(file, /* nodeId= */ 2, /* nowMillis= */ 9);
  }
}
