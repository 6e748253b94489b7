package dev.dockslip.api.codec;

import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * The fast path of a message's or an output's {@link JsonCodec}. It never reports an error: for
 * anything unusual in the type, the value or the JSON, it returns null, and the general path
 * decides. See journal/direct-json.md.
 */
final class DirectJson {
  private final @Nullable DirectReader reader;
  private final DirectWriters.@Nullable Writer writer;

  DirectJson(Class<?> type) {
    JavaType javaType = Mappers.getMapper(Usage.MESSAGE).constructType(type);
    reader = callOrNull(() -> new DirectReaders().findRootReader(javaType));
    writer = callOrNull(() -> new DirectWriters().findWriter(javaType, Set.of()));
  }

  @Nullable Object tryDecode(byte[] bytes, CodecScope scope) {
    return reader == null ? null : JsonDocuments.tryRead(bytes, reader::readValue, scope);
  }

  /** {@code value} must be covered by its {@link Proof}. */
  byte @Nullable [] tryEncode(Object value) {
    if (writer == null) {
      return null;
    }
    CodecScope scope = CodecScope.getCurrent();
    JsonOutput output = new JsonOutput(scope.acquireBuffer());
    try {
      writer.writeValue(output, value);
      return output.toByteArray();
    } catch (RuntimeException unusualValue) {
      return null;
    } finally {
      scope.releaseBuffer();
    }
  }

  private static <R> @Nullable R callOrNull(Supplier<@Nullable R> analysis) {
    try {
      return analysis.get();
    } catch (RuntimeException unusualType) {
      return null;
    }
  }
}
