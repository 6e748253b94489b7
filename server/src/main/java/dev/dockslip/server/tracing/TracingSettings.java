package dev.dockslip.server.tracing;

import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.SettingsReader;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a node sends its spans.
 *
 * @param sampleRatio the share of the invocations without a trace context that start a trace
 * @param headers sent with each export, such as a collector's API key
 */
public record TracingSettings(URI endpoint, double sampleRatio, Map<String, String> headers) {
  private static final double DEFAULT_SAMPLE_RATIO = 0.001;

  /** Returns null without {@code tracing.endpoint}. */
  public static @Nullable TracingSettings parseSettings(SettingsReader reader) {
    double sampleRatio =
        reader
            .readOptional("tracing.sample-ratio", TracingSettings::parseRatio)
            .orElse(DEFAULT_SAMPLE_RATIO);
    Map<String, String> headers =
        reader.readPrefixed("tracing.header.", TracingSettings::checkHeader);
    return reader
        .readOptional("tracing.endpoint", TracingSettings::parseEndpoint)
        .map(endpoint -> new TracingSettings(endpoint, sampleRatio, headers))
        .orElse(null);
  }

  /** Omits the values of the headers, which may be credentials. */
  @Override
  public String toString() {
    return "TracingSettings[%s, %s, headers %s]".formatted(endpoint, sampleRatio, headers.keySet());
  }

  /** A collector's base URL gets the path that OTLP specifies. */
  private static URI parseEndpoint(String text) {
    URI uri = URI.create(text);
    if (uri.getHost() == null
        || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
      throw new IllegalArgumentException(
          "expected the URL of an OTLP/HTTP collector, such as http://collector:4318");
    }
    return uri.getPath().length() <= 1 ? uri.resolve("/v1/traces") : uri;
  }

  private static void checkHeader(String name, String value) {
    if (!name.matches("[\\w-]+") || !value.matches("[ -~]+")) {
      throw new ConfigurationException(
          "setting tracing.header.%s: expected a header's name, and a value of printable ASCII"
              .formatted(name));
    }
  }

  private static double parseRatio(String text) {
    if (!text.matches("0?\\.[0-9]+|0|1(\\.0+)?")) {
      throw new IllegalArgumentException("expected a number from 0 to 1, such as 0.01");
    }
    return Double.parseDouble(text);
  }
}
