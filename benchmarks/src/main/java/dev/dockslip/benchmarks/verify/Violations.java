package dev.dockslip.benchmarks.verify;

import java.util.ArrayList;
import java.util.List;

/** Counts failed checks, and keeps the first few descriptions. Thread-safe. */
public final class Violations {
  private static final int MAX_DESCRIPTION_COUNT = 20;

  private final List<String> descriptions = new ArrayList<>();
  private long count;

  public synchronized void add(String description) {
    if (count++ < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description);
    }
  }

  /**
   * Adds the failure that has ended the run. It is listed first, because closing the clients fails
   * every event in flight.
   */
  public synchronized void addCause(String description) {
    descriptions.addFirst(description);
    count++;
  }

  /** Adds the {@code otherCount} failed checks of another generator. */
  public synchronized void addAll(long otherCount, List<String> otherDescriptions) {
    otherDescriptions.forEach(this::add);
    count += otherCount - otherDescriptions.size();
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
