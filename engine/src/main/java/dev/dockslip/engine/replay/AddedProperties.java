package dev.dockslip.engine.replay;

import dev.dockslip.protocol.message.JournalRecord;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Recognizes JSON that differs from other JSON only by further properties. */
final class AddedProperties {
  private static final ObjectReader READER =
      JsonMapper.shared().reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private AddedProperties() {}

  /** Returns whether {@code change} only adds properties to the value that it replaces. */
  static boolean isRewrite(JournalRecord.StateChange change) {
    return isExtension(change.previousValue(), change.value());
  }

  static boolean isExtension(byte @Nullable [] original, byte @Nullable [] extended) {
    try {
      return original != null
          && extended != null
          && isExtension(READER.readTree(original), READER.readTree(extended));
    } catch (JacksonException notJson) {
      return false;
    }
  }

  private static boolean isExtension(JsonNode original, JsonNode extended) {
    if (original.isObject() && extended.isObject()) {
      return original
          .propertyStream()
          .allMatch(property -> isExtension(property.getValue(), extended.path(property.getKey())));
    }
    if (original.isArray() && extended.isArray() && original.size() == extended.size()) {
      return IntStream.range(0, original.size())
          .allMatch(index -> isExtension(original.get(index), extended.get(index)));
    }
    return original.equals(extended);
  }
}
