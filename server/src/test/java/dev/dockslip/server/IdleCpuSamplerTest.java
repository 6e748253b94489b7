package dev.dockslip.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.replication.CpuSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleCpuSamplerTest {
  @TempDir Path directory;

  @Test
  void countsOnlyAllowedCpusAndTreatsStolenTimeAsBusy() throws IOException {
    assertThat(takeSample("30 0 10 15 5 0 0 40 30 0", /* ownTicks= */ 90, /* processLoad= */ 0.3))
        .hasValue(new CpuSample(20, 40));
  }

  @ParameterizedTest
  @CsvSource({
    "100 0 0 0 0 0 0 0 0 0, 0, 80",
    "60 0 0 40 0 0 0 0 0 0, 40, 0",
    "20 80 0 0 0 0 0 0 0 0, 0, 0"
  })
  void otherProcessesStealTimeIfTheyLeaveNoneIdleAndHaveANormalPriority(
      String columns, int expectedIdlePercent, int expectedStolenPercent) throws IOException {
    assertThat(takeSample(columns, /* ownTicks= */ 60, /* processLoad= */ 0.3))
        .hasValue(new CpuSample(expectedIdlePercent, expectedStolenPercent));
  }

  @Test
  void timeBeyondTheCpuLimitIsNotIdle() throws IOException {
    assertThat(takeSample("30 0 0 70 0 0 0 0 0 0", /* ownTicks= */ 90, /* processLoad= */ 0.9))
        .hasValue(new CpuSample(10, 0));
  }

  @Test
  void reportsNothingOnOtherSystems() {
    assertThat(new IdleCpuSampler(directory, () -> 1).takeSample()).isEmpty();
  }

  /** Returns the sample of an interval in which each of three allowed CPUs has {@code columns}. */
  private Optional<CpuSample> takeSample(String columns, int ownTicks, double processLoad)
      throws IOException {
    Files.createDirectory(directory.resolve("self"));
    Files.writeString(directory.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
    IdleCpuSampler sampler = new IdleCpuSampler(directory, () -> processLoad);
    writeStatistics("0 0 0 0 0 0 0 0 0 0", "5 0 5 900 0 0 0 0 0 0", /* ownTicks= */ 0);
    var _ = sampler.takeSample();
    writeStatistics(columns, "5 0 5 1000 0 0 0 0 0 0", ownTicks);
    return sampler.takeSample();
  }

  private void writeStatistics(String allowedColumns, String otherColumns, int ownTicks)
      throws IOException {
    Files.writeString(
        directory.resolve("stat"),
        "cpu  %2$s\ncpu0 %1$s\ncpu1 %2$s\ncpu2 %1$s\ncpu3 %1$s\nintr 1 2 3\n"
            .formatted(allowedColumns, otherColumns));
    Files.writeString(
        directory.resolve("self/stat"),
        "7 (a) b) S 1 7 7 0 -1 0 9 9 9 9 %d 0 5 5 20\n".formatted(ownTicks));
  }
}
