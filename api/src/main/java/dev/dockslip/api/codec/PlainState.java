package dev.dockslip.api.codec;

import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;

/**
 * Decides how to read JSON that either data format 1 wrote from the getters, or a later one from
 * the fields.
 */
final class PlainState {
  /** A decoded value, or a part of one. {@code getters} is null if a getter throws. */
  private record Reading(JsonNode fields, @Nullable JsonNode getters) {
    static Reading of(Object value) {
      JsonNode fields = writeTree(Mappers.getFormat1StateMapper(), value);
      try {
        return new Reading(fields, writeTree(Mappers.getFormat1AccessorMapper(Usage.STATE), value));
      } catch (JacksonException failedGetter) {
        return new Reading(fields, null);
      }
    }

    Reading selectPart(UnaryOperator<JsonNode> selector) {
      return new Reading(selector.apply(fields), getters == null ? null : selector.apply(getters));
    }

    Stream<UnaryOperator<JsonNode>> streamSelectors() {
      return fields.isArray()
          ? IntStream.range(0, fields.size()).mapToObj(index -> node -> node.path(index))
          : fields.propertyNames().stream().map(name -> node -> node.path(name));
    }

    private static JsonNode writeTree(ObjectMapper mapper, Object value) {
      return mapper.readTree(mapper.writeValueAsBytes(value));
    }
  }

  private PlainState() {}

  /**
   * Returns the value that the setters make of {@code bytes}, or null if the fields are to be read.
   *
   * @throws IllegalArgumentException if the value depends on an unknown origin
   */
  static <T> @Nullable T readWithSetters(
      byte[] bytes, Class<T> type, Usage usage, OriginScope.Source source) {
    if (!source.isInput() && !OriginScope.lacksMarker(bytes)) {
      return null;
    }
    ObjectMapper accessorMapper = Mappers.getFormat1AccessorMapper(usage);
    ObjectMapper fieldMapper =
        usage == Usage.STATE ? Mappers.getFormat1StateMapper() : Mappers.getMapper(usage);
    boolean isFormat1 = source.origin() == ValueOrigin.FORMAT_1;
    try {
      T viaSetters = accessorMapper.readValue(bytes, type);
      if (viaSetters == null || (isFormat1 && source.isInput())) {
        return viaSetters;
      }
      if (!isConverted(Reading.of(fieldMapper.readValue(bytes, type)), Reading.of(viaSetters))) {
        return null;
      }
    } catch (JacksonException rejectedOrUnwritable) {
      return null;
    }
    if (isFormat1) {
      // The comparison has called the getters of the first instance.
      return DerivedProperties.readChecked(
          accessorMapper.readerFor(type), reader -> reader.readValue(bytes));
    }
    IllegalArgumentException ambiguity =
        new IllegalArgumentException(
            "the accessors of %s convert its fields, and its stored JSON may hold either value; declare a Codec.of that reads it as it was written (Jackson's JsonMapper for data format 1), and for state migrateTo this one"
                .formatted(type.getSimpleName()));
    source.ambiguityListener().accept(ambiguity);
    throw ambiguity;
  }

  /**
   * Returns whether a setter and a getter both change the same part, and that getter tells the
   * readings apart. Accessors that only normalize a value do not.
   */
  private static boolean isConverted(Reading viaFields, Reading viaSetters) {
    JsonNode stored = viaFields.fields();
    if (stored.isContainer() && stored.getNodeType() == viaSetters.fields().getNodeType()) {
      Reading larger = stored.size() >= viaSetters.fields().size() ? viaFields : viaSetters;
      return larger
          .streamSelectors()
          .anyMatch(
              selector ->
                  isConverted(viaFields.selectPart(selector), viaSetters.selectPart(selector)));
    }
    if (stored.equals(viaSetters.fields())) {
      return false;
    }
    JsonNode returned = viaFields.getters();
    return returned == null
        ? !stored.isNull() && !stored.isMissingNode()
        : !returned.equals(stored) && !returned.equals(viaSetters.getters());
  }
}
