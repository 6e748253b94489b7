package dev.dockslip.api.dialect;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A constructor that takes a nested builder, whose initializers are the class's default values. */
record BuilderConstructor(Constructor<?> constructor, Constructor<?> builderFactory) {
  static Optional<BuilderConstructor> findConstructor(Class<?> type) {
    return Arrays.stream(type.getDeclaredConstructors())
        .filter(candidate -> candidate.getParameterCount() == 1)
        .filter(candidate -> candidate.getParameterTypes()[0].getEnclosingClass() == type)
        .filter(candidate -> !Modifier.isAbstract(candidate.getParameterTypes()[0].getModifiers()))
        .flatMap(
            candidate ->
                Arrays.stream(candidate.getParameterTypes()[0].getDeclaredConstructors())
                    .filter(factory -> factory.getParameterCount() == 0)
                    .filter(factory -> factory.trySetAccessible() && candidate.trySetAccessible())
                    .map(factory -> new BuilderConstructor(candidate, factory)))
        .findFirst();
  }

  /** Builds an instance from the {@code fields} of {@code source} that are not absent. */
  Object createInstance(Object source, List<Field> fields, Set<Field> absentFields)
      throws ReflectiveOperationException {
    Object builder = builderFactory.newInstance();
    for (Field target : PrimaryConstructor.listInstanceFields(builder.getClass())) {
      for (Field field : fields) {
        if (!absentFields.contains(field)
            && field.getName().equals(target.getName())
            && target.getType().isAssignableFrom(field.getType())) {
          target.setAccessible(true);
          target.set(builder, field.get(source));
        }
      }
    }
    return constructor.newInstance(builder);
  }
}
