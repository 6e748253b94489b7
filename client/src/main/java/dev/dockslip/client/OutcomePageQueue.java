package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's large pages of retained outcomes one at a time, in order. Concurrent reads
 * would exhaust the leader's memory for responses, and be refused until they time out. Used on the
 * event loop only.
 */
final class OutcomePageQueue {
  /** {@code requestSupplier} is called when the read starts, and returns null to skip it. */
  record PageRead(
      Supplier<Request.@Nullable ListFailedInputs> requestSupplier,
      Consumer<Response.FailedInputs> onSuccess,
      Consumer<DockslipException> onFailure) {}

  private final Router router;

  /** The first is in flight. */
  private final ArrayDeque<PageRead> reads = new ArrayDeque<>();

  OutcomePageQueue(Router router) {
    this.router = router;
  }

  void addRead(PageRead read) {
    reads.addLast(read);
    if (reads.size() == 1) {
      startFirstRead();
    }
  }

  private void startFirstRead() {
    while (!reads.isEmpty()) {
      Request.ListFailedInputs request = reads.getFirst().requestSupplier().get();
      if (request != null) {
        new PartitionCall<>(
                router, request, Response.FailedInputs.class, this::finishRead, this::failAllReads)
            .start(router.getRequestTimeout());
        return;
      }
      reads.removeFirst();
    }
  }

  private void finishRead(Response.FailedInputs page) {
    try {
      reads.getFirst().onSuccess().accept(page);
    } finally {
      reads.removeFirst();
      startFirstRead();
    }
  }

  /** Otherwise an unavailable partition would delay the last read by one timeout per read. */
  private void failAllReads(DockslipException cause) {
    List<PageRead> failedReads = List.copyOf(reads);
    reads.clear();
    failedReads.forEach(read -> read.onFailure().accept(cause));
  }
}
