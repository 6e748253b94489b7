package dev.dockslip.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.module.blackbird.BlackbirdModule;

/** JSON through Jackson, configured to fail where its defaults would change a value. */
final class JsonCodec<T> implements Codec<T> {
  /** Sorts maps and sets, so that a request has the same bytes in every process. */
  private static final JsonMapper MESSAGE_MAPPER =
      createBuilder()
          .enable(
              SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS,
              SerializationFeature.ORDER_SET_ELEMENTS)
          .build();

  /** Writes an object's fields, and nothing that could not be read back into one. */
  private static final JsonMapper STATE_MAPPER =
      createBuilder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .changeDefaultVisibility(checker -> checker.withFieldVisibility(Visibility.ANY))
          .enable(
              MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY,
              MapperFeature.REQUIRE_SETTERS_FOR_GETTERS,
              MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
          .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
          .addModule(new SimpleModule().setSerializerModifier(new StableMapOrder()))
          .build();

  private final Class<T> type;
  private final ObjectReader reader;
  private final ObjectWriter writer;

  JsonCodec(Class<T> type, boolean isStrict) {
    if (type == Void.class) {
      throw new IllegalArgumentException(
          "type Void has no values; for a service whose response is not needed, use Service.of(name, requestType)");
    }
    this.type = type;
    JsonMapper mapper = isStrict ? STATE_MAPPER : MESSAGE_MAPPER;
    reader = mapper.readerFor(type);
    writer = mapper.writerFor(type);
  }

  private static JsonMapper.Builder createBuilder() {
    return JsonMapper.builder(JsonFactory.builder().recyclerPool(new ThreadBufferPool()).build())
        .addModule(new BlackbirdModule())
        .annotationIntrospector(new PrimitiveInclusion())
        .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .withCoercionConfig(
            LogicalType.Boolean,
            config -> config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail))
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE);
  }

  /** Encodes {@code value} according to its runtime class. */
  static byte[] encodeAny(Object value) {
    return MESSAGE_MAPPER.writeValueAsBytes(value);
  }

  @Override
  public byte[] encode(T value) {
    return writer.writeValueAsBytes(requireNonNull(value, "value"));
  }

  @Override
  public T decode(byte[] bytes) {
    T value;
    try {
      value = reader.readValue(bytes);
    } catch (JacksonException exception) {
      // The location names no source, and the message has the path of the field without it.
      throw exception.clearLocation();
    }
    if (value == null) {
      throw new IllegalArgumentException(
          "expected a JSON " + type.getSimpleName() + ", found null");
    }
    return value;
  }
}
