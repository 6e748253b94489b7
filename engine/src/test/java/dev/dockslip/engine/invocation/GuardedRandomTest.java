package dev.dockslip.engine.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.KeyId;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class GuardedRandomTest {
  /** Stored requests depend on these numbers. */
  @Test
  void drawsTheNumbersOfItsSource() {
    RunGuard guard = new RunGuard(new KeyId("item", "key"));

    assertThat(drawValues(new GuardedRandom(new SplittableRandom(7), guard)))
        .isEqualTo(drawValues(new SplittableRandom(7)));
  }

  private static List<Object> drawValues(RandomGenerator random) {
    byte[] bytes = new byte[13];
    random.nextBytes(bytes);
    return List.of(
        HexFormat.of().formatHex(bytes),
        random.nextBoolean(),
        random.nextInt(1000),
        random.nextLong(5, 1L << 40),
        random.nextFloat(),
        random.nextDouble(),
        random.nextGaussian(),
        random.ints(5, 0, 99).boxed().toList(),
        random.longs().limit(5).boxed().toList(),
        random.doubles(5).boxed().toList(),
        random.nextInt());
  }
}
