package dev.dockslip.engine.partition;

import dev.dockslip.engine.leader.Caller;
import dev.dockslip.engine.leader.LogScan;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partition's {@link LogScan}s. The event loop only asks the log for entries, and a
 * background thread decodes them, so that neither the loop nor the partition waits for a scan.
 */
final class LogScanner {
  private static final int MAX_SCAN_COUNT = 8;
  private static final long RETRY_AFTER_MILLIS = 10;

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
      readEntry(caller, scan);
    }
  }

  private void readEntry(Caller caller, LogScan scan) {
    replica.readCommitted(
        scan.getNextIndex(),
        /* maxBytes= */ 1,
        entries ->
            environment
                .backgroundExecutor()
                .execute(
                    () -> visitEntry(caller, scan, entries.isEmpty() ? null : entries.getFirst())));
  }

  private void visitEntry(Caller caller, LogScan scan, @Nullable Entry entry) {
    Response response = scan.visitEntry(entry);
    if (response == null) {
      environment.eventLoop().execute(() -> readEntry(caller, scan));
    } else {
      byte[] frame = caller.encodeResponse(response);
      environment
          .eventLoop()
          .execute(
              () -> {
                scanCount--;
                caller.session().sendFrame(frame);
              });
    }
  }
}
