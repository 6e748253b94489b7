package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.module.blackbird.BlackbirdModule;

/** Jackson, configured to fail where its defaults would change a value. */
final class Mappers {
  private static final int BLACKBIRD_MIN_JAVA_VERSION = 25;

  /** State comes from its own handler, so it needs no defense against long numbers and names. */
  static final StreamReadConstraints STATE_CONSTRAINTS =
      StreamReadConstraints.builder()
          .maxNumberLength(Integer.MAX_VALUE)
          .maxNameLength(Integer.MAX_VALUE)
          .build();

  private static final ObjectMapper STATE = createBuilder(Usage.STATE).build();
  private static final ObjectMapper MESSAGE = createBuilder(Usage.MESSAGE).build();
  private static final ObjectMapper OUTPUT = createBuilder(Usage.OUTPUT).build();

  private Mappers() {}

  static ObjectMapper getMapper(Usage usage) {
    return usage == Usage.STATE ? STATE : MESSAGE;
  }

  /**
   * Returns a mapper like {@link #getMapper} that writes all fields, despite {@code @JsonInclude}.
   */
  static ObjectMapper getMapperWithoutOmissions(Usage usage) {
    return switch (usage) {
      case STATE -> WithoutOmissions.STATE;
      case MESSAGE -> WithoutOmissions.MESSAGE;
      case OUTPUT -> WithoutOmissions.OUTPUT;
    };
  }

  /** Returns the mapper that writes emits, replies and HTTP requests. */
  static ObjectMapper getOutputMapper() {
    return OUTPUT;
  }

  /** Returns the mapper for state, but with sets that are decoded as in a message. */
  static ObjectMapper getFormat1StateMapper() {
    return Format1State.FIELD_MAPPER;
  }

  /** Like {@link #getFormat1StateMapper}, but it calls getters and setters, as format 1 did. */
  static ObjectMapper getFormat1AccessorMapper() {
    return Format1State.ACCESSOR_MAPPER;
  }

  private static MapperBuilder<?, ?> createBuilder(Usage usage) {
    JsonFactoryBuilder factory =
        JsonFactory.builder()
            .recyclerPool(new ThreadBufferPool())
            // Whether map keys collide depends on a random seed, so one JVM could fail to read
            // them.
            .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW);
    if (usage == Usage.STATE) {
      factory.streamReadConstraints(STATE_CONSTRAINTS);
    }
    return configureMapper(JsonMapper.builder(new BoundedJsonFactory(factory)), usage);
  }

  private static MapperBuilder<?, ?> configureMapper(MapperBuilder<?, ?> builder, Usage usage) {
    boolean isState = usage == Usage.STATE;
    builder
        .classIntrospector(new FieldIntrospector(/* omitsBackingFields= */ !isState))
        .annotationIntrospector(new ImplicitAnnotations(usage))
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
        .addModule(new SimpleModule("scalars").setDeserializerModifier(new StrictScalars()))
        .addModule(UntypedNumbers.createModule())
        .addModule(
            new SimpleModule("classes").setDeserializerModifier(new ConstructorlessClasses()));
    UniqueSubtypeResolver subtypeResolver = new UniqueSubtypeResolver();
    builder.subtypeResolver(subtypeResolver).addHandler(subtypeResolver.createProblemHandler());
    if (isState) {
      builder
          .addModule(new SimpleModule("derived").setDeserializerModifier(new DerivedProperties()))
          .addModule(
              new SimpleModule("containers").setDeserializerModifier(new StoredContainers()));
    } else {
      builder
          .addModule(new SimpleModule("booleans").setDeserializerModifier(new BooleanFieldNames()))
          .addModule(new SimpleModule("dates").setDeserializerModifier(new StrictDates()));
      for (Class<?> type : StrictDates.MILLISECOND_TYPES) {
        builder.withConfigOverride(
            type, override -> override.setFormat(JsonFormat.Value.forLeniency(false)));
      }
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

  private static final class Format1State extends ImplicitAnnotations {
    private static final long serialVersionUID = 1;
    static final ObjectMapper FIELD_MAPPER = createMapper(/* keepsAccessors= */ false);
    static final ObjectMapper ACCESSOR_MAPPER = createMapper(/* keepsAccessors= */ true);

    Format1State() {
      super(Usage.STATE);
    }

    private static ObjectMapper createMapper(boolean keepsAccessors) {
      return createBuilder(Usage.STATE)
          .classIntrospector(new FieldIntrospector(/* omitsBackingFields= */ false, keepsAccessors))
          .annotationIntrospector(new Format1State())
          .build();
    }

    @Override
    Class<?> selectContainerClass(JavaType type) {
      return DecodedContainers.selectClass(type, Usage.MESSAGE);
    }
  }

  private static final class WithoutOmissions extends ImplicitAnnotations {
    private static final long serialVersionUID = 1;
    static final ObjectMapper STATE = createMapper(Usage.STATE);
    static final ObjectMapper MESSAGE = createMapper(Usage.MESSAGE);
    static final ObjectMapper OUTPUT = createMapper(Usage.OUTPUT);

    WithoutOmissions(Usage usage) {
      super(usage);
    }

    private static ObjectMapper createMapper(Usage usage) {
      return createBuilder(usage)
          .classIntrospector(new FieldIntrospector(/* omitsBackingFields= */ false))
          .annotationIntrospector(new WithoutOmissions(usage))
          .build();
    }

    /** Omits only a null that would decode to an empty {@code Optional} or a {@code NullNode}. */
    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
      return annotated instanceof AnnotatedMember member && Classes.wrapsNull(member.getType())
          ? JsonInclude.Value.empty().withValueInclusion(JsonInclude.Include.NON_NULL)
          : JsonInclude.Value.empty();
    }
  }
}
