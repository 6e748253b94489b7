package dev.dockslip.api.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.dockslip.api.Codec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

/** An event of an ordinary Java class keeps its data and its defaults, or is undecodable. */
class HandwrittenClassTest {
  static final class Customer {
    private final String mName;
    private final List<String> tagList = new ArrayList<>();

    Customer(String name) {
      mName = name;
    }

    public String getName() {
      return mName;
    }

    public List<String> getTags() {
      return tagList;
    }
  }

  @Test
  void propertyThatOnlyAGetterNamesIsNotDropped() {
    assertThatThrownBy(() -> decodeJson(Customer.class, "{'name':'Ada'}"))
        .hasMessageContainingAll("\"name\"", "mName", "@JsonProperty");
    assertThatThrownBy(() -> decodeJson(Customer.class, "{'mName':'Ada','tags':['new']}"))
        .hasMessageContainingAll("\"tags\"", "tagList");
    assertThat(decodeJson(Customer.class, "{'name':null,'tags':[]}").getTags()).isEmpty();
  }

  @Test
  void valueWithBackingFieldsComesBackEqual() {
    Codec<Customer> codec = Codec.json(Customer.class);
    Customer customer = new Customer("Ada");
    customer.getTags().add("new");

    assertThat(codec.decode(codec.encode(customer))).usingRecursiveComparison().isEqualTo(customer);
  }

  @JsonIgnoreProperties(value = "label", allowGetters = true)
  static final class Supplier {
    @JsonProperty("name")
    private String mName;

    private String code;

    public String getName() {
      return mName;
    }

    public String getLabel() {
      return code;
    }
  }

  @Test
  void annotationsBindOrIgnoreAGettersProperty() {
    assertThat(decodeJson(Supplier.class, "{'name':'Ada','label':'x'}").getName()).isEqualTo("Ada");
  }

  static final class Parcel {
    String id;
    String unit = "kg";

    Parcel(String id) {
      this.id = id;
    }

    Parcel(String id, String unit) {
      this.id = id;
      this.unit = unit;
    }
  }

  @Test
  void longerConstructorDoesNotOverwriteAnInitializer() {
    assertThat(decodeJson(Parcel.class, "{'id':'p'}").unit).isEqualTo("kg");
    assertThat(decodeJson(Parcel.class, "{'id':'p','unit':null}").unit).isNull();
  }

  static final class Scan {
    final String code;
    String note;

    Scan(String code) {
      this.code = code.toUpperCase(Locale.ROOT);
    }
  }

  @Test
  void propertyWithoutAnInitializerMayBeAbsentIfTheConstructorConvertsAnother() {
    Scan scan = decodeJson(Scan.class, "{'code':'s'}");

    assertThat(scan.code).isEqualTo("s");
    assertThat(scan.note).isNull();
  }

  static final class Order {
    final String id;
    final String note;
    final int count;

    Order(Builder builder) {
      id = Objects.requireNonNull(builder.id);
      note = builder.note;
      count = builder.count;
    }

    static final class Builder {
      String id;
      String note;
      int count = 1;
    }
  }

  @Test
  void absentPropertyGetsTheDefaultOfTheBuilder() {
    Order order = decodeJson(Order.class, "{'id':'o'}");

    assertThat(order.id).isEqualTo("o");
    assertThat(order.note).isNull();
    assertThat(order.count).isEqualTo(1);
    assertThat(decodeJson(Order.class, "{'id':'o','count':0}").count).isZero();
    assertThatThrownBy(() -> decodeJson(Order.class, "{'count':2}"))
        .hasMessageContaining("[id, note]");
  }

  static final class Amount {
    long amountCents;
    String currency;
  }

  static final class Payment {
    @JsonMerge Amount amount = new Amount();
  }

  @Test
  void mergedPropertyReadsOtherSpellings() {
    assertThat(decodeJson(Payment.class, "{'amount':{'amount_cents':1250}}").amount.amountCents)
        .isEqualTo(1250);
  }

  record Ping(Instant time, @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant expiry) {}

  @Test
  void millisecondsWithNineDecimalsAreNotReadAsSeconds() {
    Codec<Ping> codec = Codec.json(Ping.class);
    Ping ping = new Ping(Instant.MAX, Instant.MAX);

    assertThatThrownBy(() -> decodeJson(Ping.class, "{'time':1782896400000.000000000}"))
        .hasMessageContaining("@NumericTime");
    assertThat(codec.decode(codec.encode(ping))).isEqualTo(ping);
  }

  static final class Unit {
    static final Unit KILOGRAM = new Unit("kg");
    static final Unit[] LARGE_UNITS = {KILOGRAM, new Unit("t")};
    static final List<Unit> SMALL_UNITS = List.of(new Unit("g"));
    static final Map<String, Unit> UNITS_BY_SYMBOL = Map.of("lb", new Unit("lb"));

