package dev.dockslip.verification.chaos.checker;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Outcome.Status;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.History.Read;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Checks linearizability. Versions order a key's states, so no search is needed. */
final class ReadChecker {
  private ReadChecker() {}

  /** A read returns a committed state, and none older than one that was observed before it. */
  static void checkReads(HistoryIndex index, Reporter reporter) {
    index.getHistory().reads().stream()
        .collect(Collectors.groupingBy(Read::key))
        .forEach((key, reads) -> checkKey(index, key, reads, reporter));
  }

  private static void checkKey(HistoryIndex index, int key, List<Read> reads, Reporter reporter) {
    long[] observationTimesUs = findObservationTimes(index, key, reads);
    for (Read read : reads) {
      int version = read.ledger().version();
      Ledger committed = index.findLedger(key, version);
      if (!read.ledger().equals(committed)) {
        reporter.report("a read returned an uncommitted state", read, committed);
      } else if (observationTimesUs[version + 1] < read.interval().startUs()) {
        reporter.report("a later version was observed at " + observationTimesUs[version + 1], read);
      }
    }
  }

  /** Returns, by version, the first time at which a client knew of that version or a later one. */
  private static long[] findObservationTimes(HistoryIndex index, int key, List<Read> reads) {
    List<Delivery> deliveries = index.getDeliveries(key);
    long[] timesUs = new long[deliveries.size() + 2];
    Arrays.fill(timesUs, Long.MAX_VALUE);
    for (Read read : reads) {
      int version = read.ledger().version();
      if (version <= deliveries.size()) {
        timesUs[version] = Math.min(timesUs[version], read.interval().endUs());
      }
    }
    for (int version = deliveries.size(); version > 0; version--) {
      long commitKnownUs = findCommitKnownTime(index, deliveries.get(version - 1));
      timesUs[version] = Math.min(commitKnownUs, Math.min(timesUs[version], timesUs[version + 1]));
    }
    return timesUs;
  }

  private static long findCommitKnownTime(HistoryIndex index, Delivery delivery) {
    Acknowledgement acknowledgement =
        index.findDurableAcknowledgement(delivery.getInvocation().inputId());
    boolean isAcknowledged =
        delivery.getInvocation().trigger() == Trigger.EVENT
            && acknowledgement != null
            && acknowledgement.status() == Status.PROCESSED;
    return isAcknowledged
        ? Math.min(delivery.timeUs(), requireNonNull(acknowledgement).timeUs())
        : delivery.timeUs();
  }
}
