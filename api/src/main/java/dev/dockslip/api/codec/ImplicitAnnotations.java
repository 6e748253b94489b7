package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.dockslip.api.codec.Mappers.Option;
import dev.dockslip.api.dialect.DialectIntrospector;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.PropertyMetadata;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedClassResolver;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.Converter;

/** What the codecs assume where a class has no Jackson annotation. */
final class ImplicitAnnotations extends DialectIntrospector {
  private static final long serialVersionUID = 1;
  private static final JsonTypeInfo.Value TYPE_PROPERTY =
      JsonTypeInfo.Value.from(SealedType.class.getAnnotation(JsonTypeInfo.class));

  /** No field can be named {@code @type}. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@type")
  private interface SealedType {}

  private final Usage usage;

  private final boolean hasFormat1Order;
  private final boolean writesAllFields;

  ImplicitAnnotations(Usage usage, Set<Option> options) {
    super(usage == Usage.STATE, options.contains(Option.READ_ONLY));
    this.usage = usage;
    hasFormat1Order = options.contains(Option.FORMAT_1_ORDER);
    writesAllFields = options.contains(Option.WITHOUT_OMISSIONS);
  }

  /** Returns whether {@code type} is sealed and abstract, and does not define its own JSON. */
  static boolean needsTypeProperty(Class<?> type) {
    return type.isSealed()
        && Modifier.isAbstract(type.getModifiers())
        && !type.isEnum()
        && !Classes.isOpaque(type)
        && !type.isAnnotationPresent(JsonSerialize.class)
        && !type.isAnnotationPresent(JsonDeserialize.class)
        && Arrays.stream(type.getDeclaredMethods())
            .noneMatch(
                method ->
                    method.isAnnotationPresent(JsonCreator.class)
                        || method.isAnnotationPresent(JsonValue.class));
  }

