package dev.dockslip.api.codec;

import dev.dockslip.api.codec.Layout.MismatchException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.jdk.CollectionDeserializer;
import tools.jackson.databind.deser.jdk.MapDeserializer;
import tools.jackson.databind.deser.jdk.StringCollectionDeserializer;

/** Selects the {@link DirectReader} of a declared type. */
final class DirectReaders {
  private static final Set<Class<?>> PLAIN_CONTAINER_DESERIALIZERS =
      Set.of(
          CollectionDeserializer.class, StringCollectionDeserializer.class, MapDeserializer.class);

  private final ObjectMapper mapper = Mappers.getMapper(Usage.MESSAGE);

  /** Returns null unless {@code type} is a class whose properties all have a reader. */
  @Nullable DirectReader findRootReader(JavaType type) {
    return isScalar(type) || type.isContainerType() ? null : findClassReader(type, Set.of());
  }

  /** {@code enclosingClasses} are those whose readers are under construction. */
  @Nullable DirectReader findReader(
      JavaType type, BeanProperty property, Set<Class<?>> enclosingClasses) {
    if (!isScalar(type) && !type.isContainerType()) {
      return findClassReader(type, enclosingClasses);
    }
    ValueDeserializer<Object> deserializer =
        createContext().findContextualValueDeserializer(type, property);
    if (isScalar(type)) {
      return new DirectScalarReader(type.getRawClass(), deserializer);
    } else if (!PLAIN_CONTAINER_DESERIALIZERS.contains(deserializer.getClass())
        || !Classes.isOpaque(type.getRawClass())
        || (type.isMapLikeType() && !type.getKeyType().hasRawClass(String.class))) {
      return null;
    }
    ValueInstantiator instantiator =
        ((ValueInstantiator.Gettable) deserializer).getValueInstantiator();
    DirectReader content = findReader(type.getContentType(), property, enclosingClasses);
    if (content == null || !instantiator.canCreateUsingDefault()) {
      return null;
    }
    DeserializationContext context = createContext();
    return type.isMapLikeType()
        ? parser ->
            isNull(parser)
                ? null
                : readMap(parser, instantiator.createUsingDefault(context), content)
        : parser ->
            isNull(parser)
                ? null
                : readCollection(parser, instantiator.createUsingDefault(context), content);
  }

  DeserializationContext createContext() {
    return mapper._deserializationContext();
  }

  private boolean isScalar(JavaType type) {
    return type.hasRawClass(Optional.class)
        ? isScalar(type.getContentType())
        : (type.isEnumType() || ScalarProofs.findValueProof(type.getRawClass()) != null)
            && createContext().findTypeDeserializer(type) == null;
  }

  private @Nullable DirectReader findClassReader(JavaType type, Set<Class<?>> enclosingClasses) {
    if (Classes.isOpaque(type.getRawClass()) || enclosingClasses.contains(type.getRawClass())) {
      return null;
    }
    ClassAnalysis analysis = new ClassAnalysis(mapper, Usage.MESSAGE);
    if (analysis.isPolymorphic(type)) {
      String typeProperty = analysis.findTypeProperty(type);
      return typeProperty == null ? null : new SubtypeReader(type, typeProperty, analysis);
    }
    DirectObjectReader object = findObjectReader(type, type.getRawClass(), enclosingClasses);
    return object == null
        ? null
        : parser ->
            isNull(parser)
                ? null
                : object.readProperties(expectToken(parser, JsonToken.START_OBJECT));
  }

  private @Nullable DirectObjectReader findObjectReader(
      JavaType declared, Class<?> runtimeClass, Set<Class<?>> enclosingClasses) {
    Set<Class<?>> extended = new HashSet<>(enclosingClasses);
    extended.add(runtimeClass);
    ClassAnalysis analysis = new ClassAnalysis(mapper, Usage.MESSAGE);
    return analysis
        .findPlainShape(declared, runtimeClass)
        .map(
            shape ->
                DirectObjectReader.tryCreate(
                    shape, analysis.findTypeProperty(declared), this, extended))
        .orElse(null);
  }

  @SuppressWarnings("unchecked") // The instantiator is that of a collection.
  private static Object readCollection(ReusableParser parser, Object empty, DirectReader content) {
    Collection<@Nullable Object> elements = (Collection<@Nullable Object>) empty;
    expectToken(parser, JsonToken.START_ARRAY);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(content.readValue(parser));
    }
    return elements;
  }

  @SuppressWarnings("unchecked") // The instantiator is that of a map.
  private static Object readMap(ReusableParser parser, Object empty, DirectReader content) {
    Map<String, @Nullable Object> map = (Map<String, @Nullable Object>) empty;
    expectToken(parser, JsonToken.START_OBJECT);
    int entryCount = 0;
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      map.put(key, content.readValue(parser));
      entryCount++;
    }
    if (map.size() != entryCount) {
      throw new MismatchException();
    }
    return map;
  }

  private static boolean isNull(JsonParser parser) {
    return parser.hasToken(JsonToken.VALUE_NULL);
  }

  private static ReusableParser expectToken(ReusableParser parser, JsonToken expected) {
    if (!parser.hasToken(expected)) {
      throw new MismatchException();
    }
    return parser;
  }

  /** Reads an object that starts with its type id. Each subtype is analyzed at its first value. */
  private final class SubtypeReader implements DirectReader {
    private final JavaType declared;
    private final SerializedString typeProperty;
    private final PlainPropertyScanner.Token typeToken;
    private final Map<String, Class<?>> classesById = new HashMap<>();
    private final Map<String, Optional<DirectObjectReader>> readersById = new ConcurrentHashMap<>();

    SubtypeReader(JavaType declared, String typeProperty, ClassAnalysis analysis) {
      this.declared = declared;
      this.typeProperty = new SerializedString(typeProperty);
      typeToken = PlainPropertyScanner.Token.ofName(typeProperty);
      for (Class<?> subtype : analysis.listSubtypes(declared)) {
        analysis.findTypeId(declared, subtype).ifPresent(id -> classesById.put(id, subtype));
      }
    }

    @Override
    public @Nullable Object readValue(ReusableParser parser) {
      if (isNull(parser)) {
        return null;
      }
      String id = readTypeId(expectToken(parser, JsonToken.START_OBJECT));
      Optional<DirectObjectReader> reader = readersById.get(id);
      if (reader == null) {
        Class<?> subtype = classesById.get(id);
        if (subtype == null) {
          throw new MismatchException();
        }
        reader = Optional.ofNullable(findObjectReader(declared, subtype, Set.of()));
        readersById.put(id, reader);
      }
      return reader.orElseThrow(MismatchException::new).readProperties(parser);
    }

    private String readTypeId(ReusableParser parser) {
      if (parser.tryReadProperty(typeToken, Kind.STRING) instanceof String id) {
        return id;
      } else if (!parser.nextName(typeProperty) || parser.nextToken() != JsonToken.VALUE_STRING) {
        throw new MismatchException();
      }
      return parser.getString();
    }
  }
}
