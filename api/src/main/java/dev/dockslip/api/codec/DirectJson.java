package dev.dockslip.api.codec;

import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;

/**
 * The fast path of a message's or an output's {@link JsonCodec}. It never reports an error: for
 * anything unusual in the type, the value or the JSON, it returns null, and the general path
 * decides. See journal/direct-json.md.
 */
final class DirectJson {
  /** Bounds what a small value pays for following a large one. */
  private static final int MAX_INITIAL_CAPACITY = 1024;

  private final BoundedJsonFactory parsers;
  private final @Nullable DirectReader reader;
  private final DirectWriters.@Nullable Writer writer;

  /** Only grows, so that threads rarely write it. Any value is correct. */
  private int initialCapacity;

  DirectJson(Class<?> type) {
    ObjectMapper mapper = Mappers.getMapper(Usage.MESSAGE);
    JavaType javaType = mapper.constructType(type);
    parsers = (BoundedJsonFactory) mapper.tokenStreamFactory();
    reader = callOrNull(() -> new DirectReaders().findRootReader(javaType));
    writer = callOrNull(() -> new DirectWriters().findWriter(javaType, Set.of()));
  }

  @Nullable Object tryDecode(byte[] bytes, CodecScope scope) {
    if (reader == null) {
      return null;
    }
    ReusableParser parser = scope.idleParser;
    if (parser == null || bytes.length > BoundedJsonFactory.MAX_SHARING_DOCUMENT_BYTES) {
      parser = parsers.createReusableParser(bytes.length);
    } else {
      scope.idleParser = null;
    }
    Object value;
    try {
      parser.setDocument(bytes);
      parser.nextToken();
      value = reader.readValue(parser);
      value = parser.isAtEnd() ? value : null;
    } catch (RuntimeException unusualJson) {
      value = null;
    }
    if (value != null && parser.isReusable()) {
      scope.idleParser = parser;
    } else {
      parser.close();
    }
    return value;
  }

  /** {@code value} must be covered by its {@link Proof}. */
  byte @Nullable [] tryEncode(Object value) {
    if (writer == null) {
      return null;
    }
    JsonOutput output = new JsonOutput(initialCapacity);
    try {
      writer.writeValue(output, value);
    } catch (RuntimeException unusualValue) {
      return null;
    }
    byte[] bytes = output.toByteArray();
    if (initialCapacity < Math.min(bytes.length, MAX_INITIAL_CAPACITY)) {
      initialCapacity = Math.min(bytes.length, MAX_INITIAL_CAPACITY);
    }
    return bytes;
  }

  private static <R> @Nullable R callOrNull(Supplier<@Nullable R> analysis) {
    try {
      return analysis.get();
    } catch (RuntimeException unusualType) {
      return null;
    }
  }
}
