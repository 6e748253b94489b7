package dev.dockslip.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.config.ConfigurationException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReloadableValueTest {
  private final List<String> changes = new ArrayList<>();
  private String fileText = "old";
  private final ReloadableValue<String> value =
      new ReloadableValue<>("tokens", fileText, this::readFile, this::addChange);

  @Test
  void resultOfOneReadIsIgnored() {
    pollFiles("old", "truncated", "invalid", "new");
    assertThat(value.getValue()).isEqualTo("old");
    assertThat(value.getFailure()).isNull();

    pollFiles("new", "new", "new");
    assertThat(value.getValue()).isEqualTo("new");
    assertThat(changes).containsExactly("new");
  }

  @Test
  void invalidFileKeepsTheValueUntilItIsRepaired() {
    pollFiles("invalid", "invalid");
    assertThat(value.getValue()).isEqualTo("old");
    assertThat(value.getFailure()).isEqualTo("line 1 is invalid");

    pollFiles("old", "old");
    assertThat(value.getFailure()).isNull();
  }

  @Test
  void listenerCanRefuseValue() {
    pollFiles("refused", "refused", "refused");

    assertThat(value.getValue()).isEqualTo("old");
    assertThat(value.getFailure()).contains("unsupported key");
  }

  private void pollFiles(String... texts) {
    for (String text : texts) {
      fileText = text;
      value.pollFiles();
    }
  }

  private String readFile() {
    if (fileText.equals("invalid")) {
      throw new ConfigurationException("line 1 is invalid");
    }
    return fileText;
  }

  private void addChange(String text) {
    if (text.equals("refused")) {
      throw new IllegalArgumentException("unsupported key");
    }
    changes.add(text);
  }
}
