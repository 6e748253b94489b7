package dev.dockslip.kafka;

import dev.dockslip.server.config.ConfigurationException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigTransformer;

/** Validates the user's properties for the Kafka clients. */
final class PropertyValidator {
  private static final Pattern PROVIDER_PROPERTY =
      Pattern.compile("config\\.providers\\.[^.]+\\.(class|param\\..+)");

  /**
   * A partitioner can spread a key over partitions, and an interceptor can change, redirect or drop
   * records. With two-phase commit, a dead sink's transaction would block its readers for ever.
   */
  private static final Set<String> RESERVED_PROPERTIES =
      Set.of(
          ProducerConfig.PARTITIONER_CLASS_CONFIG,
          ProducerConfig.INTERCEPTOR_CLASSES_CONFIG,
          ProducerConfig.TRANSACTION_TWO_PHASE_COMMIT_ENABLE_CONFIG,
          ProducerConfig.TRANSACTIONAL_ID_CONFIG);

  private PropertyValidator() {}

  /**
   * Throws {@link ConfigurationException} if the property is unknown, invalid or reserved. A value
   * with a variable is left to {@link #checkVariables}.
   */
  static void checkProperty(String name, String value) {
    if (KafkaClients.hasRequiredValue(name)
        || RESERVED_PROPERTIES.contains(name)
        || name.startsWith("group.")) {
      throw new ConfigurationException(
          "setting kafka.%s is reserved: the connectors manage it for exactly-once delivery in key order"
              .formatted(name));
    }
    if (isProviderProperty(name)) {
      return;
    }
    ConfigDef.ConfigKey key = findKey(name);
    if (!ConfigTransformer.DEFAULT_PATTERN.matcher(value).find()) {
      try {
        checkValue(key, value);
      } catch (ConfigException exception) {
        throw new ConfigurationException(
            "setting kafka." + name + ": " + exception.getMessage(), exception);
      }
    }
  }

  /**
   * Throws {@link ConfigurationException} unless the config providers resolve their variables to
   * valid values. Kafka would use an unresolved variable as it stands. The message omits the
   * resolved value, which may be a secret.
   */
  static void checkVariables(Map<String, String> properties) {
    var definition = new ConfigDef().define(findKey(AbstractConfig.CONFIG_PROVIDERS_CONFIG));
    var resolved = new AbstractConfig(definition, properties, false);
    List<String> providers = resolved.getList(AbstractConfig.CONFIG_PROVIDERS_CONFIG);
    resolved
        .originalsStrings()
        .forEach(
            (name, value) -> {
              if (!isProviderProperty(name)) {
                checkResolvedValue(name, value, providers);
              }
            });
  }

  static boolean isProviderProperty(String name) {
    return PROVIDER_PROPERTY.matcher(name).matches();
  }

  private static void checkResolvedValue(String name, String value, List<String> providers) {
    Matcher variable = ConfigTransformer.DEFAULT_PATTERN.matcher(value);
    while (variable.find()) {
      if (providers.contains(variable.group(1))) {
        throw new ConfigurationException(
            "setting kafka.%s: provider %s has no value for %s"
                .formatted(name, variable.group(1), variable.group()));
      }
    }
    try {
      checkValue(findKey(name), value);
    } catch (ConfigException _) {
      throw new ConfigurationException(
          "setting kafka.%s resolves to an invalid value with the providers %s"
              .formatted(name, providers));
    }
  }

  private static void checkValue(ConfigDef.ConfigKey key, String value) {
    Object parsedValue = ConfigDef.parseType(key.name, value, key.type);
    if (key.validator != null) {
      key.validator.ensureValid(key.name, parsedValue);
    }
  }

  private static ConfigDef.ConfigKey findKey(String name) {
    return Stream.of(
            ConsumerConfig.configDef(), ProducerConfig.configDef(), AdminClientConfig.configDef())
        .flatMap(definition -> Stream.ofNullable(definition.configKeys().get(name)))
        .findFirst()
        .orElseThrow(() -> new ConfigurationException("unknown setting kafka." + name));
  }
}
