package dev.dockslip.api.codec;

import static dev.dockslip.api.codec.StoredState.copyState;
import static dev.dockslip.api.codec.StoredState.readFormat1State;
import static dev.dockslip.api.codec.StoredState.readState;
import static dev.dockslip.api.codec.StoredState.writeState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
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
  void fieldThatMovedIntoANestedClassIsNotDropped() {
    byte[] packed = writeCarrier(Map.of());

    for (byte[] stored : List.of(packed, VersionedCodec.unpackValue(packed))) {
      for (Class<?> type : List.of(MovedToRecord.class, MovedToList.class, MovedAndIgnored.class)) {
        assertThatThrownBy(() -> readState(type, stored)).hasMessageContaining("\"balance\"");
      }
    }
  }

  @Test
  void packedFieldBecomesAGetterOnlyIfThatReturnsItsValue() {
    assertThatThrownBy(() -> readState(MovedToMap.class, writeCarrier(Map.of())))
        .hasMessageContaining("\"balance\"");
    assertThat(readState(MovedToMap.class, writeCarrier(Map.of("balance", 50L))).balance())
        .isEqualTo(50);
  }

  @Test
  void fieldInJsonThatMovedIntoAnExistingMapIsNotDropped() {
    byte[] stored = VersionedCodec.unpackValue(writeCarrier(Map.of()));

    assertThatThrownBy(() -> readState(MovedToMap.class, stored))
        .hasMessageContaining("\"balance\"");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record OmittedBalance(Account account, List<Account> others, Map<String, Long> totals) {
    @JsonProperty
    Long balance() {
      return totals.get("balance");
    }
  }

  record UnboxedBalance(Account account, List<Account> others, Map<String, Long> totals) {
    @JsonProperty
    long balance() {
      return totals.get("balance");
    }
  }

  @Test
  void fieldIsNotDroppedIfItsGetterIsOmittedOrThrows() {
    for (Class<?> type : List.of(OmittedBalance.class, UnboxedBalance.class)) {
      assertThatThrownBy(() -> readState(type, writeCarrier(Map.of())))
          .hasMessageContaining("\"balance\"");
      assertThat(readState(type, writeCarrier(Map.of("balance", 50L)))).isInstanceOf(type);
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record OmittedContainers(Account account, long balance) {
    @JsonProperty
    List<Account> others() {
      return List.of();
    }

    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    Map<String, Long> totals() {
      return Map.of();
    }
  }

  @Test
  void fieldCanBecomeAnOmittedGetterThatReturnsItsValue() {
    byte[] stored = writeState(Carrier.class, new Carrier(null, List.of(), Map.of(), 50));

    assertThat(readState(OmittedContainers.class, stored).balance()).isEqualTo(50);
  }

  static final class RenamedProperty {
    @JsonProperty("number")
    String id;

    @JsonProperty("id")
    String getLegacyId() {
      return id;
    }
  }

  static final class AliasedProperty {
    @JsonProperty("number")
    @JsonAlias("id")
    String id;

    @JsonProperty("id")
    String getLegacyId() {
      return id;
    }
  }

  @Test
  void propertyThatIsRenamedByAnnotationNeedsAnAlias() {
    byte[] packed = writeState(Account.class, new Account("a"));

    for (byte[] stored : List.of(packed, VersionedCodec.unpackValue(packed))) {
      assertThatThrownBy(() -> readState(RenamedProperty.class, stored))
          .hasMessageContainingAll("\"id\"", "@JsonAlias");
      assertThat(readState(AliasedProperty.class, stored).id).isEqualTo("a");
    }
    RenamedProperty renamed = new RenamedProperty();
    renamed.id = "b";
    assertThat(copyState(RenamedProperty.class, renamed).id).isEqualTo("b");
  }

  static final class Zone {
    String name = "yard";
    @JsonManagedReference List<Zone> children = new ArrayList<>();
    @JsonBackReference Zone parent;
    private transient String cachedPath;

    @JsonProperty
    String getPath() {
      if (cachedPath == null) {
        cachedPath = parent == null ? name : parent.getPath() + "/" + name;
      }
      return cachedPath;
    }
  }

  @Test
  void readingCallsNoGetterOfTheReturnedValue() {
    Zone child = new Zone();
    child.name = "dock";
    child.parent = new Zone();
    child.parent.children.add(child);
    byte[] packed = writeState(Zone.class, child.parent);

    for (byte[] stored : List.of(packed, VersionedCodec.unpackValue(packed))) {
      assertThat(readState(Zone.class, stored).children.get(0).getPath()).isEqualTo("yard/dock");
    }
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static final class Bay {
    List<Bay> children = new ArrayList<>();
    String name = "";
    Bay parent;
    private transient String cachedPath;

    @JsonProperty
    String getPath() {
      if (cachedPath == null) {
        cachedPath = parent == null ? name : parent.getPath() + "/" + name;
      }
      return cachedPath;
    }
  }

  @Test
  void readingCallsNoGetterOfAValueWithAnObjectId() {
    String json =
        """
        {"@id":1,"children":[{"@id":2,"children":[],"name":"dock","parent":1,"path":"yard/dock"}],\
        "name":"yard","parent":null,"path":"yard"}""";

    assertThat(readState(Bay.class, json.getBytes(UTF_8)).children.get(0).getPath())
        .isEqualTo("yard/dock");
  }

  record StoredChild(String name, String path, List<String> children) {}

  record StoredZone(String name, String path, List<StoredChild> children) {}

  @Test
  void fieldCanBecomeAGetterThatUsesABackReference() {
    assertThatCode(() -> readState(Zone.class, writeZone("yard/dock"))).doesNotThrowAnyException();
    assertThatThrownBy(() -> readState(Zone.class, writeZone("dock")))
        .hasMessageContaining("\"path\"");
  }

  private static byte[] writeZone(String childPath) {
    return writeState(
        StoredZone.class,
        new StoredZone("yard", "yard", List.of(new StoredChild("dock", childPath, List.of()))));
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Visit(String dock, Long endMillis) {
    @JsonProperty
    long lastMillis() {
      return endMillis == null ? System.currentTimeMillis() : endMillis;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  @JsonIgnoreProperties(value = "lastMillis", allowGetters = true)
  record DeclaredVisit(String dock, Long endMillis) {
    @JsonProperty
    long lastMillis() {
      return endMillis == null ? System.currentTimeMillis() : endMillis;
    }
  }

  @Test
  void getterThatDiffersFromUnmarkedJsonMustBeDeclaredAsDerived() {
    byte[] stored = "{\"dock\":\"a\",\"lastMillis\":5}".getBytes(UTF_8);

    assertThatThrownBy(() -> readState(Visit.class, stored))
        .hasMessageContainingAll("\"lastMillis\"", "@JsonIgnoreProperties");
    assertThat(readState(DeclaredVisit.class, stored)).isEqualTo(new DeclaredVisit("a", null));
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Lease(String dock, Long endSeconds) {
    /** Stands for a clock that does not advance during the read. */
    private static final long NOW_SECONDS = 6;

    @JsonProperty
    long lastSeconds() {
      return endSeconds == null ? NOW_SECONDS : endSeconds;
    }
  }

  @Test
  void getterThatReturnsTheValueInUnmarkedJsonNeedsNoDeclaration() {
    assertThat(readState(Lease.class, "{\"dock\":\"a\",\"lastSeconds\":6}".getBytes(UTF_8)))
        .isEqualTo(new Lease("a", null));
    assertThatThrownBy(
            () -> readState(Lease.class, "{\"dock\":\"a\",\"lastSeconds\":5}".getBytes(UTF_8)))
        .hasMessageContaining("\"lastSeconds\"");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record TrackedLoad(String trackingId) {
    @JsonProperty
    String reference() {
      return trackingId == null ? UUID.randomUUID().toString() : trackingId;
    }
  }

  @Test
  void renameIsDetectedBehindAGetterWithARandomDefault() {
    byte[] stored = "{\"reference\":\"R-7\"}".getBytes(UTF_8);

    assertThatThrownBy(() -> readState(TrackedLoad.class, stored))
        .hasMessageContaining("@JsonAlias");
  }

  record StoredVisit(String dock, long lastMillis) {}

  @Test
  void packedFieldDoesNotBecomeAGetterOfTheTime() {
    byte[] stored = writeState(StoredVisit.class, new StoredVisit("a", 5));

    assertThatThrownBy(() -> readState(Visit.class, stored)).hasMessageContaining("\"lastMillis\"");
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Measurement(float value, float[] samples) {
    @JsonProperty("positive")
    boolean isPositive() {
      return value > 0;
    }
  }

  @Test
  void floatBesideAGetterIsNotRoundedThroughADouble() {
    String json = "{\"value\":7.038531E-26,\"samples\":[7.038531E-26],\"positive\":true}";
    Measurement measurement = readFormat1State(Measurement.class, json);

    assertThat(measurement.value()).isEqualTo(7.038531e-26f);
    assertThat(copyState(Measurement.class, measurement).samples()).containsExactly(7.038531e-26f);
  }

  /** The format and the getter each make it a value that is stored as JSON. */
  record DatedCarrier(
      @JsonFormat(pattern = "dd.MM.uuuu") LocalDate day, Map<String, Long> totals, long balance) {
    @JsonProperty
    long age() {
      return System.nanoTime();
    }
  }

  record DatedAndMoved(
      @JsonFormat(pattern = "dd.MM.uuuu") LocalDate day, Map<String, Long> totals) {
    @JsonProperty
    long age() {
      return -1;
    }

    @JsonProperty
    long balance() {
      return totals.getOrDefault("balance", 0L);
    }
  }

  @Test
  void fieldInEmbeddedJsonThatMovedIntoAnExistingMapIsNotDropped() {
    byte[] stored = writeState(DatedCarrier.class, new DatedCarrier(LocalDate.EPOCH, Map.of(), 50));
    byte[] array =
        writeState(Carrier[].class, new Carrier[] {new Carrier(null, null, Map.of(), 50)});

    assertThatThrownBy(() -> readState(DatedAndMoved.class, stored))
        .hasMessageContaining("\"balance\"");
    assertThatThrownBy(() -> readState(MovedToMap[].class, array))
        .hasMessageContaining("\"balance\"");
  }

  @Test
  void getterInEmbeddedJsonMayChangeItsResult() {
    DatedCarrier carrier = new DatedCarrier(LocalDate.EPOCH, Map.of("balance", 50L), 50);
    byte[] stored = writeState(DatedCarrier.class, carrier);

    assertThat(readState(DatedCarrier.class, stored)).isEqualTo(carrier);
    assertThat(readState(DatedAndMoved.class, stored).balance()).isEqualTo(50);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Stay(Long endTime) {
    private static final AtomicLong CLOCK = new AtomicLong();

    @JsonProperty
    long billedUntil() {
      return endTime == null ? CLOCK.get() : endTime;
    }
  }

  @Test
  void getterOfAnUnchangedClassMayReplaceAnOmittedFieldWithTheTime() {
    byte[] stored = writeState(Stay.class, new Stay(null));
    Stay.CLOCK.incrementAndGet();

    assertThatCode(() -> readState(Stay.class, stored)).doesNotThrowAnyException();
  }

  sealed interface Price {}

  record StoredPrice(SortedMap<String, Double> parts, double sum, float rate, BigDecimal tax)
      implements Price {}

  sealed interface DerivedPrice {}

  @JsonTypeName("StoredPrice")
  record SummedPrice(SortedMap<String, Double> parts) implements DerivedPrice {
    @JsonProperty
    double sum() {
      return parts.values().stream().mapToDouble(part -> part).sum();
    }

    @JsonProperty
    float rate() {
      return 0.1f;
    }

    @JsonProperty
    BigDecimal tax() {
      return new BigDecimal("1.10");
    }
  }

  @Test
  void fractionsOfAPackedSubtypeWithASortedMapCanBecomeGetters() {
    SortedMap<String, Double> parts = new TreeMap<>(Map.of("a", 0.1, "b", 1e20));
    BigDecimal tax = new BigDecimal("1.10");
    byte[] equalSum = writeState(Price.class, new StoredPrice(parts, 1e20, 0.1f, tax));
    byte[] otherSum = writeState(Price.class, new StoredPrice(parts, 3, 0.1f, tax));

    assertThat(readState(DerivedPrice.class, equalSum)).isEqualTo(new SummedPrice(parts));
    assertThatThrownBy(() -> readState(DerivedPrice.class, otherSum))
        .hasMessageContaining("\"sum\"");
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
