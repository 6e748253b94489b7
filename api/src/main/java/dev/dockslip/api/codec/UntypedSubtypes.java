package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.util.NameTransformer;

/**
 * Writes the type id of a sealed type's value where {@code Object} or a type variable is declared.
 */
final class UntypedSubtypes extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;
  private static final String ROOT_TYPE_ATTRIBUTE = "rootType";

  /** Returns a writer that tells the serializers which {@code type} the root declares. */
  static ObjectWriter createWriter(ObjectMapper mapper, Class<?> type) {
    return mapper.writerFor(type).withAttribute(ROOT_TYPE_ATTRIBUTE, mapper.constructType(type));
  }

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config,
      BeanDescription.Supplier description,
      ValueSerializer<?> serializer) {
    Class<?> sealedType = JsonCodec.findReplyType(description.getBeanClass());
    return serializer instanceof BeanSerializerBase
            && ImplicitAnnotations.needsTypeProperty(sealedType)
        ? new SubtypeSerializer(
            serializer, config.constructType(sealedType), /* isUntyped= */ false)
        : serializer;
  }

  private static boolean hasUntypedContent(JavaType type) {
    return Classes.getInnermostType(type).isJavaLangObject();
  }

  private static final class SubtypeSerializer extends DelegatingSerializer {
    private final JavaType sealedType;

    /** If false, the value is outside any property, so the root type decides. */
    private final boolean isUntyped;

    private volatile @Nullable TypeSerializer typeSerializer;

    SubtypeSerializer(ValueSerializer<?> delegate, JavaType sealedType, boolean isUntyped) {
      super(delegate);
      this.sealedType = sealedType;
      this.isUntyped = isUntyped;
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> delegate) {
      return new SubtypeSerializer(delegate, sealedType, isUntyped);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      ValueSerializer<?> delegate = context.handleSecondaryContextualization(_delegatee, property);
      return property == null || hasUntypedContent(property.getType())
          ? new SubtypeSerializer(delegate, sealedType, property != null)
          : delegate;
    }

    /** An unwrapped value has no object of its own for a type id. */
    @Override
    public ValueSerializer<Object> unwrappingSerializer(NameTransformer transformer) {
      return _delegatee.unwrappingSerializer(transformer);
    }

    @Override
    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
      TypeSerializer types = null;
      if (isUntyped
          || (context.getAttribute(ROOT_TYPE_ATTRIBUTE) instanceof JavaType rootType
              && hasUntypedContent(rootType))) {
        types = typeSerializer;
        if (types == null) {
          types = context.findTypeSerializer(sealedType);
          typeSerializer = types;
        }
      }
      if (types == null) {
        super.serialize(value, generator, context);
      } else {
        serializeWithType(value, generator, context, types);
      }
    }
  }
}
