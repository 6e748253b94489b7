package dev.dockslip.server.console;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.setup.SetupDirectory;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console on a node with TLS and tokens. */
@Tag("program:chromedriver")
class ConsoleSignInTest {
  @Test
  void tokenRolesDecideWhatThePageMayDo(@TempDir Path directory) throws IOException {
    SetupDirectory setup = new SetupDirectory(directory);
    setup.createCluster(
        new SetupDirectory.Nodes(
            List.of(LoopbackPorts.HOST), LoopbackPorts.reserveRange(3), List.of(), List.of()),
        directory.resolve("data"),
        Map.of("cluster.partitions", "1", "log.retention", "8MiB", "limits.min-free-disk", "0"));
    ServerConfiguration node = ServerConfiguration.load(setup.getNodeFile(1));
    String url = "https://" + node.listenAddresses().http();
    DockslipServer.bootstrap(node);

    try (DockslipServer server =
            DockslipServer.start(
                node,
                new ScriptedApplication()
                    .createApplication(Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, url)));
        DockslipClient client =
            DockslipClient.connect(ClientConfiguration.load(setup.getClientFile("admin")));
        Browser browser = new Browser()) {
      waitUntil("the node is ready", server::isReady);
      awaitResult(client.getAdmin().pauseKey("script", "held"));
      browser.openPage(url + "/#failures");

      signIn(browser, "wrong");
      browser.waitForText("#sign-in", "the token is unknown");
      signIn(browser, readToken(setup, "producer"));
      browser.waitForText("#sign-in", "role consume");

      signIn(browser, readToken(setup, "consumer"));
      browser.clickElement("//button[.='Retry']");
      browser.waitForText("#outcome", "role admin");

      browser.clickElement("//button[.='Sign out']");
      assertThat(browser.getText("body")).doesNotContain("held");
      signIn(browser, readToken(setup, "admin"));
      browser.waitForText("#paused-keys", "held");
      browser.driver.navigate().refresh();
      browser.clickElement("//button[.='Retry']");
      browser.waitForText("#paused-keys", "No key is paused.");
    }
  }

  private static void signIn(Browser browser, String token) {
    browser.waitForText("#sign-in", "Sign in");
    browser.submitText("token", token);
  }

  private static String readToken(SetupDirectory setup, String name) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(setup.getClientFile(name))) {
      properties.load(reader);
    }
    return properties.getProperty("token");
  }
}
