package dev.dockslip.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LimitsTest {
  @Test
  void countsKeysInUtf8Bytes() {
    Limits.checkKey("key", "🚚".repeat(128));

    assertThatThrownBy(() -> Limits.checkKey("key", "🚚".repeat(128) + "a"))
        .hasMessage("key has 513 bytes; the limit is 512");
  }

  @Test
  void rejectsEmptyAndMalformedKeys() {
    assertThatThrownBy(() -> Limits.checkKey("key", "")).hasMessage("key is empty");
    assertThatThrownBy(() -> Limits.checkKey("key", "a\uD83D"))
        .hasMessage("key has an unpaired surrogate at index 1");
  }
}
