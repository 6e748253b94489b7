package dev.dockslip.api.codec;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/**
 * The instances that static fields hold and that code compares by identity, such as a Kotlin {@code
 * object}. An immutable one decodes to itself, and writing any other fails.
 */
final class Constants extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final ClassValue<List<Field>> HOLDERS = Classes.memoize(Constants::findHolders);

  static boolean mayHaveConstants(Class<?> type) {
    return !HOLDERS.get(type).isEmpty();
  }

  /** Returns the static field that holds {@code value}, also as an element, or null. */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable Field findHolder(Object value) {
    for (Field holder : HOLDERS.get(value.getClass())) {
      if (streamInstances(Classes.readField(holder, holder.getDeclaringClass()))
          .anyMatch(instance -> instance == value)) {
        return holder;
      }
    }
    return null;
  }

  /** Returns the first immutable constant that has the fields of {@code copy}, or else that. */
  static Object restoreConstant(Object copy) {
    List<Field> fields = Classes.getStoredFields(copy.getClass());
    for (Field holder : HOLDERS.get(copy.getClass())) {
      Object constant = Classes.readField(holder, holder.getDeclaringClass());
      if (constant != null
          && constant.getClass() == copy.getClass()
          && Modifier.isFinal(holder.getModifiers())
          && !Classes.hasAssignableField(copy.getClass())
          && fields.stream().allMatch(field -> ContentSnapshot.isImmutable(field.getType()))
          && CanonicalOrder.compareValues(constant, copy) == 0) {
        return constant;
      }
    }
    return copy;
  }

  /** An assignable field counts only as the instance of a class that nobody else can create. */
  private static List<Field> findHolders(Class<?> type) {
    if (Classes.isOpaque(type) || type.isInterface() || Enum.class.isAssignableFrom(type)) {
      return List.of();
    }
    boolean isStateless = Classes.getStoredFields(type).isEmpty();
    if (Classes.overridesEquals(type) && !isStateless) {
      return List.of();
    }
    boolean isInstanceControlled =
        Arrays.stream(type.getDeclaredConstructors())
            .allMatch(each -> each.isSynthetic() || Modifier.isPrivate(each.getModifiers()));
    return Stream.of(
            streamHierarchy(type),
            Arrays.stream(type.getDeclaredClasses()),
            Stream.ofNullable(
                isStateless || isInstanceControlled ? type.getEnclosingClass() : null))
        .flatMap(owners -> owners)
        .distinct()
        .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
        .filter(field -> Modifier.isStatic(field.getModifiers()))
        .filter(field -> Modifier.isFinal(field.getModifiers()) || isInstanceControlled)
        .filter(
            field ->
                (!Classes.isOpaque(field.getType()) && field.getType().isAssignableFrom(type))
                    || (isInstanceControlled && isRegistry(field, type)))
        .filter(Field::trySetAccessible)
        .toList();
  }

  /** Returns whether {@code field} is declared as an array, collection or map of {@code type}. */
  private static boolean isRegistry(Field field, Class<?> type) {
    return field.getType().getComponentType() == type
        || ((Collection.class.isAssignableFrom(field.getType())
                || Map.class.isAssignableFrom(field.getType()))
            && field.getGenericType() instanceof ParameterizedType declared
            && Arrays.asList(declared.getActualTypeArguments()).contains(type));
  }

  private static Stream<?> streamInstances(@Nullable Object content) {
    if (content instanceof Map<?, ?> map) {
      return Stream.concat(Stream.of(map), map.values().stream());
    } else if (content instanceof Collection<?> collection) {
      return Stream.concat(Stream.of(collection), collection.stream());
    }
    return content instanceof Object[] array ? Arrays.stream(array) : Stream.ofNullable(content);
  }

  private static Stream<Class<?>> streamHierarchy(Class<?> type) {
    return Classes.isOpaque(type)
        ? Stream.empty()
        : Stream.concat(
            Stream.of(type), Classes.streamSupertypes(type).flatMap(Constants::streamHierarchy));
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return !description.getType().isAbstract() && mayHaveConstants(description.getBeanClass())
        ? new Deserializer(deserializer)
        : deserializer;
  }

  static final class Deserializer extends DelegatingDeserializer {
    private Deserializer(ValueDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new Deserializer(delegate);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      Object copy = super.deserialize(parser, context);
      return copy == null ? null : restoreConstant(copy);
    }
  }
}
