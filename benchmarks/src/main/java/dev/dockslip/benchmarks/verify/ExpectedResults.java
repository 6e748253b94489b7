package dev.dockslip.benchmarks.verify;

import dev.dockslip.benchmarks.workload.Workload;
import java.util.BitSet;

/** What the first events of a workload leave behind if each takes effect once, in order. */
public final class ExpectedResults {
  final Workload workload;
  final int[] eventCounts;
  final long[] checksums;

  /** Each key's sum of the hashes of the map entry keys that its events increment. */
  final long[] mapSums;

  /** The sequence numbers of the events that make a call. */
  final BitSet callSequences = new BitSet();

  /** The sequence numbers of the events that set a reminder. */
  final BitSet reminderSequences = new BitSet();

  public ExpectedResults(Workload workload, int eventCount) {
    this.workload = workload;
    eventCounts = new int[workload.getKeyCount()];
    checksums = new long[workload.getKeyCount()];
    mapSums = new long[workload.getKeyCount()];
    for (int sequence = 0; sequence < eventCount; sequence++) {
      int keyIndex = workload.getKeyIndex(sequence);
      String eventId = workload.formatEventId(sequence);
      eventCounts[keyIndex]++;
      checksums[keyIndex] = Workload.updateChecksum(checksums[keyIndex], eventId);
      String palletId = workload.findPalletId(sequence);
      if (palletId != null) {
        mapSums[keyIndex] += Workload.hashText(palletId);
      }
      if (workload.makesCall(sequence, keyIndex, eventId)) {
        callSequences.set(sequence);
      }
      if (workload.setsReminder(sequence, keyIndex)) {
        reminderSequences.set(sequence);
      }
    }
  }

  /** Adds a violation unless the key's totals, as {@code source} shows them, are as expected. */
  void checkTotals(
      String source, int keyIndex, long eventCount, long checksum, Violations violations) {
    if (eventCount != eventCounts[keyIndex] || checksum != checksums[keyIndex]) {
      violations.add(
          "%s of %s: event_count %d and checksum %d, expected %d and %d"
              .formatted(
                  source,
                  Workload.formatKey(keyIndex),
                  eventCount,
                  checksum,
                  eventCounts[keyIndex],
                  checksums[keyIndex]));
    }
  }
}
