package dev.dockslip.engine.scheduler;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.invocation.Execution;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a partition's next step. The {@link WorkClass} with the largest deficit against its
 * weight goes first, and its sources take turns. A step costs its time plus its bytes in the log,
 * so neither slow handlers nor large records take more than their part. See
 * journal/work-classes.md.
 */
public final class WorkScheduler {
  /** The cost after which a turn ends. Choosing the next one polls the idle sources. */
  private static final long TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Ends a turn also if the clock does not advance. */
  private static final long MIN_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(1);

  /** A slower handler is detached, so a longer step has waited for a core or a collection. */
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The obligations' weight doubles with each such delay of a timer, a tenth of its deadline. */
  private static final long DOUBLING_MILLIS = 500;

  /** Leaves input a ninth of the time during a burst of timers. */
  private static final int MAX_DOUBLING_COUNT = 3;

  /** For how long the background classes can save their share, to run a short backlog at once. */
  private static final long MAX_SAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Source(BooleanSupplier hasWork, Supplier<@Nullable Execution> step) {}

  private static final class ClassState {
    final WorkClass workClass;
    final List<Source> sources = new ArrayList<>();
    int sourceIndex;

    /** The sum of the steps' costs, each divided by the weight. */
    double virtualNanos;

    ClassState(WorkClass workClass) {
      this.workClass = workClass;
    }

    /** Moves on to the next source that has work. Returns false if there is none. */
    boolean selectSource() {
      for (int count = sources.size(); count > 0; count--) {
        sourceIndex = (sourceIndex + 1) % sources.size();
        if (sources.get(sourceIndex).hasWork().getAsBoolean()) {
          return true;
        }
      }
      return false;
    }

    boolean hasWork() {
      for (Source source : sources) {
        if (source.hasWork().getAsBoolean()) {
          return true;
        }
      }
      return false;
    }
  }

  private static final Comparator<ClassState> LARGEST_DEFICIT_FIRST =
      Comparator.<ClassState>comparingDouble(state -> state.virtualNanos)
          .thenComparing(state -> state.workClass);

  private final ClassState[] states =
      Arrays.stream(WorkClass.values()).map(ClassState::new).toArray(ClassState[]::new);
  private final ClassState[] orderedStates = states.clone();
  private final double nanosPerByte;
  private boolean hasPermit;
  private boolean isObligationsOnly;
  private int obligationWeight;
  private double backgroundShare = 1;
  private boolean isBacklogActive;

  /** The time until which the background classes have used their share. */
  private long backgroundEndNanos;

  private @Nullable ClassState turnState;
  private double turnCostNanos;
  private boolean isInStep;
  private long nowNanos;
  private long entryBytes;

  /** Creates a scheduler in which one byte of the log costs as much as {@code nanosPerByte}. */
  public WorkScheduler(double nanosPerByte, long nowNanos) {
    this.nanosPerByte = nanosPerByte;
    this.nowNanos = nowNanos;
    backgroundEndNanos = nowNanos - MAX_SAVED_NANOS;
  }

  /** Adds a source whose {@code step} returns the handler run that it needs, if any. */
  public void addSource(
      WorkClass workClass, BooleanSupplier hasWork, Supplier<@Nullable Execution> step) {
    states[workClass.ordinal()].sources.add(new Source(hasWork, step));
  }

  /** Adds a source that runs no handler. {@code page} must be bounded in time and bytes. */
  public void addPagedSource(WorkClass workClass, BooleanSupplier hasWork, Runnable page) {
    addSource(
        workClass,
        hasWork,
        () -> {
          page.run();
          return null;
        });
  }

  /**
   * Starts a round, in which the background classes may use {@code newBackgroundShare} of the time.
   * Without one of the {@link AdmissionPermits}, other classes only get turns between obligations.
   */
  public void beginRound(
      long timerLatenessMillis, double newBackgroundShare, boolean newHasPermit) {
    hasPermit = newHasPermit;
    int doublingCount = Math.clamp(timerLatenessMillis / DOUBLING_MILLIS, 0, MAX_DOUBLING_COUNT);
    obligationWeight = BackgroundBudget.FOREGROUND_RATIO << doublingCount;
    backgroundShare = newBackgroundShare;
    isBacklogActive &= isBackgroundThrottled();
    turnState = null;
    isInStep = false;
  }

