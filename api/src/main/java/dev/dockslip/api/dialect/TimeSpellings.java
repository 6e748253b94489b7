package dev.dockslip.api.dialect;

import static java.util.Objects.requireNonNullElse;

import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the spellings of dates and times that leave no doubt about the day and the zone. */
@SuppressWarnings("JavaUtilDate")
final class TimeSpellings {
  private static final Map<Class<?>, Function<ZonedDateTime, Object>> ZONED_TYPES =
      Map.of(
          Instant.class, ZonedDateTime::toInstant,
          OffsetDateTime.class, ZonedDateTime::toOffsetDateTime,
          ZonedDateTime.class, time -> time,
          Date.class, time -> Date.from(time.toInstant()),
          Timestamp.class, time -> Timestamp.from(time.toInstant()),
          Calendar.class, GregorianCalendar::from,
          GregorianCalendar.class, GregorianCalendar::from);

  /** ISO-8601's extended and basic formats, RFC 3339, and what SQL, Go and Ruby print. */
  private static final Pattern YEAR_FIRST =
      Pattern.compile(
          """
          (?<year>\\d{4}) (?<separator>[-/.]?) (?<month>\\d\\d) \\k<separator> (?<day>\\d\\d)
          (?: [T\\ ] (?<hour>\\d\\d) :? (?<minute>\\d\\d)
            (?: :? (?<second>\\d\\d) (?: [.,] (?<fraction>\\d{1,9}) 0* )? )?
            \\ ? (?<offset>[+-]\\d\\d(?::?\\d\\d)?)? \\ ? (?<utc>Z|UTC|GMT)?
            (?: \\[ (?<zone>[^\\]]+) \\] )?
          )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  /** The format of .NET's serializers, which is always milliseconds since 1970. */
  private static final Pattern DOT_NET = Pattern.compile("/Date\\((-?\\d{1,15})([+-]\\d{4})?\\)/");

  private static final DateTimeFormatter RFC_1123 =
      DateTimeFormatter.RFC_1123_DATE_TIME.withResolverStyle(ResolverStyle.STRICT);

  private TimeSpellings() {}

  static boolean isTimeType(Class<?> type) {
    return ZONED_TYPES.containsKey(type) || type == LocalDate.class || type == LocalDateTime.class;
  }

  /** Returns null unless {@code text} has exactly the parts that {@code type} holds. */
  static @Nullable Object parseTime(String text, Class<?> type) {
    try {
      Object time = parseParts(text);
      Function<ZonedDateTime, Object> conversion = ZONED_TYPES.get(type);
      if (conversion != null && time instanceof ZonedDateTime zoned) {
        return conversion.apply(zoned);
      }
      return type.isInstance(time) ? time : null;
    } catch (DateTimeException invalid) {
      return null;
    }
  }

  private static @Nullable Object parseParts(String text) {
    Matcher dotNet = DOT_NET.matcher(text);
    if (dotNet.matches()) {
      return Instant.ofEpochMilli(Long.parseLong(dotNet.group(1)))
          .atZone(ZoneOffset.of(requireNonNullElse(dotNet.group(2), "Z")));
    }
    Matcher parts = YEAR_FIRST.matcher(text);
    if (!parts.matches()) {
      return ZonedDateTime.parse(text.toUpperCase(Locale.ROOT).replace("UTC", "GMT"), RFC_1123);
    }
    LocalDate date =
        LocalDate.of(getNumber(parts, "year"), getNumber(parts, "month"), getNumber(parts, "day"));
    if (parts.group("hour") == null) {
      return date;
    }
    LocalDateTime time =
        date.atTime(
            getNumber(parts, "hour"),
            getNumber(parts, "minute"),
            getNumber(parts, "second"),
            Integer.parseInt(
                (requireNonNullElse(parts.group("fraction"), "") + "000000000").substring(0, 9)));
    if (parts.group("offset") == null && parts.group("utc") == null) {
      return parts.group("zone") == null ? time : null;
    }
    ZoneOffset offset = ZoneOffset.of(requireNonNullElse(parts.group("offset"), "Z"));
    if (parts.group("utc") != null && !offset.equals(ZoneOffset.UTC)) {
      return null;
    }
    return time.atZone(offset)
        .withZoneSameInstant(ZoneId.of(requireNonNullElse(parts.group("zone"), offset.getId())));
  }

  private static int getNumber(Matcher parts, String group) {
    return Integer.parseInt(requireNonNullElse(parts.group(group), "0"));
  }
}
