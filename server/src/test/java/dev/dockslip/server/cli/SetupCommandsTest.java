package dev.dockslip.server.cli;

import static dev.dockslip.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.netty.TlsContexts;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.security.NodeSecurity;
import dev.dockslip.server.security.TokenTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SetupCommandsTest {
  @TempDir Path directory;

  @Test
  void initWritesEveryNodeWithZoneAndOwnCertificate() {
    String hosts =
        IntStream.range(0, 200)
            .mapToObj(index -> "Node" + index + ".invalid")
            .collect(Collectors.joining(","));
    runCommand("init", "--directory", directory, "--zones", "a,b,c", hosts).expectSuccess();

    ServerConfiguration node = loadNode(200);
    assertThat(node.placement().members()).hasSize(200);
    assertThat(node.getMember())
        .extracting(Placement.Member::peerAddress, Placement.Member::zone)
        .containsExactly("node199.invalid:7402", "b");
    assertThat(node.listenAddresses().http()).isEqualTo("0.0.0.0:7401");
    assertThat(NodeSecurity.load(node)).isNotNull();
    assertThat(ClientConfiguration.load(directory.resolve("clients/admin.properties")).addresses())
        .hasSize(6);
  }

  @ParameterizedTest
  @CsvSource({"2, 12", "8, 24", "100000, 4096"})
  void foundingPartitionsFollowTheCores(int coreCount, int expectedCount) {
    runCommand("init", "--directory", directory, "--cores", coreCount, "a,b,c").expectSuccess();

    assertThat(loadNode(3).placement().partitions()).hasSize(expectedCount);
  }

  @Test
  void secretsArePrivateAndNodesHoldNoToken() throws IOException {
    initThreeNodes();

    for (String name :
        List.of(
            "authority/ca.key",
            "node-2/node.key",
            "node-2/node.properties",
            "clients/producer.properties")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .isEqualTo("rw-------");
    }
    String token =
        ClientConfiguration.load(directory.resolve("clients/admin.properties"))
            .settings()
            .credentials()
            .token();
    assertThat(directory.resolve("node-2/node.properties"))
        .content()
        .doesNotContain(token)
        .contains(TokenTable.hashToken(token));
  }

  @Test
  void initWritesNothingIfAnyFileExistsOrInputIsInvalid() throws IOException {
    runCommand("init", "--directory", directory, "a:7400", "a:7401")
        .expectError("'a:7401'", "no other node uses");
    runCommand("init", "--directory", directory, "http://a").expectError("HOST[:PORT][/ZONE]");
    runCommand("init", "--directory", directory, "node_1").expectError("'node_1'", "TLS requires");
    runCommand("init", "--directory", directory, "--setting", "log.retention=1", "a")
        .expectError("log.retention");
    runCommand("init", "--directory", directory, "--cores=0", "a").expectError("--cores is 0");
    runCommand("init", "--directory", directory, "--cores=8", "--setting=cluster.partitions=3", "a")
        .expectError("--cores excludes");
    assertThat(directory).isEmptyDirectory();

    Path key =
        Files.writeString(
            Files.createDirectory(directory.resolve("node-2")).resolve("node.key"), "old");
    runCommand("init", "--directory", directory, "a", "b")
        .expectError("node.key", "nothing was written");
    assertThat(key).hasContent("old");
    assertThat(directory.resolve("authority")).doesNotExist();
  }

  @Test
  void addedNodeGetsNextIdFreePortsAndSeeds() {
    initThreeNodes();
    runCommand("init-nodes", "--directory", directory, "127.0.0.1/d").expectSuccess();

    ServerConfiguration node = loadNode(4);
    assertThat(node.getMember())
        .extracting(Placement.Member::clientAddress, Placement.Member::zone)
        .containsExactly("127.0.0.1:7409", "d");
    assertThat(node.clusterSettings().seeds())
        .containsExactly("127.0.0.1:7402", "127.0.0.1:7405", "127.0.0.1:7408");
    assertThat(node.dataDirectory()).isEqualTo(Path.of("/var/lib/dockslip/node-4"));
    assertThat(NodeSecurity.load(node)).isNotNull();
  }

  @Test
  void helmValuesHoldValidFilesOfEachNodeButNoAuthorityKey() throws IOException {
    initThreeNodes();
    runCommand("init-nodes", "--directory", directory, "dockslip-4.freight.svc/d").expectSuccess();

    String values = runCommand("helm-values", "--directory", directory).expectSuccess();

    assertThat(values)
        .contains(
            "{\"id\":4,\"host\":\"dockslip-4.freight.svc\",\"zone\":\"d\",\"founder\":false",
            encodeFile("node-4/node.key"),
            encodeFile("clients/admin.properties"))
        .doesNotContain(encodeFile("authority/ca.key"));

    Files.writeString(directory.resolve("node-2/node.crt"), "truncated");
    runCommand("helm-values", "--directory", directory).expectError("node-2/node.crt");
  }

  private String encodeFile(String name) throws IOException {
    return Base64.getEncoder().encodeToString(Files.readAllBytes(directory.resolve(name)));
  }

  @Test
  void printedSettingsMakeNodeAcceptNewToken() throws IOException {
    initThreeNodes();
    String settings =
        runCommand(
                "create-token",
                "--directory",
                directory,
                "--name",
                "billing-2",
                "--roles",
                "Produce, consume")
            .expectSuccess();
    Files.writeString(
        directory.resolve("node-1/node.properties"), settings, StandardOpenOption.APPEND);

    String token =
        ClientConfiguration.load(directory.resolve("clients/billing-2.properties"))
            .settings()
            .credentials()
            .token();
    assertThat(settings).doesNotContain(token);
    assertThat(loadNode(1).security().tokens().findEntry(token).roles())
        .containsExactly(Role.PRODUCE, Role.CONSUME);
  }

  @Test
  void renewedCertificateReplacesOldOne() throws IOException {
    initThreeNodes();
    runCommand(
            "renew-certificates",
            "--directory",
            directory,
            "--output-directory",
            directory.resolve("new"))
        .expectSuccess();

    replaceFile("node-1/node.crt", "new/node-1/node.crt");
    assertRefused("security.key", "not the key of the certificate");
    replaceFile("node-1/node.key", "new/node-1/node.key");
    assertThat(NodeSecurity.load(loadNode(1))).isNotNull();
  }

  @Test
  void renewedCertificateKeepsExtraHostNames() throws Exception {
    runCommand(
            "init",
            "--directory",
            directory,
            "--extra-host-name",
            "balancer.invalid",
            "--extra-host-name",
            "::1",
            "127.0.0.1")
        .expectSuccess();

    runCommand(
            "renew-certificates",
            "--directory",
            directory,
            "--output-directory",
            directory.resolve("new"))
        .expectSuccess();

    assertThat(readAlternativeNames("new/node-1/node.crt"))
        .hasSize(4)
        .containsExactlyInAnyOrderElementsOf(readAlternativeNames("node-1/node.crt"));
  }

  private List<List<?>> readAlternativeNames(String file) throws Exception {
    return List.copyOf(
        TlsContexts.readCertificates(directory.resolve(file))
            .getFirst()
            .getSubjectAlternativeNames());
  }

  @Test
  void nodeRefusesReadableKeyAndForeignCertificates() throws IOException {
    initThreeNodes();
    runCommand("init", "--directory", directory.resolve("other"), "127.0.0.1").expectSuccess();

    Files.setPosixFilePermissions(
        directory.resolve("node-1/node.key"), PosixFilePermissions.fromString("rw-r--r--"));
    assertRefused("security.key", "every user can read");
    replaceFile("node-1/ca.crt", "other/authority/ca.crt");
    assertRefused("security.certificate", "trust anchors");
    replaceFile("node-1/node.crt", "node-2/node.crt");
    assertRefused("security.certificate", "that of node 2");
  }

  @Test
  void errorsNeverShowMisplacedToken() throws IOException {
    initThreeNodes();
    String token = TokenTable.generateToken();
    Path clientFile =
        Files.writeString(
            directory.resolve("client.properties"), "addresses = 127.0.0.1:7400\n" + token);

    assertThatThrownBy(() -> ClientConfiguration.load(clientFile))
        .hasMessageContaining("unknown setting")
        .hasMessageNotContaining(token);
    assertThatThrownBy(
            () ->
                ServerConfiguration.load(
                    directory.resolve("node-1/node.properties"),
                    Map.of("DOCKSLIP_SETTING_SECURITY_TOKEN_ADMIN_SHA256", token)))
        .hasMessageContaining("security.token.admin.sha256")
        .hasMessageNotContaining(token);
  }

  @Test
  void addedNodeFollowsThePortsAndNamesAMissingZone() {
    runCommand("init", "--directory", directory, "--base-port", 13100, "--zones", "a,b,c", "x,x,x")
        .expectSuccess();

    assertThat(runCommand("init-nodes", "--directory", directory, "x").expectSuccess())
        .contains("node 4 has none");

    assertThat(loadNode(4).getMember().clientAddress()).isEqualTo("x:13109");
  }

  private void initThreeNodes() {
    runCommand("init", "--directory", directory, "127.0.0.1", "127.0.0.1", "127.0.0.1")
        .expectSuccess();
  }

  private void replaceFile(String target, String source) throws IOException {
    Files.move(
        directory.resolve(source), directory.resolve(target), StandardCopyOption.REPLACE_EXISTING);
  }

  private void assertRefused(String... messageParts) {
    assertThatThrownBy(() -> NodeSecurity.load(loadNode(1)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll(messageParts);
  }

  private ServerConfiguration loadNode(int nodeId) {
    return ServerConfiguration.load(directory.resolve("node-" + nodeId + "/node.properties"));
  }
}
