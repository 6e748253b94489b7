package dev.dockslip.engine.timer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.protocol.message.Request;
import org.junit.jupiter.api.Test;

class KnownClientsTest {
  private final LeaderContext context = new LeaderFixture().createContext();
  private final KnownClients clients = new KnownClients(context);

  private record FixedSession(boolean isOpen) implements Session {
    @Override
    public void sendFrame(byte[] frame) {}

    @Override
    public boolean isPeer() {
      return false;
    }
  }

  @Test
  void takesAClientForEachConnectionThatANodeAccepts() {
    for (int id = 1; id <= 16_384; id++) {
      registerClient(id, /* isConnected= */ true);
    }

    assertThat(context.journal().getHeader().watermarkHoldEndTime).isZero();
  }

  @Test
  void replacesADisconnectedClientAtTheLimitAndHoldsTheWatermark() {
    for (int id = 1; id <= KnownClients.MAX_CLIENT_COUNT; id++) {
      registerClient(id, /* isConnected= */ id != 7);
    }

    registerClient(-1, /* isConnected= */ true);

    assertThat(context.journal().getHeader().watermarkHoldEndTime)
        .isEqualTo(context.clock().getTime() + 60_000);
    assertThatThrownBy(() -> registerClient(-2, /* isConnected= */ true))
        .hasMessageContaining("limit of 32768 submitting clients");
  }

  private void registerClient(long id, boolean isConnected) {
    clients.registerClient(
        new Caller(new FixedSession(isConnected), 1),
        new Request.RegisterClient(0, id, /* isRegistered= */ true));
  }
}
