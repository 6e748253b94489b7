package dev.dockslip.api.codec;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** The layout of a polymorphic or recursive type, whose values each carry their own schema. */
final class SubtypeLayout implements Layout {
  private record Subtype(String id, ObjectLayout layout) {}

  private final JavaType declared;
  private final Layouts layouts;
  private final Map<Class<?>, Optional<Subtype>> subtypesByClass = new ConcurrentHashMap<>();
  private final Map<String, Optional<Subtype>> subtypesById = new ConcurrentHashMap<>();

  SubtypeLayout(JavaType declared, Layouts layouts) {
    this.declared = declared;
    this.layouts = layouts;
  }

  @Override
  public void writeSchema(PackedWriter writer) {
    writer.writeKind(Kind.SUBTYPE);
    writer.writeString(layouts.startAnalysis().findTypeProperty(declared));
  }

  @Override
  public void writeValue(PackedWriter writer, @Nullable Object value) {
    if (value == null) {
      writer.writeNull();
      return;
    }
    Subtype subtype = findByClass(value.getClass()).orElseThrow(MismatchException::new);
    writer.writeString(subtype.id);
    subtype.layout.writeSchema(writer);
    subtype.layout.writeValue(writer, value);
  }

  @Override
  public @Nullable Object readValue(PackedReader reader) {
    String id = reader.readString();
    if (id == null) {
      return null;
    }
    ObjectLayout layout =
        subtypesById.computeIfAbsent(id, this::findById).orElseThrow(MismatchException::new).layout;
    if (!layout.skipSchema(reader)) {
      throw new MismatchException();
    }
    return layout.readValue(reader);
  }

  private Optional<Subtype> findById(String id) {
    return layouts.startAnalysis().findClass(declared, id).flatMap(this::findByClass);
  }

  private Optional<Subtype> findByClass(Class<?> runtimeClass) {
    return subtypesByClass.computeIfAbsent(runtimeClass, this::createSubtype);
  }

  private Optional<Subtype> createSubtype(Class<?> runtimeClass) {
    ClassAnalysis analysis = layouts.startAnalysis();
    return analysis
        .findShape(declared, runtimeClass)
        .map(
            shape ->
                new Subtype(
                    analysis.findTypeId(declared, runtimeClass).orElseThrow(),
                    layouts.createObjectLayout(shape, Set.of())));
  }
}
