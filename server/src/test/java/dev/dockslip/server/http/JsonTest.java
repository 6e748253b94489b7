package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  private static final String[] DOCUMENTS = {
    "{\"a\":[\"b\"]}", "\"a\"", "1", " 1.5 ", "null", "[]\n"
  };

  @Test
  void consecutiveDocumentsHaveNoSyntaxError() {
    for (String first : DOCUMENTS) {
      for (String second : DOCUMENTS) {
        assertThat(findSyntaxError(first)).isNull();
        assertThat(findSyntaxError(second)).isNull();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "\"",
        "\"  ",
        "{",
        "{\"a\":1",
        "[1,]",
        "1 2",
        "{}{}",
        "tru",
        "[\"\u00ff\"]"
      })
  void syntaxErrorDoesNotDependOnThePreviousDocument(String invalid) {
    for (String valid : DOCUMENTS) {
      assertThat(findSyntaxError(valid)).isNull();
      assertThat(findSyntaxError(invalid)).isNotNull();
    }
  }

  private static String findSyntaxError(String text) {
    return Json.findSyntaxError(text.getBytes(ISO_8859_1));
  }
}
