package dev.dockslip.api.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decoding a record runs its constructor a second time, which may scale, extend or reject a
 * component. Only running it can tell; for a trivial one, the JIT compiler removes the work.
 */
final class RecordConstructors {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  private RecordConstructors() {}

  static Constructor<?> findCanonical(Class<?> type) {
    try {
      return type.getDeclaredConstructor(
          Arrays.stream(type.getRecordComponents())
              .map(RecordComponent::getType)
              .toArray(Class<?>[]::new));
    } catch (NoSuchMethodException exception) {
      throw new IllegalStateException(type + " has no canonical constructor", exception);
    }
  }

  /** Returns a test of whether the constructor, given a record's fields, yields the same fields. */
  static Predicate<Object> createIdempotenceCheck(Class<?> type) {
    MethodHandle equalsCopy;
    try {
      equalsCopy = createCopyComparison(type).asType(methodType(boolean.class, Object.class));
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("the members of " + type + " are not accessible", exception);
    }
    List<Field> mutableFields =
        Classes.getStoredFields(type).stream()
            .filter(field -> !ContentSnapshot.isImmutable(field.getType()))
            .toList();
    return record -> {
      try {
        if (mutableFields.isEmpty()) {
          return (boolean) equalsCopy.invokeExact(record);
        }
        // A constructor that modifies its argument changes the record and the copy alike.
        @Nullable Object[] contents = ContentSnapshot.listParts(mutableFields, record);
        return (boolean) equalsCopy.invokeExact(record)
            && Arrays.deepEquals(contents, ContentSnapshot.listParts(mutableFields, record));
      } catch (Error error) {
        throw error;
      } catch (Throwable rejection) {
        return false;
      }
    };
  }

  /** Returns {@code r -> { c = new R(r.a, r.b); return isSame(c.a, r.a) && isSame(c.b, r.b); }}. */
  private static MethodHandle createCopyComparison(Class<?> type)
      throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandle[] getters = new MethodHandle[components.length];
    List<MethodHandle> comparisons = new ArrayList<>();
    for (int index = 0; index < components.length; index++) {
      Field field = type.getDeclaredField(components[index].getName());
      field.setAccessible(true);
      MethodHandle getter = LOOKUP.unreflectGetter(field);
      getters[index] = getter;
      comparisons.add(
          MethodHandles.filterArguments(findComparison(field.getType()), 0, getter, getter));
    }
    Constructor<?> constructor = findCanonical(type);
    constructor.setAccessible(true);
    MethodHandle copy =
        MethodHandles.permuteArguments(
            MethodHandles.filterArguments(LOOKUP.unreflectConstructor(constructor), 0, getters),
            methodType(type, type),
            new int[getters.length]);
    return MethodHandles.foldArguments(
        Handles.composeConjunction(comparisons, methodType(boolean.class, type, type)), copy);
  }

  private static MethodHandle findComparison(Class<?> type) throws ReflectiveOperationException {
    Class<?> widened = Object.class;
    if (type.isPrimitive()) {
      widened = type == double.class || type == float.class ? double.class : long.class;
    }
    return MethodHandles.explicitCastArguments(
        LOOKUP.findStatic(
            RecordConstructors.class, "isSame", methodType(boolean.class, widened, widened)),
        methodType(boolean.class, type, type));
  }

  static boolean isSame(long left, long right) {
    return left == right;
  }

  static boolean isSame(double left, double right) {
    return Double.compare(left, right) == 0;
  }

  static boolean isSame(@Nullable Object left, @Nullable Object right) {
    return Objects.deepEquals(left, right);
  }
}
