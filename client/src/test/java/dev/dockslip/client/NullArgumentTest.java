package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.protocol.message.Request;
import org.junit.jupiter.api.Test;

class NullArgumentTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final DockslipClient client = cluster.connectClient();

  @Test
  void requestThatCannotBeEncodedThrowsAtOnce() {
    StateReader reader = client.getStateReader();
    String key = cluster.findKey(0);

    assertThatThrownBy(() -> reader.readEncodedMapPage("shipment", key, "stops", null, 1))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> reader.readKey(null, key))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> client.getAdmin().pauseKey(null, key))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(cluster.takeRequests(Request.class)).isEmpty();
  }
}
