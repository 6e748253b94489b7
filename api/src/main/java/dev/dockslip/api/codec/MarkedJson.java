package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.ObjectReader;

/**
 * The JSON that a packed value embeds as a whole, whose whitespace tells fields from getters. It
 * ends with a line feed. Another precedes the first occurrence of a name that only getters without
 * a field have written, and a tab that of a name with both origins. Every release reads that as
 * ordinary JSON. Each char of a {@code text} stands for one byte.
 */
final class MarkedJson {
  /** What has written a stored property. */
  enum Origin {
    FIELD,
    GETTER,

    /** This release, from a field in some objects and from a getter in others, or in either way. */
    MIXED,

    /** An earlier release, or a codec other than the one for state. */
    UNKNOWN
  }

  private static final String END_MARKER = "\n";
  private static final char GETTER_MARKER = '\n';
  private static final char MIXED_MARKER = '\t';

  private final String text;
  private @Nullable Map<String, Origin> markedNames;

  MarkedJson(String text) {
    this.text = text;
  }

  /** Returns the JSON of a part of a packed value. That holds only fields, so it has no markers. */
  static MarkedJson ofFields(String text) {
    return new MarkedJson(text + END_MARKER);
  }

  /**
   * {@code getterCounts} has, by name, the number of properties in {@code json} without a field.
   */
  static String addMarkers(byte[] json, Map<String, Integer> getterCounts) {
    String text = new String(json, ISO_8859_1);
    if (getterCounts.isEmpty()) {
      return text + END_MARKER;
    }
    Map<String, Integer> counts = new HashMap<>();
    TreeMap<Integer, String> namesByOffset = new TreeMap<>();
    visitNames(
        text,
        (name, offset) -> {
          if (getterCounts.containsKey(name) && counts.merge(name, 1, Integer::sum) == 1) {
            namesByOffset.put(offset, name);
          }
        });
    StringBuilder marked = new StringBuilder(text).append(END_MARKER);
    namesByOffset
        .descendingMap()
        .forEach(
            (offset, name) ->
                marked.insert(
                    (int) offset,
                    Objects.equals(counts.get(name), getterCounts.get(name))
                        ? GETTER_MARKER
                        : MIXED_MARKER));
    return marked.toString();
  }

  /** Decodes the JSON, with this object as the context attribute {@code MarkedJson.class}. */
  @Nullable Object readValue(ObjectReader reader) {
    return DerivedProperties.readChecked(
        reader.withAttribute(MarkedJson.class, this),
        source -> source.readValue(text.getBytes(ISO_8859_1)));
  }

  /** Returns {@link Origin#UNKNOWN} for any name in the unmarked JSON of earlier releases. */
  Origin findOrigin(String propertyName) {
    if (!text.endsWith(END_MARKER)) {
      return Origin.UNKNOWN;
    }
    if (markedNames == null) {
      Map<String, Origin> origins = new HashMap<>();
      visitNames(
          text,
          (name, offset) -> {
            switch (text.charAt(offset - 1)) {
              case GETTER_MARKER -> origins.put(name, Origin.GETTER);
              case MIXED_MARKER -> origins.put(name, Origin.MIXED);
              default -> {}
            }
          });
      markedNames = origins;
    }
    return markedNames.getOrDefault(propertyName, Origin.FIELD);
  }

  /** Passes each property's name, and the offset of its opening quote. */
  private static void visitNames(String text, ObjIntConsumer<String> visitor) {
    try (JsonParser parser =
        Mappers.getMapper(Usage.STATE).createParser(text.getBytes(ISO_8859_1))) {
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.PROPERTY_NAME)) {
          visitor.accept(parser.currentName(), (int) parser.currentTokenLocation().getByteOffset());
        }
      }
    }
  }
}
