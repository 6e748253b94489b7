package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalIntDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalLongDeserializer;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.ReferenceType;
import tools.jackson.databind.util.TokenBuffer;

/** Reads a scalar that Jackson rejects, if it has only one possible meaning. */
public final class ScalarSpellings extends ValueDeserializerModifier {
  private interface Spelling {
    /** Returns the value of the parser's scalar token, or null if it has no known meaning. */
    @Nullable Object readValue(JsonParser parser, DeserializationContext context);
  }

  private static final long serialVersionUID = 1;
  private static final Set<Class<?>> INTEGER_TYPES =
      Set.of(
          byte.class,
          Byte.class,
          short.class,
          Short.class,
          int.class,
          Integer.class,
          long.class,
          Long.class,
          BigInteger.class);

  /** A string such as "1.000" has no match: some locales separate thousands with a period. */
  private static final Pattern INTEGER_TEXT =
      Pattern.compile("[+-]?\\d{1,1000}(\\.(0{1,2}|0{4,1000}))?");

  private static final Pattern UUID_DIGITS = Pattern.compile("(\\p{XDigit}{16})(\\p{XDigit}{16})");

  /** From here on, a sender that held the integer in a double may have rounded it. */
  private static final double MIN_ROUNDED_DOUBLE = 0x1p53;