  /** Stops or resumes all classes but {@link WorkClass#OBLIGATION}. */
  public void setObligationsOnly(boolean newIsObligationsOnly) {
    isObligationsOnly = newIsObligationsOnly;
    if (isObligationsOnly) {
      turnCostNanos = TURN_NANOS;
    }
  }

  /** Returns whether the backlog has taken a step in this round, or still pays for earlier ones. */
  public boolean isBacklogActive() {
    return isBacklogActive;
  }

  /** Takes the time and the size of the open entry, and charges their growth to the last step. */
  public void recordUsage(long newNanos, long newEntryBytes) {
    if (isInStep) {
      ClassState state = requireNonNull(turnState);
      long stepNanos = Math.clamp(newNanos - nowNanos, MIN_STEP_NANOS, MAX_STEP_NANOS);
      double costNanos = stepNanos + Math.max(0, newEntryBytes - entryBytes) * nanosPerByte;
      turnCostNanos += costNanos;
      state.virtualNanos += costNanos / getWeight(state.workClass);
      isBacklogActive |= state.workClass == WorkClass.BACKLOG;
      if (state.workClass.isBackground() && backgroundShare < 1) {
        long startNanos = nowNanos + Math.max(backgroundEndNanos - nowNanos, -MAX_SAVED_NANOS);
        backgroundEndNanos = startNanos + (long) (stepNanos / backgroundShare);
      }
      isInStep = false;
    }
    nowNanos = newNanos;
    entryBytes = newEntryBytes;
  }

  /** Chooses the source of the next step. Returns false if none can take one. */
  public boolean selectStep() {
    if (turnState != null
        && turnCostNanos < TURN_NANOS
        && turnState.sources.get(turnState.sourceIndex).hasWork().getAsBoolean()) {
      return true;
    }
    turnState = null;
    turnCostNanos = 0;
    if (!hasPermit && !states[WorkClass.OBLIGATION.ordinal()].hasWork()) {
      return false;
    }
    Arrays.sort(orderedStates, LARGEST_DEFICIT_FIRST);
    for (ClassState state : orderedStates) {
      if (mayRun(state) && state.selectSource()) {
        turnState = state;
        // A class without work builds up no deficit. Subtracting also keeps the numbers small.
        double startNanos = state.virtualNanos;
        for (ClassState other : states) {
          other.virtualNanos = Math.max(0, other.virtualNanos - startNanos);
        }
        return true;
      }
    }
    return false;
  }

  /** Takes the step that {@link #selectStep} has chosen, and returns its handler run, if any. */
  public @Nullable Execution runStep() {
    ClassState state = requireNonNull(turnState);
    isInStep = true;
    return state.sources.get(state.sourceIndex).step().get();
  }

  /** Returns the first class in the order of their declaration that can take a step, or null. */
  public @Nullable WorkClass findReadyClass() {
    for (ClassState state : states) {
      if (mayRun(state) && state.hasWork()) {
        return state.workClass;
      }
    }
    return null;
  }

  /** Returns whether the background classes have to wait for their share. */
  public boolean isBackgroundThrottled() {
    return backgroundShare < 1 && backgroundEndNanos - nowNanos > 0;
  }

  private boolean mayRun(ClassState state) {
    return isObligationsOnly
        ? state.workClass == WorkClass.OBLIGATION
        : !state.workClass.isBackground() || !isBackgroundThrottled();
  }

  private int getWeight(WorkClass workClass) {
    return switch (workClass) {
      case OBLIGATION -> obligationWeight;
      case ADMISSION -> BackgroundBudget.FOREGROUND_RATIO;
      case BACKLOG, MAINTENANCE -> 1;
    };
  }
}
