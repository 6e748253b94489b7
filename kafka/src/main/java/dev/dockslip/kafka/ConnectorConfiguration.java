package dev.dockslip.kafka;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.SettingsFile;
import dev.dockslip.server.config.SettingsReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The validated contents of a connector file. */
record ConnectorConfiguration(
    KafkaClients clients, List<SourceSettings> sources, List<SinkSettings> sinks) {
  private static final int FORMAT_VERSION = 1;
  private static final String DEFAULT_CURSOR_TOPIC = "dockslip-cursors";
  private static final Pattern CONNECTOR_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");
  private static final Pattern TOPIC_NAME = Pattern.compile("[A-Za-z0-9._-]{1,249}");

  /** Throws a {@link ConfigurationException} that names {@code file} and the invalid setting. */
  static ConnectorConfiguration load(Path file) {
    SettingsReader reader = new SettingsReader(SettingsFile.readWithLineNumbers(file), Map.of());
    try {
      return parse(reader);
    } catch (ConfigurationException exception) {
      throw new ConfigurationException(file + ": " + exception.getMessage(), exception);
    }
  }

  private static ConnectorConfiguration parse(SettingsReader reader) {
    reader.readOptional("format-version", SettingsReader.createIntegerParser(1, FORMAT_VERSION));
    Map<String, String> kafkaProperties =
        reader.readPrefixed("kafka.", PropertyValidator::checkProperty);
    List<SourceSettings> sources =
        findConnectorNames(reader, "source.").map(name -> readSource(reader, name)).toList();
    List<SinkSettings> sinks =
        findConnectorNames(reader, "sink.").map(name -> readSink(reader, name)).toList();
    reader.checkAllRead();
    if (sources.isEmpty() && sinks.isEmpty()) {
      throw new ConfigurationException("there is no source.NAME.topic or sink.NAME.topic setting");
    }
    checkCursorTopicsAreDedicated(sources, sinks);
    return new ConnectorConfiguration(new KafkaClients(kafkaProperties), sources, sinks);
  }

  /** Another connector's record could replace a cursor. */
  private static void checkCursorTopicsAreDedicated(
      List<SourceSettings> sources, List<SinkSettings> sinks) {
    for (SinkSettings sink : sinks) {
      String topic = sink.cursorTopic();
      if (sinks.stream().anyMatch(other -> topic.equals(other.topic()))
          || sources.stream().anyMatch(source -> topic.equals(source.deadLetterTopic()))) {
        throw new ConfigurationException(
            "%s is the cursor topic of sink %s, so no connector can write other records to it"
                .formatted(topic, sink.name()));
      }
    }
  }

  private static SourceSettings readSource(SettingsReader reader, String name) {
    String prefix = "source." + name + ".";
    String topic = reader.readRequired(prefix + "topic", ConnectorConfiguration::parseTopic);
    return new SourceSettings(
        name,
        topic,
        reader.readRequired(prefix + "key-type", text -> new KeyType<>(text, Codec.bytes()).name()),
        reader
            .readOptional(prefix + "start", ConnectorConfiguration::parseStart)
            .orElse(SourceSettings.Start.EARLIEST),
        reader
            .readOptional(prefix + "dead-letter-topic", text -> parseOtherTopic(text, topic))
            .orElse(null),
        reader
            .readOptional(prefix + "allow-compaction", ConnectorConfiguration::parseBoolean)
            .orElse(false));
  }

  private static SinkSettings readSink(SettingsReader reader, String name) {
    String prefix = "sink." + name + ".";
    String cursorTopic =
        reader
            .readOptional(prefix + "cursor-topic", ConnectorConfiguration::parseTopic)
            .orElse(DEFAULT_CURSOR_TOPIC);
    return new SinkSettings(
        name,
        reader.readRequired(prefix + "output", text -> new Output<>(text, Codec.bytes()).name()),
        reader.readRequired(prefix + "topic", text -> parseOtherTopic(text, cursorTopic)),
        cursorTopic,
        reader
            .readOptional(
                prefix + "partition-count",
                SettingsReader.createIntegerParser(1, Integer.MAX_VALUE))
            .orElse(null));
  }

  private static Stream<String> findConnectorNames(SettingsReader reader, String prefix) {
    Set<String> names = new TreeSet<>();
    for (String setting : reader.findNames(prefix)) {
      String[] parts = setting.split("\\.", -1);
      if (parts.length != 3 || !CONNECTOR_NAME.matcher(parts[1]).matches()) {
        throw new ConfigurationException(
            "setting %s: expected %sNAME.SETTING, where NAME matches %s"
                .formatted(setting, prefix, CONNECTOR_NAME));
      }
      names.add(parts[1]);
    }
    return names.stream();
  }

  private static String parseTopic(String text) {
    if (!TOPIC_NAME.matcher(text).matches()) {
      throw new IllegalArgumentException("expected one topic name that matches " + TOPIC_NAME);
    }
    return text;
  }

  private static String parseOtherTopic(String text, String excludedTopic) {
    if (text.equals(excludedTopic)) {
      throw new IllegalArgumentException(
          "the connector already uses this topic for another purpose");
    }
    return parseTopic(text);
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  private static SourceSettings.Start parseStart(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "earliest" -> SourceSettings.Start.EARLIEST;
      case "latest" -> SourceSettings.Start.LATEST;
      default -> throw new IllegalArgumentException("expected earliest or latest");
    };
  }
}
