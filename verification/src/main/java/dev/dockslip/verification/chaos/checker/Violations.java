package dev.dockslip.verification.chaos.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts violations by promise, and keeps the first few of each. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 3;

  private final Map<String, Long> countsByPromise = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();

  /** Receives the violations of one promise. */
  @FunctionalInterface
  public interface Reporter {
    /** Reports that {@code problem} occurred, with the {@code evidence} for it. */
    void report(String problem, @Nullable Object... evidence);
  }

  public Reporter createReporter(String promise) {
    return (problem, evidence) -> addViolation(promise, problem, evidence);
  }

  public synchronized Map<String, Long> getCounts() {
    return new TreeMap<>(countsByPromise);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }

  private synchronized void addViolation(
      String promise, String problem, @Nullable Object[] evidence) {
    if (countsByPromise.merge(promise, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.add(promise + ": " + problem + " " + Arrays.toString(evidence));
    }
  }
}
