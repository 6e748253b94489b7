package dev.dockslip.engine;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives all clients of a node the same times for their writes. The interval grows with the busy
 * connections, which bounds the packets per core. The requests of an interval arrive together, so
 * they also share the partitions' rounds and a commit. See journal/write-schedule.md.
 */
final class WriteScheduler {
  /** Makes a core spend 200 µs on the two packets of an exchange at most this often. */
  static final long NANOS_PER_CONNECTION_AND_CORE = TimeUnit.MILLISECONDS.toNanos(3);

  /** One application's producers and consumers wait on no node, however small. */
  static final int FREE_CONNECTION_COUNT = 2;

  /** Below TCP's delay of an acknowledgement, 40 ms, so that none needs a packet of its own. */
  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A shorter interval saves nothing, because clients pace their batches that much anyway. */
  static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The connections' timeouts are rounded up to these, so that they share wake-ups. */
  static final int TICKS_PER_INTERVAL = 8;

  private final EventLoop loop;
  private final int coreCount;
  private final Map<Long, List<Runnable>> tasksByTickNanos = new HashMap<>();
  private long intervalNanos;

  /** The time of a write. It advances by whole intervals, so a new interval shifts no write. */
  private long writeNanos;

  private long sampleStartNanos;

  /** The sum over all connections of the time for which they were busy in this sample. */
  private long busyNanos;

  WriteScheduler(EventLoop loop, int coreCount) {
    this.loop = loop;
    this.coreCount = coreCount;
    sampleStartNanos = loop.getNanoTime();
    writeNanos = sampleStartNanos;
  }

  long getNanoTime() {
    return loop.getNanoTime();
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /** Counts a request whose connection had its previous one {@code gapNanos} earlier. */
  void countRequest(long gapNanos, long nowNanos) {
    busyNanos += Math.min(gapNanos, MAX_INTERVAL_NANOS);
    long sampleNanos = nowNanos - sampleStartNanos;
    if (sampleNanos >= SAMPLE_NANOS) {
      double surplusCount = (double) busyNanos / sampleNanos - FREE_CONNECTION_COUNT;
      long neededNanos = (long) (surplusCount * NANOS_PER_CONNECTION_AND_CORE / coreCount);
      if (intervalNanos > 0) {
        writeNanos = nowNanos - Math.floorMod(nowNanos - writeNanos, intervalNanos);
      }
      intervalNanos =
          neededNanos < MIN_INTERVAL_NANOS ? 0 : Math.min(neededNanos, MAX_INTERVAL_NANOS);
      sampleStartNanos = nowNanos;
      busyNanos = 0;
    }
  }

  /**
   * Returns the schedule on the clock of a client that has sent a request at {@code clientNanos}.
   */
  Response.WriteSchedule getSchedule(long clientNanos) {
    return new Response.WriteSchedule(intervalNanos, clientNanos + writeNanos - loop.getNanoTime());
  }

  /** Runs {@code task} at the first tick from {@code deadlineNanos} on. */
  void scheduleTask(long deadlineNanos, Runnable task) {
    long tickNanos = Math.max(intervalNanos, MIN_INTERVAL_NANOS) / TICKS_PER_INTERVAL;
    long runNanos = deadlineNanos + Math.floorMod(writeNanos - deadlineNanos, tickNanos);
    List<Runnable> tasks = tasksByTickNanos.get(runNanos);
    if (tasks == null) {
      List<Runnable> newTasks = new ArrayList<>();
      tasks = newTasks;
      tasksByTickNanos.put(runNanos, newTasks);
      loop.schedule(
          Math.max(0, runNanos - loop.getNanoTime()),
          () -> {
            tasksByTickNanos.remove(runNanos);
            newTasks.forEach(Runnable::run);
          });
    }
    tasks.add(task);
  }
}
