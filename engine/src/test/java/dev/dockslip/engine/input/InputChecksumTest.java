package dev.dockslip.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Input;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputChecksumTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"a":1,"b":[true,null]} | { "b" : [ true, null ], "a" : 1 }
          {"a":42.0}              | {"a":42}
          [100, 0.0]              | [1e2, 0]
          "é/"                    | "\\u00e9\\/"
          """)
  void formattingDoesNotChangeAJsonChecksum(String first, String second) {
    assertThat(InputChecksum.matchesChecksum(createInput(second), computeJsonChecksum(first)))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"a":1,"b":2}         | {"a":2,"b":1}
          {"a":{"b":1},"c":{}}  | {"a":{},"c":{"b":1}}
          [1,2]                 | [2,1]
          [[1],2]               | [[1,2]]
          1                     | "1"
          10                    | 1
          true                  | "true"
          {}                    | []
          {"a":null}            | {}
          "a b"                 | "ab"
          0.1000000000000000001 | 0.1
          {} 1                  | {} 2
          not JSON              | not  JSON
          1e9999999999          | 2e9999999999
          100e2147483647        | 200e2147483647
          """)
  void anotherValueChangesAJsonChecksum(String first, String second) {
    assertThat(InputChecksum.matchesChecksum(createInput(second), computeJsonChecksum(first)))
        .isFalse();
  }

  @Test
  void payloadBeyondTheNestingLimitIsComparedByItsBytes() {
    Input input = createInput("[".repeat(500_000));

    assertThat(InputChecksum.computeChecksum(input, /* comparesJson= */ true))
        .isEqualTo(InputChecksum.computeChecksum(input, /* comparesJson= */ false));
  }

  @Test
  void storedChecksumsKeepTheirValues() {
    String payload = "{\"a\": [1.50, \"b\", null]}";

    assertThat(InputChecksum.computeChecksum(createInput(payload), /* comparesJson= */ false))
        .isEqualTo(-1260067504);
    assertThat(computeJsonChecksum(payload)).isEqualTo(-1755829520);
  }

  private static int computeJsonChecksum(String payload) {
    return InputChecksum.computeChecksum(createInput(payload), /* comparesJson= */ true);
  }

  private static Input createInput(String payload) {
    return new Input(1, "item", "key", payload.getBytes(UTF_8));
  }
}
