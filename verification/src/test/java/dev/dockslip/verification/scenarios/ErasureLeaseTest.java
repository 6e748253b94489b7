package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A replaced leader, which still has an erased key's emits. */
class ErasureLeaseTest extends ErasureScenario {
  @Test
  void isolatedLeaderServesNoEmitAfterItsSuccessorHasErasedTheKey() {
    startsConsumer = false;
    startCluster();
    processEvent(KEY, MARKER);
    SimulatedNode leader = findLeader();
    RawConnection reader = connectToLeader();
    Response.Claimed claim =
        reader.exchangeRequest(new Request.Claim(0, LOG.name(), "reader"), Response.Claimed.class);
    for (SimulatedNode follower : findFollowers()) {
      cluster.getNetwork().blockLink(leader.getHost(), follower.getHost());
      cluster.getNetwork().blockLink(follower.getHost(), leader.getHost());
    }
    leader.pause();
    runFor(Duration.ofSeconds(5));
    eraseKey();

    reader.sendRequest(
        new Request.Fetch(
            0,
            LOG.name(),
            "reader",
            claim.epoch(),
            /* afterSequence= */ 0,
            /* historyId= */ 0,
            /* maxBytes= */ 1 << 20,
            /* maxWaitMillis= */ 0));
    leader.resume();
    runFor(Duration.ofSeconds(2));

    assertThat(reader.getUnreadResponses()).noneMatch(Response.Emits.class::isInstance);
  }
}
