package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.BufferedKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The unaccepted inputs of a client that no producer holds: single events, and those that have yet
 * to be submitted. They are indexed by partition only if a query finds them. Thread-safe.
 */
final class StagedInputIndex {
  private record Entry(StagedInputs inputs, int index, long keyHash) {
    boolean isReleased() {
      return !inputs.isPending(index);
    }
  }

  // Each is in the order of submit times, and the indexed ones are the earlier.
  private final Set<StagedInputs> indexedInputs = new LinkedHashSet<>();
  private final Set<StagedInputs> unindexedInputs = new LinkedHashSet<>();

  /** Oldest first. */
  private final Set<InputArrival> arrivals = new LinkedHashSet<>();

  /** Oldest first. Released entries are removed when a query or a later entry meets them. */
  private final Map<Integer, ArrayDeque<Entry>> entriesByPartition = new HashMap<>();

  /** No input has a later submit time. */
  private long lastSubmitNanos = Long.MIN_VALUE;

  /** Assigns the submit time under the lock, so an input that a report misses has a later one. */
  synchronized StagedInputs addInputs(
      Router router, List<Submission> submissions, LongSupplier stallNanos) {
    StagedInputs inputs =
        new StagedInputs(router, submissions, stallNanos, router.getLoop().getNanoTime());
    if (!submissions.isEmpty()) {
      insertInputs(inputs);
    }
    return inputs;
  }

  synchronized InputArrival addArrival(Router router) {
    var arrival = new InputArrival(router);
    arrivals.add(arrival);
    return arrival;
  }

  /** Adds {@code inputs}, which have the submit time of {@code arrival}, and returns them. */
  synchronized StagedInputs replaceArrival(InputArrival arrival, StagedInputs inputs) {
    arrivals.remove(arrival);
    if (inputs.isPending(0)) {
      insertInputs(inputs);
    }
    return inputs;
  }

  private void insertInputs(StagedInputs inputs) {
    if (inputs.getSubmitNanos() >= lastSubmitNanos) {
      lastSubmitNanos = inputs.getSubmitNanos();
      unindexedInputs.add(inputs);
      return;
    }
    clearIndex();
    List<StagedInputs> sorted = new ArrayList<>(unindexedInputs);
    sorted.add(inputs);
    sorted.sort(Comparator.comparingLong(StagedInputs::getSubmitNanos));
    unindexedInputs.clear();
    unindexedInputs.addAll(sorted);
  }

  synchronized boolean removeArrival(InputArrival arrival) {
    return arrivals.remove(arrival);
  }

  /** Returns the submit time of the oldest events whose keys are unknown, or null. */
  synchronized @Nullable Long findArrivalNanos() {
    return arrivals.isEmpty() ? null : arrivals.iterator().next().getSubmitNanos();
  }

  synchronized void removeInputs(StagedInputs inputs) {
    if (!unindexedInputs.remove(inputs)
        && indexedInputs.remove(inputs)
        && indexedInputs.isEmpty()) {
      entriesByPartition.clear();
    }
  }

  synchronized boolean isEmpty() {
    return indexedInputs.isEmpty() && unindexedInputs.isEmpty() && arrivals.isEmpty();
  }

  /** See {@link StagedInputs#releaseAsDelayed}. */
  synchronized void releaseAllAsDelayed() {
    clearIndex();
    List.copyOf(unindexedInputs).forEach(StagedInputs::releaseAsDelayed);
  }

  /** Has the next query index all inputs again, after a split. */
  synchronized void clearIndex() {
    indexedInputs.addAll(unindexedInputs);
    unindexedInputs.clear();
    unindexedInputs.addAll(indexedInputs);
    indexedInputs.clear();
    entriesByPartition.clear();
  }

  synchronized void reportInputs(InputReport report, Placement placement) {
    Long arrivalNanos = findArrivalNanos();
    if (arrivalNanos != null) {
      report.addDelayedInputs(arrivalNanos);
    }
    for (Iterator<StagedInputs> inputs = unindexedInputs.iterator(); inputs.hasNext(); ) {
      indexInputs(inputs.next(), placement);
      inputs.remove();
    }
    ArrayDeque<Entry> entries = entriesByPartition.get(report.query.partition());
    if (entries == null) {
      return;
    }
    Set<Long> askedHashes = new HashSet<>(report.query.keyHashes());
    if (askedHashes.isEmpty()) {
      removeReleasedPrefix(entries);
    } else {
      entries.removeIf(Entry::isReleased);
    }
    long maxStallNanos = TimeUnit.MILLISECONDS.toNanos(report.query.maxStallMillis());
    Map<Long, BufferedKey> keysByHash = new HashMap<>();
    Long oldestNanos = null;
    StagedInputs previousInputs = null;
    boolean isStalled = false;
    for (Entry entry : entries) {
      if (entry.isReleased()) {
        continue;
      }
      long submitNanos = entry.inputs().getSubmitNanos();
      if (!entry.inputs().equals(previousInputs)) {
        previousInputs = entry.inputs();
        isStalled = previousInputs.getStallNanos(report.reportNanos) > maxStallNanos;
      }
      if (isStalled) {
        report.addDelayedInputs(submitNanos);
        continue;
      }
      if (oldestNanos == null) {
        oldestNanos = submitNanos;
      }
      if (askedHashes.isEmpty()) {
        break;
      }
      if (askedHashes.remove(entry.keyHash())) {
        keysByHash.put(entry.keyHash(), new BufferedKey(entry.keyHash(), submitNanos));
      }
    }
    if (oldestNanos != null) {
      report.addBufferedInputs(oldestNanos, keysByHash::get);
    }
  }

  private void indexInputs(StagedInputs inputs, Placement placement) {
    indexedInputs.add(inputs);
    for (int index = inputs.findPendingIndex(0);
        index >= 0;
        index = inputs.findPendingIndex(index + 1)) {
      Submission submission = inputs.getSubmission(index);
      ArrayDeque<Entry> entries =
          entriesByPartition.computeIfAbsent(
              placement.findPartition(submission.key()).id(), partition -> new ArrayDeque<>());
      removeReleasedPrefix(entries);
      entries.add(
          new Entry(inputs, index, BufferedKey.hashKey(submission.keyType(), submission.key())));
    }
  }

  private static void removeReleasedPrefix(ArrayDeque<Entry> entries) {
    while (!entries.isEmpty() && entries.element().isReleased()) {
      entries.remove();
    }
  }
}
