package dev.dockslip.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.history.LogScan;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.spi.WorkerScheduler;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogScannerTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> visitedIndexes = new ArrayList<>();
  private final List<FakeWindow> windows = new ArrayList<>();
  private final Semaphore scanPermits = new Semaphore(32);
  private final LogScanner scanner = createScanner();

  @Test
  void prefetchScansShareWindowsAndCloseThem() {
    startPrefetch(100_000, 99_000, 90_000, 50_000, 49_999);
    runTasks();

    assertThat(visitedIndexes).containsExactly(100_000L, 99_000L, 90_000L, 50_000L, 49_999L);
    assertThat(windows).map(window -> window.closeCount).containsExactly(1, 1);
  }

  @Test
  void atMost8PrefetchesRunAtOnce() {
    for (int roundCount = 1; roundCount <= 3; roundCount++) {
      startPrefetch();
      runTasks();
      for (int count = 0; count < 20; count++) {
        startPrefetch(2, 1);
      }
      runTasks();

      assertThat(visitedIndexes).hasSize(roundCount * 8 * 2);
    }
  }

  @Test
  void partitionsShareAndReturnTheNodesPermits() {
    Session session =
        new Session() {
          @Override
          public void sendFrame(byte[] frame) {}

          @Override
          public boolean isOpen() {
            return true;
          }

          @Override
          public boolean isPeer() {
            return false;
          }
        };
    for (int roundCount = 1; roundCount <= 2; roundCount++) {
      for (int partition = 0; partition < 100; partition++) {
        createScanner().startScan(new Caller(session, 1), new FakeScan(1, List.of()));
      }
      runTasks();

      assertThat(visitedIndexes).hasSize(roundCount * 32);
    }
  }

  private LogScanner createScanner() {
    return new LogScanner(
        this::openWindow,
        _ -> CompletableFuture.completedFuture(Optional.empty()),
        new Environment(),
        scanPermits);
  }

  private void startPrefetch(long... indexes) {
    scanner.startPrefetch(
        new FakeScan(
            0,
            LongStream.of(indexes)
                .<LogScan>mapToObj(index -> new FakeScan(index, List.of()))
                .toList()));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private LogWindow openWindow(long firstIndex, long lastIndex) {
    windows.add(new FakeWindow(firstIndex, lastIndex));
    return windows.getLast();
  }

  private static final class FakeWindow implements LogWindow {
    private final long firstIndex;
    private final long lastIndex;
    private int closeCount;

    FakeWindow(long firstIndex, long lastIndex) {
      this.firstIndex = firstIndex;
      this.lastIndex = lastIndex;
    }

    @Override
    public Entry readEntry(long index) {
      assertThat(index).isBetween(firstIndex, lastIndex);
      assertThat(closeCount).isZero();
      return new Entry(index, 1, Entry.Type.COMMAND, new byte[0]);
    }

    @Override
    public void close() {
      closeCount++;
    }
  }

  private final class FakeScan implements LogScan {
    private final long index;
    private final List<LogScan> prefetchScans;

    FakeScan(long index, List<LogScan> prefetchScans) {
      this.index = index;
      this.prefetchScans = prefetchScans;
    }

    @Override
    public List<LogScan> createPrefetchScans() {
      return prefetchScans;
    }

    @Override
    public long getNextIndex() {
      return index;
    }

    @Override
    public Response visitEntry(Entry entry) {
      visitedIndexes.add(entry.index());
      return new Response.Done();
    }
  }

  /** Puts the tasks of all threads into one queue. */
  private final class Environment implements PartitionEnvironment, EventLoop {
    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public EventLoop eventLoop() {
      return this;
    }

    @Override
    public Executor scanExecutor() {
      return this;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getNanoTime() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Executor backgroundExecutor() {
      throw new UnsupportedOperationException();
    }

    @Override
    public WorkerScheduler workerScheduler() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Consumer<Throwable> fatalErrorHandler() {
      throw new UnsupportedOperationException();
    }
  }
}
