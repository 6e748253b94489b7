package dev.dockslip.api.dialect;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The default values that one class declares in code which decoding its fields does not run. */
final class DeclaredDefaults {
  private interface Provider {
    @Nullable Object computeValue(Object owner) throws Throwable;
  }

  private static final String LOMBOK_PREFIX = "$default$";
  private static final String SCALA_PREFIX = "$lessinit$greater$default$";

  private final Class<?> type;
  private final @Nullable PrimaryConstructor primary;
  private final List<PrimaryConstructor> javaConstructors;
  private final @Nullable BuilderConstructor builderConstructor;
  private final List<Field> fields;
  private final Map<Field, Provider> providers = new HashMap<>();
  private final @Nullable Constructor<?> blankConstructor;
  private final boolean isKotlin;
  private final boolean needsConstructor;

  /**
   * @param isAllocated whether decoding creates the instance without a constructor, and so without
   *     its fields' initializers
   */
  DeclaredDefaults(Class<?> type, boolean isAllocated) {
    this.type = type;
    primary = PrimaryConstructor.findConstructor(type).orElse(null);
    isKotlin = PrimaryConstructor.isKotlinClass(type);
    javaConstructors = isKotlin ? List.of() : PrimaryConstructor.listCandidates(type);
    builderConstructor = BuilderConstructor.findConstructor(type).orElse(null);
    blankConstructor =
        Arrays.stream(type.getDeclaredConstructors())
            .filter(each -> each.getParameterCount() == 0 && each.trySetAccessible())
            .findFirst()
            .orElse(null);
    fields =
        Stream.<Class<?>>iterate(
                type, owner -> !DeclarationCheck.isPlatformClass(owner), Class::getSuperclass)
            .flatMap(owner -> PrimaryConstructor.listInstanceFields(owner).stream())
            .toList();
    for (Field field : fields) {
      field.setAccessible(true);
      findProvider(field).ifPresent(provider -> providers.put(field, provider));
    }
    needsConstructor =
        !fields.isEmpty() && (isAllocated || (isKotlin && primary != null && takesParameters()));
  }

  boolean isEmpty() {
    return providers.isEmpty() && !needsConstructor;
  }

  List<Field> getFields() {
    return fields;
  }

  /** Returns whether the constructor enforces the class's types: it rejects a forbidden null. */
  boolean checksNulls() {
    return isKotlin && primary != null;
  }

  /**
   * Returns {@code value}, or a copy of a record, with the default values of {@code absentFields}.
   *
   * @throws InvocationTargetException if the class rejects the other fields' values
   * @throws InstantiationException if a field may have an initializer that cannot be run
   */
  Object applyDefaults(Object value, Set<Field> absentFields) throws ReflectiveOperationException {
    for (Field field : fields) {
      Provider provider = providers.get(field);
      if (provider != null && absentFields.contains(field) && isZero(field, value)) {
        try {
          field.set(value, provider.computeValue(value));
        } catch (Error error) {
          throw error;
        } catch (Throwable failure) {
          throw new InvocationTargetException(failure);
        }
      }
    }
    if (!needsConstructor) {
      return value;
    }
    Object initialized;
    try {
      initialized = callConstructor(value, absentFields);
    } catch (ReflectiveOperationException failure) {
      if (isKotlin || mayHaveInitializers()) {
        throw failure;
      }
      return value;
    }
    if (type.isRecord()) {
      return initialized;
    }
    // A setter of another name may have assigned an absent field.
    Object blank = blankConstructor == null ? null : blankConstructor.newInstance();
    for (Field field : absentFields) {
      if (isZero(field, value)
          || (blank != null && Objects.deepEquals(field.get(value), field.get(blank)))) {
        field.set(value, field.get(initialized));
      }
    }
    return value;
  }

