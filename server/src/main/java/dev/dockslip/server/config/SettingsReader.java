package dev.dockslip.server.config;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.PropertiesFile;
import dev.dockslip.protocol.Durations;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts settings to typed values, with errors that name the setting.
 *
 * <p>A variable such as {@code DOCKSLIP_SETTING_NODE_DATA_DIRECTORY} overrides the setting whose
 * name differs from it only in case and separators. For a name that neither the file nor the parser
 * knows, {@code __} stands for a hyphen and {@code _} for a dot.
 */
public final class SettingsReader {
  /** Not just DOCKSLIP_, which Kubernetes uses for the variables of a service with that name. */
  private static final String VARIABLE_PREFIX = "DOCKSLIP_SETTING_";

  private static final Pattern QUOTED_VALUE = Pattern.compile("([\"']).*\\1");
  private static final Pattern SECRET_NAME = Pattern.compile("secret|password|token$");
  private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,18}) *([a-z]*)");
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("", 1L, "b", 1L, "kib", 1L << 10, "mib", 1L << 20, "gib", 1L << 30, "tib", 1L << 40);
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L);

  private final SortedMap<String, String> unreadSettings;
  private final Map<String, Integer> lineNumbers;

  /** The variable behind each overridden setting. */
  private final Map<String, String> variablesByName = new TreeMap<>();

  SettingsReader(Map<String, String> settings) {
    this(new PropertiesFile(new TreeMap<>(settings), new TreeMap<>()), Map.of());
  }

  /** Reads {@code file}, with the overrides among the variables of {@code environment}. */
  public SettingsReader(PropertiesFile file, Map<String, String> environment) {
    unreadSettings = new TreeMap<>(file.settings());
    lineNumbers = file.lineNumbers();
    new TreeMap<>(environment)
        .forEach(
            (variable, value) -> {
              if (variable.startsWith(VARIABLE_PREFIX)) {
                addOverride(variable, value.strip());
              }
            });
  }

  /** Returns the value of {@code name}. {@code parser} rejects it by throwing. */
  public <T> Optional<T> readOptional(String name, Function<String, T> parser) {
    String givenName = findEquivalentName(name, variablesByName.keySet());
    String value = unreadSettings.remove(givenName);
    if (value != null && value.isEmpty()) {
      throw new ConfigurationException(
          describeLine(name) + "setting " + describeSetting(name, givenName) + " is empty");
    }
    try {
      if (value != null && QUOTED_VALUE.matcher(value).matches()) {
        throw new IllegalArgumentException("expected a value without quotes");
      }
      return Optional.ofNullable(value).map(parser);
    } catch (IllegalArgumentException | ArithmeticException exception) {
      throw new ConfigurationException(
          describeLine(name)
              + "setting %s%s: %s"
                  .formatted(
                      describeSetting(name, givenName),
                      describeValue(name, value),
                      exception.getMessage()),
          exception);
    }
  }

  public <T> T readRequired(String name, Function<String, T> parser) {
    return readOptional(name, parser)
        .orElseThrow(
            () ->
                new ConfigurationException(
                    "setting " + name + " is missing" + describeOtherSpelling(name)));
  }

  long readBytes(String name, long minBytes, long defaultBytes) {
    return readOptional(
            name,
            text -> {
              long bytes =
                  parseQuantity(
                      text, BYTES_BY_UNIT, "a size in KiB, MiB, GiB or TiB, such as 64MiB");
              if (bytes < minBytes) {
                throw new IllegalArgumentException("expected at least " + minBytes + " bytes");
              }
              return bytes;
            })
        .orElse(defaultBytes);
  }

  Duration readDuration(String name, Duration minDuration, Duration defaultDuration) {
    return readOptional(
            name,
            text -> {
              Duration duration =
                  Duration.ofMillis(
                      parseQuantity(
                          text, MILLIS_BY_UNIT, "a duration in ms, s, m or h, such as 30s"));
              Durations.checkRange("the value", duration, minDuration.toMillis());
              return duration;
            })
        .orElse(defaultDuration);
  }

  /** Returns the settings whose name starts with {@code prefix}, by the rest of their name. */
  public Map<String, String> readPrefixed(String prefix) {
    Map<String, String> values = new TreeMap<>();
    for (String name : findNames(prefix)) {
      values.put(name.substring(prefix.length()), requireNonNull(unreadSettings.remove(name)));
    }
    return Collections.unmodifiableMap(values);
  }

  /** Like {@link #readPrefixed(String)}. {@code validator} rejects a setting by throwing. */
  public Map<String, String> readPrefixed(String prefix, BiConsumer<String, String> validator) {
    Map<String, String> values = readPrefixed(prefix);
    values.forEach(
        (name, value) -> {
          try {
            validator.accept(name, value);
          } catch (ConfigurationException exception) {
            throw new ConfigurationException(
                describeLine(prefix + name) + exception.getMessage(), exception);
          }
        });
    return values;
  }

  public List<String> findNames(String prefix) {
    return unreadSettings.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  public void checkAllRead() {
    if (!unreadSettings.isEmpty()) {
      throw new ConfigurationException(
          describeLine(unreadSettings.firstKey())
              + "unknown setting "
              + unreadSettings.keySet().stream()
                  .map(name -> describeSetting(name, name))
                  .collect(Collectors.joining(", ")));
    }
  }

  public static Function<String, Integer> createIntegerParser(int minValue, int maxValue) {
    return text -> {
      long value = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : Long.MIN_VALUE;
      if (value < minValue || value > maxValue) {
        throw new IllegalArgumentException(
            "expected an integer from " + minValue + " to " + maxValue);
      }
      return (int) value;
    };
  }

  static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  private void addOverride(String variable, String value) {
    PlatformText.checkDecoded("variable " + variable, value);
    String spelledName =
        variable
            .substring(VARIABLE_PREFIX.length())
            .toLowerCase(Locale.ROOT)
            .replace("__", "-")
            .replace('_', '.');
    String name = findEquivalentName(spelledName, unreadSettings.keySet());
    String otherVariable = variablesByName.put(name, variable);
    if (otherVariable != null) {
      throw new ConfigurationException(
          "variables %s and %s both override setting %s".formatted(otherVariable, variable, name));
    }
    unreadSettings.put(name, value);
  }

  /** Omits a secret, and the user information of a URI. */
  private static String describeValue(String name, @Nullable String value) {
    return value == null || SECRET_NAME.matcher(name).find()
        ? ""
        : " = " + value.replaceFirst("//.*@", "//");
  }

  private String describeOtherSpelling(String name) {
    String otherName = findEquivalentName(name, unreadSettings.keySet());
    return otherName.equals(name)
        ? ""
        : "; " + describeLine(otherName) + otherName + " is spelled differently";
  }

  private String describeSetting(String name, String givenName) {
    String variable = variablesByName.get(givenName);
    return variable == null ? name : name + " (from " + variable + ")";
  }

  /**
   * Returns the start of a message about {@code name}, or nothing unless the file gives its value.
   */
  private String describeLine(String name) {
    return lineNumbers.containsKey(name) && !variablesByName.containsKey(name)
        ? "line " + lineNumbers.get(name) + ": "
        : "";
  }

  /**
   * Returns the candidate that differs from {@code name} only in case and separators, or {@code
   * name}.
   */
  private static String findEquivalentName(String name, Set<String> candidates) {
    String normalized = normalizeSeparators(name);
    return candidates.stream()
        .filter(candidate -> normalizeSeparators(candidate).equalsIgnoreCase(normalized))
        .findFirst()
        .orElse(name);
  }

  private static String normalizeSeparators(String name) {
    return name.replace('-', '.').replace('_', '.');
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expectedForm) {
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException("expected " + expectedForm);
    }
    return Math.multiplyExact(Long.parseLong(matcher.group(1)), unit.longValue());
  }
}