  private static final Set<String> TRUE_TEXTS = Set.of("true", "t", "yes", "y", "on", "1");
  private static final Set<String> FALSE_TEXTS = Set.of("false", "f", "no", "n", "off", "0");

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    Class<?> type = description.getBeanClass();
    if (INTEGER_TYPES.contains(type)) {
      return new Deserializer(
          deserializer, (parser, context) -> readInteger(parser, context, deserializer));
    } else if (type == boolean.class || type == Boolean.class) {
      return new Deserializer(deserializer, (parser, context) -> readBoolean(parser.getString()));
    } else if (type == UUID.class) {
      return new Deserializer(deserializer, (parser, context) -> readUuid(parser.getString()));
    } else if (TimeSpellings.isTimeType(type)) {
      return new Deserializer(
          deserializer,
          (parser, context) ->
              parser.hasToken(JsonToken.VALUE_STRING)
                  ? TimeSpellings.parseTime(parser.getString().strip(), type)
                  : null);
    }
    for (Method method : type.getDeclaredMethods()) {
      if (method.getName().equals("box-impl") && method.trySetAccessible()) {
        return new Deserializer(
            deserializer, (parser, context) -> readValueClass(parser, context, method));
      }
    }
    return deserializer;
  }

  @Override
  public ValueDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    Map<String, Set<Object>> constantsByName = new HashMap<>();
    List<Object> defaults = new ArrayList<>();
    for (Object constant : type.getRawClass().getEnumConstants()) {
      List<String> names = new ArrayList<>(List.of(((Enum<?>) constant).name()));
      for (AnnotatedField field : description.getClassInfo().fields()) {
        if (field.getName().equals(names.get(0))) {
          JsonProperty property = ForeignAnnotations.findAnnotation(field, JsonProperty.class);
          JsonAlias alias = ForeignAnnotations.findAnnotation(field, JsonAlias.class);
          names.addAll(property == null ? List.of() : List.of(property.value()));
          names.addAll(alias == null ? List.of() : List.of(alias.value()));
          if (field.hasAnnotation(JsonEnumDefaultValue.class)) {
            defaults.add(constant);
          }
        }
      }
      AnnotatedMember accessor = description.get().findJsonValueAccessor();
      if (accessor != null) {
        accessor.fixAccess(true);
        names.add(String.valueOf(accessor.getValue(constant)));
      }
      for (String name : names) {
        constantsByName
            .computeIfAbsent(NameSpellings.normalizeName(name), unused -> new HashSet<>())
            .add(constant);
      }
    }
    return new Deserializer(
        deserializer,
        (parser, context) -> {
          if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            return null;
          }
          Set<Object> matches =
              constantsByName.getOrDefault(
                  NameSpellings.normalizeName(parser.getString().strip()), Set.copyOf(defaults));
          return matches.size() == 1 ? matches.iterator().next() : null;
        });
  }

  @Override
  public ValueDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    Class<?> elementType = type.getContentType().getRawClass();
    return elementType == boolean.class
            || (elementType.isPrimitive() && INTEGER_TYPES.contains(elementType))
        ? new ArrayDeserializer(deserializer)
        : deserializer;
  }

  /** Jackson passes these deserializers to a modifier only if a module has registered them. */
  public static SimpleModule createOptionalModule() {
    return new SimpleModule("optionals")
        .addDeserializer(OptionalInt.class, new OptionalIntDeserializer())
        .addDeserializer(OptionalLong.class, new OptionalLongDeserializer());
  }

  @Override
  public ValueDeserializer<?> modifyReferenceDeserializer(
      DeserializationConfig config,
      ReferenceType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return type.hasRawClass(OptionalInt.class) || type.hasRawClass(OptionalLong.class)
        ? new Deserializer(
            deserializer, (parser, context) -> readInteger(parser, context, deserializer))
        : deserializer;
  }

  /** Reads an enum's map key like its value. */
  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
    return !type.isEnumType()
        ? deserializer
        : new KeyDeserializer() {
          @Override
          public Object deserializeKey(String key, DeserializationContext context) {
            try {
              return deserializer.deserializeKey(key, context);
            } catch (JacksonException rejection) {
              TokenBuffer tokens = TokenBuffer.forGeneration();
              tokens.writeString(key);
              return context.readValue(tokens.asParserOnFirstToken(context), type);
            }
          }
        };
  }

  private static @Nullable Object readInteger(
      JsonParser parser, DeserializationContext context, ValueDeserializer<?> deserializer) {
    String text = parser.getString().strip();
    if (!parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && !INTEGER_TEXT.matcher(text).matches()) {
      return null;
    }
    BigDecimal number = new BigDecimal(text).stripTrailingZeros();
    if (number.scale() > 0 || Math.abs(number.doubleValue()) >= MIN_ROUNDED_DOUBLE) {
      return null;
    }
    TokenBuffer integer = context.bufferForInputBuffering(parser);
    integer.writeString(number.toPlainString());
    return deserializer.deserialize(integer.asParserOnFirstToken(context), context);
  }

  /** Returns whether {@code value} is a spelling of true or false. */
  static boolean isBoolean(JsonNode value) {
    return value.isValueNode() && readBoolean(value.asString()) != null;
  }

  /**
   * Returns whether one wrong, missing, added or swapped letter follows the start of true or false.
   */
  static boolean isMisspelledBoolean(JsonNode value) {
    if (!value.isString()) {
      return false;
    }
    String text = value.asString().strip().toLowerCase(Locale.ROOT);
    return (text.startsWith("t") && differsByOneTypo(text, "true"))
        || (text.startsWith("f") && differsByOneTypo(text, "false"));
  }

  private static boolean differsByOneTypo(String text, String word) {
    int index = Arrays.mismatch(text.toCharArray(), word.toCharArray());
    if (index < 0) {
      return false;
    }
    String actual = text.substring(index);
    String expected = word.substring(index);
    String actualTail = actual.isEmpty() ? "" : actual.substring(1);
    String expectedTail = expected.isEmpty() ? "" : expected.substring(1);
    return actualTail.equals(expectedTail)
        || actualTail.equals(expected)
        || actual.equals(expectedTail)
        || (expected.length() > 1
            && actual.equals("" + expected.charAt(1) + expected.charAt(0) + expected.substring(2)));
  }

  private static @Nullable Boolean readBoolean(String text) {
    String normalized = text.strip().toLowerCase(Locale.ROOT);
    if (TRUE_TEXTS.contains(normalized)) {
      return true;
    }
    return FALSE_TEXTS.contains(normalized) ? Boolean.FALSE : null;
  }

  private static @Nullable UUID readUuid(String text) {
    Matcher halves = UUID_DIGITS.matcher(text);
    return halves.matches()
        ? new UUID(
            Long.parseUnsignedLong(halves.group(1), 16),
            Long.parseUnsignedLong(halves.group(2), 16))
        : null;
  }

  /** A Kotlin value class in a collection is an object, and other programs send its content. */
  private static @Nullable Object readValueClass(
      JsonParser parser, DeserializationContext context, Method boxing) {
    try {
      return boxing.invoke(null, context.readValue(parser, boxing.getParameterTypes()[0]));
    } catch (ReflectiveOperationException rejection) {
      return null;
    }
  }

  /** Jackson reads a primitive array without the deserializer of its elements. */
  private static final class ArrayDeserializer extends DelegatingDeserializer {
    ArrayDeserializer(ValueDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new ArrayDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      if (!parser.hasToken(JsonToken.START_ARRAY)) {
        return super.deserialize(parser, context);
      }
      TokenBuffer elements = context.bufferForInputBuffering(parser);
      elements.writeStartArray();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        Object element = context.readValue(parser, handledType().getComponentType());
        if (element instanceof Boolean flag) {
          elements.writeBoolean(flag);
        } else {
          elements.writeNumber(((Number) element).longValue());
        }
      }
      elements.writeEndArray();
      return super.deserialize(elements.asParserOnFirstToken(context), context);
    }
  }

  private static final class Deserializer extends DelegatingDeserializer {
    private final Spelling spelling;

    Deserializer(ValueDeserializer<?> delegate, Spelling spelling) {
      super(delegate);
      this.spelling = spelling;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new Deserializer(delegate, spelling);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      boolean isScalar = parser.currentToken().isScalarValue();
      try {
        return super.deserialize(parser, context);
      } catch (JacksonException rejection) {
        Object value = isScalar ? spelling.readValue(parser, context) : null;
        if (value == null) {
          throw rejection;
        }
        return value;
      }
    }
  }
}
