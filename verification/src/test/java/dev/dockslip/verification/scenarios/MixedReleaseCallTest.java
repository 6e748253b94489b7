package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.RestRequest;
import dev.dockslip.api.Service;
import dev.dockslip.testsupport.ExpectedFailure;
import java.net.URI;
import java.time.LocalTime;
import org.junit.jupiter.api.Test;

/**
 * During a rolling upgrade, a node of the earlier release may have to replay any journaled call.
 */
class MixedReleaseCallTest extends SimulatedScenario {
  @Test
  @ExpectedFailure(bugs = "DEPLOY2-F4", message = "12:00:00")
  void parameterIsJournaledAsFormat4ReplaysIt() {
    Service<RestRequest, String> docks = Service.rest("docks");
    application.addService(docks, URI.create("http://127.0.0.1/simulated"));
    eventHandler =
        (context, _) ->
            context.call("book", docks, RestRequest.post("/docks").withQuery("at", LocalTime.NOON));
    startClusterAtFormat(4);

    var _ = submitEvent("key", "event");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    assertThat(services.getAttempts().getFirst().request()).contains("\"12:00\"");
  }
}
