package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which consumer holds a partition. */
class ConsumerClaimTest extends SimulatedScenario {
  private final Map<Integer, String> ownersByPartition = new HashMap<>();
  private int claimCount;

  @Test
  void instancesWithALongSessionTimeoutRebalanceSoonAfterAnElection() {
    startsConsumer = false;
    partitionCount = 2;
    startCluster();
    OutputConsumer first = startInstance("first");
    runFor(Duration.ofSeconds(5));
    startInstance("second");
    runFor(Duration.ofSeconds(10));
    assertThat(claimCount).as("claims after the second instance has joined").isEqualTo(3);

    awaitResult(first.closeAsync());
    runFor(Duration.ofSeconds(5));

    assertThat(ownersByPartition.values()).containsExactly("second", "second");
  }

  @Test
  void delayedClaimDoesNotFenceALaterOne() {
    startsConsumer = false;
    startCluster();

    DockslipClient delayedClient = connectClient(new SimulatedClient(cluster, "delayed"));
    runFor(Duration.ofSeconds(1));
    cluster.getNetwork().blockLink("delayed", findLeader().getHost());
    var _ = delayedClient.getManualConsumer(LOG, SUBSCRIPTION).claimPartition(0);
    runFor(Duration.ofMillis(100));
    delayedClient.close();
    ManualConsumer<String> later = client.getManualConsumer(LOG, SUBSCRIPTION);
    Cursor cursor = awaitResult(later.claimPartition(0));

    cluster.getNetwork().unblockLink("delayed", findLeader().getHost());
    runFor(Duration.ofSeconds(5));

    assertThat(awaitResult(later.fetchEmits(0, cursor, 1, Duration.ZERO)).emits()).isEmpty();
  }

  @Test
  void attemptWithTheConditionOfASuccessfulClaimChangesNothing() {
    startsConsumer = false;
    startCluster();
    RawConnection connection = connectToLeader();
    var claim = new Request.ConditionalClaim(0, LOG.name(), "reports", /* expectedEpoch= */ 0);

    var first = connection.exchangeRequest(claim, Response.ClaimResult.class);
    var delayed = connection.exchangeRequest(claim, Response.ClaimResult.class);

    assertThat(first.isClaimed()).isTrue();
    assertThat(delayed.isClaimed()).isFalse();
    assertThat(delayed.claim().epoch()).isEqualTo(first.claim().epoch());
  }

  @Test
  void delayedFirstClaimDoesNotRecreateADeletedSubscription() {
    startsConsumer = false;
    startCluster();
    RawConnection connection = connectToLeader();
    var claim = new Request.ConditionalClaim(0, LOG.name(), "reports", /* expectedEpoch= */ 0);
    assertThat(connection.exchangeRequest(claim, Response.ClaimResult.class).isClaimed()).isTrue();
    awaitResult(client.getAdmin().deleteSubscription(LOG.name(), "reports"));

    var delayed = connection.exchangeRequest(claim, Response.ClaimResult.class);

    assertThat(delayed.isClaimed()).as("the delayed attempt has claimed").isFalse();
    awaitResult(client.getManualConsumer(LOG, "reports").claimPartition(0));
  }

  private OutputConsumer startInstance(String name) {
    SimulatedClient process = new SimulatedClient(cluster, name);
    return connectClient(process)
        .subscribe(
            LOG,
            ConsumerSettings.named(SUBSCRIPTION)
                .withExecutor(process.getProcess())
                .withSessionTimeout(Duration.ofMinutes(5)),
            (partition, offered) -> {
              claimCount++;
              ownersByPartition.put(partition, name);
              return offered;
            },
            _ -> {});
  }
}
