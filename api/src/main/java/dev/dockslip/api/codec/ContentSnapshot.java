package dev.dockslip.api.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.databind.JsonNode;

/**
 * Lists everything within a value that code could modify, so that a later list shows any change.
 */
final class ContentSnapshot {
  private static final ClassValue<Boolean> IS_IMMUTABLE =
      Classes.memoize(type -> isImmutable(type, new HashSet<>()));

  private final List<@Nullable Object> parts = new ArrayList<>();

  private ContentSnapshot() {}

  /** Returns whether no value that is declared as {@code type} can change. */
  static boolean isImmutable(Class<?> type) {
    return IS_IMMUTABLE.get(type);
  }

  private static boolean isImmutable(Class<?> type, Set<Class<?>> visitedTypes) {
    if (!type.isRecord()) {
      return Enum.class.isAssignableFrom(type) || ScalarProofs.findValueProof(type) != null;
    }
    return !visitedTypes.add(type)
        || Classes.getStoredFields(type).stream()
            .allMatch(field -> isImmutable(field.getType(), visitedTypes));
  }

  /**
   * Returns the immutable parts of the values of {@code fields}, and the size of each container.
   *
   * @throws IllegalArgumentException if a value is cyclic
   */
  static @Nullable Object[] listParts(List<Field> fields, Object owner) {
    ContentSnapshot snapshot = new ContentSnapshot();
    snapshot.addFields(fields, owner, /* depth= */ 0);
    return snapshot.parts.toArray();
  }

  private void addFields(List<Field> fields, Object owner, int depth) {
    for (Field field : fields) {
      addValue(Classes.readField(field, owner), depth + 1);
    }
  }

  private void addValue(@Nullable Object value, int depth) {
    if (depth > StreamWriteConstraints.DEFAULT_MAX_DEPTH) {
      throw new IllegalArgumentException("the value is nested " + depth + " levels deep");
    } else if (value == null || isImmutable(value.getClass())) {
      parts.add(value);
    } else if (value instanceof JsonNode tree) {
      parts.add(tree.deepCopy());
    } else if (value instanceof Collection<?> elements) {
      addElements(elements, depth);
    } else if (value instanceof Map<?, ?> map) {
      addElements(map.keySet(), depth);
      addElements(map.values(), depth);
    } else if (value instanceof Object[] elements) {
      addElements(Arrays.asList(elements), depth);
    } else if (value.getClass().isArray()) {
      int length = Array.getLength(value);
      Object copy = Array.newInstance(value.getClass().getComponentType(), length);
      System.arraycopy(value, 0, copy, 0, length);
      parts.add(copy);
    } else if (value instanceof Optional<?> optional) {
      addValue(optional.orElse(null), depth + 1);
    } else {
      parts.add(value);
      addFields(Classes.getStoredFields(value.getClass()), value, depth);
    }
  }

  private void addElements(Collection<?> elements, int depth) {
    parts.add(elements.size());
    for (Object element : elements) {
      addValue(element, depth + 1);
    }
  }
}
