package dev.dockslip.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.server.tracing.TracingSettings;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TracingSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "http://collector:4318, http://collector:4318/v1/traces",
    "https://collector/, https://collector/v1/traces",
    "https://collector/otlp/v1/traces, https://collector/otlp/v1/traces"
  })
  void baseUrlGetsThePathOfTraces(String text, String expectedEndpoint) {
    assertThat(
            TracingSettings.parseSettings(new SettingsReader(Map.of("tracing.endpoint", text)))
                .endpoint())
        .hasToString(expectedEndpoint);
  }

  @ParameterizedTest
  @CsvSource({
    "tracing.endpoint, collector:4318",
    "tracing.sample-ratio, 1.5",
    "tracing.sample-ratio, 10%",
    "tracing.header.X-Key, sécret"
  })
  void invalidSettingIsNamed(String name, String value) {
    assertThatThrownBy(() -> TracingSettings.parseSettings(new SettingsReader(Map.of(name, value))))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(name)
        .hasMessageNotContaining("sécret");
  }
}
