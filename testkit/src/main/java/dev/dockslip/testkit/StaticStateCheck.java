package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Repeats a scenario with restarts that reset its {@link StaticState}. These are additional runs,
 * because a static field may also stand for the outside world, which a crash leaves as it is.
 */
final class StaticStateCheck {
  private final Supplier<Application> applicationFactory;
  private final Consumer<TestRuntime> scenario;
  private final StaticState state = new StaticState();

  StaticStateCheck(Supplier<Application> applicationFactory, Consumer<TestRuntime> scenario) {
    this.applicationFactory = applicationFactory;
    this.scenario = scenario;
  }

  /** Runs the scenario without a crash, and notes what its handlers write. */
  VirtualCluster runBaseline() {
    VirtualCluster cluster = startCluster(CrashPlan.NONE, state::recordWrites, () -> {});
    scenario.accept(new TestRuntime(cluster));
    return cluster;
  }

  /** Throws an {@link AssertionError} with {@code message} if the resets change the outcome. */
  void runCheck(String message) {
    if (state.hasUnexplainedChanges()) {
      state.runAndRestore(this::recordWritesFromInitialState);
    }
    if (state.hasWrites()) {
      state.runAndRestore(() -> compareRuns(message));
    }
  }

  private void recordWritesFromInitialState() {
    state.resetAllCells();
    try {
      var _ = runBaseline();
    } catch (AssertionError | RuntimeException _) {
      // The reset has also undone the test's set-up. The writes up to the failure still count.
    }
  }

  /**
   * The scenario may assert on a static field itself, which the resets break. Its failure therefore
   * only ends the comparison early.
   */
  private void compareRuns(String message) {
    VirtualCluster baseline = startCluster(CrashPlan.NONE, Runnable::run, state::resetWrittenCells);
    boolean isBaselineComplete = tryScenario(baseline);
    VirtualCluster restarted =
        startCluster(CrashPlan.AFTER_EACH_RECORD, Runnable::run, state::resetWrittenCells);
    boolean isComplete = tryScenario(restarted);
    History expected = History.capture(baseline);
    History actual = History.capture(restarted);
    String difference =
        (isComplete ? expected : expected.truncateTo(actual))
            .describeDifference(isBaselineComplete ? actual : actual.truncateTo(expected));
    if (difference != null) {
      throw new AssertionError(message + ": " + difference);
    }
  }

  private boolean tryScenario(VirtualCluster cluster) {
    try {
      scenario.accept(new TestRuntime(cluster));
      return true;
    } catch (AssertionError | RuntimeException _) {
      return false;
    }
  }

  private VirtualCluster startCluster(
      CrashPlan crashPlan, Executor handlerExecutor, Runnable beforeEachStart) {
    Supplier<Application> factory =
        () -> {
          beforeEachStart.run();
          Application application = applicationFactory.get();
          state.addApplication(application);
          return application;
        };
    return new VirtualCluster(
        factory, crashPlan, VirtualNode.SINGLE_RECORD_SETTINGS, handlerExecutor);
  }
}
