package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.FiredTimer;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler.Costs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that buffers input before its registration has reached the leader. */
class LateRegistrationTest extends SimulatedScenario {
  private static final String HOST = "newcomer";
  private static final String KEY = "shipment";

  private final List<FiredTimer> firings = new ArrayList<>();

  @BeforeEach
  void startWithTimers() {
    eventHandler =
        (context, event) -> {
          if (event.startsWith("PT")) {
            context.timers().set("check-in", Duration.parse(event));
          }
        };
    timerHandler = (_, timer) -> firings.add(timer);
    startCluster();
    runFor(Duration.ofSeconds(10));
  }

  /** The longer delay exceeds the time for which a silent client is remembered. */
  @ParameterizedTest
  @ValueSource(strings = {"PT1S", "PT90S"})
  void clientThatReachesOnlyFollowersKeepsFiringsIncomplete(String delay) {
    cluster.getNetwork().blockLink(HOST, findLeader().getHost());
    Producer newcomer = openAnonymous(connectClient(new SimulatedClient(cluster, HOST)));
    processEvent(KEY, delay);

    Instant submitTime = getTrueTime();
    var outcome = newcomer.trySubmit(Submission.of(ITEMS, KEY, "ping")).orElseThrow();
    waitUntil("the timer has fired", () -> !firings.isEmpty());

    assertThat(firings.getFirst().inputWatermark()).isBefore(submitTime.plusMillis(50));
    cluster.getNetwork().unblockLink(HOST, findLeader().getHost());
    awaitResult(outcome);
    processEvent(KEY, "PT1S");
    waitUntil("the next timer has fired", () -> firings.size() == 2);
    assertThat(firings.getLast().hasCompleteInputs()).isTrue();
  }

  @Test
  void knownClientIsNotForgottenWhileItHoldsInputAndReachesAFollower() {
    List<String> keys = createNames(KEY, 300);
    for (int index = 0; index < keys.size(); index++) {
      processEvent(keys.get(index), Duration.ofMillis(60_000 + 100 * index).toString());
    }
    cluster.getNetwork().blockLink(CLIENT_HOST, findLeader().getHost());

    for (String key : keys) {
      var _ = submitEvent(key, "ping");
    }
    waitUntil("the timers have fired", () -> firings.size() == keys.size());

    assertThat(firings).noneMatch(FiredTimer::hasCompleteInputs);
  }

  /** The first connection stays open and never answers, like one whose link drops all packets. */
  @Test
  void relayKeepsAClientKnownWhoseConnectionIsHalfOpen() {
    connectToLeader()
        .exchangeRequest(
            new Request.RegisterClient(0, 42, /* isRegistered= */ true), Response.Done.class);
    RawConnection relay = new RawConnection(cluster, findFollowers().getFirst());
    processEvent(KEY, "PT66S");

    for (int count = 0; count < 4; count++) {
      runFor(Duration.ofSeconds(15));
      relay.exchangeRequest(
          new Request.RegisterInputs(0, 42, 0, 0, /* isRelayed= */ true), Response.Done.class);
    }
    waitUntil("the timer has fired", () -> !firings.isEmpty());

    assertThat(firings.getFirst().hasCompleteInputs()).isFalse();
  }

  @Test
  void clientWithoutInputHoldsNoTimerOfAPartitionOutOfItsReach() {
    cluster.getNetwork().blockLink(HOST, findLeader().getHost());
    openAnonymous(connectClient(new SimulatedClient(cluster, HOST)));

    processEvent(KEY, "PT2S");
    runFor(Duration.ofMillis(2200));

    assertThat(firings).singleElement().matches(FiredTimer::hasCompleteInputs);
  }

  /** The client never answers a query, so only its registration can tell of its input. */
  @Test
  void registrationLowersTheWatermarkToTheOldestInput() {
    DockslipClient lateClient = connectClient(new SimulatedClient(cluster, HOST));
    var _ = awaitResult(lateClient.getStateReader().readKey(ITEMS.name(), KEY));
    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink(HOST, node.getHost()));
    processEvent(KEY, "PT1S");
    Producer newcomer = openAnonymous(lateClient);
    Instant submitTime = getTrueTime();
    var _ = newcomer.trySubmit(Submission.of(ITEMS, KEY, "ping"));
    runFor(Duration.ofMillis(600));

    cluster.getNetwork().blockLink(findLeader().getHost(), HOST);
    cluster.getNodes().forEach(node -> cluster.getNetwork().unblockLink(HOST, node.getHost()));
    waitUntil("the timer has fired", () -> !firings.isEmpty());

    assertThat(firings.getFirst().inputWatermark()).isBefore(submitTime.plusMillis(50));
  }

  @Test
  void fullRequestQueueRefusesNoRegistration() {
    findLeader().setWorkerCosts(new Costs(Duration.ofSeconds(1).toNanos(), 0));
    RawConnection connection = connectToLeader();
    var _ = submitEvent(KEY, "work");
    runFor(Duration.ofMillis(100));

    // The worker is busy, so these stay in its mailbox.
    for (int count = 0; count < 100_000; count++) {
      connection.sendRequest(new Request.GetPartitionStatus(0));
    }
    connection.exchangeRequest(
        new Request.RegisterClient(0, 42, /* isRegistered= */ true), Response.Done.class);

    assertThat(connection.getUnreadResponses()).hasAtLeastOneElementOfType(Response.Failure.class);
  }

  private Producer openAnonymous(DockslipClient owner) {
    return awaitResult(owner.openProducerAsync(ProducerSettings.anonymous()));
  }
}
