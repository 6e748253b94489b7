package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.dockslip.api.dialect.DeclarationCheck;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.type.TypeBindings;
import tools.jackson.databind.type.TypeFactory;

/** What reflection says about a class, whatever Jackson makes of it. */
final class Classes {
  private static final TypeFactory TYPES = TypeFactory.createDefaultInstance();
  private static final ClassValue<List<Field>> STORED_FIELDS = memoize(Classes::findStoredFields);
  private static final ClassValue<Boolean> OVERRIDES_EQUALS =
      memoize(
          type ->
              Arrays.stream(type.getMethods())
                  .anyMatch(
                      method ->
                          method.getName().equals("equals")
                              && List.of(method.getParameterTypes()).equals(List.of(Object.class))
                              && method.getDeclaringClass() != Object.class));

  private static final ClassValue<Boolean> IS_RECORD_LIKE =
      memoize(
          type ->
              type.isRecord()
                  || (!isOpaque(type)
                      && overridesEquals(type)
                      && !hasAssignableField(type)
                      && Arrays.stream(type.getDeclaredConstructors())
                          .anyMatch(
                              constructor ->
                                  Arrays.equals(
                                      constructor.getParameterTypes(),
                                      getStoredFields(type).stream()
                                          .map(Field::getType)
                                          .toArray()))));

  private Classes() {}

  static void clearTypeCache() {
    TYPES.clearCache();
  }

  /** Returns whether {@code type} has equality, and only final fields that a constructor takes. */
  static boolean isRecordLike(Class<?> type) {
    return IS_RECORD_LIKE.get(type);
  }

  /** Returns a cache of {@code function} that does not keep its classes loaded. */
  static <V> ClassValue<V> memoize(Function<Class<?>, V> function) {
    return new ClassValue<>() {
      @Override
      protected V computeValue(Class<?> type) {
        return function.apply(type);
      }
    };
  }

  /** Returns whether {@code type} belongs to the JDK or is a JSON tree: its fields are internal. */
  static boolean isOpaque(Class<?> type) {
    return DeclarationCheck.isPlatformClass(type) || JsonNode.class.isAssignableFrom(type);
  }

  /** Returns whether {@code type} leaves it to the JSON which class a value decodes to. */
  static boolean isUntyped(JavaType type) {
    return type.isJavaLangObject()
        || type.hasRawClass(Number.class)
        || type.isTypeOrSubTypeOf(JsonNode.class);
  }

  /** Returns whether JSON's null decodes to an instance of {@code type}, such as an empty one. */
  static boolean wrapsNull(JavaType type) {
    return type.isReferenceType()
        || Stream.of(OptionalInt.class, OptionalLong.class, OptionalDouble.class, JsonNode.class)
            .anyMatch(type::isTypeOrSubTypeOf);
  }

  /** Returns false if {@code type} inherits the internal fields of a class of the JDK. */
  static boolean hasOnlyOwnFields(Class<?> type) {
    return isOpaque(type)
        ? type == Object.class || type == Record.class
        : type.isInterface() || hasOnlyOwnFields(type.getSuperclass());
  }

  /**
   * Returns whether the application defines equality or order. A record's implicit {@code equals}
   * is final.
   */
  static boolean hasCustomEquality(Class<?> type) {
    boolean isImplicit =
        type.isRecord()
            && Arrays.stream(type.getDeclaredMethods())
                .anyMatch(
                    method ->
                        method.getName().equals("equals")
                            && Modifier.isFinal(method.getModifiers()));
    return Comparable.class.isAssignableFrom(type) || (overridesEquals(type) && !isImplicit);
  }

  static boolean overridesEquals(Class<?> type) {
    return OVERRIDES_EQUALS.get(type);
  }

  /** Returns the accessible fields that make up a value of {@code type}, inherited ones first. */
  static List<Field> getStoredFields(Class<?> type) {
    return STORED_FIELDS.get(type);
  }

  /** Reads one of the {@link #getStoredFields} of {@code owner}. */
  static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException exception) {
      throw new IllegalStateException("field " + field + " is not accessible", exception);
    }
  }

  static boolean hasAssignableField(Class<?> type) {
    return getStoredFields(type).stream()
        .anyMatch(field -> !Modifier.isFinal(field.getModifiers()));
  }

  /** Returns the direct superclass and interfaces of {@code type}. */
  static Stream<Class<?>> streamSupertypes(Class<?> type) {
    return Stream.concat(
        Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()));
  }

  /** Returns {@code type} and its polymorphic supertypes, whose subtypes can replace each other. */
  static Stream<Class<?>> streamHierarchy(Class<?> type) {
    return Stream.concat(Stream.of(type), streamPolymorphicSupertypes(type));
  }

  private static Stream<Class<?>> streamPolymorphicSupertypes(Class<?> type) {
    return streamSupertypes(type)
        .filter(supertype -> !isOpaque(supertype))
        .flatMap(
            supertype ->
                supertype.isSealed() || supertype.isAnnotationPresent(JsonTypeInfo.class)
                    ? streamHierarchy(supertype)
                    : streamPolymorphicSupertypes(supertype));
  }

  static JavaType toJavaType(Class<?> type) {
    return TYPES.constructType(type);
  }

  /** Returns the element type of nested containers, or {@code type} if it is not a container. */
  static JavaType getInnermostType(JavaType type) {
    return type.getContentType() == null || !(type.isArrayType() || isOpaque(type.getRawClass()))
        ? type
        : getInnermostType(type.getContentType());
  }

  /** Returns the type of {@code field} in a value whose declared type is {@code owner}. */
  static JavaType resolveFieldType(JavaType owner, Field field) {
    Class<?> declaringClass = field.getDeclaringClass();
    JavaType declaringType =
        owner.isTypeOrSuperTypeOf(declaringClass)
            ? TYPES.constructSpecializedType(owner, declaringClass, true)
            : owner.findSuperType(declaringClass);
    return TYPES.resolveMemberType(
        field.getGenericType(),
        declaringType == null ? TypeBindings.emptyBindings() : declaringType.getBindings());
  }

  private static List<Field> findStoredFields(Class<?> type) {
    if (isOpaque(type) || type.getSuperclass() == null) {
      return List.of();
    }
    Field[] declared =
        Arrays.stream(type.getDeclaredFields()).filter(Classes::isStored).toArray(Field[]::new);
    Field.setAccessible(declared, true);
    return Stream.concat(getStoredFields(type.getSuperclass()).stream(), Arrays.stream(declared))
        .toList();
  }

  /** {@code @JsonIgnore} on a field means {@code transient}, unless equality may depend on it. */
  private static boolean isStored(Field field) {
    JsonIgnore ignore = field.getAnnotation(JsonIgnore.class);
    return !Modifier.isStatic(field.getModifiers())
        && !Modifier.isTransient(field.getModifiers())
        && !field.isSynthetic()
        && (ignore == null || !ignore.value() || overridesEquals(field.getDeclaringClass()));
  }
}
