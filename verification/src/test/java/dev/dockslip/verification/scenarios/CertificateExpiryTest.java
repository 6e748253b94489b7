package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The certificates of one setup, which the nodes find expired within a second of each other. */
class CertificateExpiryTest extends SimulatedScenario {
  @Test
  void leadersStayWhenAllCertificatesExpire() {
    partitionCount = 6;
    startCluster();
    runFor(Duration.ofSeconds(20));
    List<Long> expectedTerms = listLeadingTerms();

    for (SimulatedNode node : cluster.getNodes()) {
      node.expireCertificate();
      runFor(Duration.ofMillis(500));
    }
    runFor(Duration.ofSeconds(20));

    assertThat(listLeadingTerms()).isEqualTo(expectedTerms);
  }

  private List<Long> listLeadingTerms() {
    return cluster.getNodes().stream()
        .flatMap(node -> IntStream.range(0, partitionCount).mapToObj(node::getLeadingTerm))
        .toList();
  }
}
