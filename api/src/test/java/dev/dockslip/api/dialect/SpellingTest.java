package dev.dockslip.api.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRootName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.dockslip.api.Codec;
import dev.dockslip.api.NumericTime;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON as vendors send it is read if it has one meaning, and is undecodable otherwise. */
@SuppressWarnings("JavaUtilDate")
class SpellingTest {
  enum Status {
    IN_TRANSIT,
    @JsonEnumDefaultValue
    OTHER
  }

  enum Grade {
    A,
    @JsonProperty("mW")
    MILLIWATT,
    @JsonProperty("MW")
    MEGAWATT
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Scan(
      Instant instant,
      OffsetDateTime offset,
      ZonedDateTime zoned,
      LocalDateTime local,
      LocalDate day,
      Date date,
      Duration duration,
      @NumericTime(ChronoUnit.MILLIS) Instant millis,
      @NumericTime(ChronoUnit.MICROS) List<OffsetDateTime> micros,
      @NumericTime(ChronoUnit.SECONDS) Date seconds,
      @NumericTime(ChronoUnit.MINUTES) Duration minutes,
      @JsonFormat(without = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          Instant formatted,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER_INT) Instant shaped,
      int count,
      Long total,
      boolean urgent,
      Status status,
      Map<Status, Integer> byStatus,
      Map<Integer, String> byDock,
      Grade grade,
      long amountCents,
      @JsonProperty("tax_cents") long tax,
      String id) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          instant   | "2026-07-01T10:00:00+0100"                 | 2026-07-01T09:00:00Z
          instant   | "2026-07-01 10:00:00.5+01"                 | 2026-07-01T09:00:00.500Z
          instant   | "2026-07-01T10:00+01:00"                   | 2026-07-01T09:00:00Z
          instant   | "2026-07-01t09:00:00,25z"                  | 2026-07-01T09:00:00.250Z
          instant   | "20260701T090000Z"                         | 2026-07-01T09:00:00Z
          instant   | "2026-07-01 09:00:00 +0000 UTC"            | 2026-07-01T09:00:00Z
          instant   | "2026/07/01 09:00:00 GMT"                  | 2026-07-01T09:00:00Z
          instant   | "Wed, 01 Jul 2026 09:00:00 GMT"            | 2026-07-01T09:00:00Z
          instant   | "2026-07-01T10:00:00+01:00[Europe/London]" | 2026-07-01T09:00:00Z
          instant   | "/Date(1782896400000+0100)/"               | 2026-07-01T09:00:00Z
          instant   | 1782896400                                 | 2026-07-01T09:00:00Z
          instant   | "1782896400.5"                             | 2026-07-01T09:00:00.500Z
          offset    | "2026-07-01 10:00:00 -0330"                | 2026-07-01T10:00-03:30
          zoned     | "2026-07-01 10:00:00+01"                   | 2026-07-01T10:00+01:00
          local     | "2026-07-01 10:00:00"                      | 2026-07-01T10:00
          day       | "2026/07/01"                               | 2026-07-01
          day       | "20260701"                                 | 2026-07-01
          date      | "2026-07-01 10:00:00+0100"                 | 2026-07-01T09:00:00Z
          duration  | 90.500000000                               | PT1M30.5S
          millis    | 1782896400000                              | 2026-07-01T09:00:00Z
          millis    | "-5"                                       | 1969-12-31T23:59:59.995Z
          millis    | "2026-07-01T09:00:00Z"                     | 2026-07-01T09:00:00Z
          micros    | [1782896400000001]                         | [2026-07-01T09:00:00.000001Z]
          seconds   | 20000000000                                | 2603-10-11T11:33:20Z
          minutes   | 1.5                                        | PT1M30S
          formatted | 1782896400000                              | 2026-07-01T09:00:00Z
          shaped    | 1782896400000                              | 2026-07-01T09:00:00Z
          count     | 12.0                                       | 12
          count     | 1e3                                        | 1000
          total     | "+12.00"                                   | 12
          urgent    | "Y"                                        | true
          urgent    | 1                                          | true
          urgent    | "off"                                      | false
          status    | "in-transit"                               | IN_TRANSIT
          status    | "InTransit"                                | IN_TRANSIT
          status    | "RETURNED"                                 | OTHER
          byStatus  | {"in_transit":1,"RETURNED":2}              | {IN_TRANSIT=1, OTHER=2}
          grade     | "a"                                        | A
          """)
  void valueWithOneMeaningIsRead(String property, String json, String expected)
      throws ReflectiveOperationException {
    Object value = Scan.class.getMethod(property).invoke(decodeProperty(property, json));

    assertThat(value instanceof Date date ? date.toInstant() : value).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          instant  | 1782896400000
          instant  | "1782896400000"
          instant  | 1782896400000.0
          instant  | 1.7828964e12
          instant  | 20260701
          instant  | "20260701100000"
          instant  | "2026-07-01 10:00:00"
          instant  | "2026-07-01"
          instant  | "01/07/2026 10:00:00Z"
          instant  | "2026-02-30 10:00:00Z"
          instant  | "2026-07-01 10:00:00 +0100 UTC"
          instant  | "2026-07-01 10:00:00 CST"
          offset   | 1782896400000
          zoned    | 1782896400000000
          local    | "2026-07-01 10:00:00+0100"
          date     | 1782896400000000
          date     | "2026-07-01T10:00:00"
          day      | "2026-06-30T23:00:00Z"
          byDock   | {"1":"a","01":"b"}
          duration | 30
          duration | 1.5
          millis   | 1e999999999
          count    | 12.5
          count    | "1.000"
          count    | "1,000"
          count    | 3e9
          count    | 1e999999999
          total    | 1.2345678901234568e18
          urgent   | 2
          urgent   | "maybe"
          status   | 1
          grade    | "A-"
          grade    | "mw"
          byStatus | {"LOST":1,"RETURNED":2}
          """)
  void ambiguousValueIsUndecodable(String property, String json) {
    assertThatThrownBy(() -> decodeProperty(property, json)).hasMessageContaining(property);
  }

