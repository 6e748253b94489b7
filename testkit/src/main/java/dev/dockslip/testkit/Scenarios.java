package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import dev.dockslip.engine.invocation.InvocationContext;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one scenario several times, each on a new {@link TestRuntime}, and compares everything that
 * the runs commit: each key's inputs, state changes, timers, calls with their ids, emits, messages,
 * replies and failures. The scenario's own assertions apply in every run.
 *
 * <p>The scenario must start from scratch each time, and so create its fakes' state itself. The
 * application factory runs again after each crash, so handlers lose their fields, as in production.
 */
public final class Scenarios {
  private Scenarios() {}

  /**
   * Runs {@code scenario} without a crash, and then once for each point at which it can crash: just
   * before and just after the commit of each record or other log entry.
   *
   * @return the number of crash points
   * @throws AssertionError naming the first crash that changes the outcome, and the difference
   */
  public static int assertSameOutcomeAfterAnyCrash(
      Supplier<Application> applicationFactory, Consumer<TestRuntime> scenario) {
    StaticStateCheck staticCheck = new StaticStateCheck(applicationFactory, scenario);
    VirtualCluster baseline = staticCheck.runBaseline();
    int pointCount = baseline.getCrashPointCount();
    History expected = captureBaseline(baseline);
    runAtEachCrashPoint(
        applicationFactory,
        scenario,
        pointCount,
        run -> expected.describeDifference(History.capture(run)));
    staticCheck.runCheck("a crash that resets the static fields changes the outcome");
    return pointCount;
  }

  /**
   * Like {@link #assertSameOutcomeAfterAnyCrash}, but only the assertions of {@code scenario}
   * apply. Use it with at-most-once services, where a crash can make the outcome of a call unknown.
   *
   * @return the number of crash points
   * @throws AssertionError naming the first crash after which {@code scenario} fails
   */
  public static int assertPassesAfterAnyCrash(
      Supplier<Application> applicationFactory, Consumer<TestRuntime> scenario) {
    int pointCount = runScenario(applicationFactory, scenario, CrashPlan.NONE).getCrashPointCount();
    runAtEachCrashPoint(applicationFactory, scenario, pointCount, _ -> null);
    return pointCount;
  }

  /**
   * Runs {@code scenario} twice, the second time with a restart after every record. That exposes a
   * handler that depends on the system clock, on randomness other than its context's, or on fields.
   *
   * @throws AssertionError naming the first difference
   */
  public static void assertDeterministic(
      Supplier<Application> applicationFactory, Consumer<TestRuntime> scenario) {
    StaticStateCheck staticCheck = new StaticStateCheck(applicationFactory, scenario);
    History expected = captureBaseline(staticCheck.runBaseline());
    waitUntilSystemClockAdvances();
    assertNoDifference(
        () ->
            expected.describeDifference(
                History.capture(
                    runScenario(applicationFactory, scenario, CrashPlan.AFTER_EACH_RECORD))),
        "a handler is nondeterministic, since a second run with restarts has another outcome");
    staticCheck.runCheck("a handler is nondeterministic, since it depends on static fields");
  }

  private static void runAtEachCrashPoint(
      Supplier<Application> applicationFactory,
      Consumer<TestRuntime> scenario,
      int pointCount,
      Function<VirtualCluster, @Nullable String> describeDifference) {
    for (int index = 0; index < pointCount; index++) {
      int crashIndex = index;
      CrashPlan plan = (pointIndex, _) -> pointIndex == crashIndex;
      assertNoDifference(
          () -> describeDifference.apply(runScenario(applicationFactory, scenario, plan)),
          "a crash %s commit %d of %d changes the outcome"
              .formatted(index % 2 == 0 ? "before" : "after", index / 2 + 1, pointCount / 2));
    }
  }

  private static VirtualCluster runScenario(
      Supplier<Application> applicationFactory,
      Consumer<TestRuntime> scenario,
      CrashPlan crashPlan) {
    VirtualCluster cluster =
        new VirtualCluster(
            applicationFactory, crashPlan, VirtualNode.SINGLE_RECORD_SETTINGS, Runnable::run);
    scenario.accept(new TestRuntime(cluster));
    return cluster;
  }

  /**
   * Fails if there is nothing to compare, or the engine itself has found a nondeterministic call.
   */
  private static History captureBaseline(VirtualCluster cluster) {
    History history = History.capture(cluster);
    if (history.linesBySubject().isEmpty()) {
      throw new AssertionError(
          "the scenario finishes no invocation, so it has no outcome to compare");
    }
    history
        .linesBySubject()
        .forEach(
            (subject, lines) -> {
              if (lines
                  .getLast()
                  .startsWith(History.PAUSE_PREFIX + InvocationContext.DIVERGENCE_PREFIX)) {
                throw new AssertionError(subject + " is " + lines.getLast());
              }
            });
    return history;
  }

  private static void assertNoDifference(Supplier<@Nullable String> run, String message) {
    String difference;
    try {
      difference = run.get();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(message + ": " + failure, failure);
    }
    if (difference != null) {
      throw new AssertionError(message + ": " + difference);
    }
  }

  /** Two runs can fit into one second, which would hide a use of the system clock in that unit. */
  private static void waitUntilSystemClockAdvances() {
    long startSecond = Instant.now().getEpochSecond();
    while (Instant.now().getEpochSecond() == startSecond) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }
}
