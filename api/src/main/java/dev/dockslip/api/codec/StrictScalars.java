package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Date;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/** Rejects the numbers in a message that Jackson would wrap, overflow or read in another unit. */
final class StrictScalars extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Set<Class<?>> CHECKED_TYPES =
      Set.of(
          byte.class,
          Byte.class,
          float.class,
          Float.class,
          double.class,
          Double.class,
          Date.class,
          LocalDate.class);

  /** The end of the year 9999. A larger number is presumably in milliseconds. */
  private static final long MAX_EPOCH_SECOND = 253_402_300_799L;

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return CHECKED_TYPES.contains(description.getBeanClass())
        ? new CheckingDeserializer(deserializer)
        : deserializer;
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    CheckingDeserializer(ValueDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate);
    }

    /** A {@code @JsonFormat} defines what a date's number means. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      ValueDeserializer<?> contextual = super.createContextual(context, property);
      JsonFormat.Value format = findFormatOverrides(context, property, handledType());
      return format.getShape().isNumeric() || format.hasPattern()
          ? contextual.getDelegatee()
          : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      boolean isNumber = parser.currentToken().isNumeric();
      if (handledType() == Date.class && isNumber) {
        return Math.abs(parser.getDoubleValue()) > MAX_EPOCH_SECOND
            ? context.reportInputMismatch(
                this, "a number for a Date is in seconds, at most %d", MAX_EPOCH_SECOND)
            : Date.from(context.readValue(parser, Instant.class));
      }
      if ((handledType() == Date.class || handledType() == LocalDate.class)
          && (isNumber || parser.getString().matches("-?\\d+"))) {
        return context.reportInputMismatch(this, "expected an ISO-8601 date, found only digits");
      }
      Object value = super.deserialize(parser, context);
      boolean hasOverflow =
          value instanceof Byte number
              ? number < 0 && !parser.getString().trim().startsWith("-")
              : isNumber
                  && value instanceof Number fraction
                  && Double.isInfinite(fraction.doubleValue());
      return hasOverflow
          ? context.reportInputMismatch(
              this, "the number is out of the range of %s", handledType().getName())
          : value;
    }
  }
}
