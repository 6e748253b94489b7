package dev.dockslip.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bin/dockslip} with non-ASCII text in locales whose encoding is not UTF-8. */
class LocaleTest {
  @AutoClose private static ScriptedCluster cluster;
  private static Installation installation;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory.resolve("cluster"), Map.of());
    installation = new Installation(directory.resolve("installation"));
    cluster.runScript("München", Action.RECORD.with("Grüße 東京"));
  }

  /** One category that names an uninstalled locale makes the JVM use the C locale for all. */
  @ParameterizedTest
  @ValueSource(strings = {"LC_ALL=C", "", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
  void readsAndPrintsNonAsciiKey(String variables) throws Exception {
    assertThat(
            runAgainstCluster(variables + " bin/dockslip key state script München").expectSuccess())
        .contains("Grüße 東京");
  }

  @Test
  void submitsFileWithNonAsciiNameAndContents() throws Exception {
    runAgainstCluster(
            """
            trap 'rm Zürich.ndjson' EXIT
            echo '{"key_type": "script", "key": "Zürich", \
            "event": [{"action": "RECORD", "name": "", "value": "🚚"}]}' > Zürich.ndjson
            LC_ALL=C bin/dockslip submit Zürich.ndjson\
            """)
        .expectSuccess();

    assertThat(cluster.readHistory("Zürich")).containsExactly("🚚");
  }

  @Test
  void refusesArgumentThatIsNotUtf8() throws Exception {
    CommandResult result = runAgainstCluster("bin/dockslip key pause script $'M\\xfcnchen' --json");

    result.expectError("argument 4", "UTF-8");
    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(result.output()).contains("\"error\"");
  }

  @Test
  void refusesSettingVariableThatIsNotUtf8() throws Exception {
    installation
        .runScript(
            "touch empty; DOCKSLIP_SETTING_NODE_ZONE=$'K\\xf6ln' DOCKSLIP_JAVA_OPTIONS=-Xms256m"
                + " bin/dockslip server --config empty")
        .expectError("variable DOCKSLIP_SETTING_NODE_ZONE is not valid UTF-8");
  }

  private static CommandResult runAgainstCluster(String script) throws Exception {
    return installation.runScript(
        script + " --address " + cluster.nodes.getClientAddresses().getFirst());
  }
}
