package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMember;

/** What the codecs assume where a class has no Jackson annotation. */
class ImplicitAnnotations extends PrimitiveInclusion {
  private static final long serialVersionUID = 1;
  private static final JsonTypeInfo.Value TYPE_PROPERTY =
      JsonTypeInfo.Value.from(SealedType.class.getAnnotation(JsonTypeInfo.class));

  /** No field can be named {@code @type}. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@type")
  private interface SealedType {}

  private final Usage usage;

  ImplicitAnnotations(Usage usage) {
    this.usage = usage;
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
    return declared == null
            && annotated instanceof AnnotatedClass
            && needsTypeProperty(annotated.getRawType())
        ? TYPE_PROPERTY
        : declared;
  }

  /** Links a field {@code isOpen} to its getter {@code isOpen()}, so a message has one property. */
  @Override
  public @Nullable String findImplicitPropertyName(MapperConfig<?> config, AnnotatedMember member) {
    String name = member.getName();
    if (usage != Usage.STATE
        && member instanceof AnnotatedField field
        && !field.isPublic()
        && !field.getDeclaringClass().isRecord()
        && name.matches("is\\p{Lu}\\p{Ll}.*")
        && Arrays.stream(field.getDeclaringClass().getMethods())
            .anyMatch(method -> method.getName().equals(name))) {
      return Character.toLowerCase(name.charAt(2)) + name.substring(3);
    }
    return super.findImplicitPropertyName(config, member);
  }

  @Override
  public JavaType refineDeserializationType(
      MapperConfig<?> config, Annotated annotated, JavaType declaredType) {
    JavaType type = super.refineDeserializationType(config, annotated, declaredType);
    return annotated instanceof AnnotatedClass
        ? config.getTypeFactory().constructSpecializedType(type, selectContainerClass(type))
        : type;
  }

  Class<?> selectContainerClass(JavaType type) {
    return DecodedContainers.selectClass(type, usage);
  }
}
