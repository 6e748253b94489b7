package dev.dockslip.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Response.DiskUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskUsageSamplerTest {
  @Test
  void sampleCountsTheLogAndTheStateAndNoSpaceBelowTheLimit(@TempDir Path directory)
      throws IOException {
    Files.write(Files.createDirectories(directory.resolve("log")).resolve("a"), new byte[100]);
    Files.write(
        Files.createDirectories(directory.resolve("state/segments")).resolve("b"), new byte[20]);
    Files.write(directory.resolve("unrelated"), new byte[3]);
    DiskUsageSampler sampler = new DiskUsageSampler(directory, Long.MAX_VALUE);
    assertThat(sampler.getDiskUsage()).isEmpty();

    sampler.takeSample();

    assertThat(sampler.getDiskUsage()).contains(new DiskUsage(0, 120));
  }
}
