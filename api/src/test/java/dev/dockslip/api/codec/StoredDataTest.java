package dev.dockslip.api.codec;

import static dev.dockslip.api.codec.StoredState.copyState;
import static dev.dockslip.api.codec.StoredState.readFormat1State;
import static dev.dockslip.api.codec.StoredState.readState;
import static dev.dockslip.api.codec.StoredState.writeState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.Nulls;
import dev.dockslip.api.Codec;
import dev.dockslip.api.LegacyJson;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonSerialize;

/** What a release has stored is read with the same meaning, or cannot be decoded. */
class StoredDataTest {
  record Balance(long balance) {}

  static final class RenamedBalance {
    private long balanceCents;

    @JsonProperty("balance")
    public long getBalance() {
      return balanceCents;
    }
  }

  static final class IgnoredBalance {
    private long balanceCents;

    @JsonIgnore
    public long getBalance() {
      return balanceCents;
    }
  }

  @JsonIgnoreProperties(value = "balance", allowGetters = true)
  static final class DroppedBalance {
    private long balanceCents;

    @JsonProperty
    public long getBalance() {
      return balanceCents;
    }
  }

  @Test
  void propertyWithOnlyAGetterIsNotDropped() {
    byte[] stored = writeState(Balance.class, new Balance(50_000));

    for (Class<?> type : List.of(RenamedBalance.class, IgnoredBalance.class)) {
      assertThatThrownBy(() -> readState(type, stored)).hasMessageContaining("\"balance\"");
      assertThatThrownBy(() -> readFormat1State(type, "{\"balance\":50000}"))
          .hasMessageContaining("\"balance\"");
    }
    assertThat(readState(DroppedBalance.class, stored).balanceCents).isZero();
  }

  record Order(int count) {
    @JsonProperty
    int getTotal() {
      return 2 * count;
    }
  }

  record OrderWithNote(int count, String note) {
    @JsonProperty
    int getTotal() {
      return 2 * count;
    }
  }

  record RepricedOrder(int count) {
    @JsonProperty
    int getTotal() {
      return 3 * count;
    }
  }

  @Test
  void classWithADerivedPropertyCanGainAFieldOrChangeTheGetter() {
    byte[] stored = writeState(Order.class, new Order(4));

    assertThat(readState(OrderWithNote.class, stored)).isEqualTo(new OrderWithNote(4, null));
    assertThat(readState(RepricedOrder.class, stored)).isEqualTo(new RepricedOrder(4));
  }

  enum Hazard {
    FLAMMABLE
  }

  record Cargo(Set<Hazard> hazards) {
    Cargo {
      hazards = EnumSet.copyOf(hazards);
    }
  }

  record Quantities(List<Map<Hazard, Integer>> byPallet) {
    Quantities {
      byPallet = byPallet.stream().<Map<Hazard, Integer>>map(EnumMap::new).toList();
    }
  }

  static final class Dock {
    final String name = "a";
  }

  record Tour(List<Dock> docks, Dock current) {
    Tour {
      if (!docks.contains(current)) {
        throw new IllegalArgumentException("current is not in docks");
      }
    }
  }

  @Test
  void recordWhoseConstructorRejectsItsDecodedComponentsIsRefused() {
    Dock dock = new Dock();

    assertRefused(Cargo.class, new Cargo(EnumSet.noneOf(Hazard.class)));
    assertRefused(Quantities.class, new Quantities(List.of(new EnumMap<>(Hazard.class))));
    assertRefused(Tour.class, new Tour(List.of(dock), dock));
    Cargo flammable = new Cargo(EnumSet.of(Hazard.FLAMMABLE));
    assertThat(copyState(Cargo.class, flammable)).isEqualTo(flammable);
  }

  static final class Appointment implements Comparable<Appointment> {
    String time = "";
    transient int minute;

    static Appointment createAppointment(int minute) {
      Appointment appointment = new Appointment();
      appointment.time = "08:" + minute;
      appointment.minute = minute;
      return appointment;
    }

    @Override
    public int compareTo(Appointment other) {
      return Integer.compare(minute, other.minute);
    }
  }

  record Schedule(TreeSet<Appointment> appointments) {}

  record ScheduleList(List<Appointment> appointments) {}

  private static final List<Appointment> APPOINTMENTS =
      List.of(Appointment.createAppointment(10), Appointment.createAppointment(20));

  @Test
  void setWhoseElementsWouldMergeIsRefused() {
    assertRefused(Schedule.class, new Schedule(new TreeSet<>(APPOINTMENTS)));
  }

