package dev.dockslip.api.codec;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;

/**
 * Examines a declared type once, and returns a {@link Proof} of what remains to be checked per
 * value: runtime classes, comparators, map keys and shared objects. A type that it does not
 * understand, such as one with a custom serializer, gets {@link Proof#NO_VALUES}.
 */
final class TypeAnalysis {
  private final ObjectMapper mapper;
  private final Usage usage;
  private final Map<JavaType, Proof> objectProofs = new ConcurrentHashMap<>();

  TypeAnalysis(ObjectMapper mapper, Usage usage) {
    this.mapper = mapper;
    this.usage = usage;
  }

  Proof getProof(JavaType type) {
    Class<?> rawType = type.getRawClass();
    Proof scalarProof = ScalarProofs.findValueProof(rawType);
    if (scalarProof != null) {
      return scalarProof;
    } else if (usage == Usage.OUTPUT && Classes.isUntyped(type)) {
      return Proof.ALL_VALUES;
    } else if (type.isJavaLangObject()) {
      return this::coversUntyped;
    } else if (type.isTypeOrSubTypeOf(JsonNode.class)) {
      return (value, traversal) ->
          value != null
              && isIndependent(value, traversal)
              && ScalarProofs.coversTree(value, traversal);
    } else if (rawType.isEnum()) {
      return createEnumProof(type);
    } else if (type.isArrayType()) {
      return createArrayProof(type);
    } else if (rawType == Optional.class) {
      return createOptionalProof(type.getContentType());
    } else if (type.isContainerType()) {
      return Classes.isOpaque(rawType) ? createContainerProof(type) : Proof.NO_VALUES;
    } else if (Classes.isOpaque(rawType)) {
      return Proof.NO_VALUES;
    }
    return objectProofs.computeIfAbsent(type, ObjectProof::new);
  }

  private Proof createClassProof(JavaType declared, Class<?> runtimeClass) {
    ClassAnalysis analysis = new ClassAnalysis(mapper, usage);
    if (runtimeClass.isEnum() && analysis.restoresClass(declared, runtimeClass)) {
      return createEnumProof(mapper.constructType(runtimeClass));
    }
    return analysis
        .findShape(declared, runtimeClass)
        .<Proof>map(shape -> new ClassProof(shape, usage, this))
        .orElse(Proof.NO_VALUES);
  }

  private Proof createEnumProof(JavaType type) {
    return isPreserved(type, null)
            && Arrays.stream(type.getRawClass().getEnumConstants())
                .allMatch(constant -> isPreserved(type, constant))
        ? Proof.ALL_VALUES
        : Proof.NO_VALUES;
  }

  private Proof createArrayProof(JavaType type) {
    Proof elementProof = getProof(type.getContentType());
    return (value, traversal) ->
        value == null
            || (type.hasRawClass(value.getClass())
                && isIndependent(value, traversal)
                && (!(value instanceof Object[] elements)
                    || elementProof.coversAll(Arrays.asList(elements), traversal)));
  }

  /**
   * An {@code Optional} is written as its content, so a content that is written as null is lost.
   */
  private Proof createOptionalProof(JavaType contentType) {
    if (Classes.wrapsNull(contentType)) {
      return Proof.NO_VALUES;
    }
    Proof contentProof = getProof(contentType);
    return (value, traversal) ->
        value instanceof Optional<?> optional
            && contentProof.covers(optional.orElse(null), traversal);
  }

  private Proof createContainerProof(JavaType type) {
    Proof contentProof = getProof(type.getContentType());
    try {
      Object empty = type.isMapLikeType() ? Map.of() : List.of();
      Object decoded = mapper.readValue(mapper.writeValueAsBytes(empty), type);
      if (Containers.describeBehavior(decoded) != null) {
        return Proof.NO_VALUES;
      }
    } catch (JacksonException unsupportedType) {
      return Proof.NO_VALUES;
    }
    Proof keyProof = type.isMapLikeType() ? createKeyProof(type.getKeyType()) : Proof.NO_VALUES;
    boolean isSet = type.isTypeOrSubTypeOf(Set.class);
    return (value, traversal) ->
        value == null
            || ((value instanceof Set) == isSet
                && coversContainer(value, keyProof, contentProof, traversal));
  }

  private Proof createKeyProof(JavaType keyType) {
    Class<?> rawType = keyType.getRawClass();
    if (!rawType.isEnum()) {
      return ScalarProofs.getKeyProof(rawType);
    }
    JavaType mapType = mapper.getTypeFactory().constructMapType(Map.class, rawType, String.class);
    return Arrays.stream(rawType.getEnumConstants())
            .allMatch(constant -> isPreserved(mapType, Map.of(constant, "")))
        ? (key, traversal) -> key != null
        : Proof.NO_VALUES;
  }

  private boolean coversUntyped(@Nullable Object value, Traversal traversal) {
    return (value instanceof List || value instanceof Map)
        ? coversContainer(
            value, ScalarProofs.getKeyProof(String.class), this::coversUntyped, traversal)
        : ScalarProofs.coversUntypedScalar(value, traversal);
  }

  private boolean coversContainer(
      Object container, Proof keyProof, Proof contentProof, Traversal traversal) {
    if (Containers.describeBehavior(container) != null || !isIndependent(container, traversal)) {
      return false;
    }
    // A record's constructor may depend on the class, as EnumSet.copyOf does for an empty set.
    if (traversal.isWithinRecord() && Containers.isSpecialized(container)) {
      traversal.requireRoundTrip();
    }
    // Two queues with the same elements are distinct, but may decode to equal lists.
    if (traversal.isWithinSet() && !Classes.overridesEquals(container.getClass())) {
      return false;
    }
    return container instanceof Map<?, ?> map
        ? keyProof.coversAll(map.keySet(), traversal)
            && contentProof.coversAll(map.values(), traversal)
        : container instanceof Collection<?> elements
            && contentProof.coversAll(elements, traversal);
  }

  private boolean isIndependent(Object container, Traversal traversal) {
    return usage != Usage.STATE
        || (traversal.findContainerProblem(container) == null
            && (!traversal.hasIdentity(container) || traversal.markVisited(container)));
  }

  private boolean isPreserved(JavaType type, @Nullable Object sample) {
    try {
      return Objects.equals(
          sample, mapper.readValue(mapper.writerFor(type).writeValueAsBytes(sample), type));
    } catch (JacksonException unsupportedSample) {
      return false;
    }
  }

  /** Analyzes each runtime class at its first value, which also ends the recursion of a type. */
  private final class ObjectProof implements Proof {
    private record Entry(Class<?> runtimeClass, Proof proof) {}

    private final JavaType declared;
    private final boolean coversNull;
    private final Map<Class<?>, Entry> entries = new ConcurrentHashMap<>();

    /** Most types have one runtime class. An entry is immutable, so a race is harmless. */
    private @Nullable Entry firstEntry;

    ObjectProof(JavaType declared) {
      this.declared = declared;
      coversNull = isPreserved(declared, null);
    }

    @Override
    public boolean covers(@Nullable Object value, Traversal traversal) {
      return value == null
          ? coversNull
          : findEntry(value.getClass()).proof.covers(value, traversal);
    }

    private Entry findEntry(Class<?> runtimeClass) {
      Entry first = firstEntry;
      if (first != null && first.runtimeClass == runtimeClass) {
        return first;
      }
      Entry entry =
          entries.computeIfAbsent(
              runtimeClass, type -> new Entry(type, createClassProof(declared, type)));
      if (first == null) {
        firstEntry = entry;
      }
      return entry;
    }
  }
}
