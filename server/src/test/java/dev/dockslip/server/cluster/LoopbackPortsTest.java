package dev.dockslip.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  @Test
  void reservedPortsAcceptListenersButNoSecondReservation() {
    int firstPort = LoopbackPorts.reserveRange(3);

    for (int port = firstPort; port < firstPort + 3; port++) {
      assertThat(LoopbackPorts.isFree(port)).isTrue();
      assertThat(LoopbackPorts.tryReserve(port)).isFalse();
    }
  }
}
