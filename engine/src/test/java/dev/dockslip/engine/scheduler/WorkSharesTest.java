package dev.dockslip.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkSharesTest {
  private final StringBuilder steps = new StringBuilder();

  @ParameterizedTest
  @CsvSource({"1, aaaabbaaaabb", "100, aaabbaaabbaa", "1000, abababababab"})
  void turnEndsAtItsStepCountOrDuration(long stepMillis, String expectedSteps) {
    WorkShares shares = new WorkShares(List.of(createShare('a', 4), createShare('b', 2)));

    assertSteps(shares, stepMillis, expectedSteps);
  }

  @ParameterizedTest
  @CsvSource({"1", "100"})
  void otherTurnsTakeAFifthOfThePriorityTurn(int stepCount) {
    WorkShares.Share priorityShare = createShare('a', 1);
    WorkShares shares = new WorkShares(List.of(priorityShare, createShare('b', stepCount)));
    shares.setPriorityShare(priorityShare);

    assertSteps(shares, /* stepMillis= */ 25, "aaaaaaaaaabb".repeat(2));
  }

  private void assertSteps(WorkShares shares, long stepMillis, String expectedSteps) {
    for (int index = 0; index < expectedSteps.length(); index++) {
      shares.advanceTime(Duration.ofMillis(index * stepMillis).toNanos());
      assertThat(shares.selectShare()).isTrue();
      shares.runStep();
    }

    assertThat(steps).hasToString(expectedSteps);
  }

  private WorkShares.Share createShare(char name, int stepCount) {
    return new WorkShares.Share(
        stepCount,
        () -> true,
        () -> {
          steps.append(name);
          return null;
        });
  }
}
