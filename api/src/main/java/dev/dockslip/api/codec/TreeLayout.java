package dev.dockslip.api.codec;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Stores a {@link JsonNode} as maps and lists, which preserves the class of each number's node. */
record TreeLayout(Class<?> type) implements Layout {
  /** Without {@link UntypedNumbers}, which would turn a short decimal into a double. */
  private static final JsonMapper MAPPER = new JsonMapper();

  @Override
  public void writeSchema(PackedWriter writer) {
    UntypedLayout.INSTANCE.writeSchema(writer);
  }

  @Override
  public void writeValue(PackedWriter writer, @Nullable Object value) {
    UntypedLayout.INSTANCE.writeValue(
        writer, MAPPER.treeToValue((JsonNode) requireNonNull(value), Object.class));
  }

  @Override
  public Object readValue(PackedReader reader) {
    return type.cast(MAPPER.valueToTree(UntypedLayout.INSTANCE.readValue(reader)));
  }
}
