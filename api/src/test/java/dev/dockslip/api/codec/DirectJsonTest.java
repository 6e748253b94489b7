package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.dockslip.api.Codec;
import dev.dockslip.api.NumericTime;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** Typical classes take the direct path. {@link ExactnessPropertyTest} compares random ones. */
class DirectJsonTest {
  private static final int VALUE_COUNT = 60;
  private static final int MUTATIONS_PER_VALUE = 40;

  private final Random random = new Random(Long.getLong("exactness.seed", 1));
  private final DirectJsonComparison comparison = new DirectJsonComparison(random);

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  sealed interface Event {}

  @JsonTypeName("ping")
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @JsonPropertyOrder({"late", "lat"})
  record Ping(
      @JsonAlias("alias") String eventId,
      double lat,
      int heading,
      @JsonProperty(required = true) long recordedAt,
      boolean late,
      Long dueAt)
      implements Event {}

  @JsonTypeName("booking")
  record Booking(
      UUID id,
      List<Stop> stops,
      BigDecimal price,
      BigInteger serial,
      @NumericTime(ChronoUnit.MILLIS) Instant time,
      LocalDate date,
      DayOfWeek day,
      byte level,
      @JsonProperty("gr\u00f6\u00dfe/\"m\"") Double size,
      Event cause)
      implements Event {}

  record Stop(String city, List<String> notes) {
    Stop {
      if ("x".equals(city)) {
        throw new IllegalArgumentException("unknown city");
      }
    }
  }

  @Test
  void sealedRecordsAgreeWithTheGeneralPath() {
    compareValues(Event.class, this::createEvent);

    assertThat(comparison.encodedCount).isEqualTo(VALUE_COUNT);
  }

  static class Base {
    long version = 7;
  }

  static final class Order extends Base {
    private String status = "created";
    private int count = 3;
    private Stop stop;

    @Override
    public String toString() {
      return version + " " + status + " " + count + " " + stop;
    }
  }

  @Test
  void classWithInitialValuesAgreesWithTheGeneralPath() {
    compareValues(
        Order.class,
        () -> {
          Order order = new Order();
          order.version = random.nextLong();
          order.status = createText();
          order.count = random.nextInt();
          order.stop = createStop();
          return order;
        });

    assertThat(comparison.encodedCount).isEqualTo(VALUE_COUNT);
  }

  record Tags(
      Map<String, Integer> counts,
      Set<String> names,
      Optional<String> note,
      OptionalInt rank,
      float weight) {}

  @Test
  void containersAndOptionalsAreReadAsByTheGeneralPath() {
    compareValues(
        Tags.class,
        () ->
            new Tags(
                Map.of("b", random.nextInt(), "a", 2),
                Set.of("b", "a", "t" + random.nextInt(9)),
                Optional.ofNullable(createText()),
                OptionalInt.of(1),
                random.nextFloat()));
  }

  record Priced(long cents) {
    public long getDollars() {
      return cents / 100;
    }
  }

  static final class Weighed {
    long grams;

    public void setKilograms(long kilograms) {
      grams = 1000 * kilograms;
    }
  }

  @Test
  void classWithAPropertyBeyondItsFieldsTakesTheGeneralPath() {
    assertThat(new DirectJson(Priced.class).tryEncode(new Priced(100))).isNull();
    assertThat(
            comparison.compareDecoding(
                Weighed.class, new DirectJson(Weighed.class), "{\"kilograms\":1}"))
        .isFalse();
  }

  @Test
  void unknownPropertiesAndAnyOrderStayOnTheDirectPath() {
    String json = " {'type':'ping', 'extra':{'a':[1]}, 'recorded_at':1, 'alias':'e', 'lat':2}\r\n";

    assertThat(
            comparison.compareDecoding(
                Event.class, new DirectJson(Event.class), json.replace('\'', '"')))
        .isTrue();
  }

  record Envelope(String json) {
    Envelope {
      Codec.json(Stop.class).decode(json.getBytes(UTF_8));
    }
  }

  record Batch(Envelope first, long count) {}

  @Test
  void constructorMayDecodeWhileItsOwnDocumentIsRead() {
    byte[] json = "{\"first\":{\"json\":\"{}\"},\"count\":2}".getBytes(UTF_8);
    DirectJson direct = new DirectJson(Batch.class);
    for (int count = 0; count < 3; count++) {
      assertThat(direct.tryDecode(json, CodecScope.getCurrent()))
          .isEqualTo(new Batch(new Envelope("{}"), 2));
    }
  }

  @Test
  void documentDoesNotContinueInTheNextOne() {
    DirectJson direct = new DirectJson(Stop.class);
    String longCity = "c".repeat(2 * BoundedJsonFactory.MAX_SHARING_DOCUMENT_BYTES);
    for (String valid : List.of("{\"city\":\"a\"} ", "{\"city\":\"" + longCity + "\"}")) {
      for (String invalid : List.of("", "{\"city\":", "\"a\"}", "{}{}", "{},", "null")) {
        assertThat(comparison.compareDecoding(Stop.class, direct, valid)).isTrue();
        assertThat(comparison.compareDecoding(Stop.class, direct, invalid)).isFalse();
      }
    }
  }

  private <T> void compareValues(Class<T> type, Supplier<T> values) {
    DirectJson direct = new DirectJson(type);
    for (int count = 0; count < VALUE_COUNT; count++) {
      comparison.compareValue(type, direct, values.get(), MUTATIONS_PER_VALUE);
    }
    assertThat(comparison.decodedCount + comparison.declinedCount)
        .as("every unchanged value is decoded directly, and then mutated")
        .isEqualTo(VALUE_COUNT * (1 + MUTATIONS_PER_VALUE));
    assertThat(comparison.decodedCount).isGreaterThan(2 * VALUE_COUNT);
    assertThat(comparison.declinedCount).isPositive();
  }

  private Event createEvent() {
    return random.nextBoolean()
        ? new Ping(
            createText(),
            createSample(Double.class),
            createSample(Integer.class),
            createSample(Long.class),
            random.nextBoolean(),
            random.nextBoolean() ? null : random.nextLong())
        : new Booking(
            createSample(UUID.class),
            Arrays.asList(createStop(), createStop()).subList(0, random.nextInt(3)),
            BigDecimal.valueOf(random.nextLong(), random.nextInt(60) - 20),
            BigInteger.valueOf(random.nextLong()).pow(3),
            createSample(Instant.class),
            createSample(LocalDate.class),
            DayOfWeek.of(1 + random.nextInt(7)),
            (byte) random.nextInt(),
            random.nextBoolean() ? null : Double.longBitsToDouble(random.nextLong()),
            random.nextBoolean() ? null : createEvent());
  }

  private Stop createStop() {
    return random.nextInt(4) == 0
        ? null
        : new Stop("city" + createText(), Arrays.asList(createText(), createText()));
  }

  private String createText() {
    String alphabet =
        "abc /<\u007f\u00e9\u2028\u4e2d\uffff"
            + (random.nextBoolean() ? "" : "\"\\\n\u0001\ud83d\ude9a");
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(6), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    return random.nextInt(8) == 0 ? null : text.toString();
  }

  private <T> T createSample(Class<T> type) {
    int index = Samples.SCALARS.stream().map(Samples.Scalar::type).toList().indexOf(type);
    return type.cast(Samples.createScalar(index, random));
  }
}
