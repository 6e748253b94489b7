package dev.dockslip.api.codec;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The layout of {@code Object}. Unlike JSON, it preserves every Long and BigDecimal. */
final class UntypedLayout implements Layout {
  static final UntypedLayout INSTANCE = new UntypedLayout();

  private record Variant(Class<?> type, Layout layout, byte[] schema) {}

  private final List<Variant> variants = new ArrayList<>();

  private UntypedLayout() {
    addVariant(String.class, ScalarLayouts.STRING);
    for (Class<?> type : List.of(Integer.class, Long.class, Double.class, Boolean.class)) {
      addVariant(type, ScalarLayouts.FIXED_WIDTH.get(type));
    }
    addVariant(BigDecimal.class, ScalarLayouts.DECIMAL);
    addVariant(List.class, ContainerLayouts.findCollectionLayout(List.class, this));
    addVariant(Map.class, ContainerLayouts.findMapLayout(Map.class, ScalarLayouts.STRING, this));
  }

  static boolean preservesNumber(@Nullable Object value) {
    return value instanceof Long || (value != null && value.getClass() == BigDecimal.class);
  }

  @Override
  public void writeSchema(PackedWriter writer) {
    writer.writeKind(Kind.ANY);
  }

  @Override
  public void writeValue(PackedWriter writer, @Nullable Object value) {
    writer.writeBoolean(value != null);
    if (value == null) {
      return;
    }
    for (Variant variant : variants) {
      if (variant.type.isInstance(value)) {
        writer.writeRaw(variant.schema);
        variant.layout.writeValue(writer, value);
        return;
      }
    }
    throw new MismatchException();
  }

  @Override
  public @Nullable Object readValue(PackedReader reader) {
    if (!reader.readBoolean()) {
      return null;
    }
    for (Variant variant : variants) {
      if (reader.skipRaw(variant.schema)) {
        return variant.layout.readValue(reader);
      }
    }
    throw new MismatchException();
  }

  private void addVariant(Class<?> type, @Nullable Layout layout) {
    variants.add(new Variant(type, requireNonNull(layout), layout.encodeSchema()));
  }
}
