package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.DayOfWeek;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonCodecTest {
  record Payment(long cents, boolean urgent, DayOfWeek day) {}

  record Appointment(OffsetDateTime start, ZonedDateTime end) {
    public boolean isInstantaneous() {
      return start.toInstant().equals(end.toInstant());
    }
  }

  record Tags(Set<String> names) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  sealed interface Shape {}

  record Box() implements Shape {}

  record Recent(Map<String, Map<Integer, Shape>> scans) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Scan(
      @Nullable String dock, int count, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long grams) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static class Counter {
    public int count;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class SparseCounter extends Counter {}

  /** Is written as a string that holds JSON, so its codec calls another codec. */
  record Quoted(Tags tags) {
    @JsonCreator
    static Quoted parseJson(String json) {
      return new Quoted(Codec.json(Tags.class).decode(json.getBytes(UTF_8)));
    }

    @JsonValue
    String formatJson() {
      return new String(Codec.json(Tags.class).encode(tags), UTF_8);
    }
  }

  record Envelope(String sender, Quoted content, String recipient) {}

  static final class Basket {
    private final List<String> items = new ArrayList<>();
    private int totalCents;

    public boolean isEmpty() {
      return items.isEmpty() && totalCents == 0;
    }
  }

  @ParameterizedTest
  @CsvSource({"cents, 12.5", "cents, null", "cents, '\"\"'", "urgent, 7", "day, 1"})
  void rejectsAValueThatItWouldHaveToChange(String property, String value) {
    byte[] json = "{\"%s\": %s}".formatted(property, value).getBytes(UTF_8);

    assertThatThrownBy(() -> Codec.json(Payment.class).decode(json)).hasMessageContaining(property);
  }

  @Test
  void givesAnAbsentPropertyItsDefaultSoThatStateCanGainFields() {
    assertThat(Codec.strictJson(Payment.class).decode("{}".getBytes(UTF_8)))
        .isEqualTo(new Payment(0, false, null));
  }

  @Test
  void restoresARecordWithTimeZonesAndADerivedProperty() {
    Appointment appointment =
        new Appointment(
            OffsetDateTime.parse("2030-01-01T10:00+02:00"),
            ZonedDateTime.parse("2030-01-01T10:00-06:00[America/Chicago]"));
    Codec<Appointment> codec = Codec.strictJson(Appointment.class);

    assertThat(codec.decode(codec.encode(appointment))).isEqualTo(appointment);
  }

  @Test
  void restoresPrivateFieldsWithoutAccessors() {
    Basket basket = new Basket();
    basket.items.add("pallet");
    basket.totalCents = 950;
    Codec<Basket> codec = Codec.strictJson(Basket.class);

    assertThat(codec.decode(codec.encode(basket))).usingRecursiveComparison().isEqualTo(basket);
  }

  @Test
  void stateKeepsAnInsertionOrderAndSortsOtherMaps() {
    Map<String, Map<Integer, Shape>> scans = new LinkedHashMap<>();
    scans.put("oldest", Map.of(3, new Box(), 1, new Box(), 2, new Box()));
    scans.put("newest", Map.of());
    Codec<Recent> codec = Codec.strictJson(Recent.class);

    Recent decoded = codec.decode(codec.encode(new Recent(scans)));

    assertThat(decoded.scans()).isEqualTo(scans);
    assertThat(decoded.scans().keySet()).containsExactly("oldest", "newest");
    assertThat(decoded.scans().get("oldest").keySet()).containsExactly(1, 2, 3);
  }

  @Test
  void encodesEqualSetsOfARequestToEqualBytes() {
    byte[] json = Codec.json(Tags.class).encode(new Tags(new LinkedHashSet<>(List.of("b", "a"))));

    assertThat(json).asString(UTF_8).isEqualTo("{\"names\":[\"a\",\"b\"]}");
  }

  @Test
  void omitsAPrimitiveOnlyWhereAnAnnotationOmitsDefaults() {
    assertThat(Codec.json(Scan.class).encode(new Scan(null, 0, 0)))
        .asString(UTF_8)
        .isEqualTo("{\"count\":0}");
    assertThat(Codec.json(SparseCounter.class).encode(new SparseCounter()))
        .asString(UTF_8)
        .isEqualTo("{}");
  }

  @Test
  void aNestedCallDoesNotOverwriteTheBuffersOfTheOuterOne() {
    Codec<Envelope> codec = Codec.json(Envelope.class);

    for (int length : new int[] {1, 1, 100_000, 1}) {
      Envelope envelope =
          new Envelope("s".repeat(length), new Quoted(new Tags(Set.of("t".repeat(length)))), "r");

      assertThat(codec.decode(codec.encode(envelope))).isEqualTo(envelope);
    }
  }

  @Test
  void namesTheCallWhoseResponseCannotBeDecoded() {
    CallResult noContent = new CallResult("pay", "id-1", 0, new byte[0]);

    assertThatThrownBy(
            () -> noContent.decodeResponse(Service.of("bank", Payment.class, Tags.class)))
        .hasMessageContaining("call 'pay' to service 'bank' with id id-1 succeeded");
    assertThat(noContent.decodeResponse(Service.of("bank", Payment.class))).isEmpty();
    assertThatThrownBy(() -> Service.of("bank", Payment.class, Void.class))
        .hasMessageContaining("Service.of(name, requestType)");
  }
}
