package dev.dockslip.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Response.FailedInvocation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureSearchTest {
  private final ListingMemory memory = new ListingMemory(ListingMemory.createBudget());

  @Test
  void pageHoldsMatchesOfKeyOrErrorAndAllAreCounted() {
    FailureSearch search = new FailureSearch("7", 1, 2, /* isCounting= */ true, memory);

    visitFailures(search, 30);

    assertThat(search.getResult().entries())
        .map(FailedInvocation::invocationId)
        .containsExactly(7L, 16L);
    assertThat(search.getResult())
        .extracting("hasMore", "count", "isPartial")
        .containsExactly(true, 6, false);
  }

  @Test
  void searchWithoutCountEndsAfterItsPage() {
    assertThat(visitFailures(new FailureSearch("", 0, 2, /* isCounting= */ false, memory), 30))
        .isEqualTo(2);
  }

  @Test
  void searchEndsAtTheLimitAndSaysSo() {
    FailureSearch search = new FailureSearch("absent", 0, 2, /* isCounting= */ true, memory);

    assertThat(visitFailures(search, Integer.MAX_VALUE)).isEqualTo(FailureSearch.MAX_VISITED_COUNT);
    assertThat(search.getResult().isPartial()).isTrue();
  }

  /** Returns the number of failures after which the search asked for another. */
  private static long visitFailures(FailureSearch search, int failureCount) {
    return IntStream.range(0, failureCount)
        .mapToObj(
            index -> new FailedInvocation("type", "key " + index, index, "line " + (index + 1)))
        .takeWhile(search::visitFailure)
        .count();
  }
}
