package dev.dockslip.api.codec;

import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * The fields of one class or record, one after the other. Each direction is one composed method
 * handle, which the JIT compiler turns into straight-line code without boxing.
 */
final class ObjectLayout implements Layout {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final MethodType FIELD_WRITER =
      methodType(void.class, PackedWriter.class, Object.class);
  private static final MethodType FIELD_READER =
      methodType(void.class, Object.class, PackedReader.class);

  /** The types that the writer and the reader have methods for, and those methods' suffixes. */
  private static final Map<Class<?>, String> DIRECT_TYPES =
      Map.of(
          boolean.class,
          "Boolean",
          int.class,
          "Int",
          long.class,
          "Long",
          float.class,
          "Float",
          double.class,
          "Double",
          String.class,
          "String");

  private final byte[] schema;
  private final MethodHandle encoder;
  private final MethodHandle decoder;
  private final boolean mayHaveConstants;

  ObjectLayout(ClassShape shape, Function<JavaType, Layout> layouts) {
    PackedWriter schemaWriter = new PackedWriter(0);
    schemaWriter.writeKind(Kind.OBJECT);
    schemaWriter.writeCount(shape.properties().size());
    List<Field> fields = shape.properties().stream().map(ClassShape.Property::field).toList();
    List<MethodHandle> fieldWriters = new ArrayList<>();
    List<MethodHandle> valueReaders = new ArrayList<>();
    try {
      for (ClassShape.Property property : shape.properties()) {
        Field field = property.field();
        Layout layout = layouts.apply(property.type());
        PackedNames.writeName(schemaWriter, property.name());
        if (property.omitsNull() && !Classes.wrapsNull(property.type())) {
          schemaWriter.writeKind(Kind.OMITTABLE);
        }
        layout.writeSchema(schemaWriter);
        fieldWriters.add(
            filterArguments(findWriter(field.getType(), layout), 1, LOOKUP.unreflectGetter(field)));
        valueReaders.add(findReader(field.getType(), layout));
      }
      encoder = Handles.composeSequence(fieldWriters, FIELD_WRITER);
      decoder =
          (shape.type().isRecord()
                  ? composeRecordReader(shape.type(), fields, valueReaders)
                  : composeClassReader(shape.factory(), fields, valueReaders))
              .asType(methodType(Object.class, PackedReader.class));
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(
          "the members of " + shape.type() + " are not accessible", exception);
    }
    schema = schemaWriter.toByteArray();
    mayHaveConstants = Constants.mayHaveConstants(shape.type());
  }

  @Override
  public void writeSchema(PackedWriter writer) {
    writer.writeRaw(schema);
  }

  /** Consumes this layout's schema, if it follows. */
  boolean skipSchema(PackedReader reader) {
    return reader.skipRaw(schema);
  }

  @Override
  public void writeValue(PackedWriter writer, @Nullable Object value) {
    try {
      encoder.invokeExact(writer, value);
    } catch (Throwable throwable) {
      throw Handles.toUnchecked(throwable);
    }
  }

  @Override
  public Object readValue(PackedReader reader) {
    try {
      Object value = (Object) decoder.invokeExact(reader);
      return mayHaveConstants ? Constants.restoreConstant(value) : value;
    } catch (Throwable throwable) {
      throw Handles.toUnchecked(throwable);
    }
  }

  private static MethodHandle findWriter(Class<?> type, Layout layout)
      throws ReflectiveOperationException {
    return DIRECT_TYPES.containsKey(type)
        ? LOOKUP.findVirtual(
            PackedWriter.class, "write" + DIRECT_TYPES.get(type), methodType(void.class, type))
        : LOOKUP
            .findVirtual(Layout.class, "writeValue", FIELD_WRITER)
            .bindTo(layout)
            .asType(methodType(void.class, PackedWriter.class, type));
  }

  private static MethodHandle findReader(Class<?> type, Layout layout)
      throws ReflectiveOperationException {
    return DIRECT_TYPES.containsKey(type)
        ? LOOKUP.findVirtual(PackedReader.class, "read" + DIRECT_TYPES.get(type), methodType(type))
        : LOOKUP
            .findVirtual(Layout.class, "readValue", methodType(Object.class, PackedReader.class))
            .bindTo(layout)
            .asType(methodType(type, PackedReader.class));
  }

  /** Returns {@code reader -> new R(readA(reader), readB(reader))}, in the order of the fields. */
  private static MethodHandle composeRecordReader(
      Class<?> type, List<Field> fields, List<MethodHandle> valueReaders)
      throws ReflectiveOperationException {
    Constructor<?> constructor = RecordConstructors.findCanonical(type);
    constructor.setAccessible(true);
    List<String> names = fields.stream().map(Field::getName).toList();
    MethodHandle reordered =
        permuteArguments(
            LOOKUP.unreflectConstructor(constructor),
            methodType(type, fields.stream().map(Field::getType).toArray(Class<?>[]::new)),
            Arrays.stream(type.getRecordComponents())
                .mapToInt(component -> names.indexOf(component.getName()))
                .toArray());
    return permuteArguments(
        filterArguments(reordered, 0, valueReaders.toArray(MethodHandle[]::new)),
        methodType(type, PackedReader.class),
        new int[fields.size()]);
  }

  /**
   * Returns {@code reader -> { value = factory.get(); value.a = readA(reader); return value; }}.
   */
  private static MethodHandle composeClassReader(
      Supplier<Object> factory, List<Field> fields, List<MethodHandle> valueReaders)
      throws ReflectiveOperationException {
    List<MethodHandle> assignments = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      assignments.add(
          filterArguments(LOOKUP.unreflectSetter(fields.get(index)), 1, valueReaders.get(index)));
    }
    return Handles.composeInitialization(
        factory, Handles.composeSequence(assignments, FIELD_READER));
  }
}
