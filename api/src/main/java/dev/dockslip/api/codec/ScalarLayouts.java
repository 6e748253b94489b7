package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Currency;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The layouts of the JDK's common value types. Each converts to the JSON that Jackson writes. */
final class ScalarLayouts {
  /** A value that is never null. */
  private record Fixed<T>(
      Kind kind,
      Class<T> type,
      BiConsumer<PackedWriter, T> encoder,
      Function<PackedReader, T> decoder)
      implements Layout {
    @Override
    public void writeSchema(PackedWriter writer) {
      writer.writeKind(kind);
    }

    @Override
    public void writeValue(PackedWriter writer, @Nullable Object value) {
      encoder.accept(writer, type.cast(requireNonNull(value)));
    }

    @Override
    public Object readValue(PackedReader reader) {
      return decoder.apply(reader);
    }
  }

  /** A value that is stored as a string. {@code parser} returns null for text it does not know. */
  record Text(
      Kind kind,
      Function<Object, @Nullable String> formatter,
      Function<String, @Nullable Object> parser)
      implements Layout {
    @Override
    public void writeSchema(PackedWriter writer) {
      writer.writeKind(kind);
    }

    @Override
    public void writeValue(PackedWriter writer, @Nullable Object value) {
      writer.writeString(value == null ? null : formatter.apply(value));
    }

    @Override
    public @Nullable Object readValue(PackedReader reader) {
      String text = reader.readString();
      if (text == null) {
        return null;
      }
      // The schema stays the same when a field changes from one such type to another.
      try {
        return requireNonNull(parser.apply(text));
      } catch (RuntimeException unknownText) {
        throw new MismatchException();
      }
    }
  }

  /** Adds null to the values of {@code content}. */
  record OrNull(Layout content) implements Layout {
    @Override
    public void writeSchema(PackedWriter writer) {
      writer.writeKind(Kind.NULLABLE);
      content.writeSchema(writer);
    }

    @Override
    public void writeValue(PackedWriter writer, @Nullable Object value) {
      writer.writeBoolean(value != null);
      if (value != null) {
        content.writeValue(writer, value);
      }
    }

    @Override
    public @Nullable Object readValue(PackedReader reader) {
      return reader.readBoolean() ? content.readValue(reader) : null;
    }
  }

  static final Layout STRING = createText(Kind.STRING, text -> text);
  static final Layout DECIMAL = createText(Kind.DECIMAL, BigDecimal::new);

  static final Map<Class<?>, Layout> FIXED_WIDTH =
      Map.of(
          Boolean.class,
              new Fixed<>(
                  Kind.BOOLEAN,
                  Boolean.class,
                  PackedWriter::writeBoolean,
                  PackedReader::readBoolean),
          Integer.class,
              new Fixed<>(Kind.INT, Integer.class, PackedWriter::writeInt, PackedReader::readInt),
          Long.class,
              new Fixed<>(Kind.LONG, Long.class, PackedWriter::writeLong, PackedReader::readLong),
          Float.class,
              new Fixed<>(
                  Kind.FLOAT, Float.class, PackedWriter::writeFloat, PackedReader::readFloat),
          Double.class,
              new Fixed<>(
                  Kind.DOUBLE, Double.class, PackedWriter::writeDouble, PackedReader::readDouble),
          Instant.class,
              new Fixed<>(
                  Kind.INSTANT,
                  Instant.class,
                  ScalarLayouts::writeInstant,
                  ScalarLayouts::readInstant));

  static final Map<Class<?>, Layout> VARIABLE_WIDTH =
      Map.of(
          String.class, STRING,
          UUID.class, createText(Kind.STRING, ScalarLayouts::parseUuid),
          Currency.class, createText(Kind.STRING, Currency::getInstance),
          Duration.class, createText(Kind.STRING, Duration::parse),
          LocalDate.class, createText(Kind.STRING, LocalDate::parse),
          BigDecimal.class, createText(Kind.JSON, BigDecimal::new),
          BigInteger.class, createText(Kind.JSON, BigInteger::new),
          Short.class, createText(Kind.JSON, Short::valueOf),
          Byte.class, createText(Kind.JSON, Byte::valueOf),
          byte[].class,
              new Text(
                  Kind.BYTES,
                  bytes -> new String((byte[]) bytes, ISO_8859_1),
                  text -> text.getBytes(ISO_8859_1)));

  static final Map<Class<?>, Layout> MAP_KEYS =
      Map.of(
          String.class, STRING,
          Object.class, STRING,
          Integer.class, createText(Kind.STRING, Integer::valueOf),
          Long.class, createText(Kind.STRING, Long::valueOf),
          UUID.class, createText(Kind.STRING, ScalarLayouts::parseUuid),
          Instant.class, createText(Kind.STRING, Instant::parse),
          LocalDate.class, createText(Kind.STRING, LocalDate::parse));

  private static final int UUID_LENGTH = 36;

  private ScalarLayouts() {}

  static Instant readInstant(PackedReader reader) {
    return Instant.ofEpochSecond(reader.readLong(), reader.readInt());
  }

  private static void writeInstant(PackedWriter writer, Instant instant) {
    writer.writeLong(instant.getEpochSecond());
    writer.writeInt(instant.getNano());
  }

  /** {@link UUID#fromString} also accepts short forms, which Jackson rejects. */
  private static @Nullable UUID parseUuid(String text) {
    return text.length() == UUID_LENGTH ? UUID.fromString(text) : null;
  }

  private static Layout createText(Kind kind, Function<String, @Nullable Object> parser) {
    return new Text(kind, Object::toString, parser);
  }
}
