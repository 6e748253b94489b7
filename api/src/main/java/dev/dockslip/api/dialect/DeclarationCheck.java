package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.type.ResolvedRecursiveType;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.Converter;

/** Refuses a class whose JSON another library defines in a way that the codecs would misread. */
public final class DeclarationCheck {
  private static final TypeFactory TYPES = TypeFactory.createDefaultInstance();

  /** The supertypes of generated classes, whose JSON and default values are in a schema. */
  private static final Set<String> GENERATED_SUPERTYPES =
      Set.of(
          "com.google.protobuf.MessageLite",
          "com.squareup.wire.Message",
          "org.apache.avro.generic.IndexedRecord",
          "org.apache.thrift.TBase");

  /** The libraries' own containers, trees and times, whose fields are not their JSON. */
  private static final Pattern LIBRARY_TYPES =
      Pattern.compile(
          String.join(
              "|",
              "scala\\..*",
              "kotlinx\\.(serialization|datetime)\\..*",
              "kotlin\\.(time|uuid)\\..*",
              "io\\.vavr\\..*",
              "org\\.joda\\..*",
              "org\\.json\\..*",
              "(jakarta|javax)\\.json\\..*",
              "com\\.fasterxml\\.jackson\\.databind\\..*",
              "com\\.google\\.(gson|protobuf)\\..*",
              "com\\.google\\.common\\.base\\.Optional",
              "org\\.openapitools\\.jackson\\.nullable\\..*"));

  /** The suffixes of getters of the Kotlin value classes whose number is not their value. */
  private static final Map<String, String> INLINED_TYPES =
      Map.of("-UwyO8pc", "kotlin.time.Duration", "-FghU774", "kotlin.time.Duration");

  private final boolean refusesUnsupported;
  private final Set<Class<?>> classes = new LinkedHashSet<>();

  private DeclarationCheck(boolean refusesUnsupported) {
    this.refusesUnsupported = refusesUnsupported;
  }

  /** Drops the references to the classes that were checked. */
  public static void clearTypeCache() {
    TYPES.clearCache();
  }

  /** Throws {@link IllegalArgumentException} with the path of the first unsupported part. */
  public static void checkType(Class<?> type) {
    new DeclarationCheck(true).visitType(TYPES.constructType(type), type.getSimpleName());
  }

  /** Returns the classes outside the JDK that a value of {@code type} is declared to consist of. */
  public static Set<Class<?>> listClasses(Class<?> type) {
    DeclarationCheck check = new DeclarationCheck(false);
    check.visitType(TYPES.constructType(type), type.getSimpleName());
    return check.classes;
  }

  /**
   * Returns whether an annotation that Jackson 3 alone would ignore names a part of {@code type}.
   */
  public static boolean hasForeignNames(Class<?> type) {
    return Stream.of(
                new AnnotatedElement[] {type}, type.getDeclaredFields(), type.getDeclaredMethods())
            .flatMap(Arrays::stream)
            .flatMap(element -> Arrays.stream(element.getAnnotations()))
            .anyMatch(ForeignAnnotations::declaresName)
        || Arrays.stream(type.getDeclaredFields())
            .flatMap(PrimaryConstructor::streamPropertyAnnotations)
            .anyMatch(
                annotation ->
                    annotation instanceof JsonProperty
                        || ForeignAnnotations.declaresName(annotation));
  }

