package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One process's open log, with executors that run a task only when the test says so. */
final class LogProcess implements LogStore.Listener {
  record CheckpointRequest(int partition, long index) {}

  final Deque<Runnable> eventLoopTasks = new ArrayDeque<>();
  final Deque<Runnable> syncTasks = new ArrayDeque<>();
  final List<Runnable> backgroundTasks = new ArrayList<>();
  final List<CheckpointRequest> checkpointRequests = new ArrayList<>();
  final WriteAheadLog store;
  long reportedPosition;
  Throwable failure;

  LogProcess(SimulatedDisk disk, WriteAheadLog.Settings settings) throws IOException {
    store =
        WriteAheadLog.open(
            disk.open(), settings, eventLoopTasks::add, syncTasks::add, backgroundTasks::add);
    reportedPosition = store.getDurablePosition();
    store.setListener(this);
  }

  @Override
  public void onDurable(long position) {
    assertThat(failure).isNull();
    assertThat(position).isGreaterThan(reportedPosition).isEqualTo(store.getDurablePosition());
    reportedPosition = position;
  }

  @Override
  public void onCheckpointNeeded(int partition, long index) {
    checkpointRequests.add(new CheckpointRequest(partition, index));
  }

  @Override
  public void onFailure(Throwable cause) {
    assertThat(failure).isNull();
    assertThat(cause).isInstanceOf(IOException.class);
    failure = cause;
  }

  /** Runs the next task of a random executor, if it has one. Background tasks run in any order. */
  void runRandomTask(RandomGenerator random) {
    Runnable task =
        switch (random.nextInt(3)) {
          case 0 -> eventLoopTasks.poll();
          case 1 -> syncTasks.poll();
          default ->
              backgroundTasks.isEmpty()
                  ? null
                  : backgroundTasks.remove(random.nextInt(backgroundTasks.size()));
        };
    if (task != null) {
      task.run();
    }
  }

  /** Flushes and runs all tasks. Fails if the log keeps itself busy. */
  void flushUntilIdle() {
    store.flush();
    RandomGenerator random = new SplittableRandom(0);
    int stepCount = 0;
    while (!eventLoopTasks.isEmpty() || !syncTasks.isEmpty() || !backgroundTasks.isEmpty()) {
      if (++stepCount > 100_000) {
        throw new AssertionError("the log still has tasks after " + stepCount + " steps");
      }
      runRandomTask(random);
    }
  }

  /** Returns all retained entries of {@code partition}. */
  List<Entry> readEntries(int partition) {
    PartitionLog log = store.getLog(partition);
    List<Entry> entries = new ArrayList<>();
    log.read(log.getBaseIndex() + 1, log.getLastIndex(), Integer.MAX_VALUE, entries::addAll);
    flushUntilIdle();
    return entries;
  }
}
