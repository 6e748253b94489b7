package dev.dockslip.api.codec;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.Field;
import java.net.URL;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/**
 * Defines exactness: compares a value with its decoded copy, field by field, because {@code equals}
 * may be absent, and ignores classes, comparators, order and shared objects. Messages name classes
 * and paths, but no field values, which may be confidential.
 */
final class ValueComparison {
  private static final JavaType UNTYPED = Classes.toJavaType(Object.class);

  private final Usage usage;
  private final Deque<String> path = new ArrayDeque<>();
  private final Traversal traversal = new Traversal();
  private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();

  /** If set, it collects the paths of all differences, and nothing is thrown. */
  private @Nullable Set<String> differingPaths;

  ValueComparison(Usage usage, Class<?> rootType) {
    this.usage = usage;
    path.add(rootType.getSimpleName());
  }

  /** Returns the paths at which two decoded values differ. */
  static Set<String> listDifferences(JavaType type, Object first, Object second) {
    ValueComparison comparison = new ValueComparison(Usage.MESSAGE, type.getRawClass());
    Set<String> paths = new LinkedHashSet<>();
    comparison.differingPaths = paths;
    comparison.compareChild("", type, first, second);
    return paths;
  }

  /** Throws {@link InexactValueException} at the first difference. */
  @SuppressWarnings("ReferenceEquality")
  void compareValues(JavaType type, @Nullable Object original, @Nullable Object copy) {
    if (original == copy || (usage == Usage.OUTPUT && Classes.isUntyped(type))) {
      return;
    }
    if (original == null
        || copy == null
        || CanonicalOrder.getKind(original) != CanonicalOrder.getKind(copy)) {
      throw createFailure(
          "%s would be read back as %s, where %s is declared"
              .formatted(describeClass(original), describeClass(copy), type.toCanonical()));
    }
    Object earlierCopy = copies.put(original, copy);
    if (earlierCopy == copy) {
      return;
    }
    Field holder = Constants.findHolder(original);
    if (holder != null) {
      throw createFailure(
          "the constant %s.%s would be read back as another instance; use an enum, or define equals"
              .formatted(holder.getDeclaringClass().getSimpleName(), holder.getName()));
    }
    if (usage == Usage.STATE) {
      checkIndependent(original, copy, earlierCopy != null);
    }
    if (path.size() > StreamWriteConstraints.DEFAULT_MAX_DEPTH + 1) {
      throw createFailure("it is cyclic or nested too deeply");
    }
    traversal.enterValue(original);
    compareContents(type, original, copy);
    traversal.leaveValue(original);
  }

  private void checkIndependent(Object original, Object copy, boolean isShared) {
    if (isShared && (traversal.hasIdentity(original) || isMutableObject(original))) {
      throw createFailure(
          "another field refers to the same mutable %s, which would be read back as two objects; store a copy or an id"
              .formatted(original.getClass().getTypeName()));
    }
    compareBehavior(original, copy);
    // A class of the application that is declared as such keeps its behavior.
    boolean keepsClass =
        original.getClass() == copy.getClass()
            && !Classes.isOpaque(copy.getClass())
            && !(copy instanceof Object[]);
    String problem = keepsClass ? null : traversal.findContainerProblem(original);
    if (problem != null) {
      throw createFailure(problem);
    }
  }

  private void compareContents(JavaType type, Object original, Object copy) {
    if (original instanceof byte[] bytes && Arrays.equals(bytes, (byte[]) copy)) {
      return;
    }
    if (original instanceof JsonNode tree) {
      compareChildren(tree, (JsonNode) copy);
    }
    List<?> elements = Containers.listElements(original);
    if (elements != null) {
      compareBehavior(original, copy);
      compareElements(type, original, elements, requireNonNull(Containers.listElements(copy)));
    } else if (!Classes.hasOnlyOwnFields(original.getClass()) && !isEquivalent(original, copy)) {
      throw createFailure(describeClass(original) + " would be read back with another value");
    }
    if (original.getClass() == copy.getClass()) {
      for (Field field : Classes.getStoredFields(original.getClass())) {
        compareChild(
            "." + field.getName(),
            Classes.resolveFieldType(type, field),
            Classes.readField(field, original),
            Classes.readField(field, copy));
      }
    }
  }