    final String symbol;

    private Unit(String symbol) {
      this.symbol = symbol;
    }
  }

  record Weight(Unit unit) {}

  @Test
  void instanceInItsClassesRegistryIsNotWrittenAsACopy() {
    for (Codec<Weight> codec : List.of(Codec.json(Weight.class), Codec.strictJson(Weight.class))) {
      for (Unit unit :
          List.of(Unit.LARGE_UNITS[1], Unit.SMALL_UNITS.get(0), Unit.UNITS_BY_SYMBOL.get("lb"))) {
        assertThatThrownBy(() -> codec.encode(new Weight(unit)))
            .hasMessageContaining("another instance");
      }
      assertThat(codec.decode(codec.encode(new Weight(Unit.KILOGRAM))).unit())
          .isSameAs(Unit.KILOGRAM);
      assertThat(codec.decode(codec.encode(new Weight(new Unit("oz")))).unit().symbol)
          .isEqualTo("oz");
    }
  }

  record Reading(UUID id, int[] counts, Boolean isInsured) {}

  @Test
  void uuidMayOmitItsHyphens() {
    assertThat(decodeJson(Reading.class, "{'id':'550E8400e29b41d4a716446655440000'}").id())
        .isEqualTo(UUID.fromString("550e8400-e29b-41d4-a716-446655440000"));
  }

  record Counts(long[] totals, boolean[] flags, byte[] levels, OptionalInt min, OptionalLong max) {}

  @Test
  void primitiveArrayElementsAndOptionalsMayHaveOtherSpellings() {
    assertThat(decodeJson(Reading.class, "{'counts':[1.0,2]}").counts()).containsExactly(1, 2);
    Counts counts =
        decodeJson(
            Counts.class,
            "{'totals':[1e3,'+2.00'],'flags':['yes',0],'levels':[-3.0],'min':4.0,'max':5e1}");

    assertThat(counts.totals()).containsExactly(1000, 2);
    assertThat(counts.flags()).containsExactly(true, false);
    assertThat(counts.levels()).containsExactly(-3);
    assertThat(counts.min()).hasValue(4);
    assertThat(counts.max()).hasValue(50);
  }

  @Test
  void primitiveArrayElementsAndOptionalsRejectInexactValues() {
    for (String json :
        List.of(
            "{'totals':[1.5]}",
            "{'totals':[1.0,null]}",
            "{'totals':[[1]]}",
            "{'totals':[1.0",
            "{'flags':[2]}",
            "{'levels':[200.0]}",
            "{'min':4.5}",
            "{'min':3e9}")) {
      assertThatThrownBy(() -> decodeJson(Counts.class, json), json)
          .isInstanceOf(JacksonException.class);
    }
  }

  @Test
  void nameWithoutThePrefixIsASpellingOnlyIfItHoldsABoolean() {
    for (String value : List.of("{'by':'x'}", "['x']", "'Acme'", "5000", "null")) {
      assertThat(decodeJson(Reading.class, "{'insured':" + value + "}").isInsured()).isNull();
    }
    assertThat(decodeJson(Reading.class, "{'insured':'yes'}").isInsured()).isTrue();
    assertThat(decodeJson(Reading.class, "{'insured':false}").isInsured()).isFalse();
    assertThatThrownBy(() -> decodeJson(Reading.class, "{'is_insured':'Acme'}"))
        .isInstanceOf(JacksonException.class);
  }

  @Test
  void misspelledBooleanUnderTheNameWithoutThePrefixIsUndecodable() {
    for (String text : List.of("ture", "tru", "truee", "Trie", "FLASE", "fals", "fasle", "flse")) {
      assertThatThrownBy(() -> decodeJson(Reading.class, "{'insured':'" + text + "'}"), text)
          .isInstanceOf(JacksonException.class)
          .hasMessageContaining(text);
    }
    for (String text : List.of("Prue", "Trudy", "Falstaff", "truck", "")) {
      assertThat(decodeJson(Reading.class, "{'insured':'" + text + "'}").isInsured()).isNull();
    }
  }

  record Claim(Boolean sued) {}

  @Test
  void prefixOfABooleanNeedsAWordBoundary() {
    assertThat(decodeJson(Claim.class, "{'issued':true}").sued()).isNull();
    assertThat(decodeJson(Claim.class, "{'isSued':true}").sued()).isTrue();
    assertThat(decodeJson(Claim.class, "{'is_sued':true}").sued()).isTrue();
  }

  private static <T> T decodeJson(Class<T> type, String json) {
    return Codec.json(type).decode(json.replace('\'', '"').getBytes(UTF_8));
  }
}
