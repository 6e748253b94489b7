package dev.dockslip.verification.chaos.history;

import dev.dockslip.verification.chaos.application.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the HTTP and Kafka clients observed, besides the inputs, outcomes and reads that they share
 * with the Java clients.
 *
 * @param publishedInputs the inputs that Kafka acknowledged, which its source must deliver
 * @param forbiddenInputs the inputs that must never be applied: they reused an idempotency key or a
 *     position, or their Kafka transaction was aborted
 * @param subscriptions the receipts of each further subscription, in the order of delivery
 * @param stalledResponses the requests whose response began, and did not finish
 */
public record InterfaceHistory(
    List<Integer> publishedInputs,
    List<Integer> forbiddenInputs,
    Map<String, List<Receipt>> subscriptions,
    List<JournalPage> journalPages,
    List<Interval> stalledResponses) {

  /**
   * The first page of a key's journal.
   *
   * @param receipts the emits of its records, newest first
   * @param isComplete whether the page claims that the key has no earlier record
   */
  public record JournalPage(int key, List<Receipt> receipts, boolean isComplete) {}

  static InterfaceHistory createEmpty() {
    return new InterfaceHistory(
        new ArrayList<>(),
        new ArrayList<>(),
        new TreeMap<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }
}
