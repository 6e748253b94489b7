package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.dockslip.api.Codec;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** JSON from other programs decodes to the documented value, or is undecodable. */
@SuppressWarnings("JavaUtilDate")
class EventDecodingTest {
  record Reading(
      Date date,
      @JsonFormat(pattern = "yyyy-MM-dd") Date day,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Date millis,
      LocalDate localDate,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER_INT) LocalDate epochDay,
      Month month,
      byte level,
      float ratio,
      Map<String, Object> attributes) {}

  @Test
  void numberForADateIsSeconds() {
    assertThat(decodeReading("{\"date\":1700000000}").date().toInstant())
        .isEqualTo(Instant.ofEpochSecond(1_700_000_000));
  }

  @Test
  void numberForADateThatCannotBeSecondsIsMilliseconds() {
    for (String number : List.of("1700000000000", "\"1700000000000\"")) {
      assertThat(decodeReading("{\"date\":%s}".formatted(number)).date())
          .isEqualTo(new Date(1_700_000_000_000L));
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Stamps(
      Timestamp timestamp,
      Calendar calendar,
      byte[] bytes,
      float[] floats,
      double[] doubles,
      @JsonFormat(pattern = "yyyy-MM-dd") LocalDate day,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm") LocalDateTime minute) {}

  @Test
  void otherDateClassesAndArraysAreAsStrict() {
    Stamps stamps =
        decodeStamps(
            """
            {"timestamp":1700000000,"calendar":1700000000,"bytes":[-1,127],"floats":[1.5,"Infinity"],\
            "day":"2024-02-29","minute":"2024-02-29 08:00"}""");

    assertThat(stamps.timestamp().getTime()).isEqualTo(1_700_000_000_000L);
    assertThat(stamps.calendar().getTimeInMillis()).isEqualTo(1_700_000_000_000L);
    assertThat(stamps.bytes()).containsExactly(-1, 127);
    assertThat(stamps.floats()).containsExactly(1.5f, Float.POSITIVE_INFINITY);
    assertThat(stamps.minute()).isEqualTo(stamps.day().atTime(8, 0));
    Map.of(
            "timestamp", "\"2024-02-30\"",
            "calendar", "\"2024-02-30\"",
            "bytes", "[200]",
            "floats", "[1e60]",
            "doubles", "[1e600]")
        .forEach(
            (name, value) ->
                assertThatThrownBy(() -> decodeStamps("{\"%s\":%s}".formatted(name, value)), name)
                    .hasMessageContaining(name));
  }

  @Test
  void impossibleDayInAPatternIsUndecodable() {
    assertThatThrownBy(() -> decodeStamps("{\"day\":\"2024-02-30\"}")).hasMessageContaining("day");
    assertThatThrownBy(() -> decodeStamps("{\"minute\":\"2024-04-31 08:00\"}"))
        .hasMessageContaining("minute");
  }

  private static Stamps decodeStamps(String json) {
    return Codec.json(Stamps.class).decode(json.getBytes(UTF_8));
  }

  @Test
  void valueThatWouldChangeIsUndecodable() {
    Map.of(
            "date", List.of("100000000000", "-100000000000", "\"2026-02-30\"", "\"20260101\""),
            "day", List.of("\"2026-02-30\""),
            "localDate", List.of("1700000000"),
            "level", List.of("200", "\"200\""),
            "ratio", List.of("1e39"))
        .forEach(
            (name, values) ->
                values.forEach(
                    value ->
                        assertThatThrownBy(
                                () -> decodeReading("{\"%s\":%s}".formatted(name, value)))
                            .hasMessageContaining(name)));
  }

  record Keys(
      Map<Byte, Integer> bytes,
      Map<Float, Integer> floats,
      Map<Date, Integer> dates,
      Map<Calendar, Integer> calendars,
      Map<LocalDate, Integer> days,
      Map<Month, Integer> months) {}

  @Test
  void mapKeyThatWouldChangeIsUndecodable() {
    Map.of(
            "bytes", List.of("200"),
            "floats", List.of("1e60"),
            "dates", List.of("2026-02-30", "1700000000"),
            "calendars", List.of("2026-02-30"),
            "days", List.of("2026-02-30", "20000"),
            "months", List.of("0", "13"))
        .forEach(
            (name, keys) ->
                keys.forEach(
                    key ->
                        assertThatThrownBy(() -> decodeKey(name, key), "%s %s", name, key)
                            .hasMessageContaining(name)));
  }

  @Test
  void validMapKeysAreRead() {
    Keys keys =
        new Keys(
            Map.of(Byte.MIN_VALUE, 1),
            Map.of(Float.NEGATIVE_INFINITY, 1, Float.NaN, 2, 0.1f, 3),
            Map.of(new Date(5), 1),
            null,
            Map.of(LocalDate.EPOCH, 1),
            Map.of(Month.MAY, 1));
    Codec<Keys> codec = Codec.json(Keys.class);

    assertThat(codec.decode(codec.encode(keys))).isEqualTo(keys);
    assertThat(decodeKey("dates", "1700000000000").dates())
        .containsOnlyKeys(new Date(1_700_000_000_000L));
    assertThat(decodeKey("calendars", "2024-02-29").calendars()).hasSize(1);
  }

  private static Keys decodeKey(String name, String key) {
    return Codec.json(Keys.class)
        .decode("{\"%s\":{\"%s\":1}}".formatted(name, key).getBytes(UTF_8));
  }

  @Test
  void quotedNumberThatOverflowsIsUndecodable() {
    assertThatThrownBy(() -> decodeReading("{\"ratio\":\"1e39\"}")).hasMessageContaining("ratio");
    assertThatThrownBy(() -> decodeStamps("{\"floats\":[\"1e39\"]}"))
        .hasMessageContaining("floats");
    assertThatThrownBy(() -> decodeStamps("{\"bytes\":[\"200\"]}")).hasMessageContaining("bytes");
  }

  /** Every release writes a month as its ISO-8601 number, so stored payloads have that form. */
  @Test
  void numberForAMonthIsItsIsoNumberOrUndecodable() {
    for (Month month : Month.values()) {
      for (String form : List.of("{\"month\":%d}", "{\"month\":\"%d\"}")) {
        assertThat(decodeReading(form.formatted(month.getValue())).month()).isEqualTo(month);
      }
    }
    for (String number : List.of("0", "13", "-1", "1.5", "4294967297", "\"0\"")) {
      assertThatThrownBy(() -> decodeReading("{\"month\":%s}".formatted(number)), number)
          .hasMessageContaining("month");
    }
  }

  @Test
  void formsThatTheCodecWritesAreRead() {
    String json =
        """
        {"date":"1970-01-01T00:00:00.005Z","day":"1970-01-01","millis":7,"localDate":"1970-01-02",\
        "epochDay":2,"month":1,"level":-128,"ratio":"Infinity","attributes":null}""";

    assertThat(decodeReading(json))
        .isEqualTo(
            new Reading(
                new Date(5),
                new Date(0),
                new Date(7),
                LocalDate.ofEpochDay(1),
                LocalDate.ofEpochDay(2),
                Month.JANUARY,
                Byte.MIN_VALUE,
                Float.POSITIVE_INFINITY,
                null));
    assertThat(Codec.json(Reading.class).encode(decodeReading(json)))
        .asString(UTF_8)
        .isEqualTo(json);
  }

  @Test
  void repeatedPropertyWithAnotherValueIsUndecodable() {
    assertThatThrownBy(() -> decodeReading("{\"level\":1,\"level\":2}"))
        .hasMessageContaining("level");
    assertThatThrownBy(() -> decodeReading("{\"attributes\":{\"cents\":1,\"cents\":2}}"))
        .hasMessageContaining("cents");
    assertThat(decodeReading("{\"level\":1,\"level\":1}").level()).isEqualTo((byte) 1);
  }

  @Test
  void repeatedPropertyThatChangesNothingIsAccepted() {
    Reading reading =
        decodeReading(
            """
            {"note":{"a":[{"b":1,"b":2}]},"attributes":{"rate":1.5,"rate":1.5},"note":[],"note":2,"level":3}""");

    assertThat(reading.attributes()).isEqualTo(Map.of("rate", 1.5));
    assertThat(reading.level()).isEqualTo((byte) 3);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
  sealed interface Vehicle {}

  record Truck(String type) implements Vehicle {}

  @Test
  void componentMayHaveTheNameOfTheTypeProperty() {
    byte[] json = "{\"type\":\"Truck\",\"type\":\"reefer\"}".getBytes(UTF_8);

    assertThat(Codec.json(Vehicle.class).decode(json)).isEqualTo(new Truck("reefer"));
  }

  @Test
  void componentMayRepeatTheTypeId() {
    byte[] json = "{\"type\":\"Truck\",\"type\":\"Truck\"}".getBytes(UTF_8);

    assertThat(Codec.json(Vehicle.class).decode(json)).isEqualTo(new Truck("Truck"));
    assertThatThrownBy(() -> decodeReading("{\"level\":1,\"level\":2,\"level\":2}"))
        .hasMessageContaining("level");
  }

  record Arrival(
      @JsonFormat(
              pattern = "yyyy-MM-dd'T'HH:mmXXX",
              with = JsonFormat.Feature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          OffsetDateTime time) {}

  @Test
  void dayOfAPatternIsCheckedBeforeItsZoneIsAdjusted() {
    assertThat(decodeArrival("2024-03-30T01:00+05:00").time()).isEqualTo("2024-03-29T20:00Z");
    assertThatThrownBy(() -> decodeArrival("2024-04-31T23:00-05:00"))
        .hasMessageContaining("no such day");
  }

  private static Arrival decodeArrival(String time) {
    return Codec.json(Arrival.class).decode("{\"time\":\"%s\"}".formatted(time).getBytes(UTF_8));
  }

  @Test
  void hour24IsTheStartOfTheNextDay() {
    for (String time : List.of("24:00:00Z", "24:00Z", "24:00:00.000+00:00")) {
      assertThat(decodeReading("{\"date\":\"2024-02-29T%s\"}".formatted(time)).date().toInstant())
          .isEqualTo("2024-03-01T00:00:00Z");
    }
    assertThat(decodeKey("dates", "1969-12-31T24:00:00Z").dates()).containsOnlyKeys(new Date(0));
    for (String text : List.of("2024-02-30T24:00:00Z", "2024-02-29T24:00:01Z")) {
      assertThatThrownBy(() -> decodeReading("{\"date\":\"%s\"}".formatted(text)))
          .hasMessageContaining("date");
    }
  }

  /** A parser returns the same string for a name as long as the shared symbol table retains it. */
  @Test
  void propertyNamesAreNotRetained() {
    String longName = "n".repeat(40_000);
    assertThat(decodeName(longName)).isNotSameAs(decodeName(longName));

    String shortName = decodeName("s".repeat(1000));
    for (int index = 0; index < 1000; index++) {
      decodeName(shortName + index);
    }
    assertThat(decodeName(shortName)).isNotSameAs(shortName);
  }

  private static String decodeName(String name) {
    return decodeReading("{\"attributes\":{\"%s\":1}}".formatted(name))
        .attributes()
        .keySet()
        .iterator()
        .next();
  }

  private static Reading decodeReading(String json) {
    return Codec.json(Reading.class).decode(json.getBytes(UTF_8));
  }
}
