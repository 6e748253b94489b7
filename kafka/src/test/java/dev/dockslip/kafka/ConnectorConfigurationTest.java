package dev.dockslip.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectorConfigurationTest {
  static final String FILE_PROVIDER_SETTINGS =
      """
      kafka.config.providers = file
      kafka.config.providers.file.class = org.apache.kafka.common.config.provider.FileConfigProvider
      """;

  @TempDir Path directory;

  /** Returns the connector file of docs/kafka.md. */
  static String readDocumentedFile() throws IOException {
    String page = Files.readString(Path.of("../docs/kafka.md"));
    int start = page.indexOf("```properties\n") + "```properties\n".length();
    return page.substring(start, page.indexOf("```", start));
  }

  @Test
  void readsFileWithByteOrderMarkCarriageReturnsAndTrailingSpaces() throws IOException {
    ConnectorConfiguration configuration =
        loadText(
            "\uFEFF"
                + (readDocumentedFile() + "source.tracking.start = Latest\n")
                    .replace("\n", " \r\n"));

    assertThat(configuration.sources())
        .containsExactly(
            new SourceSettings(
                "tracking", "shipment-events", "shipment", SourceSettings.Start.LATEST, null));
    assertThat(configuration.sinks())
        .containsExactly(
            new SinkSettings(
                "updates", "shipment-updates", "shipment-updates", "dockslip-cursors"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          source.tracking.topics = a                          | unknown setting source.tracking.topics
          source.tracking.topic = other                       | source.tracking.topic appears twice
          source.second.topic = a                             | source.second.key-type is missing
          source.second.topic = a,b                           | expected one topic name
          source.topic = a                                    | expected source.NAME.SETTING
          source.tracking.allow-compaction = yes              | expected true or false
          sink.updates.partition-count = 0                    | sink.updates.partition-count = 0
          source.tracking.start = now                         | expected earliest or latest
          source.tracking.dead-letter-topic = shipment-events | already uses this topic
          sink.updates.cursor-topic = shipment-updates        | already uses this topic
          kafka.isolation.level = read_uncommitted            | kafka.isolation.level is reserved
          kafka.acks = 1                                      | kafka.acks is reserved
          kafka.group.id = billing                            | kafka.group.id is reserved
          kafka.partitioner.class = org.apache.kafka.clients.producer.RoundRobinPartitioner | kafka.partitioner.class is reserved
          kafka.partitioner.ignore.keys = true                | kafka.partitioner.ignore.keys is reserved
          kafka.interceptor.classes = com.example.Rewriter    | kafka.interceptor.classes is reserved
          kafka.transaction.two.phase.commit.enable = true    | commit.enable is reserved
          kafka.max.in.flight.requests.per.connection = 6     | max.in.flight.requests.per.connection
          kafka.retries = 0                                   | retries
          kafka.config.providers.file.clas = a                | unknown setting kafka.config.providers.file.clas
          source.tracking.dead-letter-topic = dockslip-cursors | dockslip-cursors is the cursor topic of sink updates
          kafka.linger = 5                                    | line 8: unknown setting kafka.linger
          kafka.linger.ms = soon                              | Invalid value soon
          kafka.compression.type = zip                        | Invalid value zip
          format-version = 2                                  | format-version = 2
          """)
  void refusesInvalidSetting(String line, String expectedMessage) {
    assertThatThrownBy(() -> loadText(readDocumentedFile() + line))
        .hasMessageContainingAll("connectors.properties", expectedMessage);
  }

  @Test
  void readsCompactionAndPartitionCount() throws IOException {
    ConnectorConfiguration configuration =
        loadText(
            readDocumentedFile()
                + "source.tracking.allow-compaction = True\nsink.updates.partition-count = 6\n");

    assertThat(configuration.sources().getFirst().allowsCompaction()).isTrue();
    assertThat(configuration.sinks().getFirst().partitionCount()).isEqualTo(6);
  }

  @Test
  void refusesFileWithoutBrokersOrConnectors() {
    assertThatThrownBy(() -> loadText("kafka.bootstrap.servers = 127.0.0.1:9092"))
        .hasMessageContaining("there is no source");
    assertThatThrownBy(() -> loadText("sink.a.output = b\nsink.a.topic = c"))
        .hasMessageContaining("kafka.bootstrap.servers is missing");
  }

  @Test
  void refusesVariableThatProviderCannotResolveAndInvalidResolvedValue() throws IOException {
    Path secretsFile = Files.writeString(directory.resolve("secrets"), "password=hunter2");
    String text = readDocumentedFile() + FILE_PROVIDER_SETTINGS;

    assertThatThrownBy(() -> loadText(text + "kafka.client.id = ${file:" + secretsFile + ":id}"))
        .hasMessageContainingAll("kafka.client.id", "provider file has no value");
    assertThatThrownBy(() -> loadText(text + "kafka.client.id = ${file:" + secretsFile + "2:id}"))
        .hasMessageContainingAll("connectors.properties", "secrets2");
    assertThatThrownBy(
            () -> loadText(text + "kafka.linger.ms = ${file:" + secretsFile + ":password}"))
        .hasMessageContainingAll("kafka.linger.ms", "resolves to an invalid value")
        .hasMessageNotContaining("hunter2");
  }

  private ConnectorConfiguration loadText(String text) throws IOException {
    return ConnectorConfiguration.load(
        Files.writeString(directory.resolve("connectors.properties"), text));
  }
}