  @Test
  void absentPropertyIsReadFromAnotherSpellingOfItsName() {
    for (String name : List.of("amount_cents", "AmountCents", "amount-cents", "AMOUNT_CENTS")) {
      assertThat(decodeProperty(name, "1250").amountCents()).as(name).isEqualTo(1250);
    }
    assertThat(decodeScan("{\"amount_cents\":1,\"amountCents\":2}").amountCents()).isEqualTo(2);
    assertThat(decodeScan("{\"amount_cents\":1,\"AmountCents\":1}").amountCents()).isEqualTo(1);
    assertThatThrownBy(() -> decodeScan("{\"amount_cents\":1,\"AmountCents\":2}"))
        .hasMessageContaining("amountCents");
  }

  @Test
  void otherNamesStayUnknown() {
    Scan scan = decodeScan("{\"_id\":\"a\",\"tax\":12}");

    assertThat(scan.id()).isNull();
    assertThat(scan.tax()).isZero();
  }

  record Price(int amountCents) {}

  @JsonRootName("order")
  record Order(@JsonUnwrapped Price price, boolean isLate, boolean paid) {}

  @Test
  void spellingsApplyToUnwrappedBooleanAndWrappedProperties() {
    for (String json :
        List.of(
            "{\"amount_cents\":5,\"isLate\":true,\"paid\":true}",
            "{\"amountCents\":5,\"late\":true,\"is_paid\":true}",
            "{\"order\":{\"amountCents\":5,\"isLate\":true,\"paid\":true}}")) {
      assertThat(Codec.json(Order.class).decode(json.getBytes(UTF_8)))
          .as(json)
          .isEqualTo(new Order(new Price(5), true, true));
    }
  }

  record Eta(Instant arrival) {}

  @Test
  void stateWhoseNumberBecomesATimeNeedsItsUnit() {
    byte[] json = "{\"arrival\":1782896400000}".getBytes(UTF_8);

    assertThatThrownBy(() -> Codec.strictJson(Eta.class).decode(json))
        .hasMessageContainingAll("arrival", "@NumericTime");
  }

  private static Scan decodeProperty(String name, String json) {
    return decodeScan("{\"%s\":%s}".formatted(name, json));
  }

  private static Scan decodeScan(String json) {
    return Codec.json(Scan.class).decode(json.getBytes(UTF_8));
  }
}