  @Test
  void storedSetWhoseElementsMergeCannotBeDecoded() {
    byte[] stored = writeState(ScheduleList.class, new ScheduleList(APPOINTMENTS));

    assertThatThrownBy(() -> readState(Schedule.class, stored))
        .hasMessageContainingAll("appointments", "2 different elements");
    assertThatThrownBy(() -> readState(Schedule.class, VersionedCodec.unpackValue(stored)))
        .hasMessageContaining("2 different elements");
  }

  record NameList(List<String> names) {}

  record NameSet(Set<String> names) {}

  @Test
  void listWithRepeatedElementsCanBecomeASet() {
    byte[] stored = writeState(NameList.class, new NameList(List.of("b", "a", "b")));

    assertThat(readState(NameSet.class, stored).names()).containsExactly("b", "a");
  }

  /** Sorted by sequence, and equal by facility. */
  record Stop(int sequence, String facility) implements Comparable<Stop> {
    @Override
    public int compareTo(Stop other) {
      return Integer.compare(sequence, other.sequence);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Stop stop && facility.equals(stop.facility);
    }

    @Override
    public int hashCode() {
      return facility.hashCode();
    }
  }

  record Route(Set<Stop> stops, Map<Long, Set<String>> bids) {}

  record RouteWithNote(Set<Stop> stops, Map<Long, Set<String>> bids, String note) {}

  @Test
  void sortedCollectionsStaySortedInAChangedClass() {
    Route route =
        new Route(
            new TreeSet<>(List.of(new Stop(1, "depot"), new Stop(2, "depot"))),
            new TreeMap<>(Map.of(7L, new LinkedHashSet<>(List.of("b", "a")))));

    RouteWithNote copy = readState(RouteWithNote.class, writeState(Route.class, route));

    assertThat(copy.stops().stream().map(Stop::sequence)).containsExactly(1, 2);
    assertThat(copy.bids()).isInstanceOf(TreeMap.class);
    assertThat(copy.bids().get(7L)).isInstanceOf(LinkedHashSet.class).containsExactly("b", "a");
    assertThatIllegalArgumentException().isThrownBy(() -> Codec.json(Route.class).encode(route));
  }

  enum Reason {
    RAIN,
    SNOW
  }

  enum MergedReason {
    @JsonAlias({"RAIN", "SNOW"})
    WEATHER
  }

  record Tallies(Map<String, List<Integer>> byDock, Map<Reason, Integer> byReason, int level) {}

  record NarrowTallies(
      Map<Integer, List<Integer>> byDock, Map<MergedReason, Integer> byReason, byte level) {}

  @Test
  void mapKeysThatMergeInAChangedClassCannotBeDecoded() {
    Map<String, List<Integer>> byDock = Map.of("1", List.of(1), "01", List.of(2));
    for (Tallies tallies :
        List.of(
            new Tallies(byDock, null, 0),
            new Tallies(new TreeMap<>(byDock), null, 0),
            new Tallies(null, Map.of(Reason.RAIN, 1, Reason.SNOW, 1), 0))) {
      byte[] packed = writeState(Tallies.class, tallies);
      for (byte[] stored : List.of(packed, VersionedCodec.unpackValue(packed))) {
        assertThatThrownBy(() -> readState(NarrowTallies.class, stored))
            .hasMessageContaining("2 entries would merge into a map of 1");
      }
    }
  }

  record TextKeys(Map<String, Integer> counts) {}

  record IntegerKeys(Map<Integer, Integer> counts) {}

  @Test
  void mapKeysThatMergeUnderAnUnchangedSchemaCannotBeDecoded() {
    Map<String, Integer> nullCounts = new TreeMap<>();
    nullCounts.put("1", null);
    nullCounts.put("01", null);
    for (Map<String, Integer> counts : List.of(Map.of("1", 1, "01", 2), nullCounts)) {
      byte[] stored = writeState(TextKeys.class, new TextKeys(counts));

      assertThatThrownBy(() -> readState(IntegerKeys.class, stored))
          .hasMessageContaining("2 entries would merge into a map of 1");
    }
  }

  record FilteredTallies(
      @JsonIgnoreProperties("2") Map<String, List<Integer>> byDock,
      @JsonSetter(contentNulls = Nulls.SKIP) Map<Reason, Integer> byReason,
      int level) {}

