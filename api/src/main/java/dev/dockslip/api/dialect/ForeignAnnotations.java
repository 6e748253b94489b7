package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonPOJOBuilder;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * Translates the annotations of other JSON libraries to those of Jackson 3. Within {@link
 * #LIBRARIES}, an annotation or attribute that neither table lists is unsupported. The tables hold
 * names, because the libraries are not dependencies.
 */
public final class ForeignAnnotations {
  private record Translation(
      String source, String sourceAttribute, Class<?> target, String targetAttribute) {}

  private static final String JACKSON_2 = "com.fasterxml.jackson.databind.annotation.";
  private static final String GSON = "com.google.gson.annotations.";
  private static final String JSON_B = "jakarta.json.bind.annotation.";
  private static final String MOSHI = "com.squareup.moshi.";
  private static final String KOTLINX = "kotlinx.serialization.";
  private static final String FASTJSON = "com.alibaba.fastjson2.annotation.";
  private static final String JACKSON_1 = "org.codehaus.jackson.";
  private static final List<String> LIBRARIES =
      List.of(JACKSON_2, GSON, JSON_B, MOSHI, KOTLINX, FASTJSON, JACKSON_1);

  /** Its names are for XML, and only some programs use them for JSON too. */
  private static final String JAXB = "jakarta.xml.bind.annotation.";

  private static final List<Translation> TRANSLATIONS =
      List.of(
          new Translation(GSON + "SerializedName", "value", JsonProperty.class, "value"),
          new Translation(GSON + "SerializedName", "alternate", JsonAlias.class, "value"),
          new Translation(JSON_B + "JsonbProperty", "value", JsonProperty.class, "value"),
          new Translation(MOSHI + "Json", "name", JsonProperty.class, "value"),
          new Translation(KOTLINX + "SerialName", "value", JsonProperty.class, "value"),
          new Translation(KOTLINX + "json.JsonNames", "names", JsonAlias.class, "value"),
          new Translation(FASTJSON + "JSONField", "name", JsonProperty.class, "value"),
          new Translation(FASTJSON + "JSONField", "alternateNames", JsonAlias.class, "value"),
          new Translation(
              JACKSON_1 + "annotate.JsonProperty", "value", JsonProperty.class, "value"),
          new Translation(JAXB + "XmlElement", "name", JsonAlias.class, "value"),
          new Translation(JAXB + "XmlAttribute", "name", JsonAlias.class, "value"),
          new Translation(JAXB + "XmlEnumValue", "value", JsonAlias.class, "value"),
          translateJackson2(JsonNaming.class, "value"),
          translateJackson2(JsonDeserialize.class, "as"),
          translateJackson2(JsonDeserialize.class, "keyAs"),
          translateJackson2(JsonDeserialize.class, "contentAs"),
          translateJackson2(JsonDeserialize.class, "builder"),
          translateJackson2(JsonSerialize.class, "using"),
          translateJackson2(JsonSerialize.class, "as"),
          translateJackson2(JsonSerialize.class, "keyAs"),
          translateJackson2(JsonSerialize.class, "contentAs"),
          translateJackson2(JsonPOJOBuilder.class, "buildMethodName"),
          translateJackson2(JsonPOJOBuilder.class, "withPrefix"));

  /**
   * The annotations that change no property's name or value, each with the attributes that may be
   * set.
   */
  private static final Map<String, Set<String>> NEUTRAL_ATTRIBUTES =
      Map.ofEntries(
          Map.entry(JACKSON_2 + "JsonSerialize", Set.of("include", "typing")),
          Map.entry(GSON + "Expose", Set.of("serialize", "deserialize")),
          Map.entry(GSON + "Since", Set.of("value")),
          Map.entry(GSON + "Until", Set.of("value")),
          Map.entry(JSON_B + "JsonbCreator", Set.of()),
          Map.entry(JSON_B + "JsonbNillable", Set.of("value")),
          Map.entry(JSON_B + "JsonbProperty", Set.of("nillable")),
          Map.entry(JSON_B + "JsonbPropertyOrder", Set.of("value")),
          Map.entry(JSON_B + "JsonbVisibility", Set.of("value")),
          Map.entry(MOSHI + "JsonClass", Set.of("generateAdapter")),
          Map.entry(KOTLINX + "EncodeDefault", Set.of("mode")),
          Map.entry(KOTLINX + "Required", Set.of()),
          Map.entry(KOTLINX + "Transient", Set.of()),
          Map.entry(JSON_B + "JsonbTransient", Set.of()),
          Map.entry(KOTLINX + "Serializable", Set.of()),
          Map.entry(FASTJSON + "JSONField", Set.of("ordinal")),
          Map.entry(JACKSON_1 + "annotate.JsonIgnoreProperties", Set.of("ignoreUnknown")));

  /** The serializers and deserializers of Jackson 2 whose work Jackson 3 does by default. */
  private static final Pattern BUILT_IN_HANDLERS =
      Pattern.compile("com\\.fasterxml\\.jackson\\.datatype\\.jsr310\\..*");

  /** The classes of Jackson 3 that replace those of the same simple name in Jackson 2. */
  private static final List<Class<?>> COUNTERPARTS =
      Stream.concat(
              Stream.of(PropertyNamingStrategies.class.getClasses()),
              Stream.of(ToStringSerializer.class))
          .toList();

  private ForeignAnnotations() {}

  /**
   * Returns the annotation of {@code type} that {@code element} has, or that its foreign
   * annotations or its Kotlin property's stand for.
   */
  public static <A extends Annotation> @Nullable A findAnnotation(
      Annotated element, Class<A> type) {
    List<Annotation> annotations =
        Stream.concat(
                element.annotations(),
                element.getAnnotated() instanceof Field field
                    ? PrimaryConstructor.streamPropertyAnnotations(field)
                    : Stream.empty())
            .toList();
    Map<String, Object> values = new HashMap<>();
    for (Annotation annotation : annotations) {
      if (type.isInstance(annotation)) {
        return type.cast(annotation);
      }
      for (Translation translation : TRANSLATIONS) {
        if (translation.target == type && translation.source.equals(getName(annotation))) {
          Object value =
              convertValue(
                  translation, readSetAttributes(annotation).get(translation.sourceAttribute));
          if (value != null) {
            values.putIfAbsent(translation.targetAttribute, value);
          }
        }
      }
    }
    return values.isEmpty() ? null : createAnnotation(type, values);
  }

  /** Returns whether the Kotlin property of {@code field} has an annotation that affects JSON. */
  public static boolean hasPropertyAnnotation(Field field) {
    return PrimaryConstructor.streamPropertyAnnotations(field)
        .anyMatch(ForeignAnnotations::affectsJson);
  }

  /** Returns whether {@code annotation} belongs to Jackson or to another JSON library. */
  static boolean affectsJson(Annotation annotation) {
    return getName(annotation).matches("(tools|com\\.fasterxml)\\.jackson\\..*")
        || LIBRARIES.stream().anyMatch(getName(annotation)::startsWith);
  }

  static boolean declaresName(Annotation annotation) {
    return TRANSLATIONS.stream()
        .anyMatch(
            translation ->
                translation.source.equals(getName(annotation))
                    && (translation.target == JsonProperty.class
                        || translation.target == JsonNaming.class));
  }

  /** Returns the part of {@code annotation} that would be ignored silently, or null. */
  static @Nullable String findUnsupportedPart(Annotation annotation) {
    String name = getName(annotation);
    if (LIBRARIES.stream().noneMatch(name::startsWith)) {
      return null;
    }
    String description = "@" + annotation.annotationType().getName();
    List<Translation> translations =
        TRANSLATIONS.stream().filter(translation -> translation.source.equals(name)).toList();
    if (translations.isEmpty() && !NEUTRAL_ATTRIBUTES.containsKey(name)) {
      return description;
    }
    Map<String, Object> attributes = readSetAttributes(annotation);
    attributes.keySet().removeAll(NEUTRAL_ATTRIBUTES.getOrDefault(name, Set.of()));
    attributes
        .values()
        .removeIf(
            value ->
                value instanceof Class<?> type
                    && BUILT_IN_HANDLERS.matcher(type.getName()).matches());
    for (Translation translation : translations) {
      attributes.computeIfPresent(
          translation.sourceAttribute,
          (unused, value) -> convertValue(translation, value) == null ? value : null);
    }
    return attributes.isEmpty() ? null : description + " with " + attributes;
  }

  private static Translation translateJackson2(Class<?> target, String attribute) {
    return new Translation(JACKSON_2 + target.getSimpleName(), attribute, target, attribute);
  }

  /** Gives the earlier packages of Jakarta EE and fastjson the names of their successors. */
  private static String getName(Annotation annotation) {
    return annotation
        .annotationType()
        .getName()
        .replace("javax.", "jakarta.")
        .replace(".fastjson.", ".fastjson2.");
  }

  /** Returns null for null, and for a class of Jackson 2 that has no counterpart. */
  private static @Nullable Object convertValue(Translation translation, @Nullable Object value) {
    if (translation.target == JsonAlias.class && value instanceof String name) {
      return new String[] {name};
    } else if (value instanceof Class<?> type
        && (translation.target == JsonNaming.class
            || translation.targetAttribute.equals("using"))) {
      return COUNTERPARTS.stream()
          .filter(candidate -> candidate.getSimpleName().equals(type.getSimpleName()))
          .filter(unused -> type.getName().startsWith("com.fasterxml.jackson.databind."))
          .findFirst()
          .orElse(null);
    }
    return value;
  }

  /** Returns the attributes whose values are not their defaults. */
  private static Map<String, Object> readSetAttributes(Annotation annotation) {
    Map<String, Object> values = new HashMap<>();
    for (Method attribute : annotation.annotationType().getDeclaredMethods()) {
      try {
        Object value = attribute.invoke(annotation);
        if (!Objects.deepEquals(value, attribute.getDefaultValue())) {
          values.put(attribute.getName(), value);
        }
      } catch (ReflectiveOperationException exception) {
        throw new IllegalArgumentException("cannot read " + attribute, exception);
      }
    }
    return values;
  }

  private static <A extends Annotation> A createAnnotation(
      Class<A> type, Map<String, Object> values) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getDeclaringClass() == Object.class
                    ? method.invoke(values, arguments)
                    : values.getOrDefault(method.getName(), method.getDefaultValue())));
  }
}
