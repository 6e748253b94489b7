package dev.dockslip.api.codec;

import static dev.dockslip.api.codec.StoredState.readState;
import static dev.dockslip.api.codec.StoredState.writeState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.dockslip.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A stored field that has become a getter is not dropped, wherever its value has moved. */
class MovedFieldTest {
  record Account(String id) {}

  record Carrier(Account account, List<Account> others, Map<String, Long> totals, long balance) {}

  record FundedAccount(String id, long cents) {}

  record MovedToRecord(FundedAccount account, List<Account> others, Map<String, Long> totals) {
    @JsonProperty
    long balance() {
      return account.cents();
    }
  }

  record MovedToList(Account account, List<FundedAccount> others, Map<String, Long> totals) {
    @JsonProperty
    long balance() {
      return others.stream().mapToLong(FundedAccount::cents).sum() / 100;
    }
  }

  record MovedAndIgnored(FundedAccount account, List<Account> others, Map<String, Long> totals) {
    @JsonIgnore
    public long getBalance() {
      return account.cents();
    }
  }

  record MovedToMap(Account account, List<Account> others, Map<String, Long> totals) {
    @JsonProperty
    long balance() {
      return totals.getOrDefault("balance", 0L);
    }
  }

  @Test
  @ExpectedFailure(bugs = "MIXED-F14", message = "Expecting code to raise a throwable")
  void fieldThatMovedIntoANestedClassIsNotDropped() {
    byte[] packed = writeCarrier(Map.of());

    for (byte[] stored : List.of(packed, VersionedCodec.unpackValue(packed))) {
      for (Class<?> type : List.of(MovedToRecord.class, MovedToList.class, MovedAndIgnored.class)) {
        assertThatThrownBy(() -> readState(type, stored)).hasMessageContaining("\"balance\"");
      }
    }
  }

  @Test
  @ExpectedFailure(bugs = "MIXED-F14", message = "Expecting code to raise a throwable")
  void packedFieldBecomesAGetterOnlyIfThatReturnsItsValue() {
    assertThatThrownBy(() -> readState(MovedToMap.class, writeCarrier(Map.of())))
        .hasMessageContaining("\"balance\"");
    assertThat(readState(MovedToMap.class, writeCarrier(Map.of("balance", 50L))).balance())
        .isEqualTo(50);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Leg(long eta, Long delay) {}

  record Trip(Leg leg) {
    @JsonProperty
    long getArrival() {
      return leg.eta();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record ExtendedLeg(@JsonAlias("eta") long arrival, Long delay, int stopCount) {}

  record ExtendedTrip(ExtendedLeg leg) {
    @JsonProperty
    long getArrival() {
      return leg.arrival() + (leg.delay() == null ? 1 : leg.delay());
    }
  }

  record TimedTrip(ExtendedLeg leg) {
    @JsonProperty
    long getArrival() {
      return System.nanoTime();
    }
  }

  @Test
  void nestedClassCanGainAFieldThatAChangedGetterDoesNotUse() {
    byte[] stored = writeState(Trip.class, new Trip(new Leg(5, null)));
    ExtendedLeg expected = new ExtendedLeg(5, null, 0);

    assertThat(readState(ExtendedTrip.class, stored).leg()).isEqualTo(expected);
    assertThat(readState(TimedTrip.class, stored).leg()).isEqualTo(expected);
  }

  private static byte[] writeCarrier(Map<String, Long> totals) {
    return writeState(
        Carrier.class, new Carrier(new Account("a"), List.of(new Account("b")), totals, 50));
  }
}
