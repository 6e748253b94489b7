package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import org.junit.jupiter.api.Test;

class ConditionalCommandTest {
  @Test
  void cancelledCommandDoesNotAdoptANewerVersion() {
    ScriptedCluster cluster = new ScriptedCluster();
    var command = cluster.connectClient().getAdmin().pauseKey("shipment", "key");
    var versionRead = cluster.takeRequest(Request.ControlKey.class);

    command.cancel(/* mayInterruptIfRunning= */ false);
    versionRead.respond(new Response.CommandResult(/* applied= */ false, /* version= */ 7));

    assertThat(cluster.takeRequests(Request.ControlKey.class)).isEmpty();
  }
}
