package dev.dockslip.api.codec;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An order of all values that is the same in every JVM: the natural order where there is one, and
 * else, or between values such as 1.5 and 1.50, the order of their fields or elements.
 */
final class CanonicalOrder {
  private CanonicalOrder() {}

  static <E> List<E> sortElements(Collection<E> elements) {
    return elements.stream().sorted(CanonicalOrder::compareValues).toList();
  }

  static int compareKeys(Map.Entry<?, ?> left, Map.Entry<?, ?> right) {
    return compareValues(left.getKey(), right.getKey());
  }

  @SuppressWarnings({"unchecked", "ReferenceEquality"}) // The operands have the same class.
  static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == right || left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    Class<?> kind = getKind(left);
    if (kind != getKind(right)) {
      return kind.getName().compareTo(getKind(right).getName());
    }
    int order = left instanceof Comparable ? ((Comparable<Object>) left).compareTo(right) : 0;
    return order != 0 ? order : compareContents(left, right);
  }

  /** Returns the class of {@code value}, or the interface that defines its equality. */
  static Class<?> getKind(Object value) {
    if (value instanceof Enum<?> constant) {
      return constant.getDeclaringClass();
    } else if (value instanceof Map) {
      return Map.class;
    } else if (value instanceof Collection) {
      return value instanceof Set ? Set.class : List.class;
    } else if (value instanceof Map.Entry && Classes.isOpaque(value.getClass())) {
      return Map.Entry.class;
    }
    return value.getClass();
  }

  private static int compareContents(Object left, Object right) {
    List<?> leftElements = Containers.listElements(left);
    List<?> rightElements = Containers.listElements(right);
    if (leftElements != null && rightElements != null) {
      return left instanceof Set || left instanceof Map
          ? compareLists(sortElements(leftElements), sortElements(rightElements))
          : compareLists(leftElements, rightElements);
    }
    if (Classes.isOpaque(left.getClass())) {
      return left.toString().compareTo(right.toString());
    }
    for (Field field : Classes.getStoredFields(left.getClass())) {
      int order = compareValues(Classes.readField(field, left), Classes.readField(field, right));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private static int compareLists(List<?> left, List<?> right) {
    return Arrays.compare(left.toArray(), right.toArray(), CanonicalOrder::compareValues);
  }
}
