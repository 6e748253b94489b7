package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Receipt;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import dev.dockslip.verification.chaos.history.InterfaceHistory.JournalPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares what went through HTTP and Kafka with the receipts of the Java consumer. */
final class InterfaceCheckers {
  private InterfaceCheckers() {}

  /** Every other subscription received the same emits, once each and in their key's order. */
  static void checkSubscriptions(HistoryIndex index, Reporter reporter) {
    index
        .getHistory()
        .interfaces()
        .subscriptions()
        .forEach((name, receipts) -> checkSubscription(index, name, receipts, reporter));
  }

  /** A journal page lists consecutive committed invocations. Its recency is that of a read. */
  static void checkJournals(HistoryIndex index, Reporter reporter) {
    for (JournalPage page : index.getHistory().interfaces().journalPages()) {
      List<Delivery> deliveries = index.getDeliveries(page.key());
      int lastVersion =
          page.receipts().isEmpty() ? 0 : page.receipts().getFirst().ledger().version();
      int omittedCount = lastVersion - page.receipts().size();
      if (omittedCount < 0
          || lastVersion > deliveries.size()
          || !deliveries.subList(omittedCount, lastVersion).reversed().stream()
              .map(Delivery::receipt)
              .toList()
              .equals(page.receipts())) {
        reporter.report("a journal page differs from the committed invocations", page);
      } else if (page.isComplete() && omittedCount > 0) {
        reporter.report("a journal omits " + omittedCount + " records, and is not truncated", page);
      }
    }
  }

  /** Only a fault keeps a node from finishing an HTTP response that it has begun. */
  static void checkResponses(HistoryIndex index, Reporter reporter) {
    index.getHistory().interfaces().stalledResponses().stream()
        .filter(index.getHistory()::isHealthyDuring)
        .forEach(request -> reporter.report("a response body stalled without a fault", request));
  }

  private static void checkSubscription(
      HistoryIndex index, String name, List<Receipt> receipts, Reporter reporter) {
    Map<Integer, Integer> countsByKey = new HashMap<>();
    for (Receipt receipt : receipts) {
      List<Delivery> deliveries = index.getDeliveries(receipt.key());
      int count = countsByKey.merge(receipt.key(), 1, Integer::sum);
      if (count > deliveries.size() || !deliveries.get(count - 1).receipt().equals(receipt)) {
        reporter.report(name + " received another emit as its key's number " + count, receipt);
      }
    }
    index
        .getDeliveriesByKey()
        .forEach(
            (key, deliveries) -> {
              int count = countsByKey.getOrDefault(key, 0);
              if (count < deliveries.size()) {
                reporter.report(name + " did not receive an emit", deliveries.get(count));
              }
            });
  }
}
