package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.journal.PayloadJson;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadCodecsTest {
  private static final List<String> SAMPLES =
      List.of(
          "{\"a\":[1,-2.50e3,true,null],\"ü\":\"€\\n\\u00e9😀\"}", "\"x€\\t\"", "-10.5", "true");

  @ParameterizedTest
  @ValueSource(strings = {"{ \"a\":\n[1.50, 1e2] }", "\"\\u0041ü\"", "null", " 7 "})
  void copiesJsonVerbatim(String json) {
    assertThat(embedText(PayloadCodecs.VERBATIM, json)).isEqualTo("[" + json + "]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "x"})
  void copiesSurrogatePairsAcrossBufferBoundaries(String prefix) {
    String json = "\"" + prefix + "😀".repeat(50_000) + "\"";

    assertThat(embedText(PayloadCodecs.VERBATIM, json)).isEqualTo("[" + json + "]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", " ", "text", "1 2", "1,2", "{}]", "{\"a\":1", "\"open", "1},{\"a\":2"})
  void encodesOtherPayloadsAsBase64(String text) {
    assertThat(embedText(PayloadCodecs.VERBATIM, text))
        .isEqualTo(
            "[{\"base64\":\"%s\"}]", Base64.getEncoder().encodeToString(text.getBytes(UTF_8)));
  }

  @Test
  void singleLineCodecRemovesLineBreaks() {
    assertThat(embedText(PayloadCodecs.SINGLE_LINE, "{\r\n\"a\": 1\n}")).isEqualTo("[{\"a\":1}]");
  }

  @Test
  void codecsEmbedEqualValuesForMutatedPayloads() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 10_000; count++) {
      byte[] payload = SAMPLES.get(random.nextInt(SAMPLES.size())).getBytes(UTF_8);
      payload[random.nextInt(payload.length)] = (byte) random.nextInt();

      assertThat(PayloadJson.convertToJson(embedPayload(PayloadCodecs.VERBATIM, payload)))
          .as("payload %s", HexFormat.of().formatHex(payload))
          .isEqualTo(PayloadJson.convertToJson(embedPayload(PayloadCodecs.SINGLE_LINE, payload)));
    }
  }

  private static String embedText(Codec<Object> codec, String text) {
    return new String(embedPayload(codec, text.getBytes(UTF_8)), UTF_8);
  }

  private static byte[] embedPayload(Codec<Object> codec, byte[] payload) {
    return Json.encode(List.of(codec.decode(payload)));
  }
}
