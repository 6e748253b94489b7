package dev.dockslip.api.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Currency;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.JsonNode;

/** The proofs for the JDK's value types. {@code ExactnessPropertyTest} checks each of them. */
final class ScalarProofs {
  private static final Set<Class<?>> EXACT_TYPES =
      Set.of(
          Boolean.class,
          Byte.class,
          Short.class,
          Character.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          String.class,
          UUID.class,
          Currency.class,
          Duration.class,
          Instant.class,
          LocalDate.class,
          LocalDateTime.class,
          LocalTime.class,
          MonthDay.class,
          OffsetDateTime.class,
          OffsetTime.class,
          Period.class,
          ZonedDateTime.class,
          ZoneId.class,
          ZoneOffset.class);
  private static final Set<Class<?>> EXACT_KEY_TYPES =
      Set.of(
          Boolean.class,
          Short.class,
          Integer.class,
          Long.class,
          UUID.class,
          Instant.class,
          LocalDate.class);

  /** Leaves room for a sign, leading zeros and an exponent. */
  private static final int MAX_DIGIT_COUNT = StreamReadConstraints.DEFAULT_MAX_NUM_LEN / 2;

  /** A char takes up to 3 bytes. */
  private static final int MAX_KEY_LENGTH = StreamReadConstraints.DEFAULT_MAX_NAME_LEN / 4;

  private ScalarProofs() {}

  /** Returns null if {@code type} is not one of the value types. */
  static @Nullable Proof findValueProof(Class<?> type) {
    if (type.isPrimitive() || EXACT_TYPES.contains(type)) {
      return Proof.ALL_VALUES;
    } else if (type == BigDecimal.class || type == BigInteger.class) {
      return (value, traversal) ->
          value == null || (value.getClass() == type && countDigits(value) <= MAX_DIGIT_COUNT);
    } else if (type == OptionalInt.class || type == OptionalLong.class) {
      return (value, traversal) -> value != null;
    }
    return null;
  }

  /** Returns the proof for map keys of {@code type}, which are written as property names. */
  static Proof getKeyProof(Class<?> type) {
    if (type == String.class || type == Object.class) {
      return (key, traversal) -> key instanceof String name && isReadableName(name);
    }
    return EXACT_KEY_TYPES.contains(type)
        ? (key, traversal) -> type.isInstance(key)
        : Proof.NO_VALUES;
  }

  /** Returns whether {@code value} has the class that it decodes to without a declared type. */
  static boolean coversUntypedScalar(@Nullable Object value, Traversal traversal) {
    return value == null
        || (traversal.isPacking() && UntypedLayout.preservesNumber(value))
        || value instanceof String
        || value instanceof Boolean
        || value instanceof Integer
        || (value instanceof Long number && number != number.intValue())
        || (value instanceof Double fraction && Double.isFinite(fraction));
  }

  /** The {@link Proof} for {@link JsonNode}. */
  static boolean coversTree(@Nullable Object value, Traversal traversal) {
    if (!(value instanceof JsonNode node)) {
      return false;
    }
    Proof childProof = ScalarProofs::coversTree;
    return switch (node.getNodeType()) {
      case NULL, BOOLEAN, STRING -> true;
      case NUMBER -> coversUntypedScalar(node.numberValue(), traversal);
      case ARRAY, OBJECT ->
          node.propertyNames().stream().allMatch(ScalarProofs::isReadableName)
              && childProof.coversAll(node, traversal);
      default -> false;
    };
  }

  private static int countDigits(Object number) {
    return (number instanceof BigInteger integer ? new BigDecimal(integer) : (BigDecimal) number)
        .precision();
  }

  private static boolean isReadableName(String name) {
    for (int index = 0; index < name.length(); index++) {
      if (Character.isSurrogate(name.charAt(index))) {
        return false;
      }
    }
    return name.length() <= MAX_KEY_LENGTH;
  }
}
