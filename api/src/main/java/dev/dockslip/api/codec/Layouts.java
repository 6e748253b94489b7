package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/**
 * Selects the {@link Layout} of a declared type. A type without one of its own is embedded JSON.
 */
final class Layouts {
  private final ObjectMapper mapper;
  private final TypeAnalysis types;

  Layouts(ObjectMapper mapper, TypeAnalysis types) {
    this.mapper = mapper;
    this.types = types;
  }

  ClassAnalysis startAnalysis() {
    return new ClassAnalysis(mapper, Usage.STATE);
  }

  /** {@code enclosingClasses} are those whose layouts are under construction. */
  Layout createLayout(JavaType type, Set<Class<?>> enclosingClasses) {
    Layout layout = findLayout(type, enclosingClasses);
    return layout == null ? createJsonLayout(type) : layout;
  }

  ObjectLayout createObjectLayout(ClassShape shape, Set<Class<?>> enclosingClasses) {
    Set<Class<?>> extended = new HashSet<>(enclosingClasses);
    extended.add(shape.type());
    return new ObjectLayout(shape, fieldType -> createLayout(fieldType, extended));
  }

  private @Nullable Layout findLayout(JavaType type, Set<Class<?>> enclosingClasses) {
    Class<?> rawType = MethodType.methodType(type.getRawClass()).wrap().returnType();
    Layout fixedWidth = ScalarLayouts.FIXED_WIDTH.get(rawType);
    if (fixedWidth != null) {
      return type.isPrimitive() ? fixedWidth : new ScalarLayouts.OrNull(fixedWidth);
    } else if (type.isJavaLangObject()) {
      return UntypedLayout.INSTANCE;
    } else if (type.isTypeOrSubTypeOf(JsonNode.class)) {
      return new TreeLayout(rawType);
    } else if (rawType.isEnum()) {
      return findEnumLayout(rawType, constant -> mapper.valueToTree(constant).stringValue(null));
    } else if (!Classes.isOpaque(rawType) && !type.isContainerType()) {
      return findClassLayout(type, enclosingClasses);
    } else if (type.getContentType() == null || type.isArrayType()) {
      return ScalarLayouts.VARIABLE_WIDTH.get(rawType);
    }
    Layout content = createLayout(type.getContentType(), enclosingClasses);
    if (type.isMapLikeType()) {
      Layout key = findKeyLayout(type.getKeyType().getRawClass());
      return key == null ? null : ContainerLayouts.findMapLayout(rawType, key, content);
    }
    return rawType == Optional.class
        ? new ContainerLayouts.OfOptional(content)
        : ContainerLayouts.findCollectionLayout(rawType, content);
  }

  private @Nullable Layout findClassLayout(JavaType type, Set<Class<?>> enclosingClasses) {
    ClassAnalysis analysis = startAnalysis();
    if (analysis.isPolymorphic(type)) {
      return analysis.findTypeProperty(type) == null ? null : new SubtypeLayout(type, this);
    }
    if (enclosingClasses.contains(type.getRawClass())) {
      return new SubtypeLayout(type, this);
    }
    return analysis
        .findShape(type, type.getRawClass())
        .map(shape -> new ScalarLayouts.OrNull(createObjectLayout(shape, enclosingClasses)))
        .orElse(null);
  }

  private @Nullable Layout findKeyLayout(Class<?> type) {
    return type.isEnum()
        ? findEnumLayout(
            type, key -> mapper.valueToTree(Map.of(key, "")).propertyNames().iterator().next())
        : ScalarLayouts.MAP_KEYS.get(type);
  }

  /** Stores names, so constants can be reordered. {@code naming} returns null for other JSON. */
  private static @Nullable Layout findEnumLayout(
      Class<?> type, Function<Object, @Nullable String> naming) {
    Map<Object, String> names = new HashMap<>();
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      String name = naming.apply(constant);
      if (name == null || constants.put(name, constant) != null) {
        return null;
      }
      names.put(constant, name);
    }
    return new ScalarLayouts.Text(Kind.STRING, names::get, constants::get);
  }

  private Layout createJsonLayout(JavaType type) {
    ObjectWriter writer = mapper.writerFor(type);
    ObjectReader reader = mapper.readerFor(type);
    Proof proof = types.getProof(type);
    return new ScalarLayouts.Text(
        Kind.JSON,
        value -> {
          // The proof of the whole value admitted untyped numbers that JSON would change.
          if (!proof.covers(value, new Traversal())) {
            throw new Layout.MismatchException();
          }
          return new String(writer.writeValueAsBytes(value), ISO_8859_1);
        },
        text -> MarkedJson.ofFields(text).readValue(reader));
  }
}
