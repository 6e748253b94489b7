package dev.dockslip.api.codec;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;

/** Finds the properties that occur several times in one object of a message. */
public final class RepeatedProperties {
  /** {@code text} is that of the value's first token. */
  private record Occurrence(int index, JsonToken token, String text) {
    boolean hasSameScalar(Occurrence other) {
      return token.isScalarValue() && token == other.token && text.equals(other.text);
    }
  }

  private static final int MAX_REPORTED_NAME_COUNT = 5;

  /** Reaches a JSON codec through the application's own codecs too. */
  private static final ThreadLocal<Boolean> ACCEPTS_AMBIGUITY =
      ThreadLocal.withInitial(() -> false);

  private final Set<String> names = new TreeSet<>();

  /** These hold indexes in the sequence of all property names of the document. */
  private final BitSet allButFirst = new BitSet();

  private final BitSet allButLast = new BitSet();

  private RepeatedProperties(ObjectReader reader, byte[] json) {
    Deque<Map<String, List<Occurrence>>> objects = new ArrayDeque<>();
    int index = -1;
    try (JsonParser parser = reader.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.PROPERTY_NAME) {
          String name = parser.currentName();
          token = parser.nextToken();
          objects
              .element()
              .computeIfAbsent(name, unused -> new ArrayList<>(1))
              .add(new Occurrence(++index, token, parser.getString()));
        }
        if (token == JsonToken.START_OBJECT) {
          objects.push(new HashMap<>());
        } else if (token == JsonToken.END_OBJECT) {
          objects.pop().forEach(this::recordOccurrences);
        }
      }
    }
  }

  /** Equal scalars are unambiguous, and a type id and a field of its name may each need one. */
  private void recordOccurrences(String name, List<Occurrence> occurrences) {
    if (occurrences.stream().allMatch(occurrences.get(0)::hasSameScalar)) {
      return;
    }
    for (int index = 1; index < occurrences.size(); index++) {
      names.add(name);
      allButFirst.set(occurrences.get(index).index());
      allButLast.set(occurrences.get(index - 1).index());
    }
  }

  /** Runs {@code action} with the rule of data format 2: a property's last value counts. */
  public static <R> R runLikeFormat2(Supplier<R> action) {
    boolean previous = ACCEPTS_AMBIGUITY.get();
    ACCEPTS_AMBIGUITY.set(true);
    try {
      return action.get();
    } finally {
      ACCEPTS_AMBIGUITY.set(previous);
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code json}, with only the first or only the last
   * occurrence of each property, decodes to something other than {@code value}.
   */
  static void checkUnambiguous(byte[] json, Object value, ObjectReader reader) {
    if (ACCEPTS_AMBIGUITY.get()) {
      return;
    }
    RepeatedProperties repeated = new RepeatedProperties(reader, json);
    JavaType type = reader.getValueType();
    try {
      for (BitSet indexes : List.of(repeated.allButLast, repeated.allButFirst)) {
        Object alternative = reader.readValue(removeProperties(reader, json, indexes));
        new ValueComparison(Usage.MESSAGE, type.getRawClass())
            .compareValues(type, value, alternative);
      }
    } catch (JacksonException hasOneMeaning) {
      // The occurrences are no alternatives, as with a type id and a field of the same name.
    } catch (InexactValueException difference) {
      throw new IllegalArgumentException(
          "the JSON repeats a property with different values; the repeated names include "
              + repeated.names.stream().limit(MAX_REPORTED_NAME_COUNT).toList(),
          difference);
    }
  }

  private static byte[] removeProperties(ObjectReader reader, byte[] json, BitSet indexes) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonParser parser = reader.createParser(json);
        JsonGenerator generator = Mappers.getMapper(Usage.MESSAGE).createGenerator(output)) {
      int index = -1;
      // The depth of the object whose current property is being removed, or -1.
      int removalDepth = -1;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        int depth = parser.streamReadContext().getNestingDepth();
        index += token == JsonToken.PROPERTY_NAME ? 1 : 0;
        if (removalDepth >= 0) {
          removalDepth = depth == removalDepth ? -1 : removalDepth;
        } else if (token == JsonToken.PROPERTY_NAME && indexes.get(index)) {
          removalDepth = depth;
        } else if (token.isNumeric()) {
          generator.writeNumber(parser.getString());
        } else {
          generator.copyCurrentEvent(parser);
        }
      }
    }
    return output.toByteArray();
  }
}
