package dev.dockslip.api.codec;

import dev.dockslip.api.LegacyJson;
import dev.dockslip.api.codec.Mappers.Option;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;

/** Decodes the JSON of one class with one set of mapper options. */
final class JsonReading<T> {
  private final Class<T> type;
  private final Usage usage;
  private final Set<Option> options;
  private final ObjectReader reader;

  JsonReading(Class<T> type, Usage usage, Set<Option> options) {
    this.type = type;
    this.usage = usage;
    this.options = options;
    ObjectReader plainReader = getMapper(options).readerFor(type);
    // Only messages come from other programs.
    reader =
        usage == Usage.MESSAGE
            ? plainReader.with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            : plainReader;
  }

  ObjectReader getReader() {
    return reader;
  }

  /** Returns the result of {@code reading}, which JSON's null is not. */
  static <T> T readValue(Class<T> type, Supplier<@Nullable T> reading) {
    T value;
    try {
      value = reading.get();
    } catch (JacksonException exception) {
      // The location names no source, and the message has the path of the field without it.
      throw exception.clearLocation();
    }
    if (value == null) {
      throw new IllegalArgumentException(
          "expected a JSON " + type.getSimpleName() + ", found null");
    }
    return value;
  }

  /** A message is decoded a second time if it has another spelling or a repeated property. */
  T decodeBytes(byte[] bytes, CodecScope scope) {
    if (usage == Usage.STATE) {
      return readValue(
          type, () -> DerivedProperties.readChecked(reader, source -> source.readValue(bytes)));
    }
    int skippedCount = scope.skippedSpellingCount;
    try {
      T value = readValue(type, () -> reader.readValue(bytes));
      if (scope.skippedSpellingCount == skippedCount) {
        return value;
      }
    } catch (JacksonException rejection) {
      // The second decoding reports it, if it rejects the JSON too.
    }
    ObjectReader spellingReader = getMapper(addOption(Option.SPELLINGS)).readerFor(type);
    T value = readValue(type, () -> spellingReader.readValue(bytes));
    if (usage == Usage.MESSAGE) {
      RepeatedProperties.checkUnambiguous(bytes, value, spellingReader);
    }
    return value;
  }

  /**
   * Decodes JSON that data format 1 may have written from the getters, or a later one from the
   * fields. Fails if that matters, and {@link LegacyJson} does not say which.
   */
  T decodeLegacy(byte[] bytes, CodecScope scope) {
    JsonReading<T> fields = new JsonReading<>(type, usage, addOption(Option.LEGACY_FIELDS));
    JsonReading<T> setters = new JsonReading<>(type, usage, addOption(Option.LEGACY_SETTERS));
    LegacyJson declaration =
        getMapper(options)
            ._deserializationContext()
            .introspectClassAnnotations(reader.getValueType())
            .getAnnotation(LegacyJson.class);
    if (declaration != null) {
      return (declaration.value() == LegacyJson.Reading.FIELDS ? fields : setters)
          .decodeBytes(bytes, scope);
    }
    T value = fields.decodeBytes(bytes, scope);
    T alternative;
    try {
      alternative = setters.decodeBytes(bytes, scope);
    } catch (JacksonException rejectedBySetter) {
      return value;
    }
    JavaType valueType = reader.getValueType();
    Set<String> paths = ValueComparison.listDifferences(valueType, value, alternative);
    if (!paths.isEmpty()) {
      // An initial value, such as the time or a random id, differs between any two decodings.
      paths.removeAll(
          ValueComparison.listDifferences(valueType, value, fields.decodeBytes(bytes, scope)));
    }
    if (paths.isEmpty()) {
      return value;
    }
    throw new IllegalArgumentException(
        scope.reportAmbiguity(
            "a setter changes %s, and JSON from before data format 4 may hold either value; annotate the class with @LegacyJson(SETTERS) if format 1 wrote it, or with @LegacyJson(FIELDS) if format 2 or 3 did"
                .formatted(paths.iterator().next())));
  }

  private Set<Option> addOption(Option option) {
    Set<Option> extended = EnumSet.of(option);
    extended.addAll(options);
    return extended;
  }

  private ObjectMapper getMapper(Set<Option> selected) {
    return Mappers.getMapper(usage == Usage.STATE ? Usage.STATE : Usage.MESSAGE, selected);
  }
}
