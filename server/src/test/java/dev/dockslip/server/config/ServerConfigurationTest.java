package dev.dockslip.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.engine.NodeSettings;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigurationTest {
  private static final String MINIMAL_FILE =
      """
      node.id = 2
      node.data-directory = node-2
      cluster.id = 0b6f3f0e-8c1d-4c57-9d0a-2f4f5a6b7c8d
      member.1.peer-address = 127.0.0.1:7402
      member.1.client-address = 127.0.0.1:7401
      member.2.peer-address = 127.0.0.1:7405
      member.2.client-address = 127.0.0.1:7404
      listen.http = 127.0.0.1:7403
      """;

  @TempDir Path directory;

  @Test
  void appliesDefaults() throws IOException {
    ServerConfiguration configuration = loadText(MINIMAL_FILE);

    assertThat(configuration.dataDirectory()).isEqualTo(directory.resolve("node-2"));
    assertThat(configuration.listenAddresses())
        .isEqualTo(new ListenAddresses("127.0.0.1:7405", "127.0.0.1:7404", "127.0.0.1:7403"));
    assertThat(configuration.placement().partitions())
        .hasSize(12)
        .allMatch(partition -> partition.replicas().size() == 2);
    assertThat(configuration.nodeSettings().handlerTimeout())
        .isEqualTo(NodeSettings.DEFAULT.handlerTimeout());
    assertThat(configuration.logSettings())
        .isEqualTo(
            WriteAheadLog.Settings.DEFAULT.withIndexBytes(Runtime.getRuntime().maxMemory() / 8));
  }

  @Test
  void nodeWithSeedsFoundsNothing() throws IOException {
    ServerConfiguration configuration =
        loadText(
            MINIMAL_FILE
                + "cluster.seeds = 127.0.0.1:7408 , 127.0.0.1:7411\nmember.2.zone = east\n");

    assertThat(configuration.clusterSettings().seeds())
        .containsExactly("127.0.0.1:7408", "127.0.0.1:7411");
    assertThat(configuration.placement().partitions()).isEmpty();
    assertThat(configuration.placement().findMember(2).zone()).isEqualTo("east");
  }

  @Test
  void readsUnitsAndApplicationProperties() throws IOException {
    ServerConfiguration configuration =
        loadText(
            MINIMAL_FILE
                + "log.retention = 64 mib\nhandlers.timeout = 2m\napplication.property.depot.city = Zürich\n");

    assertThat(configuration.logSettings().retentionBytes()).isEqualTo(64 << 20);
    assertThat(configuration.nodeSettings().handlerTimeout()).isEqualTo(Duration.ofMinutes(2));
    assertThat(configuration.application().properties()).isEqualTo(Map.of("depot.city", "Zürich"));
  }

  @Test
  void ignoresByteOrderMarkLineEndingsAndWhiteSpace() throws IOException {
    assertThat(loadText("\uFEFF" + MINIMAL_FILE.replace("\n", " \r\n\r\n")))
        .isEqualTo(loadText(MINIMAL_FILE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          node.id                 | 3              | member.3.peer-address is missing
          node.id                 | two            | expected an integer from 1
          node.id                 |                | is missing
          node.id                 | ''             | is empty
          node.data-directory     | .              | the directory contains this file
          cluster.id              | 1-2-3-4-5      | expected a UUID
          cluster.replicas        | 3              | expected an integer from 1 to 2
          cluster.partitions      | 0              | expected an integer from 1
          cluster.partition       | 12             | unknown setting
          member.1.client-address |                | is missing
          member.1.client-address | 127.0.0.1      | must have the form host:port
          member.2.client-address | 127.0.0.1:7401 | an address is used twice
          listen.http             | 0.0.0.0:7403   | expected a loopback address
          listen.peer             | 192.0.2.1:7405 | expected a loopback address
          listen.client           | 127.0.0.1:7403 | must differ
          log.retention           | 1GB            | expected a size in KiB, MiB, GiB or TiB
          log.retention           | 1KiB           | expected at least
          limits.backlog          | 99999999999TiB | overflow
          handlers.warm-up        | maybe          | expected true or false
          handlers.timeout        | 30             | expected a duration in ms, s, m or h
          handlers.timeout        | 0s             | expected from 1 ms
          format-version          | 2              | expected an integer from 1 to 1
          """)
  void errorNamesFileSettingAndCause(String name, String value, String expectedMessage) {
    String text =
        MINIMAL_FILE.replaceAll("(?m)^" + Pattern.quote(name) + " =.*", "")
            + (value == null ? "" : name + " = " + value);

    assertThatThrownBy(() -> loadText(text))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("node.properties", name, expectedMessage);
  }

  @Test
  void environmentOverridesAndAddsSettings() throws IOException {
    ServerConfiguration configuration =
        loadWithVariables(
            Map.of(
                "DOCKSLIP_SETTING_NODE_ID", "1",
                "DOCKSLIP_SETTING_NODE_DATA_DIRECTORY", " /data ",
                "DOCKSLIP_SETTING_LIMITS_MIN_FREE_DISK", "2KiB",
                "DOCKSLIP_SETTING_APPLICATION_PROPERTY_PAYMENTS_APIKEY", "new",
                "DOCKSLIP_SETTING_APPLICATION_PROPERTY_CHECK__IN_INTERVAL", "PT1H",
                "DOCKSLIP_PORT", "tcp://127.0.0.1:7400"));

    assertThat(configuration.nodeId()).isEqualTo(1);
    assertThat(configuration.dataDirectory()).isEqualTo(Path.of("/data"));
    assertThat(configuration.minFreeDiskBytes()).isEqualTo(2048);
    assertThat(configuration.application().properties())
        .isEqualTo(Map.of("payments.apiKey", "new", "check-in.interval", "PT1H"));
  }

  @ParameterizedTest
  @CsvSource({
    "DOCKSLIP_SETTING_LOG_CACHE_SIZE, 1GB, setting log.cache-size",
    "DOCKSLIP_SETTING_NODE_ID, '', is empty",
    "DOCKSLIP_SETTING_LOG_RETENSION, 1GiB, unknown setting"
  })
  void errorNamesVariable(String variable, String value, String expectedMessage) {
    assertThatThrownBy(() -> loadWithVariables(Map.of(variable, value)))
        .hasMessageContainingAll(variable, expectedMessage);
  }

  @Test
  void rejectsPartialSecuritySettings() {
    assertThatThrownBy(() -> loadText(MINIMAL_FILE + "security.ca-certificate = ca.crt"))
        .hasMessageContaining("setting security.certificate is missing");
  }

  @Test
  void writtenSettingsAreReadUnchanged() {
    Map<String, String> settings =
        Map.of("a:b", "c:d", "path", "C:\\:x\\", "query", "a:b=c:d#e", "text", "Zürich\n:");
    SettingsFile.write(directory.resolve("written"), settings);

    assertThat(SettingsFile.read(directory.resolve("written"))).isEqualTo(settings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      log.retention = 1GB             | line 4: setting log.retention = 1GB
      log.retension = 1GiB            | line 4: unknown setting log.retension
      application.jar = app.jar # new | line 4: a comment needs a line of its own
      application.jar = "app.jar"     | line 4: setting application.jar = "app.jar": expected a value without quotes
      application.jar = C:\\users      | line 4: Malformed
      application.jar =\u00A0app.jar  | line 4: a no-break space
      member.1.zone = Z\uFFFDrich      | line 4: the text is not UTF-8
      """)
  void errorNamesLine(String line, String expectedMessage) {
    String head =
        "# A comment is not continued \\\r\napplication.property.list = a, \\\r\n  b\\\\\r\n";

    assertThatThrownBy(
            () ->
                loadText(
                    head + line + "\n" + MINIMAL_FILE.replaceAll("(?m)^application.jar.*", "")))
        .hasMessageContainingAll("node.properties", expectedMessage);
  }

  @Test
  void rejectsDuplicateSetting() {
    assertThatThrownBy(() -> loadText(MINIMAL_FILE + "node.id = 1"))
        .hasMessageContaining("setting node.id appears twice");
  }

  private ServerConfiguration loadWithVariables(Map<String, String> environment)
      throws IOException {
    String text = MINIMAL_FILE + "application.property.payments.apiKey = old";
    return ServerConfiguration.load(
        Files.writeString(directory.resolve("node.properties"), text), environment);
  }

  private ServerConfiguration loadText(String text) throws IOException {
    return ServerConfiguration.load(Files.writeString(directory.resolve("node.properties"), text));
  }
}
