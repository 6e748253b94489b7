package dev.dockslip.server.security;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.security.CertificateAuthority.CertifiedKey;
import dev.dockslip.server.setup.SetupDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that change or expire while nodes and clients run. */
class CertificateChangeTest {
  private final List<DockslipServer> servers = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    servers.parallelStream().forEach(DockslipServer::close);
  }

  @Test
  void runningClientFollowsARotationOfTheAuthority() throws Exception {
    startCluster(1, /* partitionCount= */ 1);
    try (DockslipClient client = connectClient()) {
      servers.removeFirst().close();
      CertificateAuthority authority = CertificateAuthority.create(getIdentity(1).clusterId());
      for (String file : List.of("node-1/ca.crt", "clients/ca.crt")) {
        Files.writeString(directory.resolve(file), authority.getRoot().formatCertificate());
      }
      installCertificate(1, issueCertificate(authority, 1));
      startNode(1);

      assertThat(awaitResult(client.getAdmin().listDeadLetters(1))).isEmpty();
    }
  }

  @Test
  void nodeWithAnExpiredCertificateLeadsNothingUntilItsRenewal() throws Exception {
    startCluster(3, /* partitionCount= */ 3);
    CertificateAuthority authority =
        CertificateAuthority.load(
            directory.resolve("authority/ca.crt"), directory.resolve("authority/ca.key"));
    DockslipServer node = servers.get(1);
    try (DockslipClient earlierClient = connectClient()) {
      waitUntil("node 2 leads", () -> isLeading(earlierClient, 2));
      // On a busy machine, a certificate can expire before the node has loaded it.
      for (Duration validity = Duration.ofSeconds(4);
          !reportsExpiry(earlierClient);
          validity = validity.multipliedBy(2)) {
        assertThat(validity)
            .as("validity of the next certificate, until the node reports an expiry")
            .isLessThan(Duration.ofSeconds(30));
        Instant expiryTime = Instant.now().plus(validity);
        installCertificate(
            2,
            TlsSecurityTest.replaceExpiryTime(
                issueCertificate(authority, 2), expiryTime, authority.getRoot()));
        Instant deadline = expiryTime.plus(validity);
        waitUntil(
            "the certificate has expired",
            () -> reportsExpiry(earlierClient) || Instant.now().isAfter(deadline));
      }

      assertThat(node.isReady()).isFalse();
      waitUntil("node 2 leads nothing", () -> !isLeading(earlierClient, 2));
      try (DockslipClient newClient = connectClient()) {
        assertThat(awaitResult(newClient.getAdmin().listDeadLetters(1))).isEmpty();
      }

      installCertificate(2, issueCertificate(authority, 2));
      waitUntil("node 2 leads again", () -> node.isReady() && isLeading(earlierClient, 2));
    }
  }

  private static boolean reportsExpiry(DockslipClient client) {
    return awaitResult(client.getClusterAdmin().getStatus()).nodes().stream()
        .flatMap(node -> node.waitReasons().stream())
        .anyMatch(reason -> reason.contains("certificate has expired"));
  }

  private static boolean isLeading(DockslipClient client, int nodeId) {
    return awaitResult(client.getClusterAdmin().getStatus()).nodes().stream()
        .anyMatch(node -> node.member().id() == nodeId && node.leaderCount() > 0);
  }

  private void startCluster(int nodeCount, int partitionCount) throws IOException {
    new SetupDirectory(directory)
        .createCluster(
            new SetupDirectory.Nodes(
                Collections.nCopies(nodeCount, LoopbackPorts.HOST),
                LoopbackPorts.reserveRange(3 * nodeCount),
                List.of(),
                List.of()),
            directory.resolve("data"),
            Map.of(
                "cluster.partitions",
                String.valueOf(partitionCount),
                "log.retention",
                "8MiB",
                "limits.min-free-disk",
                "0"));
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      DockslipServer.bootstrap(loadConfiguration(nodeId));
      startNode(nodeId);
    }
    waitUntil("the nodes are ready", () -> servers.stream().allMatch(DockslipServer::isReady));
  }

  private void startNode(int nodeId) throws IOException {
    ServerConfiguration configuration = loadConfiguration(nodeId);
    String serviceUrl = "http://" + configuration.listenAddresses().http();
    servers.add(
        DockslipServer.start(
            configuration,
            new ScriptedApplication()
                .createApplication(Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, serviceUrl))));
  }

  private ServerConfiguration loadConfiguration(int nodeId) {
    return ServerConfiguration.load(new SetupDirectory(directory).getNodeFile(nodeId));
  }

  private NodeIdentity getIdentity(int nodeId) {
    return new NodeIdentity(loadConfiguration(nodeId).placement().clusterId(), nodeId);
  }

  private CertifiedKey issueCertificate(CertificateAuthority authority, int nodeId)
      throws IOException {
    return authority.issueCertificate(getIdentity(nodeId), List.of(LoopbackPorts.HOST));
  }

  private void installCertificate(int nodeId, CertifiedKey certified) throws IOException {
    Path nodeDirectory = directory.resolve("node-" + nodeId);
    Files.writeString(nodeDirectory.resolve("node.crt"), certified.formatCertificate());
    Files.writeString(nodeDirectory.resolve("node.key"), certified.formatPrivateKey());
  }

  private DockslipClient connectClient() {
    return DockslipClient.connect(
        ClientConfiguration.load(directory.resolve("clients/admin.properties")));
  }
}
