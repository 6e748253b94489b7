package dev.dockslip.api;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes what the state codec would decode from a value's JSON, without that JSON. It exists only
 * for the types whose result is certain: scalars, lists and {@link PlainTypes}.
 *
 * <p>Each {@code createCopier} returns a method handle from a value to its copy. The JVM compiles
 * their composition like handwritten code, where reflection would cost a third of the parsing.
 */
final class StateCopier<T> {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final Set<Type> EXACT_TYPES = Set.of(boolean.class, int.class, long.class);

  private final MethodHandle copier;

  private StateCopier(MethodHandle copier) {
    this.copier = copier.asType(methodType(Object.class, Object.class));
  }

  /** Returns the copier of {@code type}, or null if the type or a part of it is unsupported. */
  static <T> @Nullable StateCopier<T> tryCreate(Class<T> type) {
    try {
      return new StateCopier<>(createCopier(type, List.of()));
    } catch (ReflectiveOperationException | RuntimeException | LinkageError failure) {
      return null;
    }
  }

  /**
   * Returns a copy that shares no mutable object with {@code value}. Returns null if a part has an
   * unsupported subclass of its declared type, or if a constructor throws.
   */
  @SuppressWarnings("unchecked") // The handle returns the type that it takes.
  @Nullable T tryCopy(T value) {
    try {
      return (T) copier.invokeExact(value);
    } catch (Throwable throwable) {
      return null;
    }
  }

  private static MethodHandle createCopier(Type type, List<Type> enclosingTypes)
      throws ReflectiveOperationException {
    if (EXACT_TYPES.contains(type)) {
      return MethodHandles.identity((Class<?>) type);
    }
    if (type == double.class) {
      return findMethod("copyDouble", double.class, double.class);
    }
    return skipNull(createObjectCopier(type, enclosingTypes));
  }

  private static MethodHandle createObjectCopier(Type type, List<Type> enclosingTypes)
      throws ReflectiveOperationException {
    if (type == String.class) {
      return findMethod("copyString", String.class, String.class);
    }
    if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      return findMethod("copyList", List.class, MethodHandle.class, List.class)
          .bindTo(createCopier(generic.getActualTypeArguments()[0], enclosingTypes));
    }
    if (type instanceof Class<?> rawType && !enclosingTypes.contains(type)) {
      Class<?> unboxedType = methodType(rawType).unwrap().returnType();
      if (unboxedType != rawType) {
        return createCopier(unboxedType, enclosingTypes).asType(methodType(rawType, rawType));
      }
      if (PlainTypes.isPlainEnum(rawType)) {
        return MethodHandles.identity(rawType);
      }
      if (PlainTypes.isPlainStructure(rawType)) {
        List<Type> path = Stream.concat(enclosingTypes.stream(), Stream.of(type)).toList();
        return rawType.isRecord()
            ? createRecordCopier(rawType, path)
            : createClassCopier(rawType, path);
      }
    }
    throw new InstantiationException(type + " is not a plain type");
  }

  private static MethodHandle createRecordCopier(Class<?> type, List<Type> path)
      throws ReflectiveOperationException {
    List<MethodHandle> readers = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      readers.add(
          MethodHandles.filterReturnValue(
              LOOKUP.unreflect(makeAccessible(component.getAccessor())),
              createCopier(component.getGenericType(), path)));
    }
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(
            findConstructor(type), 0, readers.toArray(MethodHandle[]::new)),
        methodType(type, type),
        new int[readers.size()]);
  }

  private static MethodHandle createClassCopier(Class<?> type, List<Type> path)
      throws ReflectiveOperationException {
    // Takes the copy and the original, and returns the copy.
    MethodHandle initializer =
        findMethod("checkSameClass", Object.class, Object.class, Object.class)
            .asType(methodType(type, type, type));
    for (Field field : type.getDeclaredFields()) {
      if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
          && !field.isSynthetic()) {
        initializer = MethodHandles.foldArguments(initializer, createAssignment(field, path));
      }
    }
    return MethodHandles.foldArguments(initializer, findConstructor(type));
  }

  /** Returns a handle that takes the copy and the original, and sets the copy's {@code field}. */
  private static MethodHandle createAssignment(Field field, List<Type> path)
      throws ReflectiveOperationException {
    MethodHandle reader =
        MethodHandles.filterReturnValue(
            LOOKUP.unreflectGetter(makeAccessible(field)),
            createCopier(field.getGenericType(), path));
    MethodHandle setter = LOOKUP.unreflectSetter(field);
    // A field that the JSON omits keeps its initial value.
    boolean mayBeOmitted =
        PlainTypes.omitsNull(field.getDeclaringClass()) && !field.getType().isPrimitive();
    return MethodHandles.filterArguments(mayBeOmitted ? skipNull(setter) : setter, 1, reader);
  }

  /** Returns a handle that calls {@code target} unless the last argument is null. */
  private static MethodHandle skipNull(MethodHandle target) throws ReflectiveOperationException {
    List<Class<?>> parameters = target.type().parameterList();
    MethodHandle isNull =
        LOOKUP
            .findStatic(Objects.class, "isNull", methodType(boolean.class, Object.class))
            .asType(methodType(boolean.class, target.type().lastParameterType()));
    return MethodHandles.guardWithTest(
        MethodHandles.dropArguments(isNull, 0, parameters.subList(0, parameters.size() - 1)),
        MethodHandles.empty(target.type()),
        target);
  }

  private static MethodHandle findConstructor(Class<?> type) throws IllegalAccessException {
    return LOOKUP.unreflectConstructor(makeAccessible(type.getDeclaredConstructors()[0]));
  }

  private static MethodHandle findMethod(String name, Class<?> result, Class<?>... parameters)
      throws ReflectiveOperationException {
    return LOOKUP.findStatic(StateCopier.class, name, methodType(result, parameters));
  }

  private static <M extends AccessibleObject> M makeAccessible(M member) {
    member.setAccessible(true);
    return member;
  }

  /** JSON has only one NaN. */
  static double copyDouble(double value) {
    return Double.isNaN(value) ? Double.NaN : value;
  }

  /** Returns a new object where parsing does, so that not even {@code ==} has another result. */
  static String copyString(String value) {
    return value.isEmpty() ? "" : new String(value);
  }

  static List<?> copyList(MethodHandle elementCopier, List<?> list) throws Throwable {
    if (list.getClass().getClassLoader() != null) {
      throw new InstantiationException(list.getClass() + " may have a serializer of its own");
    }
    List<@Nullable Object> copy = new ArrayList<>(list.size());
    for (Object element : list) {
      copy.add(elementCopier.invoke(element));
    }
    return copy;
  }

  static Object checkSameClass(Object copy, Object original) throws InstantiationException {
    if (original.getClass() != copy.getClass()) {
      throw new InstantiationException(original.getClass() + " is not " + copy.getClass());
    }
    return copy;
  }
}
