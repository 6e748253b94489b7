package dev.dockslip.benchmarks.workload;

/** The events that a load generator sends, by sequence number. Thread-safe. */
public interface EventSource {
  /** Returns the upper bound, exclusive, of the key indexes. */
  int getKeyCount();

  /** Returns this source's fraction of the events of all generators. */
  default double getEventShare() {
    return 1;
  }

  /** Returns an index that is the same for all events of a key. */
  int getKeyIndex(int sequence);

  String getKey(int sequence);

  /** Returns the event's JSON. Called once for each event, just before it is sent. */
  byte[] encodeEvent(int sequence, String key, long recordedAt);

  /** Returns whether the event calls a service. */
  boolean makesCall(int sequence, String key);

  /** Returns whether the event sets a timer that fires after {@link Workload#REMINDER_DELAY}. */
  default boolean setsReminder(int sequence, int keyIndex) {
    return false;
  }

  /** Waits for the emits of all timers, other than reminders, that are due by now. */
  default void awaitDueFirings() throws InterruptedException {}
}
