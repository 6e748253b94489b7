package dev.dockslip.api.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.google.gson.annotations.JsonAdapter;
import com.google.gson.annotations.SerializedName;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.codec.VersionedCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kotlin.Metadata;
import kotlin.jvm.internal.DefaultConstructorMarker;
import org.junit.jupiter.api.Test;

/**
 * Classes in the form that other compilers and generators give them are bound correctly, or
 * refused. {@code experiments/value-classes} checks the real output of those tools.
 */
@SuppressWarnings({"UnusedVariable", "UnusedMethod", "DollarInName", "IdentifierName"})
class ForeignClassTest {
  /** {@code class Parcel(@JsonProperty("ref") val id: String, val count = 1, val unit = "kg")}. */
  @Metadata
  static final class Parcel {
    private final String id;
    private final int count;
    private final String unit;

    public Parcel(@JsonProperty("ref") String id, int count, String unit) {
      this.id = Objects.requireNonNull(id, "id");
      this.count = count;
      this.unit = Objects.requireNonNull(unit, "unit");
    }

    Parcel(String id, int count, String unit, int mask, DefaultConstructorMarker marker) {
      this(id, (mask & 2) == 0 ? count : 1, (mask & 4) == 0 ? unit : "kg");
    }
  }

  @Test
  void kotlinPropertyGetsItsDefaultValueAndItsParametersName() {
    Parcel parcel = decodeJson(Parcel.class, "{\"ref\":\"p1\"}");

    assertThat(encodeJson(Parcel.class, parcel))
        .isEqualTo("{\"count\":1,\"ref\":\"p1\",\"unit\":\"kg\"}");
    assertThat(decodeJson(Parcel.class, "{\"ref\":\"p1\",\"count\":0}").count).isZero();
  }

  @Test
  void kotlinPropertyIsNeverNullAgainstItsType() {
    assertThatThrownBy(() -> decodeJson(Parcel.class, "{\"count\":2}")).hasMessageContaining("ref");
    assertThatThrownBy(() -> decodeJson(Parcel.class, "{\"ref\":\"p\",\"count\":2,\"unit\":null}"))
        .hasMessageContaining("unit");
  }

  record ParcelId(String id) {}

  @Test
  void stateKeepsTheNamesOfItsFieldsAndGivesANewFieldItsDefault() {
    byte[] stored =
        VersionedCodec.fromCodec(Codec.strictJson(ParcelId.class))
            .encodeStored(new ParcelId("p1"), Integer.MAX_VALUE);

    assertThat(VersionedCodec.fromCodec(Codec.strictJson(Parcel.class)).decodeStored(stored))
        .usingRecursiveComparison()
        .isEqualTo(new Parcel("p1", 1, "kg"));
  }

  /** Lombok's {@code @Value @Builder}, with {@code @Builder.Default int count = 3}. */
  static final class Pallet {
    private final int count;

    Pallet(int count) {
      this.count = count;
    }

