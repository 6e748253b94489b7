package dev.dockslip.experiments;

/** The CPU time of all threads, including those of the garbage collector and RocksDB. */
public final class ProcessCpu {
  private ProcessCpu() {}

  public static long readNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
