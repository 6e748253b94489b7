package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.Function;

/**
 * Declares a value by which keys are searched. A handler lists it in {@link
 * KeyedHandler#getAttributes}, and sets it with {@link Context#attribute}.
 */
public final class Attribute<T> {
  /** Precedes an attribute's name among the key's values. No {@link ValueState} starts with it. */
  public static final String VALUE_NAME_PREFIX = "@";

  private static final Codec<String> JSON_STRING = Codec.json(String.class);

  /** Has a fixed width, so that times sort like their text. */
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSSSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private static final Instant MIN_TIME = Instant.parse("0000-01-01T00:00:00Z");
  private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999999999Z");

  private final String name;
  private final String expectedForm;
  private final Function<String, T> parser;
  private final Function<T, byte[]> encoder;
  private final String valueName;

  private Attribute(
      String name, String expectedForm, Function<String, T> parser, Function<T, byte[]> encoder) {
    Names.checkName("attribute", name);
    this.name = name;
    this.expectedForm = expectedForm;
    this.parser = parser;
    this.encoder = encoder;
    valueName = VALUE_NAME_PREFIX + name;
  }

  /** Returns an attribute for text of up to 512 bytes, which sorts by its UTF-8 bytes. */
  public static Attribute<String> ofText(String name) {
    return new Attribute<>(name, "text", text -> text, JSON_STRING::encode);
  }

  /** Returns an attribute for integers. */
  public static Attribute<Long> ofInteger(String name) {
    return new Attribute<>(
        name, "an integer of 64 bits", Long::valueOf, number -> number.toString().getBytes(UTF_8));
  }

  /** Returns an attribute for times in the years 0 to 9999. */
  public static Attribute<Instant> ofTime(String name) {
    return new Attribute<>(
        name,
        "a time with a zone offset, such as 2027-01-31T14:05:00Z",
        text -> OffsetDateTime.parse(text).toInstant(),
        time -> encodeTime(name, time));
  }

  public String name() {
    return name;
  }

  /** Returns the name under which reads, exports and journals show this attribute. */
  public String getValueName() {
    return valueName;
  }

  /** Returns the stored form of {@code value}: a JSON string or number. */
  public byte[] encodeValue(T value) {
    return encoder.apply(requireNonNull(value, "value"));
  }

  /**
   * Parses a JSON string, or else text without quotes.
   *
   * @throws IllegalArgumentException if {@code literal} is not a value of this attribute
   */
  public T parseValue(String literal) {
    try {
      return parser.apply(
          literal.startsWith("\"") ? JSON_STRING.decode(literal.getBytes(UTF_8)) : literal);
    } catch (RuntimeException exception) {
      throw new IllegalArgumentException(
          "attribute '%s' expects %s, not %s".formatted(name, expectedForm, literal), exception);
    }
  }

  @Override
  public String toString() {
    return name;
  }

  private static byte[] encodeTime(String name, Instant time) {
    if (time.isBefore(MIN_TIME) || time.isAfter(MAX_TIME)) {
      throw new IllegalArgumentException(
          "time %s of attribute '%s' is not in the years 0 to 9999".formatted(time, name));
    }
    return ('"' + TIME_FORMAT.format(time) + '"').getBytes(UTF_8);
  }
}
