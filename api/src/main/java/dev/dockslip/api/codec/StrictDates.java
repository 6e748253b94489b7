package dev.dockslip.api.codec;

import static dev.dockslip.api.dialect.TimeNumbers.MILLISECOND_TYPES;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.dockslip.api.dialect.TimeNumbers;
import java.text.ParsePosition;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.util.TokenBuffer;

/** Keeps Jackson from reading a message's date as another day or in a guessed zone. */
final class StrictDates extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final Set<Class<?>> DAY_TYPES =
      Set.of(LocalDate.class, LocalDateTime.class, OffsetDateTime.class, ZonedDateTime.class);

  /** ISO-8601's 24:00. The groups are the date, and all that follows the hour. */
  private static final Pattern END_OF_DAY =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)T24(:00(?::00(?:\\.0+)?)?(?:Z|[+-].+)?)");

  /** Jackson would assume UTC for this time of a {@code Date}. */
  private static final Pattern TIME_WITHOUT_OFFSET = Pattern.compile(".*T[\\d:.]+");

  /** Jackson would drop this time of a {@code LocalDate}, which may be another day locally. */
  private static final Pattern UTC_TIME_OF_DAY = Pattern.compile(".*T[0:.]*[1-9][\\d:.]*Z");

  private static final int SHORTEST_MONTH_DAYS = 28;

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    Class<?> type = description.getBeanClass();
    return MILLISECOND_TYPES.contains(type) || DAY_TYPES.contains(type)
        ? new CheckingDeserializer(deserializer, null)
        : deserializer;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
    return MILLISECOND_TYPES.contains(type.getRawClass())
        ? new ScalarKeyDeserializer(type.getRawClass(), deserializer)
        : deserializer;
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private final @Nullable DateTimeFormatter pattern;

    CheckingDeserializer(ValueDeserializer<?> delegate, @Nullable DateTimeFormatter pattern) {
      super(delegate);
      this.pattern = pattern;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, pattern);
    }

    /** A {@code @JsonFormat} defines what a date's number means. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      ValueDeserializer<?> contextual = super.createContextual(context, property);
      JsonFormat.Value format = findFormatOverrides(context, property, handledType());
      if (format.hasPattern() && DAY_TYPES.contains(handledType())) {
        return new CheckingDeserializer(
            contextual.getDelegatee(),
            DateTimeFormatter.ofPattern(
                format.getPattern(),
                format.hasLocale() ? format.getLocale() : context.getLocale()));
      }
      return format.getShape().isNumeric() || format.hasPattern() || format.hasTimeZone()
          ? contextual.getDelegatee()
          : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      String text = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getString().trim() : "";
      if (pattern != null) {
        Object value = super.deserialize(parser, context);
        return isDayClamped(pattern, text)
            ? context.reportInputMismatch(this, "the month has no such day")
            : value;
      }
      if (handledType() == LocalDate.class && TimeNumbers.hasNumber(parser)) {
        return context.reportInputMismatch(this, "expected an ISO-8601 date, found only digits");
      }
      boolean lacksZone =
          MILLISECOND_TYPES.contains(handledType())
              ? TIME_WITHOUT_OFFSET.matcher(text).matches()
              : handledType() == LocalDate.class && UTC_TIME_OF_DAY.matcher(text).matches();
      if (lacksZone && !CodecScope.getCurrent().isLegacy()) {
        return context.reportInputMismatch(
            this,
            "the meaning of the time depends on a zone; add its offset, or declare @JsonFormat");
      }
      Matcher endOfDay = END_OF_DAY.matcher(text);
      return MILLISECOND_TYPES.contains(handledType()) && endOfDay.matches()
          ? readEndOfDay(endOfDay, parser, context)
          : super.deserialize(parser, context);
    }

    /** A calendar that is not lenient rejects hour 24, so it gets hour 0 of the next day. */
    private Object readEndOfDay(
        Matcher endOfDay, JsonParser parser, DeserializationContext context) {
      TokenBuffer nextDay = context.bufferForInputBuffering(parser);
      try {
        nextDay.writeString(
            LocalDate.parse(endOfDay.group(1)).plusDays(1) + "T00" + endOfDay.group(2));
      } catch (DateTimeParseException impossibleDate) {
        return context.reportInputMismatch(this, "the date does not exist");
      }
      return super.deserialize(nextDay.asParserOnFirstToken(context), context);
    }

    /** A pattern's formatter replaces a day past the end of its month with the last one. */
    private static boolean isDayClamped(DateTimeFormatter pattern, String text) {
      TemporalAccessor fields = pattern.parseUnresolved(text, new ParsePosition(0));
      if (fields == null || !fields.isSupported(ChronoField.DAY_OF_MONTH)) {
        return false;
      }
      // The decoded value may have been adjusted to another zone, and so to another day.
      try {
        int day = pattern.parse(text).get(ChronoField.DAY_OF_MONTH);
        return day >= SHORTEST_MONTH_DAYS && day < fields.getLong(ChronoField.DAY_OF_MONTH);
      } catch (DateTimeParseException decodedWithoutPattern) {
        return false;
      }
    }
  }
}
