package dev.dockslip.api.codec;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.CollectionType;

/**
 * Recognizes the requests in journals of data format 1. They hold what Jackson writes by default,
 * with sets and maps in the hash order of a JVM that no longer runs.
 */
final class Format1Requests {
  /** The only property of the object that wraps a set, to tell it from a list. */
  private static final String SET_MARKER = "\0set";

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().streamReadConstraints(Mappers.STATE_CONSTRAINTS).build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .addModule(new SimpleModule().setSerializerModifier(new SetMarking()))
          .build();

  private Format1Requests() {}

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

  private static boolean matchesNode(JsonNode marked, @Nullable JsonNode journaled) {
    JsonNode node = removeMarker(marked);
    if (journaled == null
        || node.getNodeType() != journaled.getNodeType()
        || node.size() != journaled.size()) {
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
    return node.has(SET_MARKER) ? node.get(SET_MARKER) : node;
  }

  private static final class SetMarking extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueSerializer<?> modifyCollectionSerializer(
        SerializationConfig config,
        CollectionType type,
        BeanDescription.Supplier description,
        ValueSerializer<?> serializer) {
      return type.isTypeOrSubTypeOf(Set.class) ? new MarkingSerializer(serializer) : serializer;
    }
  }

  private static final class MarkingSerializer extends DelegatingSerializer {
    MarkingSerializer(ValueSerializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> delegate) {
      return new MarkingSerializer(delegate);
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
      generator.writeStartObject().writeName(SET_MARKER);
      super.serialize(value, generator, context);
      generator.writeEndObject();
    }
  }
}
