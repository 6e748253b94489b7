package dev.dockslip.api.codec;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** Reads JSON documents with the calling thread's {@link ReusableParser}. */
public final class JsonDocuments {
  private static final BoundedJsonFactory PARSERS =
      (BoundedJsonFactory) Mappers.getMapper(Usage.MESSAGE).tokenStreamFactory();

  private JsonDocuments() {}

  /**
   * Returns the result of {@code reader}, which starts at the first token and consumes one value.
   * Returns null if it throws, or if {@code bytes} are not exactly one JSON value.
   */
  public static <T> @Nullable T tryRead(byte[] bytes, Function<JsonParser, @Nullable T> reader) {
    return tryRead(bytes, reader, CodecScope.getCurrent());
  }

  static <T> @Nullable T tryRead(
      byte[] bytes, Function<? super ReusableParser, @Nullable T> reader, CodecScope scope) {
    ReusableParser parser = scope.idleParser;
    if (parser == null || bytes.length > BoundedJsonFactory.MAX_SHARING_DOCUMENT_BYTES) {
      parser = PARSERS.createReusableParser(bytes.length);
    } else {
      scope.idleParser = null;
    }
    T value;
    try {
      parser.setDocument(bytes);
      value = parser.nextToken() == null ? null : reader.apply(parser);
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
}
