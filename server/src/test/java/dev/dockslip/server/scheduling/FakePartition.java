package dev.dockslip.server.scheduling;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.engine.spi.WorkerScheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A partition that hands out submitted runs, and checks the scheduler's side of the contract. */
final class FakePartition implements PartitionWorker {
  private static final int BATCH_SIZE = 16;

  volatile Thread readingThread;

  private final Queue<FakeRun> pendingRuns = new ConcurrentLinkedQueue<>();
  private final Runnable wakeAction;
  private FakeRun inlineRun;
  private int batchRunCount;

  FakePartition(WorkerScheduler scheduler) {
    wakeAction = scheduler.register(this);
  }

  /** Creates a partition that no scheduler polls. */
  FakePartition() {
    wakeAction = () -> {};
  }

  FakeRun submit(String keyType, String key, FakeRun.Body body) {
    return submitRun(new FakeRun(keyType, key, body));
  }

  FakeRun submitRun(FakeRun run) {
    pendingRuns.add(run);
    wakeAction.run();
    return run;
  }

  @Override
  public synchronized HandlerRun poll() {
    if (inlineRun != null) {
      throw new IllegalStateException("polled while a run was neither completed nor detached");
    }
    if (++batchRunCount > BATCH_SIZE) {
      batchRunCount = 0;
      wakeAction.run();
      return null;
    }
    inlineRun = pendingRuns.poll();
    return inlineRun;
  }

  @Override
  public synchronized void detach(HandlerRun run) {
    if (run.equals(inlineRun)) {
      inlineRun.wasDetachedBeforeStart = !inlineRun.isStarted;
      inlineRun.wasDetached = true;
      inlineRun = null;
    }
  }

  @Override
  public boolean isReadingState(long threadId) {
    Thread thread = readingThread;
    return thread != null && thread.threadId() == threadId;
  }

  @Override
  public synchronized void complete(HandlerRun run) {
    if (run.equals(inlineRun)) {
      inlineRun = null;
    } else {
      wakeAction.run();
    }
    if (!((FakeRun) run).completion.complete(null)) {
      throw new IllegalStateException("a run was completed twice");
    }
  }
}