  @Test
  void changedClassMayConvertDistinctKeysAndDropEntriesByAnnotation() {
    Map<String, List<Integer>> byDock = Map.of("1", List.of(1, 2, 3), "2", List.of());
    byte[] packed =
        writeState(
            Tallies.class, new Tallies(byDock, Collections.singletonMap(Reason.RAIN, null), -1));

    for (byte[] stored : List.of(packed, VersionedCodec.unpackValue(packed))) {
      assertThat(readState(NarrowTallies.class, stored).byDock()).containsOnlyKeys(1, 2);
      assertThat(readState(FilteredTallies.class, stored))
          .isEqualTo(new FilteredTallies(Map.of("1", List.of(1, 2, 3)), Map.of(), -1));
    }
  }

  @Test
  void numberThatOverflowsANarrowedFieldCannotBeDecoded() {
    byte[] stored = writeState(Tallies.class, new Tallies(null, null, 200));

    assertThatThrownBy(() -> readState(NarrowTallies.class, stored)).hasMessageContaining("level");
  }

  static final class YesNoDeserializer extends ValueDeserializer<Boolean> {
    @Override
    public Boolean deserialize(JsonParser parser, DeserializationContext context) {
      return parser.getString().equals("Y");
    }
  }

  static final class Door {
    @JsonDeserialize(using = YesNoDeserializer.class)
    private boolean isOpen;

    @JsonProperty("secured")
    private boolean isLocked;

    public boolean isOpen() {
      return isOpen;
    }

    public boolean isLocked() {
      return isLocked;
    }
  }

  @Test
  void bothNamesOfABooleanFieldUseItsDeserializer() {
    assertThat(decodeDoor("{\"open\":\"Y\"}").isOpen()).isTrue();
    assertThat(decodeDoor("{\"isOpen\":\"true\"}").isOpen()).isFalse();
    assertThat(decodeDoor("{\"isOpen\":\"Y\"}").isOpen()).isTrue();
  }

  @Test
  void booleanFieldWithAnExplicitNameHasNoOther() {
    assertThat(decodeDoor("{\"secured\":true,\"isLocked\":false}").isLocked()).isTrue();
  }

  private static Door decodeDoor(String json) {
    return Codec.json(Door.class).decode(json.getBytes(UTF_8));
  }

  static class Account {
    private long cents;

    public long getCents() {
      return cents;
    }

    public void setCents(long cents) {
      this.cents = cents;
    }
  }

  @SuppressWarnings({"HidingField", "UnusedVariable"})
  static final class CarrierAccount extends Account {
    private long cents;
  }

  static final class Load {
    private long weight;

    public long getWeight() {
      return weight / 1000;
    }

    public void setWeight(long kilograms) {
      weight = kilograms * 1000;
    }
  }

  /** Format 1 wrote the getters' values, and formats 2 and 3 wrote the fields' values. */
  @Test
  void legacyJsonWhoseMeaningDependsOnItsWriterCannotBeDecoded() {
    assertThatThrownBy(() -> readFormat1State(Load.class, "{\"weight\":5}"))
        .hasMessageContainingAll("Load.weight", "@LegacyJson");
    assertThatThrownBy(() -> readFormat1State(CarrierAccount.class, "{\"cents\":125}"))
        .hasMessageContaining("@LegacyJson");
    assertThatThrownBy(() -> readJsonState(Load.class, "{\"weight\":5}"))
        .hasMessageContaining("@LegacyJson");
    assertThat(readJsonState(Load.class, "{\"weight\":0}").weight).isZero();
  }

  @Test
  void newJsonIsReadIntoTheFieldsWhateverItsClassDeclares() {
    Load load = new Load();
    load.setWeight(5);
    VersionedCodec<Format1Loads> codec = VersionedCodec.fromCodec(Codec.json(Format1Loads.class));
    byte[] stored = codec.encodeStored(new Format1Loads(List.of(load), null), 1000);

    assertThat(codec.decodeStored(stored).loads().get(0).weight).isEqualTo(5000);
    assertThat(readState(Format1Loads.class, stored).loads().get(0).weight).isEqualTo(5000);
    assertThat(VersionedCodec.unpackValue(stored)).isEqualTo(codec.encode(codec.decode(stored)));
  }

  @LegacyJson(LegacyJson.Reading.SETTERS)
  record Format1Loads(List<Load> loads, Format2Debit debit) {}

  @LegacyJson(LegacyJson.Reading.FIELDS)
  static final class Format2Debit extends Debit {}

  private static <T> T readJsonState(Class<T> type, String json) {
    return VersionedCodec.fromCodec(Codec.json(type)).decodeStored(json.getBytes(UTF_8));
  }

