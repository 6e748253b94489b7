package dev.dockslip.api.codec;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/**
 * Recognizes the requests in journals of data format 1. They hold what Jackson writes by default,
 * with sets and maps in the hash order of a JVM that no longer runs.
 */
final class Format1Requests {
  /** The only property of the object that wraps a set, to tell it from a list. */
  private static final String SET_MARKER = "\0set";

  /** Likewise for a map whose declared type has an order. */
  private static final String ORDERED_MAP_MARKER = "\0map";

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().streamReadConstraints(Mappers.STATE_CONSTRAINTS).build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .addModule(new SimpleModule().setSerializerModifier(new SetMarking()))
          .build();

  private static final JsonMapper ORDER_PRESERVING_MAPPER =
      MAPPER.rebuild().disable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS).build();

  private Format1Requests() {}

  static void clearCaches() {
    MAPPER.clearCaches();
    ORDER_PRESERVING_MAPPER.clearCaches();
  }

  /** Returns whether {@code bytes} hold {@code request}, with sets and maps in any order. */
  static boolean matchesRequest(Class<?> type, Object request, byte[] bytes) {
    try {
      return matchesNode(
          MAPPER.readTree(MAPPER.writerFor(type).writeValueAsBytes(request)),
          MAPPER.readTree(bytes));
    } catch (JacksonException notFormat1) {
      return false;
    }
  }

  /**
   * Like {@link #matchesRequest}, for a request of other code than the journaled one. What format 1
   * did not preserve may have changed: a declared order, or a property of {@code currentBytes}.
   */
  static boolean matchesWithoutLoss(
      Class<?> type, Object request, byte[] currentBytes, byte[] bytes) {
    ObjectWriter writer = ORDER_PRESERVING_MAPPER.writerFor(type);
    try {
      JsonNode journaled = MAPPER.readTree(bytes);
      return matchesNode(MAPPER.readTree(writer.writeValueAsBytes(request)), journaled)
          && listPaths(bytes).containsAll(listPaths(currentBytes));
    } catch (JacksonException notFormat1) {
      return false;
    }
  }

  /** Returns the paths in {@code json}, except those of type ids, which format 1 did not write. */
  static Set<String> listPaths(byte[] json) {
    return streamPaths(MAPPER.readTree(json), "")
        .filter(path -> !path.endsWith("/@type"))
        .collect(Collectors.toSet());
  }

  /** Returns the paths of {@code node} and its descendants, without array indexes. */
  private static Stream<String> streamPaths(JsonNode node, String path) {
    return Stream.concat(
        Stream.of(path),
        node.isArray()
            ? node.valueStream().flatMap(element -> streamPaths(element, path))
            : node.propertyStream()
                .flatMap(entry -> streamPaths(entry.getValue(), path + "/" + entry.getKey())));
  }

  private static boolean matchesNode(JsonNode marked, @Nullable JsonNode journaled) {
    JsonNode node = removeMarker(marked);
    if (journaled == null
        || node.getNodeType() != journaled.getNodeType()
        || node.size() != journaled.size()) {
      return false;
    } else if (marked.has(ORDERED_MAP_MARKER)
        && !List.copyOf(node.propertyNames()).equals(List.copyOf(journaled.propertyNames()))) {
      return false;
    } else if (marked.has(SET_MARKER)) {
      return matchesSet(node, journaled);
    } else if (node.isArray()) {
      return IntStream.range(0, node.size())
          .allMatch(index -> matchesNode(node.get(index), journaled.get(index)));
    } else if (node.isObject()) {
      return node.propertyStream()
          .allMatch(entry -> matchesNode(entry.getValue(), journaled.get(entry.getKey())));
    }
    return node.equals(journaled);
  }

  private static boolean matchesSet(JsonNode elements, JsonNode journaled) {
    Map<Integer, List<JsonNode>> unmatched =
        journaled
            .valueStream()
            .collect(groupingBy(Format1Requests::hashUnordered, toCollection(ArrayList::new)));
    for (JsonNode element : elements) {
      List<JsonNode> candidates = unmatched.getOrDefault(hashUnordered(element), new ArrayList<>());
      Optional<JsonNode> match =
          candidates.stream().filter(candidate -> matchesNode(element, candidate)).findFirst();
      if (match.isEmpty()) {
        return false;
      }
      candidates.remove(match.get());
    }
    return true;
  }

  /** Returns a hash that depends on no order, so that matching a set takes linear time. */
  private static int hashUnordered(JsonNode node) {
    return node.isContainer()
        ? node.valueStream().mapToInt(Format1Requests::hashUnordered).sum()
        : node.hashCode();
  }

  private static JsonNode removeMarker(JsonNode node) {
    return node.has(SET_MARKER) || node.has(ORDERED_MAP_MARKER) ? node.iterator().next() : node;
  }

  private static final class SetMarking extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueSerializer<?> modifyCollectionSerializer(
        SerializationConfig config,
        CollectionType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> serializer) {
      return type.isTypeOrSubTypeOf(Set.class)
          ? new MarkingSerializer(serializer, SET_MARKER)
          : serializer;
    }

    @Override
    public ValueSerializer<?> modifyMapSerializer(
        SerializationConfig config,
        MapType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> serializer) {
      return new MarkingSerializer(serializer, ORDERED_MAP_MARKER);
    }
  }

  private static final class MarkingSerializer extends DelegatingSerializer {
    private final String marker;

    MarkingSerializer(ValueSerializer<?> delegate, String marker) {
      super(delegate);
      this.marker = marker;
    }

    /** Marks a set whose order is ignored, and a map whose order is compared. */
    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      ValueSerializer<?> delegate = context.handleSecondaryContextualization(_delegatee, property);
      boolean keepsOrder =
          !context.isEnabled(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
              && ContainerOrder.declaresOrder(property);
      return keepsOrder == marker.equals(ORDERED_MAP_MARKER)
          ? new MarkingSerializer(delegate, marker)
          : delegate;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> delegate) {
      return new MarkingSerializer(delegate, marker);
    }

    /**
     * Null makes Jackson create another serializer. The superclass fails on its delegate's null.
     */
    @Override
    public @Nullable ValueSerializer<?> withFormatOverrides(
        SerializationConfig config, JsonFormat.Value format) {
      return null;
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
      generator.writeStartObject().writeName(marker);
      super.serialize(value, generator, context);
      generator.writeEndObject();
    }
  }
}
