package dev.dockslip.server.cli;

import dev.dockslip.client.Outcome;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Counts the outcomes of a submission. Thread-safe. */
final class SubmitTally {
  private static final int MAX_LISTED_FAILURE_COUNT = 100;

  /**
   * The counts add up to {@code eventCount}.
   *
   * @param duplicateCount the events that an earlier run is known to have submitted, except dead
   *     letters
   * @param acceptedCount durable, but still waiting for a call or for their key at the timeout
   * @param unconfirmedCount not sent, or not answered
   * @param failures the first of the events that became dead letters
   */
  record Result(
      String name,
      int eventCount,
      int duplicateCount,
      int processedCount,
      int acceptedCount,
      int failedCount,
      int unconfirmedCount,
      List<FailedLine> failures) {
    String formatCounts() {
      return "%d events: %d processed, %d accepted, %d failed, %d submitted earlier, %d unconfirmed"
          .formatted(
              eventCount,
              processedCount,
              acceptedCount,
              failedCount,
              duplicateCount,
              unconfirmedCount);
    }
  }

  record FailedLine(int line, @Nullable String error) {}

  private final String name;
  private final int eventCount;
  private final TreeSet<FailedLine> failures =
      new TreeSet<>(Comparator.comparingInt(FailedLine::line));
  private final BitSet earlierFailedEvents = new BitSet();
  private final TreeMap<Long, @Nullable String> earlierErrorsByPosition = new TreeMap<>();
  private int duplicateCount;
  private int processedCount;
  private int acceptedCount;
  private int failedCount;

  SubmitTally(String name, int eventCount) {
    this.name = name;
    this.eventCount = eventCount;
  }

  /** Takes in a dead letter of an earlier run. All of them precede the first duplicate. */
  synchronized void addEarlierFailure(Outcome outcome, long position) {
    earlierFailedEvents.set(EventSpool.getEventNumber(position));
    earlierErrorsByPosition.put(position, outcome.error());
    if (earlierErrorsByPosition.size() > MAX_LISTED_FAILURE_COUNT) {
      earlierErrorsByPosition.pollLastEntry();
    }
  }

  /** Counts an event that an earlier run has submitted, as failed if it is a dead letter. */
  synchronized void addDuplicate(int lineNumber, long position) {
    if (!tryCountEarlierFailure(lineNumber, position)) {
      duplicateCount++;
    }
  }

  private boolean tryCountEarlierFailure(int lineNumber, long position) {
    boolean hasFailed = earlierFailedEvents.get(EventSpool.getEventNumber(position));
    if (hasFailed) {
      addFailure(lineNumber, earlierErrorsByPosition.get(position));
    }
    return hasFailed;
  }

  private void addFailure(int lineNumber, @Nullable String error) {
    failedCount++;
    failures.add(new FailedLine(lineNumber, error));
    if (failures.size() > MAX_LISTED_FAILURE_COUNT) {
      failures.removeLast();
    }
  }

  synchronized void addOutcome(int lineNumber, long position, Outcome outcome) {
    switch (outcome.status()) {
      case PROCESSED -> processedCount++;
      case ACCEPTED -> {
        if (!tryCountEarlierFailure(lineNumber, position)) {
          acceptedCount++;
        }
      }
      case FAILED -> addFailure(lineNumber, outcome.error());
      // The running checksum in the highest position has verified the event.
      case POSITION_USED -> addDuplicate(lineNumber, position);
      case UNKNOWN, NOT_APPLIED, CONFLICT -> {}
    }
  }

  synchronized Result getResult() {
    int unconfirmedCount =
        eventCount - duplicateCount - processedCount - acceptedCount - failedCount;
    return new Result(
        name,
        eventCount,
        duplicateCount,
        processedCount,
        acceptedCount,
        failedCount,
        unconfirmedCount,
        List.copyOf(failures));
  }
}