  @Test
  void legacyJsonIsReadAsTheNearestClassDeclares() {
    String json = "{\"loads\":[{\"weight\":5}],\"debit\":{\"amount\":700}}";

    for (Format1Loads value :
        List.of(
            readJsonState(Format1Loads.class, json), readFormat1State(Format1Loads.class, json))) {
      assertThat(value.loads().get(0).getWeight()).isEqualTo(5);
      assertThat(((Debit) value.debit()).amount).isEqualTo(700);
    }
  }

  static final class Ticket {
    private final UUID id = UUID.randomUUID();
    private String dock;

    public void setDock(String dock) {
      this.dock = dock;
    }
  }

  @Test
  void initialValueThatDiffersBetweenDecodingsIsNotAConversion() {
    Ticket ticket = readJsonState(Ticket.class, "{\"dock\":\"a\"}");

    assertThat(ticket.dock).isEqualTo("a");
    assertThat(ticket.id).isNotNull();
  }

  static class Debit {
    private long amount;

    public long getAmount() {
      return Math.abs(amount);
    }

    public void setAmount(long magnitude) {
      amount = -magnitude;
    }
  }

  @LegacyJson(LegacyJson.Reading.SETTERS)
  static final class Format1Debit extends Debit {}

  @Test
  void conversionBehindAnIdempotentGetterNeedsADeclaration() {
    String json = "{\"amount\":700}";

    assertThatThrownBy(() -> readFormat1State(Debit.class, json))
        .hasMessageContaining("Debit.amount");
    assertThat(((Debit) readFormat1State(Format1Debit.class, json)).amount).isEqualTo(-700);
  }

  record LabeledLoad(@JsonProperty Load load, String unit) {
    @JsonProperty
    String getLabel() {
      return unit.strip();
    }
  }

  @Test
  void annotatedGetterThatThrowsDoesNotHideAConversion() {
    assertThatThrownBy(() -> readFormat1State(LabeledLoad.class, "{\"load\":{\"weight\":5}}"))
        .hasMessageContaining("may hold either value");
  }

  @JsonIgnoreProperties(value = "dwellNanos", allowGetters = true)
  record Stay(String dock) {
    private static final AtomicLong CLOCK = new AtomicLong();

    @JsonProperty
    long dwellNanos() {
      return CLOCK.incrementAndGet();
    }
  }

  @Test
  void annotatedGetterThatReadsTheClockIsNotAConversion() {
    assertThatCode(() -> readFormat1State(Stay.class, "{\"dock\":\"a\",\"dwellNanos\":0}"))
        .doesNotThrowAnyException();
  }

  @LegacyJson(LegacyJson.Reading.FIELDS)
  static final class Trailer {
    private String status;
    private int changeCount;

    public String getStatus() {
      return status;
    }

    public void setStatus(String status) {
      this.status = status;
      changeCount++;
    }
  }

