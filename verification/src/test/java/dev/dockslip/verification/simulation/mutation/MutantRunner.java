package dev.dockslip.verification.simulation.mutation;

import dev.dockslip.verification.simulation.RunResult;
import dev.dockslip.verification.simulation.Simulation;
import dev.dockslip.verification.simulation.checker.Violation;
import dev.dockslip.verification.simulation.lifecycle.LifecycleCheck;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** Runs seeds inside a {@link MutatingClassLoader}. Only JDK types cross that boundary. */
public final class MutantRunner implements BiFunction<Integer, Long, List<String>> {
  private static final ScopedValue<Integer> ACTIVE_MUTATION = ScopedValue.newInstance();

  /** Called by rewritten code, with the ordinal of its {@link Mutation}. */
  public static boolean isActive(int mutationOrdinal) {
    return ACTIVE_MUTATION.get() == mutationOrdinal;
  }

  /** Runs {@code seed} with one mutation, and returns the names of the checkers that report it. */
  @Override
  public List<String> apply(Integer mutationOrdinal, Long seed) {
    return ScopedValue.where(ACTIVE_MUTATION, mutationOrdinal)
        .call(() -> runSeed(mutationOrdinal, seed))
        .violations()
        .stream()
        .map(Violation::checker)
        .distinct()
        .toList();
  }

  /** Omits the runs whose checkers the mutation does not expect. */
  private static RunResult runSeed(int mutationOrdinal, long seed) {
    if (mutationOrdinal < 0) {
      return Simulation.runSeed(seed, null);
    }
    List<String> expected = List.of(Mutation.values()[mutationOrdinal].expectedCheckers);
    return Arrays.stream(LifecycleCheck.values())
            .anyMatch(check -> expected.contains(check.checkerName))
        ? Simulation.runLifecycles(seed, null)
        : Simulation.runWorkloads(seed, null);
  }
}
