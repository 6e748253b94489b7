package dev.dockslip.engine.spi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonRedactionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"ü": "🚚", "s" : "x\\"y", "n": 1.50}   | {"ü": "🚚", "s" : null, "n": 1.50}
          [{"a":{"s":{"s":[1]}}},{"s":12},"s"]   | [{"a":{"s":null}},{"s":null},"s"]
          {"\\u0073":true,"s":1e3}               | {"\\u0073":null,"s":null}
          \uFEFF{"s":"x"}                        | \uFEFF{"s":null}
          {"s":"x"} {"s":"y"} text               | {"s":null} {"s":null} text
          <s>x</s>                               | <s>x</s>
          """)
  void changesOnlyTheValuesOfTheNamedProperties(String body, String expected) {
    assertThat(JsonRedaction.redactProperties(body.getBytes(UTF_8), Set.of("s")))
        .asString(UTF_8)
        .isEqualTo(expected);
  }
}
