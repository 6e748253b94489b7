package dev.dockslip.verification.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.simulation.Simulation;
import dev.dockslip.verification.simulation.checker.Checker;
import dev.dockslip.verification.simulation.lifecycle.LifecycleCheck;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that every checker can fail, by running seeds against production code with one bug. */
final class MutationTest {
  private static final int MAX_SEED = 3_000;
  private static final int SEEDS_PER_ROUND = 4;
  private static final int NO_MUTATION = -1;
  private static final MutatingClassLoader LOADER = new MutatingClassLoader();

  private static BiFunction<Integer, Long, List<String>> runner;

  @BeforeAll
  @SuppressWarnings("unchecked") // MutantRunner implements exactly this type.
  static void createRunner() throws ReflectiveOperationException {
    runner =
        (BiFunction<Integer, Long, List<String>>)
            LOADER.loadClass(MutantRunner.class.getName()).getConstructor().newInstance();
  }

  @ParameterizedTest
  @EnumSource(Mutation.class)
  void expectedCheckersReportBug(Mutation mutation) throws ClassNotFoundException {
    assertThat(LOADER.isApplicable(mutation))
        .as("%s contains %s", mutation.rewrite.method(), mutation.rewrite.operation())
        .isTrue();
    List<String> expected = List.of(mutation.expectedCheckers);
    Set<String> reported = new TreeSet<>();
    for (long seed = 1;
        seed <= MAX_SEED && !reported.containsAll(expected);
        seed += SEEDS_PER_ROUND) {
      LongStream.range(seed, seed + SEEDS_PER_ROUND)
          .parallel()
          .mapToObj(roundSeed -> runner.apply(mutation.ordinal(), roundSeed))
          .toList()
          .forEach(reported::addAll);
    }
    assertThat(reported).containsAll(expected);
  }

  @Test
  void inactiveMutationsChangeNothing() {
    for (long seed = 1; seed <= SEEDS_PER_ROUND; seed++) {
      assertThat(runner.apply(NO_MUTATION, seed)).isEmpty();
    }
  }

  @Test
  void everyCheckerHasMutation() {
    assertThat(
            Arrays.stream(Mutation.values())
                .flatMap(mutation -> Arrays.stream(mutation.expectedCheckers)))
        .contains(
            Simulation.NO_FATAL_ERROR,
            Simulation.PROGRESS,
            Simulation.BOUNDED_LOG,
            Simulation.EXCLUSIVE_LEASE)
        .containsAll(
            Checker.ALL.stream().map(checker -> checker.getClass().getSimpleName()).toList())
        .containsAll(
            Arrays.stream(LifecycleCheck.values()).map(check -> check.checkerName).toList());
  }
}