  /** Returns whether {@code type} belongs to the JDK, whose fields are internal. */
  public static boolean isPlatformClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }

  private void visitType(JavaType type, String path) {
    Class<?> rawType = type.getRawClass();
    if (type.isArrayType()) {
      visitType(type.getContentType(), path);
      return;
    } else if (hasOwnMapping(rawType)) {
      return;
    } else if (LIBRARY_TYPES.matcher(rawType.getName()).matches() || isGenerated(rawType)) {
      reportUnsupported(path, "the class " + rawType.getName());
      return;
    }
    for (JavaType parameter : type.getBindings().getTypeParameters()) {
      if (!(parameter instanceof ResolvedRecursiveType)) {
        visitType(parameter, path);
      }
    }
    if (isPlatformClass(rawType)
        || rawType.getName().matches("(tools\\.jackson|kotlin)\\..*")
        || !classes.add(rawType)) {
      return;
    }
    checkMembers(rawType, path);
    if (type.getSuperClass() != null && !type.isEnumType()) {
      visitType(type.getSuperClass(), path);
    }
    JsonSubTypes subtypes = rawType.getAnnotation(JsonSubTypes.class);
    Stream.concat(
            Stream.ofNullable(rawType.getPermittedSubclasses()).flatMap(Arrays::stream),
            Stream.ofNullable(subtypes)
                .flatMap(annotation -> Arrays.stream(annotation.value()))
                .map(JsonSubTypes.Type::value))
        .forEach(subtype -> visitType(TYPES.constructType(subtype), subtype.getSimpleName()));
  }

  private void checkMembers(Class<?> type, String path) {
    checkAnnotations(Arrays.stream(type.getDeclaredAnnotations()), path);
    Stream.concat(Arrays.stream(type.getDeclaredMethods()), Arrays.stream(type.getMethods()))
        .filter(method -> !hasOwnMapping(method) && !Modifier.isStatic(method.getModifiers()))
        .forEach(method -> checkMethod(method, path + "." + method.getName() + "()"));
    for (Constructor<?> constructor : type.getDeclaredConstructors()) {
      Arrays.stream(constructor.getParameters())
          .filter(parameter -> !hasOwnMapping(parameter))
          .forEach(parameter -> checkAnnotations(Stream.of(parameter.getAnnotations()), path));
    }
    for (Field field : type.isEnum() ? List.<Field>of() : List.of(type.getDeclaredFields())) {
      List<Annotation> annotations =
          Stream.concat(
                  Stream.of(field.getAnnotations()),
                  PrimaryConstructor.streamPropertyAnnotations(field))
              .toList();
      if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
          && !field.isSynthetic()
          && annotations.stream().noneMatch(DeclarationCheck::definesMapping)) {
        String fieldPath = path + "." + field.getName();
        visitType(TYPES.constructType(field.getGenericType()), fieldPath);
        checkAnnotations(annotations.stream(), fieldPath);
      }
    }
  }

  private void checkMethod(Method method, String path) {
    checkAnnotations(Stream.of(method.getAnnotations()), path);
    INLINED_TYPES.forEach(
        (suffix, name) -> {
          if (method.getName().startsWith("get") && method.getName().endsWith(suffix)) {
            reportUnsupported(path, "the class " + name);
          }
        });
  }

  private void checkAnnotations(Stream<Annotation> annotations, String path) {
    annotations
        .flatMap(
            annotation -> Stream.ofNullable(ForeignAnnotations.findUnsupportedPart(annotation)))
        .forEach(part -> reportUnsupported(path, part));
  }

  private void reportUnsupported(String path, String part) {
    if (refusesUnsupported) {
      throw new IllegalArgumentException(
          "%s cannot be mapped to JSON: %s is not supported. Use a class of the JDK or Jackson 3's annotations there, or pass the library's own functions to Codec.of"
              .formatted(path, part));
    }
  }

  private static boolean isGenerated(Class<?> type) {
    return GENERATED_SUPERTYPES.contains(type.getName())
        || Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .anyMatch(DeclarationCheck::isGenerated);
  }

  private static boolean hasOwnMapping(AnnotatedElement element) {
    return Arrays.stream(element.getAnnotations()).anyMatch(DeclarationCheck::definesMapping);
  }

  private static boolean definesMapping(Annotation annotation) {
    return annotation instanceof JsonIgnore
        || (annotation instanceof JsonDeserialize reading
            && (reading.using() != ValueDeserializer.None.class
                || reading.contentUsing() != ValueDeserializer.None.class
                || reading.converter() != Converter.None.class))
        || (annotation instanceof JsonSerialize writing
            && writing.using() != ValueSerializer.None.class);
  }
}