    private static int $default$count() {
      return 3;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Crate {
    private List<String> tags = new ArrayList<>(List.of("new"));
    private final String id;

    Crate(String id) {
      this.id = id;
    }
  }

  @Test
  void absentPropertyGetsTheValueOfItsInitializer() {
    assertThat(decodeJson(Pallet.class, "{}").count).isEqualTo(3);
    assertThat(decodeJson(Pallet.class, "{\"count\":0}").count).isZero();
    assertThat(decodeJson(Crate.class, "{\"id\":\"c\"}").tags).containsExactly("new");
  }

  @Test
  void omittedNullDoesNotBecomeTheDefaultValue() {
    Crate crate = new Crate("c");
    crate.tags = null;
    byte[] legacy = "{\"id\":\"c\"}".getBytes(UTF_8);

    for (Codec<Crate> codec : List.of(Codec.json(Crate.class), Codec.strictJson(Crate.class))) {
      assertThat(codec.decode(codec.encode(crate)).tags).isNull();
      assertThat(VersionedCodec.fromCodec(codec).decodeStored(legacy).tags).isNull();
    }
  }

  static final class Invoice {
    private final String id;
    private long cents = 100;

    Invoice(String id) {
      this.id = id;
    }

    public void setDollars(long dollars) {
      cents = dollars * 100;
    }
  }

  @Test
  void defaultValueDoesNotReplaceWhatASetterOfAnotherNameHasAssigned() {
    assertThat(decodeJson(Invoice.class, "{\"id\":\"i\",\"dollars\":7}").cents).isEqualTo(700);
  }

  record Order(@JsonSerialize(using = ToStringSerializer.class) long id) {}

  @Test
  void numberThatJackson2WritesAsTextIsWrittenAsText() {
    assertThat(encodeJson(Order.class, new Order(7))).isEqualTo("{\"id\":\"7\"}");
  }

  static final class Bin {
    private int capacity = 5;
    private final String label;

    Bin(long number) {
      label = "B" + number;
    }
  }

  @Test
  void absentPropertyWhoseInitializerCannotBeRunIsUndecodable() {
    assertThatThrownBy(() -> decodeJson(Bin.class, "{\"label\":\"B1\"}"))
        .hasMessageContaining("[capacity]");
    assertThat(decodeJson(Bin.class, "{\"label\":\"B1\",\"capacity\":2}").capacity).isEqualTo(2);
  }

  /** What Immutables generates for a class with Jackson's annotations. */
  record Load(int count) {
    static final class Json {
      int count;
      boolean countIsSet;

      @JsonProperty("count")
      public void setCount(int count) {
        this.count = count;
        countIsSet = true;
      }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Load fromJson(Json json) {
      return new Load(json.countIsSet ? json.count : 1);
    }
  }

  @Test
  void generatedSetterRecordsThatItsPropertyIsPresent() {
    assertThat(decodeJson(Load.class, "{\"count\":7}")).isEqualTo(new Load(7));
  }

  enum Mode {
    @SerializedName("by-air")
    AIR
  }

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Payment(
      long amountCents, @SerializedName(value = "vat", alternate = "gst") long tax, Mode mode) {}

  @Test
  void namesOfOtherLibrariesAreReadAndWritten() {
    Payment payment = new Payment(1250, 2, Mode.AIR);
    String json = "{\"amount_cents\":1250,\"vat\":2,\"mode\":\"by-air\"}";
    String earlierJson = "{\"amountCents\":1250,\"tax\":2,\"mode\":\"AIR\"}";

    assertThat(encodeJson(Payment.class, payment)).isEqualTo(json);
    for (String form : List.of(json, json.replace("vat", "gst"), earlierJson)) {
      assertThat(decodeJson(Payment.class, form)).isEqualTo(payment);
    }
    assertThat(Codec.strictJson(Payment.class).encode(payment)).asString().isEqualTo(earlierJson);
  }

  @JsonDeserialize(as = Truck.class)
  interface Vehicle {}

  record Truck(int axles) implements Vehicle {}

  @Test
  void implementationThatJackson2NamesIsInstantiated() {
    assertThat(decodeJson(Vehicle.class, "{\"axles\":3}")).isEqualTo(new Truck(3));
  }

  record Converted(@JsonDeserialize(using = StringDeserializer.class) String code) {}

  record Adapted(@JsonAdapter(Object.class) String code) {}

  static final class OwnStrategy extends PropertyNamingStrategies.SnakeCaseStrategy {
    private static final long serialVersionUID = 1;
  }

  @JsonNaming(OwnStrategy.class)
  record Renamed(String code) {}

  sealed interface Event {}

  record Extended(List<ObjectNode> extras) implements Event {}

  @Test
  void classThatWouldBeMisreadCannotBeDeclared() {
    assertUndeclarable(Converted.class, "Converted.code", "StringDeserializer");
    assertUndeclarable(Adapted.class, "Adapted.code", "JsonAdapter");
    assertUndeclarable(Renamed.class, "Renamed", "OwnStrategy");
    assertUndeclarable(Event.class, "Extended.extras", "ObjectNode");
  }

  private static void assertUndeclarable(Class<?> type, String path, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KeyType.of("type", type))
        .withMessageStartingWith(path)
        .withMessageContaining(cause);
  }

  private static <T> T decodeJson(Class<T> type, String json) {
    return Codec.json(type).decode(json.getBytes(UTF_8));
  }

  private static <T> String encodeJson(Class<T> type, T value) {
    return new String(Codec.json(type).encode(value), UTF_8);
  }
}
