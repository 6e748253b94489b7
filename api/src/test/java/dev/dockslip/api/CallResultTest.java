package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CallResultTest {
  private static final byte[] NOT_UTF_8 = "München".getBytes(ISO_8859_1);

  @Test
  void textResponseThatIsNotUtf8FailsToDecode() {
    CallResult result = new CallResult("text", "id", 0, NOT_UTF_8);

    assertThatThrownBy(() -> result.decodeResponse(Service.of("texts", String.class)))
        .hasMessageContainingAll("succeeded", "not UTF-8");
  }

  @Test
  void refusalKeepsABodyThatIsNotUtf8() {
    assertThatThrownBy(new CallResult("text", "id", 422, NOT_UTF_8)::throwIfRefused)
        .hasMessageEndingWith("7 bytes that are not UTF-8")
        .isInstanceOfSatisfying(
            CallRefusedException.class,
            refusal -> {
              assertThat(refusal.getBodyBytes()).isEqualTo(NOT_UTF_8);
              assertThatThrownBy(refusal::getBody).hasMessageContaining("not UTF-8");
            });
  }
}
