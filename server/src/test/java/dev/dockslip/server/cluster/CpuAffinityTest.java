package dev.dockslip.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CpuAffinityTest {
  private static final long PID = ProcessHandle.current().pid();

  @Test
  void pinsProcessWhoseThreadsExit() {
    String cores = CpuAffinity.readCores(PID);

    CompletableFuture<?> threadChurn =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; index < 300; index++) {
                CompletableFuture.runAsync(
                        () -> LockSupport.parkNanos(1_000_000), Thread.ofPlatform()::start)
                    .join();
              }
            });
    do {
      CpuAffinity.pinProcess(PID, cores);
    } while (!threadChurn.isDone());
    threadChurn.join();

    assertThat(CpuAffinity.readCores(PID)).isEqualTo(cores);
  }

  @Test
  void refusesInvalidCoreList() {
    assertThatThrownBy(() -> CpuAffinity.pinProcess(PID, "first"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("cores 'first'");
  }
}
