package dev.dockslip.server.journal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.http.Json;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadJsonTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1223e51236991488",
        "{\"ignored\":1e99999999999}",
        "-0.0",
        "{\"a\":1,\"a\":2}",
        "\"\\ud800\"",
        "[\" \\\" \\\\\",\" \"]"
      })
  void jsonIsEmbeddedUnchanged(String json) {
    assertThat(embedPayload(json.getBytes(UTF_8))).isEqualTo("[[[[[" + json + "]]]]]");
  }

  @Test
  void nestingOfTheDocumentDoesNotAddToThatOfThePayload() {
    String json = "[".repeat(497) + "]".repeat(497);

    assertThat(embedPayload(json.getBytes(UTF_8))).contains(json);
  }

  @ParameterizedTest
  @ValueSource(strings = {"00000031", "31000000", "0031", "3100", "efbbbf31", "22c0af22"})
  void otherBytesAreEmbeddedAsBase64(String hex) {
    byte[] payload = HexFormat.of().parseHex(hex);

    assertThat(embedPayload(payload))
        .isEqualTo("[[[[[{\"base64\":\"%s\"}]]]]]", Base64.getEncoder().encodeToString(payload));
  }

  private static String embedPayload(byte[] payload) {
    Object document = PayloadJson.convertToJson(payload);
    for (int depth = 0; depth < 5; depth++) {
      document = List.of(document);
    }
    return new String(Json.encode(document), UTF_8);
  }
}
