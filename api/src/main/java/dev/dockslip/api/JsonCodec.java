package dev.dockslip.api;

import static java.util.Objects.requireNonNull;

import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** JSON through Jackson. Map entries are sorted, so that encoding is the same in every process. */
final class JsonCodec<T> implements Codec<T> {
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build())
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private final Class<T> type;
  private final ObjectReader reader;
  private final ObjectWriter writer;

  JsonCodec(Class<T> type, boolean rejectUnknownProperties) {
    this.type = type;
    ObjectReader lenientReader = MAPPER.readerFor(type);
    reader =
        rejectUnknownProperties
            ? lenientReader.with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            : lenientReader;
    writer = MAPPER.writerFor(type);
  }

  /** Encodes {@code value} according to its runtime class. */
  static byte[] encodeAny(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  @Override
  public byte[] encode(T value) {
    return writer.writeValueAsBytes(requireNonNull(value, "value"));
  }

  @Override
  public T decode(byte[] bytes) {
    T value = reader.readValue(bytes);
    if (value == null) {
      throw new IllegalArgumentException(
          "expected a JSON " + type.getSimpleName() + ", found null");
    }
    return value;
  }
}
