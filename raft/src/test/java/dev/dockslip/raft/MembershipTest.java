package dev.dockslip.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

final class MembershipTest {
  @Test
  void decodesWhatItEncodes() {
    Membership membership = new Membership(List.of(3, 1, 7), List.of(9));
    assertThat(Membership.decode(membership.encode())).isEqualTo(membership);
  }

  @Test
  void rejectsInvalidMembership() {
    assertThatThrownBy(() -> new Membership(List.of(), List.of(1)))
        .hasMessageContaining("at least one voter");
    assertThatThrownBy(() -> new Membership(List.of(1, 2), List.of(2)))
        .hasMessageContaining("distinct");
    assertThatThrownBy(() -> Membership.decode(new byte[8])).hasMessageContaining("version 1");
  }
}
