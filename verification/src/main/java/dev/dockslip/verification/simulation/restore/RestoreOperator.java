package dev.dockslip.verification.simulation.restore;

import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.maintenance.ArchiveExpiry;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedObjectStore;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows the restore procedure against a store whose requests may fail, and repeats a failed step.
 */
public final class RestoreOperator {
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** That of the first attempt of a step. It falls with each further one. */
  private static final double FAILURE_PROBABILITY = 0.01;

  private final Simulator simulator;
  private final SimulatedObjectStore store;

  public RestoreOperator(Simulator simulator, SimulatedObjectStore store) {
    this.simulator = simulator;
    this.store = store;
  }

  /**
   * Stores the plan for {@code time}, or for the latest point. If the last timeline has no complete
   * backup yet, it takes the newest one that has, as the error suggests.
   */
  public RestorePlan createPlan(Archive archive, @Nullable Instant time) throws IOException {
    ArchiveException firstRefusal = null;
    List<RestoreTarget> targets = new ArrayList<>(List.of(new RestoreTarget(null, null, time)));
    archive
        .listTimelineIds()
        .reversed()
        .forEach(id -> targets.add(new RestoreTarget(null, id, time)));
    for (RestoreTarget target : targets) {
      try {
        return repeatStep(
            () -> {
              RestorePlanner planner = new RestorePlanner(archive, archive, target);
              RestorePlan plan =
                  planner
                      .createPlan(
                          Instant.EPOCH.plusNanos(simulator.getEpochNanos()), simulator.getRandom())
                      .addErasures(archive, Runnable::run, Runnable::run);
              return planner.savePlan(plan, () -> {}, Runnable::run);
            });
      } catch (ArchiveException refusal) {
        if (!isWithoutBackup(refusal)) {
          throw refusal;
        }
        simulator.incrementCounter("restore.incomplete_timelines");
        firstRefusal = Objects.requireNonNullElse(firstRefusal, refusal);
      }
    }
    throw requireNonNull(firstRefusal);
  }

  /** Tries once to keep only the points from {@code time} on. A failure leaves it half done. */
  void expireObjects(Archive archive, Instant time) throws ArchiveException {
    try {
      List<String> names =
          ArchiveExpiry.listExpiredObjects(archive, time, Runnable::run, Runnable::run);
      archive.deleteObjects(
          simulator.drawChance(0.3)
              ? names.subList(0, simulator.getRandom().nextInt(names.size() + 1))
              : names);
      simulator.incrementCounter(names.isEmpty() ? "restore.empty_expiries" : "restore.expiries");
    } catch (ArchiveException refusal) {
      if (!isWithoutBackup(refusal)
          && !String.valueOf(refusal.getMessage()).contains("has not started its cluster")) {
        throw refusal;
      }
    } catch (IOException _) {
      simulator.incrementCounter("restore.failed_expiries");
    }
  }

  public void restoreNode(SimulatedNode node, long planId) throws IOException {
    var _ =
        repeatStep(
            () -> {
              node.restoreStorage(planId);
              return true;
            });
  }

  private static boolean isWithoutBackup(ArchiveException refusal) {
    return String.valueOf(refusal.getMessage())
        .matches(".*(has no backup in this|no consistent cut|starts at).*");
  }

  private interface Step<T> {
    T run() throws IOException;
  }

  private <T> T repeatStep(Step<T> step) throws IOException {
    for (int attempt = 1; ; attempt++) {
      store.setFailureProbability(attempt < MAX_ATTEMPT_COUNT ? FAILURE_PROBABILITY / attempt : 0);
      try {
        return step.run();
      } catch (IOException failure) {
        if (failure instanceof ArchiveException || attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        simulator.incrementCounter("restore.repeated_steps");
      } finally {
        store.setFailureProbability(0);
      }
    }
  }
}
