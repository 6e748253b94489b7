package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Credit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final long MILLIS = 1_000_000;

  /** An idle leader that can take 100,000 inputs a second. */
  private static final Credit CREDIT = new Credit(10_000, 0, 100 * MILLIS);

  private final Route route =
      new Route(
          Placement.createUniform(
                  new UUID(1, 1), List.of(new Placement.Member(1, "node:1", "node:2")), 1, 1)
              .partitions()
              .get(0),
          Map.of());
  private final SendWindow window = new SendWindow(route);

  /** Answers would otherwise queue in the client, ahead of the leader's queries. */
  @Test
  void clientThatHandles2000AnswersASecondKeepsOneSecondOfThemInFlight() {
    for (int cycle = 0; cycle < 10; cycle++) {
      int inputCount = route.getWindowInputCount();
      window.applyCredit(CREDIT, inputCount * MILLIS / 2, inputCount);
    }

    assertThat(route.getWindowInputCount()).isEqualTo(2_000);
  }

  @Test
  void longRoundTripGetsTheLeadersWholeRate() {
    for (int cycle = 0; cycle < 10; cycle++) {
      window.applyCredit(CREDIT, 300 * MILLIS, route.getWindowInputCount());
    }

    assertThat(route.getWindowInputCount()).isEqualTo(40_000);
  }
}