  private void compareChildren(JsonNode tree, JsonNode copy) {
    for (String name : tree.propertyNames()) {
      compareChild("." + name, UNTYPED, tree.get(name), copy.get(name));
    }
    for (int index = 0; tree.isArray() && index < tree.size(); index++) {
      compareChild("[" + index + "]", UNTYPED, tree.get(index), copy.get(index));
    }
  }

  private void compareChild(
      String step, JavaType type, @Nullable Object original, @Nullable Object copy) {
    path.addLast(step);
    try {
      compareValues(type, original, copy);
    } catch (InexactValueException difference) {
      if (differingPaths == null) {
        throw difference;
      }
      differingPaths.add(String.join("", path));
    }
    path.removeLast();
  }

  private void compareBehavior(Object original, Object copy) {
    String behavior = Containers.describeBehavior(original);
    if (behavior != null && !behavior.equals(Containers.describeBehavior(copy))) {
      throw createFailure(behavior + " would be lost");
    }
  }

  private void compareElements(JavaType type, Object container, List<?> originals, List<?> copied) {
    if (originals.size() != copied.size()) {
      throw createFailure(
          "%d elements would be read back as %d".formatted(originals.size(), copied.size()));
    }
    boolean ignoresOrder =
        usage == Usage.STATE
            ? Containers.isUnordered(container)
            : (container instanceof Set || container instanceof Map)
                && !ContainerOrder.declaresOrder(type);
    List<?> expected = ignoresOrder ? CanonicalOrder.sortElements(originals) : originals;
    List<?> actual = ignoresOrder ? CanonicalOrder.sortElements(copied) : copied;
    for (int index = 0; index < expected.size(); index++) {
      JavaType contentType =
          requireNonNullElse(
              type.getContentType(),
              type.containedTypeOrUnknown(container instanceof Map.Entry ? index : 0));
      if (container instanceof Map) {
        Map.Entry<?, ?> entry = (Map.Entry<?, ?>) expected.get(index);
        Map.Entry<?, ?> copiedEntry = (Map.Entry<?, ?>) actual.get(index);
        String step = "[" + entry.getKey() + "]";
        compareChild(
            step,
            requireNonNullElse(type.getKeyType(), UNTYPED),
            entry.getKey(),
            copiedEntry.getKey());
        compareChild(step, contentType, entry.getValue(), copiedEntry.getValue());
      } else {
        compareChild("[" + index + "]", contentType, expected.get(index), actual.get(index));
      }
    }
  }

  /** A library's immutable collection may have assignable fields, which cache its views. */
  private static boolean isMutableObject(Object value) {
    if (value instanceof Appendable
        || value instanceof BitSet
        || value.getClass().getPackageName().equals("java.util.concurrent.atomic")) {
      return true;
    }
    return CanonicalOrder.getKind(value) == value.getClass()
        && Classes.hasAssignableField(value.getClass());
  }

  /** Compares two instances of a class whose fields are internal. */
  private static boolean isEquivalent(Object original, Object copy) {
    if (original instanceof Pattern pattern && pattern.flags() != ((Pattern) copy).flags()) {
      return false;
    }
    if (original instanceof ByteBuffer buffer && copy instanceof ByteBuffer copied) {
      return buffer.equals(copied)
          && buffer.position() == copied.position()
          && buffer.order().equals(copied.order());
    }
    // URL.equals resolves host names.
    return (Classes.overridesEquals(original.getClass()) && !(original instanceof URL))
        ? original.equals(copy)
        : original.toString().equals(copy.toString());
  }

  private static String describeClass(@Nullable Object value) {
    return value == null ? "null" : "a " + value.getClass().getTypeName();
  }

  private InexactValueException createFailure(String reason) {
    return new InexactValueException(String.join("", path), reason);
  }
}