  @Override
  public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
      MapperConfig<?> config, Annotated annotated) {
    JsonTypeInfo.Value declared = super.findPolymorphicTypeInfo(config, annotated);
    if (declared != null) {
      return declared;
    }
    if (annotated instanceof AnnotatedClass) {
      return needsTypeProperty(annotated.getRawType()) ? TYPE_PROPERTY : null;
    }
    JsonDeserialize reading = annotated.getAnnotation(JsonDeserialize.class);
    JsonSerialize writing = annotated.getAnnotation(JsonSerialize.class);
    if ((reading == null && writing == null) || !hasImplicitTypeId(config, annotated)) {
      return null;
    }
    boolean isContainer = getPropertyType(annotated).getContentType() != null;
    if (config instanceof DeserializationConfig && reading != null) {
      Class<?> subtype = isContainer ? reading.contentAs() : reading.as();
      return subtype == Void.class ? null : TYPE_PROPERTY.withDefaultImpl(subtype);
    }
    return config instanceof SerializationConfig
            && writing != null
            && rejectsTypeId(isContainer ? writing.contentUsing() : writing.using())
        ? TYPE_PROPERTY.withIdType(JsonTypeInfo.Id.NONE)
        : null;
  }

  @Override
  public @Nullable Object findDeserializer(MapperConfig<?> config, Annotated annotated) {
    return makeTypeIdOptional(config, annotated, super.findDeserializer(config, annotated));
  }

  @Override
  public @Nullable Object findContentDeserializer(MapperConfig<?> config, Annotated annotated) {
    return makeTypeIdOptional(config, annotated, super.findContentDeserializer(config, annotated));
  }

  @Override
  public @Nullable Object findDeserializationConverter(
      MapperConfig<?> config, Annotated annotated) {
    Object converter = super.findDeserializationConverter(config, annotated);
    if (!(converter instanceof Class<?> type) || !hasImplicitTypeId(config, annotated)) {
      return converter;
    }
    JavaType propertyType = getPropertyType(annotated);
    return wrapConverter(
        config,
        type,
        propertyType,
        new BeanProperty.Std(
            PropertyName.construct(annotated.getName()),
            propertyType,
            /* wrapperName= */ null,
            (AnnotatedMember) annotated,
            PropertyMetadata.STD_OPTIONAL));
  }

  @Override
  public @Nullable Object findDeserializationContentConverter(
      MapperConfig<?> config, AnnotatedMember member) {
    Object converter = super.findDeserializationContentConverter(config, member);
    return converter instanceof Class<?> type
            && hasImplicitTypeId(config, member)
            && getPropertyType(member).getContentType() != null
        ? wrapConverter(
            config, type, getPropertyType(member).getContentType(), /* property= */ null)
        : converter;
  }

  @SuppressWarnings("unchecked") // The wrapper passes values of the converter's own input type.
  private static Object wrapConverter(
      MapperConfig<?> config,
      Class<?> converter,
      JavaType outputType,
      @Nullable BeanProperty property) {
    Converter<Object, Object> delegate =
        (Converter<Object, Object>) ClassUtil.createInstance(converter, true);
    // The wrapper would keep JSON's null from a converter whose input, such as a tree, can hold it.
    if (Classes.wrapsNull(delegate.getInputType(config.getTypeFactory()))) {
      return delegate;
    }
    int containerDepth = 0;
    JavaType sealedType = Classes.getInnermostType(outputType);
    for (JavaType type = outputType; !type.equals(sealedType); type = type.getContentType()) {
      containerDepth += type.isReferenceType() ? 0 : 1;
    }
    return new OptionalTypeIdConverter(
        delegate, TYPE_PROPERTY.getPropertyName(), containerDepth, property);
  }

  private @Nullable Object makeTypeIdOptional(
      MapperConfig<?> config, Annotated annotated, @Nullable Object deserializer) {
    return deserializer instanceof Class<?> type && hasImplicitTypeId(config, annotated)
        ? new OptionalTypeIdDeserializer(
            (ValueDeserializer<?>) ClassUtil.createInstance(type, true))
        : deserializer;
  }

  /** Returns whether {@code annotated} is a property whose values get {@link #TYPE_PROPERTY}. */
  private boolean hasImplicitTypeId(MapperConfig<?> config, Annotated annotated) {
    if (!(annotated instanceof AnnotatedMember)) {
      return false;
    }
    JavaType type = Classes.getInnermostType(getPropertyType(annotated));
    return needsTypeProperty(type.getRawClass())
        && super.findPolymorphicTypeInfo(
                config, AnnotatedClassResolver.resolve(config, type, config))
            == null;
  }

  private static JavaType getPropertyType(Annotated member) {
    return member instanceof AnnotatedMethod setter && setter.getParameterCount() == 1
        ? setter.getParameterType(0)
        : member.getType();
  }

  /** The inherited {@link ValueSerializer#serializeWithType} throws. */
  private static boolean rejectsTypeId(Class<?> serializer) {
    return serializer != ValueSerializer.None.class
        && Arrays.stream(serializer.getMethods())
            .anyMatch(
                method ->
                    method.getName().equals("serializeWithType")
                        && method.getDeclaringClass() == ValueSerializer.class);
  }

  /**
   * Without omissions, only a null that would decode to an empty {@code Optional} or tree is
   * omitted. Otherwise primitives are exempt from their class's {@code NON_NULL}: the JSON stays
   * the same, but Blackbird generates no code for a property that omits null.
   */
  @Override
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
    if (writesAllFields) {
      return annotated instanceof AnnotatedMember member && Classes.wrapsNull(member.getType())
          ? JsonInclude.Value.empty().withValueInclusion(JsonInclude.Include.NON_NULL)
          : JsonInclude.Value.empty();
    }
    JsonInclude.Value inclusion = super.findPropertyInclusion(config, annotated);
    return inclusion.getValueInclusion() == JsonInclude.Include.USE_DEFAULTS
            && annotated instanceof AnnotatedMember member
            && member.getRawType().isPrimitive()
            && omitsOnlyNull(config, member.getDeclaringClass())
        ? inclusion.withValueInclusion(JsonInclude.Include.ALWAYS)
        : inclusion;
  }

  /** Returns false unless {@code type} is final, because a subclass may omit further values. */
  private boolean omitsOnlyNull(MapperConfig<?> config, Class<?> type) {
    return Modifier.isFinal(type.getModifiers())
        && super.findPropertyInclusion(
                    config, AnnotatedClassResolver.resolveWithoutSuperTypes(config, type))
                .getValueInclusion()
            == JsonInclude.Include.NON_NULL;
  }

  @Override
  public JavaType refineDeserializationType(
      MapperConfig<?> config, Annotated annotated, JavaType declaredType) {
    JavaType type = super.refineDeserializationType(config, annotated, declaredType);
    return annotated instanceof AnnotatedClass
        ? config
            .getTypeFactory()
            .constructSpecializedType(
                type, DecodedContainers.selectClass(type, hasFormat1Order ? Usage.MESSAGE : usage))
        : type;
  }
}