  /** Only types relate parameters to fields, so the result must confirm that relation. */
  private Object callConstructor(Object value, Set<Field> absentFields)
      throws ReflectiveOperationException {
    PrimaryConstructor selected = selectConstructor(absentFields);
    if (selected != null) {
      Object initialized = selected.createInstance(value, absentFields);
      boolean keepsArguments = true;
      for (Field field : selected.fields()) {
        keepsArguments &=
            absentFields.contains(field)
                || Objects.deepEquals(field.get(value), field.get(initialized));
      }
      boolean hasNoDefault = !isKotlin;
      for (Field field : absentFields) {
        hasNoDefault &= isZero(field, initialized);
      }
      if (keepsArguments || hasNoDefault) {
        return initialized;
      }
    } else if (builderConstructor != null) {
      return builderConstructor.createInstance(value, fields, absentFields);
    }
    throw new InstantiationException(
        "the class may initialize it, but has no constructor that takes its first fields in their order, or no parameters");
  }

  /** A parameter would overwrite the initializer of an absent field, unless that is final. */
  private @Nullable PrimaryConstructor selectConstructor(Set<Field> absentFields) {
    PrimaryConstructor selected = primary;
    long minOverwrittenCount = Long.MAX_VALUE;
    for (PrimaryConstructor candidate : javaConstructors) {
      long overwrittenCount =
          candidate.fields().stream()
              .filter(
                  field -> absentFields.contains(field) && !Modifier.isFinal(field.getModifiers()))
              .count();
      if (overwrittenCount < minOverwrittenCount) {
        minOverwrittenCount = overwrittenCount;
        selected = candidate;
      }
    }
    return selected;
  }

  private boolean takesParameters() {
    return primary != null && !primary.fields().isEmpty();
  }

  /** A constructor with a parameter for each field leaves none to an initializer. */
  private boolean mayHaveInitializers() {
    return Arrays.stream(type.getDeclaredConstructors())
        .noneMatch(constructor -> constructor.getParameterCount() >= fields.size());
  }

  private static boolean isZero(Field field, Object owner) throws IllegalAccessException {
    return Objects.equals(field.get(owner), Array.get(Array.newInstance(field.getType(), 1), 0));
  }

  private Optional<Provider> findProvider(Field field) {
    if (type.isRecord()) {
      return Optional.empty();
    }
    return findMethod(field.getDeclaringClass(), LOMBOK_PREFIX + field.getName())
        .<Provider>map(method -> owner -> method.invoke(null))
        .or(() -> findScalaDefault(field))
        .or(() -> findInheritedDefault(field));
  }

  /** The class's companion object has a method for each parameter with a default value. */
  private Optional<Provider> findScalaDefault(Field field) {
    if (primary == null || !primary.fields().contains(field)) {
      return Optional.empty();
    }
    try {
      Class<?> companion = Class.forName(type.getName() + "$", false, type.getClassLoader());
      return findMethod(companion, SCALA_PREFIX + (primary.fields().indexOf(field) + 1))
          .map(method -> owner -> method.invoke(companion.getField("MODULE$").get(null)));
    } catch (ClassNotFoundException noCompanion) {
      return Optional.empty();
    }
  }

  /** Immutables overrides the accessor that computes a default value with one for a final field. */
  private Optional<Provider> findInheritedDefault(Field field) {
    if (!type.getSimpleName().startsWith("Immutable") || !Modifier.isFinal(field.getModifiers())) {
      return Optional.empty();
    }
    return Stream.concat(Stream.of(type.getSuperclass()), Stream.of(type.getInterfaces()))
        .filter(supertype -> !DeclarationCheck.isPlatformClass(supertype))
        .flatMap(
            supertype ->
                Stream.concat(
                    Stream.of(supertype.getDeclaredMethods()), Stream.of(supertype.getMethods())))
        .filter(method -> (method.getModifiers() & (Modifier.ABSTRACT | Modifier.STATIC)) == 0)
        .filter(method -> method.getParameterCount() == 0)
        .filter(method -> method.getReturnType() == field.getType())
        .filter(method -> method.getName().matches("(?i)(get|is)?\\Q" + field.getName() + "\\E"))
        .findFirst()
        .map(
            method ->
                owner ->
                    MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                        .unreflectSpecial(method, type)
                        .invoke(owner));
  }

  private static Optional<Method> findMethod(Class<?> owner, String name) {
    return Arrays.stream(owner.getDeclaredMethods())
        .filter(method -> method.getName().equals(name) && method.getParameterCount() == 0)
        .filter(Method::trySetAccessible)
        .findFirst();
  }
}
