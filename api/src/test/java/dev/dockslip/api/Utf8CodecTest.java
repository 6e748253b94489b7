package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class Utf8CodecTest {
  @Test
  void convertsWellFormedText() {
    String text = "Zürich \uD83D\uDE9A";

    assertThat(Codec.utf8().encode(text)).isEqualTo(text.getBytes(UTF_8));
    assertThat(Codec.utf8().decode(text.getBytes(UTF_8))).isEqualTo(text);
  }

  @Test
  void rejectsMalformedTextInsteadOfReplacingCharacters() {
    assertThatThrownBy(() -> Codec.utf8().decode("Zürich".getBytes(ISO_8859_1)))
        .hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> Codec.utf8().encode("\uD83D"))
        .hasMessageContaining("unpaired surrogate");
  }
}
