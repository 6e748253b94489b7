package dev.dockslip.verification.simulation.kernel;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clock, event queue and source of randomness of one simulation. Events run in order of time,
 * and in order of submission within one instant, so a seed determines the whole run.
 */
public final class Simulator {
  /**
   * The true time at which every simulation starts: shortly before midnight, so the day changes.
   */
  private static final long START_EPOCH_NANOS =
      Instant.parse("2030-01-01T23:59:54Z").getEpochSecond() * 1_000_000_000L;

  /** More events than this without the clock advancing are reported as a livelock. */
  private static final int MAX_EVENTS_PER_INSTANT = 1_000_000;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> traceSink;
  private final SortedMap<String, Long> counters = new TreeMap<>();
  private final List<String> fatalErrors = new ArrayList<>();
  private long nowNanos;
  private long nextSequence;
  private int eventCountOfInstant;
  private int processCount;
  private int currentProcessId;

  /** Creates a simulator that passes trace lines to {@code traceSink}, unless that is null. */
  public Simulator(long seed, @Nullable Consumer<String> traceSink) {
    this.random = new SplittableRandom(seed);
    this.traceSink = traceSink;
  }

  /** Returns the nanoseconds since the simulation started. */
  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the true time, in nanoseconds since the Unix epoch. */
  public long getEpochNanos() {
    return START_EPOCH_NANOS + nowNanos;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns true with {@code probability}. */
  public boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a uniformly chosen element of {@code elements}. */
  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns nanoseconds between the bounds, with every order of magnitude equally likely. */
  public long drawNanos(double minMillis, double maxMillis) {
    return (long) (1e6 * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble()));
  }

  /** Runs {@code action} after {@code delayNanos}, outside any process. */
  public void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, action));
  }

  /** Runs the events of the next {@code duration}, stopping early at a fatal error. */
  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /**
   * Runs events until {@code condition} holds, {@code timeout} has passed or a fatal error occurs.
   *
   * @return whether {@code condition} holds
   */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!fatalErrors.isEmpty()) {
        return false;
      }
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      eventCountOfInstant = event.timeNanos() == nowNanos ? eventCountOfInstant + 1 : 0;
      if (eventCountOfInstant > MAX_EVENTS_PER_INSTANT) {
        fatalErrors.add("livelock: " + eventCountOfInstant + " events at " + formatTime(nowNanos));
      }
      nowNanos = event.timeNanos();
      event.action().run();
    }
    return true;
  }

  /** Returns the id of the process that ran last. Every start of a node has a new one. */
  public int getCurrentProcessId() {
    return currentProcessId;
  }

  void setCurrentProcessId(int processId) {
    currentProcessId = processId;
  }

  int allocateProcessId() {
    return ++processCount;
  }

  /** Records an exception that no injected fault explains, and ends the simulation. */
  public void reportFatalError(String source, Throwable error) {
    StringWriter stackTrace = new StringWriter();
    error.printStackTrace(new PrintWriter(stackTrace));
    fatalErrors.add(source + " at " + formatTime(nowNanos) + ": " + stackTrace);
    trace(source, () -> "fatal error: " + error);
  }

  public List<String> getFatalErrors() {
    return Collections.unmodifiableList(fatalErrors);
  }

  /** Increments the coverage counter {@code name}. */
  public void incrementCounter(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  public SortedMap<String, Long> getCounters() {
    return Collections.unmodifiableSortedMap(counters);
  }

  /** Writes a trace line. {@code message} is evaluated only when tracing, so it has no effects. */
  public void trace(String source, Supplier<String> message) {
    if (traceSink != null) {
      traceSink.accept(formatTime(nowNanos) + " " + source + " " + message.get());
    }
  }

  /** Formats nanoseconds since the start as they appear in traces and violations. */
  public static String formatTime(long nanos) {
    return String.format(Locale.ROOT, "%.6fs", nanos / 1e9);
  }

  /** Converts epoch milliseconds to nanoseconds since the start of the simulation. */
  public static long toSimulationNanos(long epochMillis) {
    return epochMillis * 1_000_000 - START_EPOCH_NANOS;
  }
}
