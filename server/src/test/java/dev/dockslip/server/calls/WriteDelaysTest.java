package dev.dockslip.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WriteDelaysTest {
  private static final long HANDSHAKE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final WriteDelays delays = new WriteDelays();

  @Test
  void handshakeOfEveryAttemptNeedsOneRenewal() {
    assertThat(needsRenewal(HANDSHAKE_NANOS)).isTrue();

    assertThat(needsRenewal(HANDSHAKE_NANOS)).isFalse();
    assertThat(needsRenewal(STALL_NANOS)).isTrue();
  }

  @Test
  void retryAfterARenewalTimeoutNeedsNoRenewal() {
    assertThat(needsRenewal(0)).isFalse();
    assertThat(needsRenewal(HANDSHAKE_NANOS)).isTrue();
    assertThat(needsRenewal(HANDSHAKE_NANOS)).isTrue();

    delays.recordRenewalTimeout(HANDSHAKE_NANOS);

    assertThat(needsRenewal(HANDSHAKE_NANOS)).isFalse();
  }

  @Test
  void attemptsThatOneStallReleasesAllNeedARenewal() {
    WriteDelays.Preparation first = delays.startPreparation(0);
    WriteDelays.Preparation second = delays.startPreparation(HANDSHAKE_NANOS);

    assertThat(delays.finishPreparation(first, 0, STALL_NANOS)).isTrue();
    assertThat(delays.finishPreparation(second, HANDSHAKE_NANOS, STALL_NANOS)).isTrue();
  }

  @Test
  void waitForATokenAlwaysNeedsARenewal() {
    for (int index = 0; index < 2; index++) {
      assertThat(delays.finishPreparation(delays.startPreparation(STALL_NANOS), 0, STALL_NANOS))
          .isTrue();
    }
  }

  private boolean needsRenewal(long preparationNanos) {
    return delays.finishPreparation(delays.startPreparation(0), 0, preparationNanos);
  }
}
