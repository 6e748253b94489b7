package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Input;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The window of a source that submits whenever it may, in virtual time. */
class SubmitThrottleTest {
  private static final int INPUT_BYTES = 1 << 10;
  private static final int BUFFER_INPUT_COUNT = 96 << 10;
  private static final Input INPUT = new Input(1, "shipment", "key", new byte[0], null);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final SubmitThrottle throttle =
      new SubmitThrottle(new ClientLoop(loop, new SplittableRandom(1)));
  private final ArrayDeque<PendingInput> inputs = new ArrayDeque<>();
  private boolean isRefused;

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 1000})
  void lagSettlesBelowTwoSecondsAtAnyAcceptanceRate(int acceptedCountPerTick) {
    // At the lowest rate, the initial window takes 25 s to shrink.
    runTicks(800, acceptedCountPerTick, /* spillableBytes= */ 0);

    assertThat(getLag()).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));
  }

  @Test
  void firstBurstIsBoundedBeforeAnyRateIsKnown() {
    assertThat(submitInputs()).isEqualTo(SubmitThrottle.INITIAL_WINDOW_BYTES / INPUT_BYTES + 1);
  }

  @Test
  void windowIsWhatTheLeaderOffersToSpill() {
    runTicks(200, /* acceptedCount= */ 0, /* spillableBytes= */ 10_000L * INPUT_BYTES);

    assertThat(inputs.size()).isEqualTo(10_001);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stalledPartitionMayFillTheBuffer(boolean refusesBatches) {
    isRefused = refusesBatches;

    runTicks(70, /* acceptedCount= */ 0, /* spillableBytes= */ refusesBatches ? 1 : 0);

    assertThat(inputs.size()).isEqualTo(BUFFER_INPUT_COUNT);
  }

  @Test
  void sourceContinuesAtHalfOfTheAcceptanceRateAfterAStall() {
    runTicks(70, /* acceptedCount= */ 0, /* spillableBytes= */ 0);
    runTicks(20, /* acceptedCount= */ 100, /* spillableBytes= */ 0);
    int initialCount = inputs.size();

    runTicks(100, /* acceptedCount= */ 100, /* spillableBytes= */ 0);

    assertThat(inputs.size()).isEqualTo(initialCount - 100 * 50);
  }

  private void runTicks(int tickCount, int acceptedCount, long spillableBytes) {
    for (int tickIndex = 0; tickIndex < tickCount; tickIndex++) {
      loop.advanceTime(ClientLoop.TICK_INTERVAL);
      if (acceptedCount > 0 && !inputs.isEmpty()) {
        for (int index = 0; index < acceptedCount; index++) {
          inputs.remove();
        }
        throttle.recordAcceptance((long) acceptedCount * INPUT_BYTES);
      }
      if (getLag().toMillis() >= 200) {
        throttle.recordAnswer(spillableBytes);
      }
      throttle.updateWindow(inputs.peek(), isRefused, loop.getNanoTime());
      submitInputs();
    }
  }

  private long submitInputs() {
    long submittedCount = 0;
    for (; !throttle.isWindowFull() && inputs.size() < BUFFER_INPUT_COUNT; submittedCount++) {
      throttle.addInput(INPUT_BYTES);
      inputs.add(new PendingInput(INPUT, loop.getNanoTime(), new CompletableFuture<>()));
    }
    return submittedCount;
  }

  private Duration getLag() {
    return Duration.ofNanos(
        inputs.isEmpty() ? 0 : loop.getNanoTime() - inputs.element().getSubmitTimeNanos());
  }
}
