package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.text.ParsePosition;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.Set;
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

/** Keeps Jackson from reading a message's date in another unit, or as another day. */
final class StrictDates extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** The classes for which Jackson reads any number as milliseconds. */
  static final Set<Class<?>> MILLISECOND_TYPES =
      Set.of(
          Date.class,
          java.sql.Date.class,
          java.sql.Timestamp.class,
          Calendar.class,
          GregorianCalendar.class);

  private static final Set<Class<?>> DAY_TYPES =
      Set.of(LocalDate.class, LocalDateTime.class, OffsetDateTime.class, ZonedDateTime.class);

  /** The year 2286 in seconds, and April 1970 in milliseconds. */
  private static final long MAX_EPOCH_SECOND = 10_000_000_000L;

  /** The year 10000 in seconds, and 1978 in milliseconds. */
  private static final long MIN_EPOCH_MILLISECOND = 253_402_300_800L;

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
      return format.getShape().isNumeric() || format.hasPattern()
          ? contextual.getDelegatee()
          : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      String text = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getString().trim() : "";
      if (pattern != null) {
        Object value = super.deserialize(parser, context);
        return value instanceof TemporalAccessor date && isDayClamped(pattern, text, date)
            ? context.reportInputMismatch(this, "the month has no such day")
            : value;
      }
      if (parser.currentToken().isNumeric() || text.matches("-?\\d+")) {
        if (MILLISECOND_TYPES.contains(handledType())) {
          return readNumber(parser, context);
        } else if (handledType() == LocalDate.class) {
          return context.reportInputMismatch(this, "expected an ISO-8601 date, found only digits");
        }
      }
      return super.deserialize(parser, context);
    }

    private Object readNumber(JsonParser parser, DeserializationContext context) {
      double magnitude = Math.abs(parser.getValueAsDouble());
      if (magnitude >= MIN_EPOCH_MILLISECOND) {
        return super.deserialize(parser, context);
      } else if (magnitude > MAX_EPOCH_SECOND || !parser.currentToken().isNumeric()) {
        return context.reportInputMismatch(
            this,
            "expected an ISO-8601 date, a number of seconds up to %d, or milliseconds from %d",
            MAX_EPOCH_SECOND,
            MIN_EPOCH_MILLISECOND);
      }
      TokenBuffer milliseconds = context.bufferForInputBuffering(parser);
      milliseconds.writeNumber(context.readValue(parser, Instant.class).toEpochMilli());
      return super.deserialize(milliseconds.asParserOnFirstToken(context), context);
    }

    /** A pattern's formatter replaces a day past the end of its month with the last one. */
    private static boolean isDayClamped(
        DateTimeFormatter pattern, String text, TemporalAccessor date) {
      TemporalAccessor fields = pattern.parseUnresolved(text, new ParsePosition(0));
      int day = date.get(ChronoField.DAY_OF_MONTH);
      return fields != null
          && fields.isSupported(ChronoField.DAY_OF_MONTH)
          && day >= SHORTEST_MONTH_DAYS
          && day < fields.getLong(ChronoField.DAY_OF_MONTH);
    }
  }
}
