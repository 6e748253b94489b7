package dev.dockslip.server.cli;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipException;
import dev.dockslip.protocol.message.Response.FailedInvocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Lists paused keys or dead letters once, and repairs those that match the filters. */
abstract class BulkRepairCommand extends FailureSelectionCommand {
  private static final int MAX_CONCURRENT_KEY_COUNT = 128;

  /** The {@code error} of an entry in {@code unrepaired} tells why it was not repaired. */
  record Result(int selectedCount, int repairedCount, List<FailedInvocation> unrepaired) {}

  private final AtomicInteger repairedCount = new AtomicInteger();
  private final Queue<FailedInvocation> unrepaired = new ConcurrentLinkedQueue<>();
  private volatile boolean hasTimedOut;

  abstract CompletableFuture<Void> repairFailure(Admin admin, FailedInvocation failure);

  @Override
  final void applyCommand(Admin admin) {
    Selection selection = selectFailures(admin);
    repairAll(admin, selection.entries());
    Result result =
        new Result(selection.entries().size(), repairedCount.get(), List.copyOf(unrepaired));
    List<String> lines =
        new ArrayList<>(
            List.of(
                "Queued %d of %d entries to run again"
                    .formatted(result.repairedCount(), result.selectedCount())));
    String error =
        selection.hasMore()
            ? "only the first " + ListCommand.MAX_LIMIT + " entries were considered"
            : null;
    if (!unrepaired.isEmpty()) {
      lines.addAll(FailureListCommand.formatFailures(result.unrepaired()));
      error =
          (result.selectedCount() - result.repairedCount())
              + " entries were refused, timed out or not attempted";
    }
    printOutcome(result, lines, error);
  }

  private void repairAll(Admin admin, List<FailedInvocation> failures) {
    Map<List<String>, List<FailedInvocation>> failuresByKey =
        failures.stream()
            .sorted(Comparator.comparingLong(FailedInvocation::invocationId))
            .collect(Collectors.groupingBy(failure -> List.of(failure.keyType(), failure.key())));
    try (ExecutorService threads =
        Executors.newFixedThreadPool(MAX_CONCURRENT_KEY_COUNT, Thread.ofVirtual().factory())) {
      failuresByKey
          .values()
          .forEach(keyFailures -> threads.execute(() -> repairKey(admin, keyFailures)));
    }
  }

  /** Stops at the first refusal, so that no later entry of the key overtakes that one. */
  private void repairKey(Admin admin, List<FailedInvocation> failures) {
    for (FailedInvocation failure : failures) {
      if (hasTimedOut) {
        return;
      }
      try {
        repairFailure(admin, failure).join();
        repairedCount.incrementAndGet();
      } catch (CompletionException exception) {
        Throwable cause = DockslipCommand.unwrapFailure(exception);
        if (cause instanceof DockslipException refusal
            && refusal.getReason() == DockslipException.Reason.TIMEOUT) {
          hasTimedOut = true;
        }
        unrepaired.add(
            new FailedInvocation(
                failure.keyType(),
                failure.key(),
                failure.invocationId(),
                String.valueOf(cause.getMessage())));
        return;
      }
    }
  }
}
