package dev.dockslip.engine.partition;

import dev.dockslip.engine.leader.Caller;
import dev.dockslip.engine.leader.LogScan;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.log.LogWindow;

/**
 * Runs a partition's {@link LogScan}s. The event loop only opens a {@link LogWindow}, and a
 * background thread reads and decodes its entries, so that neither the loop nor the partition waits
 * for a scan, and a scan does not wait for them between entries.
 */
final class LogScanner {
  private static final int MAX_SCAN_COUNT = 8;
  private static final long RETRY_AFTER_MILLIS = 10;

  /** Opening a window copies its index, so windows start small and grow. */
  private static final int MIN_WINDOW_ENTRY_COUNT = 512;

  private static final int MAX_WINDOW_ENTRY_COUNT = 16_384;
  private static final int WINDOW_GROWTH_FACTOR = 8;

  /** Scans run backward, except for a few entries after an estimated index. */
  private static final int LOOKAHEAD_ENTRY_COUNT = 64;

  /** Bounds how long a scan keeps a background thread from a checkpoint. */
  private static final int MAX_TASK_ENTRY_COUNT = 32;

  private final Replica replica;
  private final PartitionEnvironment environment;
  private int scanCount;

  LogScanner(Replica replica, PartitionEnvironment environment) {
    this.replica = replica;
    this.environment = environment;
  }

  /** Runs {@code scan} and sends its answer to {@code caller}. Called on the event loop. */
  void startScan(Caller caller, LogScan scan) {
    if (scanCount == MAX_SCAN_COUNT) {
      caller.respond(
          new Response.Failure(
              ErrorCode.OVERLOADED,
              "the partition is at its limit of " + MAX_SCAN_COUNT + " concurrent journal reads",
              0,
              RETRY_AFTER_MILLIS));
    } else {
      scanCount++;
      new WindowScan(caller, scan, MIN_WINDOW_ENTRY_COUNT).scheduleTask();
    }
  }

  /** The part of a scan that lies in one window. Created on the event loop. */
  private final class WindowScan {
    private final Caller caller;
    private final LogScan scan;
    private final int entryCount;
    private final long firstIndex;
    private final long lastIndex;
    private final LogWindow window;

    WindowScan(Caller caller, LogScan scan, int entryCount) {
      this.caller = caller;
      this.scan = scan;
      this.entryCount = entryCount;
      firstIndex = scan.getNextIndex() - entryCount;
      lastIndex =
          scan.getNextIndex()
              + Math.min(LOOKAHEAD_ENTRY_COUNT, Long.MAX_VALUE - scan.getNextIndex());
      window = replica.openCommittedWindow(firstIndex, lastIndex);
    }

    void scheduleTask() {
      environment.backgroundExecutor().execute(this::visitEntries);
    }

    private void visitEntries() {
      for (int count = 0; count < MAX_TASK_ENTRY_COUNT; count++) {
        long index = scan.getNextIndex();
        if (index < firstIndex || index > lastIndex) {
          int nextEntryCount = Math.min(MAX_WINDOW_ENTRY_COUNT, entryCount * WINDOW_GROWTH_FACTOR);
          closeWindow(() -> new WindowScan(caller, scan, nextEntryCount).scheduleTask());
          return;
        }
        Response response = scan.visitEntry(window.readEntry(index));
        if (response != null) {
          byte[] frame = caller.encodeResponse(response);
          closeWindow(
              () -> {
                scanCount--;
                caller.session().sendFrame(frame);
              });
          return;
        }
      }
      scheduleTask();
    }

    private void closeWindow(Runnable continuation) {
      environment
          .eventLoop()
          .execute(
              () -> {
                window.close();
                continuation.run();
              });
    }
  }
}