  @Test
  void plainJsonIsNotChangedByASetter() {
    Trailer trailer = readFormat1State(Trailer.class, "{\"changeCount\":3,\"status\":\"a\"}");

    assertThat(trailer.changeCount).isEqualTo(3);
    assertThat(trailer.getStatus()).isEqualTo("a");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Delivery(long eta, String note, Long endTime) {
    static final AtomicLong CLOCK = new AtomicLong();

    @JsonProperty
    boolean isOverdue() {
      return CLOCK.get() > eta;
    }

    @JsonProperty
    long getDelay() {
      return (endTime == null ? CLOCK.get() : endTime) - eta;
    }
  }

  @Test
  void unchangedClassIsReadAfterItsGettersChange() {
    Delivery delivery = new Delivery(5, null, null);
    byte[] stored = writeState(Delivery.class, delivery);

    Delivery.CLOCK.set(10);

    assertThat(readState(Delivery.class, stored)).isEqualTo(delivery);
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class RenamedNullableBalance {
    private Long balanceCents;

    @JsonProperty("balance")
    public Long getBalance() {
      return balanceCents;
    }
  }

  @Test
  void renamedFieldThatIsOmittedWhenNullIsNotDropped() {
    byte[] stored = writeState(Balance.class, new Balance(50_000));

    assertThatThrownBy(() -> readState(RenamedNullableBalance.class, stored))
        .hasMessageContaining("\"balance\"");
  }

  record OrderWithLines(int count, List<String> lines) {
    @JsonProperty
    int getTotal() {
      return 2 * count;
    }

    @JsonProperty
    int getLineCount() {
      return lines.size();
    }
  }

  @Test
  void getterOfANewFieldIsNotCalled() {
    assertThat(readState(OrderWithLines.class, writeState(Order.class, new Order(4))))
        .isEqualTo(new OrderWithLines(4, null));
  }

  static class Booking {
    @JsonProperty private boolean isHazmat;

    public boolean isHazmat() {
      return isHazmat;
    }
  }

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  static final class SnakeCaseBooking extends Booking {}

  @Test
  void messageAcceptsBothNamesOfABooleanField() {
    Codec<Booking> codec = Codec.json(Booking.class);
    Booking booking = codec.decode("{\"hazmat\":true}".getBytes(UTF_8));
    byte[] stored = writeState(Booking.class, booking);

    assertThat(codec.decode("{\"isHazmat\":true}".getBytes(UTF_8)).isHazmat()).isTrue();
    assertThat(VersionedCodec.fromCodec(codec).decodeStored(stored).isHazmat()).isTrue();
    assertThat(
            Codec.json(SnakeCaseBooking.class)
                .decode("{\"is_hazmat\":true}".getBytes(UTF_8))
                .isHazmat())
        .isTrue();
    assertThat(codec.encode(booking)).asString(UTF_8).isEqualTo("{\"hazmat\":true}");
  }

  sealed interface Rate {}

  record FlatRate(long cents) implements Rate {}

  static final class RateDeserializer extends ValueDeserializer<Rate> {
    @Override
    public Rate deserialize(JsonParser parser, DeserializationContext context) {
      JsonNode node = context.readTree(parser);
      return new FlatRate((node.isObject() ? node.get("cents") : node).asLong());
    }
  }

  static final class RateSerializer extends ValueSerializer<Rate> {
    @Override
    public void serialize(Rate rate, JsonGenerator generator, SerializationContext context) {
      generator.writeNumber(((FlatRate) rate).cents());
    }
  }

  record Contract(
      @JsonDeserialize(using = RateDeserializer.class) Rate base,
      @JsonDeserialize(as = FlatRate.class) Rate fuel,
      @JsonDeserialize(contentUsing = RateDeserializer.class) List<Rate> extras,
      @JsonDeserialize(contentAs = FlatRate.class) Map<String, Rate> byLane,
      @JsonSerialize(using = RateSerializer.class) @JsonDeserialize(using = RateDeserializer.class)
          Rate toll) {}

  @Test
  void propertyWithItsOwnDeserializerNeedsNoTypeId() {
    String json =
        """
        {"base":{"cents":1},"fuel":{"cents":2},"extras":[{"cents":3}],\
        "byLane":{"a":{"cents":4}},"toll":5}""";
    Contract expected =
        new Contract(
            new FlatRate(1),
            new FlatRate(2),
            List.of(new FlatRate(3)),
            Map.of("a", new FlatRate(4)),
            new FlatRate(5));

    for (String form : List.of(json, json.replace("{\"c", "{\"@type\":\"FlatRate\",\"c"))) {
      assertThat(readFormat1State(Contract.class, form)).isEqualTo(expected);
      assertThat(Codec.json(Contract.class).decode(form.getBytes(UTF_8))).isEqualTo(expected);
    }
    assertThat(copyState(Contract.class, expected)).isEqualTo(expected);
  }

  sealed interface Phase {}

  sealed interface Pickup extends Phase {
    record Completed(String dock) implements Pickup {}
  }

  sealed interface AmbiguousPhase {
    interface Pickup {
      record Completed(String dock) implements AmbiguousPhase {}
    }

    interface Delivery {
      record Completed(String dock) implements AmbiguousPhase {}
    }

    record Cancelled() implements AmbiguousPhase {}
  }

  sealed interface NamedPhase {
    interface Pickup {
      record Completed(String dock) implements NamedPhase {}
    }

    interface Delivery {
      @JsonTypeName("Delivered")
      record Completed(String dock) implements NamedPhase {}
    }
  }

  @Test
  void typeIdOfSeveralClassesCannotBeDecoded() {
    byte[] stored = writeState(Phase.class, new Pickup.Completed("a"));

    assertThatThrownBy(() -> readState(AmbiguousPhase.class, stored))
        .hasMessageContainingAll("Pickup$Completed", "Delivery$Completed", "@JsonTypeName");
    assertThat(readState(NamedPhase.class, stored)).isEqualTo(new NamedPhase.Pickup.Completed("a"));
    assertThat(copyState(AmbiguousPhase.class, new AmbiguousPhase.Cancelled()))
        .isEqualTo(new AmbiguousPhase.Cancelled());
  }

  private static <T> void assertRefused(Class<T> type, T value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> writeState(type, value))
        .withMessageStartingWith(type.getSimpleName());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(type).encode(value))
        .withMessageStartingWith(type.getSimpleName());
  }
}
