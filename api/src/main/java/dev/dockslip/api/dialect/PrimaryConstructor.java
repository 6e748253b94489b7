package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The longest constructor whose parameters have the types of its class's first fields, in their
 * order. The compilers of Kotlin and Scala, Lombok and the generators of value classes all emit
 * one.
 *
 * @param fields one per parameter
 */
public record PrimaryConstructor(Constructor<?> constructor, List<Field> fields) {
  private static final String KOTLIN_MARKER = "kotlin.jvm.internal.DefaultConstructorMarker";

  private static final ClassValue<Optional<PrimaryConstructor>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Optional<PrimaryConstructor> computeValue(Class<?> type) {
          return listCandidates(type).stream().findFirst();
        }
      };

  /** Returns the primary constructor of {@code type}, if it has one. */
  public static Optional<PrimaryConstructor> findConstructor(Class<?> type) {
    return BY_CLASS.get(type);
  }

  /** Returns the constructors whose parameters match fields of {@code type}, the longest first. */
  static List<PrimaryConstructor> listCandidates(Class<?> type) {
    return Arrays.stream(type.getDeclaredConstructors())
        .filter(candidate -> !candidate.isSynthetic())
        .flatMap(candidate -> matchFields(candidate).stream())
        .sorted(Comparator.comparingInt(candidate -> -candidate.fields.size()))
        .toList();
  }

  /** Returns whether the Kotlin compiler has generated {@code type}. */
  public static boolean isKotlinClass(Class<?> type) {
    return Arrays.stream(type.getDeclaredAnnotations())
        .anyMatch(annotation -> annotation.annotationType().getName().equals("kotlin.Metadata"));
  }

  /**
   * Returns whether Jackson must not call {@code candidate}, because it is a Kotlin class's primary
   * constructor or an overload of that. Jackson would take the annotations of properties for those
   * of parameters, and pass 0 or null instead of default values.
   *
   * @param isState whether to leave a constructor that earlier releases have called to read state
   */
  public static boolean isBoundByFields(Constructor<?> candidate, boolean isState) {
    Class<?> type = candidate.getDeclaringClass();
    PrimaryConstructor primary = findConstructor(type).orElse(null);
    if (primary == null || !isKotlinClass(type) || type.isRecord() || primary.fields.isEmpty()) {
      return false;
    }
    Parameter first = primary.constructor.getParameters()[0];
    JsonCreator creator = primary.constructor.getAnnotation(JsonCreator.class);
    boolean isDelegating =
        creator != null
            && (creator.mode() == JsonCreator.Mode.DELEGATING
                || (primary.fields.size() == 1 && !first.isAnnotationPresent(JsonProperty.class)));
    boolean isOverload = creator != null || !candidate.isAnnotationPresent(JsonCreator.class);
    return isOverload
        && !isDelegating
        && candidate.getParameterCount() > 0
        && !(isState && (first.isNamePresent() || primary.namesAllFields()))
        && (first.isNamePresent() || creator != null || primary.hasJsonAnnotations());
  }

  /** Kotlin puts a property's annotation on its parameter, or on a synthetic method. */
  static Stream<Annotation> streamPropertyAnnotations(Field field) {
    Class<?> type = field.getDeclaringClass();
    if (!isKotlinClass(type)) {
      return Stream.empty();
    }
    List<Annotation[]> annotations = new ArrayList<>();
    for (var method : type.getDeclaredMethods()) {
      if (method.getName().replaceFirst("-.*\\$", "\\$").matches("(get|is).*\\$annotations")
          && Stream.of("get" + field.getName(), field.getName())
              .anyMatch(method.getName().split("[-$]", 2)[0]::equalsIgnoreCase)) {
        annotations.add(method.getAnnotations());
      }
    }
    findConstructor(type)
        .filter(primary -> primary.fields.contains(field))
        .ifPresent(
            primary ->
                primary
                    .streamVariants()
                    .map(variant -> variant.getParameters()[primary.fields.indexOf(field)])
                    .forEach(parameter -> annotations.add(parameter.getAnnotations())));
    return annotations.stream().flatMap(Arrays::stream);
  }

  static List<Field> listInstanceFields(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
        .toList();
  }

  boolean hasJsonAnnotations() {
    return listInstanceFields(constructor.getDeclaringClass()).stream()
        .flatMap(PrimaryConstructor::streamPropertyAnnotations)
        .anyMatch(ForeignAnnotations::affectsJson);
  }

  /**
   * Calls the constructor with the fields of {@code source}. Kotlin's default values replace those
   * of {@code absentFields}.
   */
  Object createInstance(Object source, Set<Field> absentFields)
      throws ReflectiveOperationException {
    List<@Nullable Object> arguments = new ArrayList<>();
    int[] masks = new int[(fields.size() + Integer.SIZE - 1) / Integer.SIZE];
    for (int index = 0; index < fields.size(); index++) {
      fields.get(index).setAccessible(true);
      arguments.add(fields.get(index).get(source));
      masks[index / Integer.SIZE] |= absentFields.contains(fields.get(index)) ? 1 << index : 0;
    }
    Constructor<?> variant =
        streamVariants()
            .filter(each -> each.getParameterCount() == fields.size() + masks.length + 1)
            .findFirst()
            .orElse(constructor);
    if (!variant.equals(constructor)) {
      Arrays.stream(masks).forEach(arguments::add);
      arguments.add(null);
    }
    variant.setAccessible(true);
    return variant.newInstance(arguments.toArray());
  }

  /** Returns the constructor, and Kotlin's synthetic ones for default values and value classes. */
  private Stream<Constructor<?>> streamVariants() {
    return Stream.concat(
        Stream.of(constructor),
        Arrays.stream(constructor.getDeclaringClass().getDeclaredConstructors())
            .filter(each -> each.getParameterCount() > fields.size() && startsWithFields(each))
            .filter(
                each ->
                    each.getParameterTypes()[each.getParameterCount() - 1]
                        .getName()
                        .equals(KOTLIN_MARKER)));
  }

  /** Outside Kotlin, the parameters may also have another order if their types tell them apart. */
  private static Optional<PrimaryConstructor> matchFields(Constructor<?> candidate) {
    List<Field> fields = listInstanceFields(candidate.getDeclaringClass());
    PrimaryConstructor inOrder =
        new PrimaryConstructor(
            candidate, fields.subList(0, Math.min(fields.size(), candidate.getParameterCount())));
    if (candidate.getParameterCount() <= fields.size() && inOrder.startsWithFields(candidate)) {
      return Optional.of(inOrder);
    }
    List<Field> matches = new ArrayList<>();
    for (Class<?> parameterType : candidate.getParameterTypes()) {
      List<Field> options =
          fields.stream().filter(field -> field.getType() == parameterType).toList();
      if (options.size() != 1
          || matches.containsAll(options)
          || isKotlinClass(candidate.getDeclaringClass())) {
        return Optional.empty();
      }
      matches.addAll(options);
    }
    return Optional.of(new PrimaryConstructor(candidate, matches));
  }

  private boolean startsWithFields(Constructor<?> candidate) {
    return IntStream.range(0, fields.size())
        .allMatch(index -> candidate.getParameterTypes()[index] == fields.get(index).getType());
  }

  private boolean namesAllFields() {
    return IntStream.range(0, fields.size())
        .allMatch(
            index -> {
              JsonProperty property =
                  constructor.getParameters()[index].getAnnotation(JsonProperty.class);
              return property != null && property.value().equals(fields.get(index).getName());
            });
  }
}
