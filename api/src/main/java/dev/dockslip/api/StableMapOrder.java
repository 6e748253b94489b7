package dev.dockslip.api;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.MapType;

/**
 * Sorts the maps that have no order of their own, so that their JSON is the same in every process.
 * Jackson's own feature would also sort a {@link LinkedHashMap}, and so lose its order.
 */
final class StableMapOrder extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueSerializer<?> modifyMapSerializer(
      SerializationConfig config,
      MapType type,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    return new SortingSerializer(serializer);
  }

  private static final class SortingSerializer extends DelegatingSerializer {
    SortingSerializer(ValueSerializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> delegate) {
      return new SortingSerializer(delegate);
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
      Map<?, ?> map = (Map<?, ?>) value;
      boolean needsSorting =
          !(map instanceof LinkedHashMap || map instanceof SortedMap)
              && map.keySet().stream().allMatch(Comparable.class::isInstance);
      super.serialize(needsSorting ? new TreeMap<>(map) : map, generator, context);
    }
  }
}
