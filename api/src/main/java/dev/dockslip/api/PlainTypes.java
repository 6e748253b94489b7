package dev.dockslip.api;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * Recognizes the types whose state JSON is exactly their fields or constants, because nothing in
 * their declaration can make Jackson drop, add or convert a value. In doubt, a type is not plain.
 */
final class PlainTypes {
  /** The methods that Jackson may call without an annotation. */
  private static final Pattern DETECTED_METHOD_NAME =
      Pattern.compile("(get|is|set).*|valueOf|fromString");

  private PlainTypes() {}

  /**
   * Returns whether {@code type} is a plain record, or a plain class with a default constructor.
   */
  static boolean isPlainStructure(Class<?> type) {
    Constructor<?>[] constructors = type.getDeclaredConstructors();
    return constructors.length == 1
        && (type.isRecord()
            || (type.getSuperclass() == Object.class && constructors[0].getParameterCount() == 0))
        && streamMethodNames(type).noneMatch(DETECTED_METHOD_NAME.asMatchPredicate())
        && isUncustomized(type);
  }

  /** Returns whether {@code type} is an enum that is stored as the names of its constants. */
  static boolean isPlainEnum(Class<?> type) {
    return type.isEnum()
        && Stream.of(type.getEnumConstants()).allMatch(constant -> constant.getClass() == type)
        && streamMethodNames(type).noneMatch("toString"::equals)
        && isUncustomized(type);
  }

  /** Returns whether the JSON of plain {@code type} has no property for a field that is null. */
  static boolean omitsNull(Class<?> type) {
    return streamJacksonAnnotations(type).anyMatch(JsonInclude.class::isInstance);
  }

  private static boolean isUncustomized(Class<?> type) {
    Stream<AnnotatedElement> members =
        Stream.<AnnotatedElement[]>of(
                type.getDeclaredFields(),
                type.getDeclaredMethods(),
                type.getDeclaredConstructors(),
                type.getDeclaredConstructors()[0].getParameters())
            .flatMap(Stream::of);
    // Jackson has codecs of its own for the classes of the JDK's modules.
    return !type.getModule().isNamed()
        && type.getInterfaces().length == 0
        && streamJacksonAnnotations(type).allMatch(PlainTypes::keepsValues)
        && members.flatMap(PlainTypes::streamJacksonAnnotations).findAny().isEmpty();
  }

  private static boolean keepsValues(Annotation annotation) {
    return (annotation instanceof JsonNaming naming
            && naming.value().getEnclosingClass() == PropertyNamingStrategies.class)
        || (annotation instanceof JsonInclude inclusion
            && inclusion.value() == JsonInclude.Include.NON_NULL
            && inclusion.content() == JsonInclude.Include.ALWAYS);
  }

  private static Stream<Annotation> streamJacksonAnnotations(AnnotatedElement element) {
    return Stream.of(element.getDeclaredAnnotations())
        .flatMap(PlainTypes::expandBundle)
        .filter(
            annotation ->
                isBundle(annotation)
                    || annotation.annotationType().isAnnotationPresent(JacksonAnnotation.class)
                    || annotation.annotationType().getPackageName().equals("java.beans"));
  }

  /** Expands one level, so a bundle inside a bundle counts as a customization. */
  private static Stream<Annotation> expandBundle(Annotation annotation) {
    return isBundle(annotation)
        ? Stream.of(annotation.annotationType().getDeclaredAnnotations())
            .filter(member -> !(member instanceof JacksonAnnotationsInside))
        : Stream.of(annotation);
  }

  private static boolean isBundle(Annotation annotation) {
    return annotation.annotationType().isAnnotationPresent(JacksonAnnotationsInside.class);
  }

  private static Stream<String> streamMethodNames(Class<?> type) {
    return Stream.of(type.getDeclaredMethods()).map(Method::getName);
  }
}
