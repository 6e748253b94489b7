package dev.dockslip.engine.history;

import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.message.ErrorCode;
import java.util.function.Supplier;

/**
 * Holds {@link LogScan}s until the commit that makes them linearizable, and reads ahead meanwhile.
 */
public final class LogScanQueue {
  /** Bounds the memory of prefetched records while commits stall. */
  private static final int MAX_PREFETCHED_SCAN_COUNT = 8;

  /** Once the waiting scans hold this many bytes of rows, further ones are refused. */
  private static final long MAX_WAITING_BYTES = 1 << 20;

  private final LeaderContext context;
  private int waitingCount;
  private long waitingBytes;

  public LogScanQueue(LeaderContext context) {
    this.context = context;
  }

  /** Creates a scan from the rows at the end of the open entry, and starts it after its commit. */
  public void addScan(Caller caller, Supplier<LogScan> factory) {
    context
        .journal()
        .beforeSeal(
            () -> {
              try {
                queueScan(caller, factory);
              } catch (RequestException exception) {
                context.respondAfterCommit(caller, exception.toFailure());
              }
            });
  }

  private void queueScan(Caller caller, Supplier<LogScan> factory) {
    if (waitingBytes >= MAX_WAITING_BYTES) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the waiting journal reads of partition %d hold %d bytes; the limit is %d"
              .formatted(context.partition(), waitingBytes, MAX_WAITING_BYTES));
    }
    LogScan scan = factory.get();
    long byteCount = scan.measureBytes();
    waitingBytes += byteCount;
    if (++waitingCount <= MAX_PREFETCHED_SCAN_COUNT) {
      context.host().prefetchLog(scan);
    }
    context
        .journal()
        .afterCommit(
            () -> {
              waitingCount--;
              waitingBytes -= byteCount;
              context.host().scanLog(caller, scan);
            });
  }
}
