package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.ContainerDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;

/**
 * Decodes the sets and maps of state from JSON. One that was packed as sorted stays sorted, and
 * decoding fails instead of merging different elements or keys. In a message, it checks only the
 * maps whose keys are parsed, such as "1" and "01".
 */
final class StoredContainers extends ValueDeserializerModifier {
  /** The native object id of the token that starts a sorted set or map. */
  static final String SORTED_MARKER = "sorted";

  private static final long serialVersionUID = 1;

  private final boolean isState;

  StoredContainers(boolean isState) {
    this.isState = isState;
  }

  @Override
  public ValueDeserializer<?> modifyCollectionDeserializer(
      DeserializationConfig config,
      CollectionType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return isState && type.isTypeOrSubTypeOf(Set.class)
        ? wrapDeserializer(type, deserializer)
        : deserializer;
  }

  @Override
  public ValueDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return isState || !type.getKeyType().isTypeOrSuperTypeOf(String.class)
        ? wrapDeserializer(type, deserializer)
        : deserializer;
  }

  private static ValueDeserializer<?> wrapDeserializer(
      JavaType type, ValueDeserializer<?> deserializer) {
    return Classes.isOpaque(type.getRawClass()) && deserializer instanceof ContainerDeserializerBase
        ? new ContainerDeserializer(
            deserializer, type, /* admitsSorted= */ false, /* dropsEntries= */ false)
        : deserializer;
  }

  private static final class ContainerDeserializer extends DelegatingDeserializer {
    private final JavaType type;
    private final boolean admitsSorted;
    private final boolean dropsEntries;

    ContainerDeserializer(
        ValueDeserializer<?> delegate, JavaType type, boolean admitsSorted, boolean dropsEntries) {
      super(delegate);
      this.type = type;
      this.admitsSorted = admitsSorted;
      this.dropsEntries = dropsEntries;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new ContainerDeserializer(delegate, type, admitsSorted, dropsEntries);
    }

    /** {@link #type} is the class to instantiate, so only {@code property} has the declared one. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      JavaType declared = property == null ? null : property.getType();
      while (declared != null && !type.getContentType().equals(declared.getContentType())) {
        declared = declared.getContentType();
      }
      JavaType keyType = type.isMapLikeType() ? type.getKeyType() : type.getContentType();
      return new ContainerDeserializer(
          context.handleSecondaryContextualization(_delegatee, property, type),
          type,
          declared != null
              && declared.isTypeOrSuperTypeOf(type.isMapLikeType() ? TreeMap.class : TreeSet.class)
              && (keyType.isTypeOrSubTypeOf(Comparable.class)
                  || keyType.isAbstract()
                  || keyType.isJavaLangObject()),
          property != null && hasEntryFilter(property));
    }

    private static boolean hasEntryFilter(BeanProperty property) {
      return property.getMetadata().getContentNulls() == Nulls.SKIP
          || property.getAnnotation(JsonIgnoreProperties.class) != null
          || property.getAnnotation(JsonIncludeProperties.class) != null;
    }

    private Map<?, ?> readMap(JsonParser parser, DeserializationContext context, boolean isSorted) {
      boolean isCountable =
          parser.hasToken(JsonToken.START_OBJECT)
              && !dropsEntries
              && !hasForwardReferences(context);
      TokenStreamContext entries = parser.streamReadContext();
      Map<?, ?> map =
          (Map<?, ?>)
              (isSorted
                  ? super.deserialize(parser, context, new TreeMap<>())
                  : super.deserialize(parser, context));
      if (isCountable && map.size() < entries.getEntryCount()) {
        context.reportInputMismatch(
            this,
            "%d entries would merge into a map of %d; for state, migrate it from its earlier key type",
            entries.getEntryCount(),
            map.size());
      }
      return map;
    }

    /** An element that is a forward reference is added after its container has been returned. */
    private boolean hasForwardReferences(DeserializationContext context) {
      ValueDeserializer<?> content =
          ((ContainerDeserializerBase<?>) _delegatee).getContentDeserializer();
      return content != null && content.getObjectIdReader(context) != null;
    }

    @Override
    @SuppressWarnings("unchecked") // The instantiator is that of a set.
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      boolean isSorted =
          admitsSorted && parser.canReadObjectId() && SORTED_MARKER.equals(parser.getObjectId());
      if (type.isMapLikeType()) {
        return readMap(parser, context, isSorted);
      }
      ContainerDeserializerBase<?> delegate = (ContainerDeserializerBase<?>) _delegatee;
      if (!delegate.getValueInstantiator().canCreateUsingDefault()
          || hasForwardReferences(context)) {
        return super.deserialize(parser, context);
      }
      Collection<?> elements =
          (Collection<?>) super.deserialize(parser, context, new ArrayList<>());
      Set<Object> set =
          isSorted
              ? new TreeSet<>()
              : (Set<Object>) delegate.getValueInstantiator().createUsingDefault(context);
      set.addAll(elements);
      if (set.size() < elements.size()) {
        Set<Object> distinct = new TreeSet<>(CanonicalOrder::compareValues);
        distinct.addAll(elements);
        if (set.size() < distinct.size()) {
          context.reportInputMismatch(
              this,
              "%d different elements would merge into a set of %d; equals and compareTo must use stored fields",
              distinct.size(),
              set.size());
        }
      }
      return set;
    }
  }
}
