package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.dockslip.api.NumericTime;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.util.TokenBuffer;

/** Reads a number for a time or a duration only if its unit is declared or beyond doubt. */
public final class TimeNumbers extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** The classes for which Jackson reads any number as milliseconds. */
  public static final Set<Class<?>> MILLISECOND_TYPES =
      Set.of(
          Date.class,
          java.sql.Date.class,
          java.sql.Timestamp.class,
          Calendar.class,
          GregorianCalendar.class);

  /** The classes for which Jackson reads any fraction as seconds. */
  private static final Set<Class<?>> SECOND_TYPES =
      Set.of(Instant.class, OffsetDateTime.class, ZonedDateTime.class, Duration.class);

  /** The year 2286 in seconds, and April 1970 in milliseconds. */
  private static final double MAX_EPOCH_SECOND = 1e10;

  /** The year 10000 in seconds. As milliseconds it is 1978, and as microseconds January 1970. */
  private static final double YEAR_10000_SECONDS = 253_402_300_800d;

  private static final int NANOSECOND_DIGITS = 9;
  private static final Pattern NUMBER = Pattern.compile("\\s*[+-]?\\d+(\\.\\d*)?\\s*");

  /** A year, or a day in ISO-8601's basic format. */
  private static final Pattern CALENDAR_DIGITS =
      Pattern.compile("(19|20)\\d\\d((0[1-9]|1[0-2])[0-3]\\d)?");

  private final boolean isState;

  @SuppressWarnings("serial") // Mappers are never serialized.
  private final UnaryOperator<String> ambiguityReporter;

  /**
   * @param isState state has only ever held milliseconds for the {@link #MILLISECOND_TYPES}
   * @param ambiguityReporter gets each error, and returns it
   */
  public TimeNumbers(boolean isState, UnaryOperator<String> ambiguityReporter) {
    this.isState = isState;
    this.ambiguityReporter = ambiguityReporter;
  }

  /** Returns whether the current token of {@code parser} is a number, in quotes or not. */
  public static boolean hasNumber(JsonParser parser) {
    return parser.currentToken().isNumeric()
        || (parser.hasToken(JsonToken.VALUE_STRING)
            && NUMBER.matcher(parser.getString()).matches());
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    Class<?> type = description.getBeanClass();
    return SECOND_TYPES.contains(type) || (!isState && MILLISECOND_TYPES.contains(type))
        ? new Deserializer(deserializer, JsonFormat.Value.empty(), null)
        : deserializer;
  }

  private final class Deserializer extends DelegatingDeserializer {
    private final JsonFormat.Value format;
    private final @Nullable NumericTime declaration;

    Deserializer(
        ValueDeserializer<?> delegate, JsonFormat.Value format, @Nullable NumericTime declaration) {
      super(delegate);
      this.format = format;
      this.declaration = declaration;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new Deserializer(delegate, format, declaration);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      return new Deserializer(
          super.createContextual(context, property).getDelegatee(),
          findFormatOverrides(context, property, handledType()),
          property == null || property.getMember() == null
              ? null
              : ForeignAnnotations.findAnnotation(property.getMember(), NumericTime.class));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      if (!hasNumber(parser) || (declaration == null && isDefinedByFormat(parser))) {
        return super.deserialize(parser, context);
      }
      BigDecimal number = context.readValue(parser, BigDecimal.class);
      ChronoUnit unit = declaration == null ? findUnit(number, parser) : declaration.value();
      // The bound on the scale keeps an exponent from taking time and memory.
      if (unit == null || Math.abs(number.scale()) > Byte.MAX_VALUE) {
        return context.reportInputMismatch(
            this,
            ambiguityReporter.apply(
                "the unit of the number for a %s is ambiguous; declare it with @NumericTime, or use ISO-8601"
                    .formatted(handledType().getSimpleName())));
      }
      BigDecimal seconds =
          number.multiply(BigDecimal.valueOf(unit.getDuration().toNanos(), NANOSECOND_DIGITS));
      TokenBuffer converted = context.bufferForInputBuffering(parser);
      if (MILLISECOND_TYPES.contains(handledType())) {
        converted.writeNumber(
            seconds.scaleByPowerOfTen(3).setScale(0, RoundingMode.FLOOR).toBigInteger());
      } else {
        converted.writeNumber(seconds);
      }
      return super.deserialize(converted.asParserOnFirstToken(context), context);
    }

    private boolean isDefinedByFormat(JsonParser parser) {
      if (MILLISECOND_TYPES.contains(handledType())) {
        return format.hasPattern() || format.getShape().isNumeric();
      }
      return format.getFeature(JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) != null
          || (format.hasPattern()
              && (handledType() == Duration.class || parser.hasToken(JsonToken.VALUE_STRING)));
    }

    /** Jackson writes seconds with nine decimals, and milliseconds for the shape NUMBER_INT. */
    private @Nullable ChronoUnit findUnit(BigDecimal number, JsonParser parser) {
      double magnitude = Math.abs(number.doubleValue());
      boolean isDate = MILLISECOND_TYPES.contains(handledType());
      boolean isMillisecondShape = format.getShape() == JsonFormat.Shape.NUMBER_INT;
      boolean isJacksonForm =
          number.scale() == NANOSECOND_DIGITS
              && !isDate
              && (magnitude < YEAR_10000_SECONDS
                  || isState
                  || format.hasShape()
                  || handledType() == Duration.class);
      if (magnitude == 0 || isJacksonForm) {
        return ChronoUnit.SECONDS;
      } else if (handledType() == Duration.class) {
        return isMillisecondShape ? ChronoUnit.MILLIS : null;
      } else if (magnitude >= YEAR_10000_SECONDS) {
        return (isDate || isMillisecondShape) && magnitude < 1000 * YEAR_10000_SECONDS
            ? ChronoUnit.MILLIS
            : null;
      }
      return magnitude > MAX_EPOCH_SECOND
              || (isDate && parser.hasToken(JsonToken.VALUE_STRING))
              || CALENDAR_DIGITS.matcher(number.toString()).matches()
          ? null
          : ChronoUnit.SECONDS;
    }
  }
}
