package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import dev.dockslip.storage.disk.FileDisk;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Monitors a real write-ahead log whose fsyncs each take a given number of ticks. */
final class DiskMonitorTest implements LogStore.Listener {
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private WriteAheadLog log;
  private DiskMonitor monitor;
  private int ticksPerSync;
  private boolean hasStalled;

  @BeforeEach
  void openLog(@TempDir Path directory) throws IOException {
    var settings = new WriteAheadLog.Settings(1 << 20, 4 << 20, 0);
    log =
        WriteAheadLog.open(
            delaySyncs(FileDisk.open(directory)), settings, tasks::add, tasks::add, tasks::add);
    log.setListener(this);
    monitor = new DiskMonitor(log);
    log.markIntact();
    flushUntilIdle();
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void acceptsFsyncsBelowOneSecondEach() {
    ticksPerSync = 18;

    appendEntries();

    assertThat(hasStalled).as("hasStalled").isFalse();
  }

  @Test
  void reportsAnFsyncAboveOneSecond() {
    ticksPerSync = 23;

    appendEntries();

    assertThat(hasStalled).as("hasStalled").isTrue();
  }

  @Override
  public void onDurable(long position) {}

  @Override
  public void onCheckpointNeeded(int partition, long index) {}

  @Override
  public void onFailure(Throwable cause) {
    throw new AssertionError(cause);
  }

  private void appendEntries() {
    for (int index = 1; index <= 3; index++) {
      log.getLog(0).append(new Entry(index, 1, Entry.Type.COMMAND, new byte[20]));
      flushUntilIdle();
    }
    assertThat(log.getDurablePosition()).isEqualTo(log.getWrittenPosition());
  }

  private void flushUntilIdle() {
    log.flush();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private Disk delaySyncs(Disk disk) {
    return createProxy(
        Disk.class,
        (_, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          return result instanceof DiskFile file ? delaySyncs(file) : result;
        });
  }

  private DiskFile delaySyncs(DiskFile file) {
    return createProxy(
        DiskFile.class,
        (_, method, arguments) -> {
          for (int tick = 0; method.getName().equals("sync") && tick < ticksPerSync; tick++) {
            monitor.tick();
            hasStalled |= monitor.isStalled();
          }
          return method.invoke(file, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
