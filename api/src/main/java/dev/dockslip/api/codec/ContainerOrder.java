package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/**
 * Writes sets and maps in {@link CanonicalOrder}, so that their bytes are the same in every JVM.
 * Jackson's own features leave incomparable elements in hash order, and merge keys such as 1.5 and
 * 1.50.
 */
final class ContainerOrder extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  /** By name, because this module also runs on Java 17, which has no sequenced collections. */
  private static final Set<String> INSERTION_ORDERED_TYPES =
      Set.of(
          "java.util.LinkedHashMap",
          "java.util.LinkedHashSet",
          "java.util.SequencedMap",
          "java.util.SequencedSet",
          "java.util.concurrent.CopyOnWriteArraySet");

  /** The context attribute with which sets are written as they iterate, as in state of format 1. */
  static final Object UNSORTED_SETS = new Object();

  private final boolean keepsInsertionOrder;

  /** Unless {@code keepsInsertionOrder}, an order is kept only where the field's type has one. */
  ContainerOrder(boolean keepsInsertionOrder) {
    this.keepsInsertionOrder = keepsInsertionOrder;
  }

  /** Returns whether {@code type} promises an insertion order. */
  static boolean declaresOrder(JavaType type) {
    return INSERTION_ORDERED_TYPES.contains(type.getRawClass().getName())
        || type.isTypeOrSubTypeOf(LinkedHashMap.class)
        || type.isTypeOrSubTypeOf(LinkedHashSet.class);
  }

  /** Returns whether the type of {@code property}, or of its contents, promises an order. */
  static boolean declaresOrder(@Nullable BeanProperty property) {
    return property != null
        && Stream.iterate(property.getType(), Objects::nonNull, JavaType::getContentType)
            .anyMatch(ContainerOrder::declaresOrder);
  }

  @Override
  public ValueSerializer<?> modifyMapSerializer(
      SerializationConfig config,
      MapType type,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    return addSorting(serializer);
  }

  @Override
  public ValueSerializer<?> modifyCollectionSerializer(
      SerializationConfig config,
      CollectionType type,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    return type.isTypeOrSubTypeOf(Set.class) ? addSorting(serializer) : serializer;
  }

  /** Skips a serializer that needs a particular class, such as {@link EnumSet}. */
  private ValueSerializer<?> addSorting(ValueSerializer<?> serializer) {
    Class<?> handledType = serializer.handledType();
    return handledType == Map.class || handledType == Collection.class
        ? new SortingSerializer(serializer, keepsInsertionOrder)
        : serializer;
  }

  private static final class SortingSerializer extends DelegatingSerializer {
    private final boolean keepsInsertionOrder;

    SortingSerializer(ValueSerializer<?> delegate, boolean keepsInsertionOrder) {
      super(delegate);
      this.keepsInsertionOrder = keepsInsertionOrder;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> delegate) {
      return new SortingSerializer(delegate, keepsInsertionOrder);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      boolean keepsOrder = keepsInsertionOrder || declaresOrder(property);
      return new SortingSerializer(
          context.handleSecondaryContextualization(_delegatee, property), keepsOrder);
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
      super.serialize(sortContainer(value, context), generator, context);
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator generator, SerializationContext context, TypeSerializer types) {
      super.serializeWithType(sortContainer(value, context), generator, context, types);
    }

    private Object sortContainer(Object value, SerializationContext context) {
      if (Containers.isSorted(value) || (keepsInsertionOrder && !Containers.isUnordered(value))) {
        return value;
      }
      if (value instanceof Set<?> set) {
        return (set.size() < 2 || context.getAttribute(UNSORTED_SETS) != null)
            ? set
            : new LinkedHashSet<>(CanonicalOrder.sortElements(set));
      }
      Map<?, ?> map = (Map<?, ?>) value;
      if (map.size() < 2) {
        return map;
      }
      Map<Object, Object> sorted = new LinkedHashMap<>();
      map.entrySet().stream()
          .sorted(CanonicalOrder::compareKeys)
          .forEachOrdered(entry -> sorted.put(entry.getKey(), entry.getValue()));
      return sorted;
    }
  }
}
