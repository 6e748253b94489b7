package dev.dockslip.server.scheduling;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The runs that wait for a slot, in order of arrival, except that those for which a due timer waits
 * get most turns, and after them those that follow a call. Times are monotonic milliseconds. Not
 * thread-safe.
 */
final class WaitingRuns<T> {
  /** One turn in this many goes to the oldest run, so that timers cannot starve inputs. */
  private static final int OLDEST_TURN_INTERVAL = 8;

  private record Entry<T>(T run, long sequence, long dueMillis) {}

  private final TreeSet<Entry<T>> entriesByArrival =
      new TreeSet<>(Comparator.comparingLong(Entry::sequence));
  private final TreeSet<Entry<T>> entriesByDueTime =
      new TreeSet<>(
          Comparator.<Entry<T>>comparingLong(Entry::dueMillis).thenComparingLong(Entry::sequence));
  private final LinkedHashSet<Entry<T>> entriesAfterCalls = new LinkedHashSet<>();
  private long addedCount;
  private long turnCount;

  /** Adds a run whose key has a timer that is due after {@code timerDelayMillis}. */
  void addRun(T run, long timerDelayMillis, boolean followsCall, long nowMillis) {
    long dueMillis = nowMillis + Math.clamp(timerDelayMillis, 0, Integer.MAX_VALUE);
    Entry<T> entry = new Entry<>(run, addedCount++, dueMillis);
    entriesByArrival.add(entry);
    entriesByDueTime.add(entry);
    if (followsCall) {
      entriesAfterCalls.add(entry);
    }
  }

  @Nullable T pollRun(long nowMillis) {
    if (entriesByArrival.isEmpty()) {
      return null;
    }
    boolean isOldestTurn = ++turnCount % OLDEST_TURN_INTERVAL == 0;
    if (!isOldestTurn && hasDueRun(nowMillis)) {
      return removeEntry(entriesByDueTime.first());
    }
    return removeEntry(
        isOldestTurn || entriesAfterCalls.isEmpty()
            ? entriesByArrival.first()
            : entriesAfterCalls.getFirst());
  }

  /** Removes the run for which a timer has waited longest, or returns null if none waits. */
  @Nullable T pollDueRun(long nowMillis) {
    return hasDueRun(nowMillis) ? removeEntry(entriesByDueTime.first()) : null;
  }

  boolean isEmpty() {
    return entriesByArrival.isEmpty();
  }

  void removeRuns(Predicate<T> filter) {
    entriesByArrival.stream()
        .filter(entry -> filter.test(entry.run()))
        .toList()
        .forEach(this::removeEntry);
  }

  private boolean hasDueRun(long nowMillis) {
    return !entriesByDueTime.isEmpty() && entriesByDueTime.first().dueMillis() <= nowMillis;
  }

  private T removeEntry(Entry<T> entry) {
    entriesByArrival.remove(entry);
    entriesByDueTime.remove(entry);
    entriesAfterCalls.remove(entry);
    return entry.run();
  }
}
