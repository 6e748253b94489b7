package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonFormat;
import dev.dockslip.api.dialect.AbsentProperties;
import dev.dockslip.api.dialect.BackingFields;
import dev.dockslip.api.dialect.NameSpellings;
import dev.dockslip.api.dialect.ScalarSpellings;
import dev.dockslip.api.dialect.TimeNumbers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.module.blackbird.BlackbirdModule;

/** Jackson, configured to fail where its defaults would change a value. */
final class Mappers {
  /** How a mapper differs from the default one of its {@link Usage}. */
  enum Option {
    /** It writes all fields, despite {@code @JsonInclude}. */
    WITHOUT_OMISSIONS,

    /** It decodes the sets of state as those of a message, as data format 1 did. */
    FORMAT_1_ORDER,

    /** It reads JSON from before data format 4 into the fields, unless a class declares setters. */
    LEGACY_FIELDS,

    /** It reads such JSON through the setters, unless a class declares fields. */
    LEGACY_SETTERS,

    /**
     * It reads state that is not stored again, as a client does, and honors {@code ignoreUnknown}.
     */
    READ_ONLY,

    /** It accepts other spellings of names and scalars, and buffers every object for that. */
    SPELLINGS
  }

  private record Variant(Usage usage, Set<Option> options) {}

  static {
    JacksonVersions.checkClassPath();
  }

  private static final int BLACKBIRD_MIN_JAVA_VERSION = 25;

  /** State comes from its own handler, so it needs no defense against long numbers and names. */
  static final StreamReadConstraints STATE_CONSTRAINTS =
      StreamReadConstraints.builder()
          .maxNumberLength(Integer.MAX_VALUE)
          .maxNameLength(Integer.MAX_VALUE)
          .build();

  private static final Map<Variant, ObjectMapper> MAPPERS = new ConcurrentHashMap<>();
  private static final ObjectMapper STATE = getMapper(Usage.STATE, Set.of());
  private static final ObjectMapper MESSAGE = getMapper(Usage.MESSAGE, Set.of());

  private Mappers() {}

  static ObjectMapper getMapper(Usage usage) {
    return usage == Usage.STATE ? STATE : MESSAGE;
  }

  static ObjectMapper getMapper(Usage usage, Set<Option> options) {
    return MAPPERS.computeIfAbsent(
        new Variant(usage, options), unused -> createMapper(usage, options));
  }

  static void clearCaches() {
    MAPPERS.values().forEach(ObjectMapper::clearCaches);
  }

  /** Returns the mapper that writes emits, replies and HTTP requests. */
  static ObjectMapper getOutputMapper() {
    return getMapper(Usage.OUTPUT, Set.of());
  }

  private static ObjectMapper createMapper(Usage usage, Set<Option> options) {
    JsonFactoryBuilder factory =
        JsonFactory.builder()
            .recyclerPool(new ThreadBufferPool())
            // Whether map keys collide depends on a random seed, so one JVM could fail to read
            // them.
            .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW);
    if (usage == Usage.STATE) {
      factory.streamReadConstraints(STATE_CONSTRAINTS);
    }
    return configureMapper(JsonMapper.builder(new BoundedJsonFactory(factory)), usage, options)
        .build();
  }

  private static MapperBuilder<?, ?> configureMapper(
      MapperBuilder<?, ?> builder, Usage usage, Set<Option> options) {
    boolean isState = usage == Usage.STATE;
    builder
        .classIntrospector(new FieldIntrospector(usage, options))
        .annotationIntrospector(new ImplicitAnnotations(usage, options))
        .changeDefaultVisibility(checker -> checker.withFieldVisibility(Visibility.ANY))
        .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
        .configure(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY, isState)
        .configure(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS, isState)
        .configure(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, isState)
        .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .withCoercionConfig(
            LogicalType.Boolean,
            config -> config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail))
        .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .addModule(new SimpleModule("order").setSerializerModifier(new ContainerOrder(isState)))
        .addModule(UntypedNumbers.createModule());
    UniqueSubtypeResolver subtypeResolver = new UniqueSubtypeResolver();
    builder.subtypeResolver(subtypeResolver).addHandler(subtypeResolver.createProblemHandler());
    // Jackson applies the last modifier first, so its deserializer is the innermost.
    for (ValueDeserializerModifier modifier : listModifiers(isState, options)) {
      builder.addModule(
          new SimpleModule(modifier.getClass().getName()).setDeserializerModifier(modifier));
    }
    if (!isState) {
      builder.addHandler(
          NameSpellings.createDetector(() -> CodecScope.getCurrent().skippedSpellingCount++));
      for (Class<?> type : TimeNumbers.MILLISECOND_TYPES) {
        builder.withConfigOverride(
            type, override -> override.setFormat(JsonFormat.Value.forLeniency(false)));
      }
    }
    if (options.contains(Option.SPELLINGS)) {
      builder.addModule(ScalarSpellings.createOptionalModule());
    }
    if (usage == Usage.OUTPUT) {
      builder.addModule(new SimpleModule("subtypes").setSerializerModifier(new UntypedSubtypes()));
    }
    // Clients may run on Java 17.
    if (Runtime.version().feature() >= BLACKBIRD_MIN_JAVA_VERSION) {
      builder.addModule(new BlackbirdModule());
    }
    return builder;
  }

  private static List<ValueDeserializerModifier> listModifiers(
      boolean isState, Set<Option> options) {
    boolean isLegacy =
        options.contains(Option.LEGACY_FIELDS) || options.contains(Option.LEGACY_SETTERS);
    List<ValueDeserializerModifier> modifiers = new ArrayList<>();
    if (options.contains(Option.SPELLINGS)) {
      modifiers.add(new ScalarSpellings());
    }
    modifiers.addAll(
        List.of(
            new Constants(),
            new StrictScalars(),
            new TimeNumbers(isState, error -> CodecScope.getCurrent().reportAmbiguity(error)),
            new StoredContainers(isState)));
    modifiers.addAll(
        isState
            ? List.of(new DerivedProperties())
            : List.of(
                new NameSpellings(options.contains(Option.SPELLINGS)),
                new BackingFields(),
                new StrictDates()));
    modifiers.add(new AbsentProperties(isState || isLegacy, ConstructorlessClasses::isAllocator));
    modifiers.add(new ConstructorlessClasses());
    return modifiers;
  }
}
