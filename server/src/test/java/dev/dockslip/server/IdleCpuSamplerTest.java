package dev.dockslip.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.replication.CpuSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleCpuSamplerTest {
  @TempDir Path directory;

  @Test
  void countsOnlyAllowedCpusAndTreatsStolenTimeAsBusy() throws IOException {
    Files.createDirectory(directory.resolve("self"));
    Files.writeString(directory.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
    IdleCpuSampler sampler = new IdleCpuSampler(directory);
    writeStatistics("5 0 5 900 0 0 0 0 0 0", "0 0 0 0 0 0 0 0 0 0");
    var _ = sampler.takeSample();

    writeStatistics("35 0 15 915 5 0 0 40 30 0", "0 0 0 100 0 0 0 0 0 0");

    assertThat(sampler.takeSample()).hasValue(new CpuSample(20, 40));
  }

  @Test
  void reportsNothingOnOtherSystems() {
    assertThat(new IdleCpuSampler(directory).takeSample()).isEmpty();
  }

  private void writeStatistics(String allowedColumns, String otherColumns) throws IOException {
    Files.writeString(
        directory.resolve("stat"),
        "cpu  %2$s\ncpu0 %1$s\ncpu1 %2$s\ncpu2 %1$s\ncpu3 %1$s\nintr 1 2 3\n"
            .formatted(allowedColumns, otherColumns));
  }
}
