package dev.dockslip.api.codec;

import static java.lang.invoke.MethodType.methodType;

import dev.dockslip.api.codec.Layout.MismatchException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;

/**
 * Composes the writers of a message's or an output's declared types. For a value that its {@link
 * Proof} covers, they produce the same bytes as Jackson, or throw {@link MismatchException}. See
 * journal/direct-json.md.
 */
final class DirectWriters {
  /** Writes the values of one declared type, except null. */
  interface Writer {
    void writeValue(JsonOutput output, Object value);
  }

  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final MethodType PROPERTY_WRITER =
      methodType(void.class, JsonOutput.class, Object.class);
  private static final Writer INTEGER =
      (output, value) -> output.writeLong(((Number) value).longValue());
  private static final Writer STRING = (output, value) -> output.writeString(value.toString());
  private static final Writer NUMBER = (output, value) -> output.writeAscii(value.toString());
  private static final Map<Class<?>, Writer> SCALAR_WRITERS =
      Map.ofEntries(
          Map.entry(Boolean.class, (output, value) -> output.writeBoolean((Boolean) value)),
          Map.entry(Double.class, (output, value) -> output.writeDouble((Double) value)),
          Map.entry(Byte.class, INTEGER),
          Map.entry(Short.class, INTEGER),
          Map.entry(Integer.class, INTEGER),
          Map.entry(Long.class, INTEGER),
          Map.entry(BigInteger.class, NUMBER),
          Map.entry(BigDecimal.class, NUMBER),
          Map.entry(String.class, STRING),
          Map.entry(UUID.class, STRING),
          Map.entry(Instant.class, STRING),
          Map.entry(LocalDate.class, STRING));

  private final ObjectMapper mapper = Mappers.getMapper(Usage.MESSAGE);

  /** Returns null unless all that {@code type} declares has a writer. */
  @Nullable Writer findWriter(JavaType type, Set<Class<?>> enclosingClasses) {
    Class<?> rawType = methodType(type.getRawClass()).wrap().returnType();
    ClassAnalysis analysis = new ClassAnalysis(mapper, Usage.MESSAGE);
    if (rawType == List.class) {
      Writer element = findWriter(type.getContentType(), enclosingClasses);
      return element == null
          ? null
          : (output, value) -> writeList(output, (List<?>) value, element);
    } else if (Classes.isOpaque(rawType) && !rawType.isEnum()) {
      return SCALAR_WRITERS.get(rawType);
    } else if (analysis.isPolymorphic(type)) {
      return analysis.findTypeProperty(type) == null ? null : createSubtypeWriter(type);
    } else if (rawType.isEnum()) {
      return findEnumWriter(rawType);
    }
    return enclosingClasses.contains(rawType)
        ? null
        : findObjectWriter(type, rawType, enclosingClasses);
  }

  /** Returns null unless each constant's JSON is a string that no code of the enum computes. */
  private @Nullable Writer findEnumWriter(Class<?> type) {
    if (!new ClassAnalysis(mapper, Usage.MESSAGE).hasPlainEnumSerializer(type)) {
      return null;
    }
    byte[][] names =
        Arrays.stream(type.getEnumConstants())
            .map(mapper::writeValueAsBytes)
            .toArray(byte[][]::new);
    return (output, value) -> output.writeRaw(names[((Enum<?>) value).ordinal()]);
  }

  private Writer createSubtypeWriter(JavaType declared) {
    Map<Class<?>, Optional<Writer>> writersByClass = new ConcurrentHashMap<>();
    return (output, value) -> {
      Optional<Writer> writer = writersByClass.get(value.getClass());
      if (writer == null) {
        writer = Optional.ofNullable(findObjectWriter(declared, value.getClass(), Set.of()));
        writersByClass.put(value.getClass(), writer);
      }
      writer.orElseThrow(MismatchException::new).writeValue(output, value);
    };
  }

  private @Nullable Writer findObjectWriter(
      JavaType declared, Class<?> runtimeClass, Set<Class<?>> enclosingClasses) {
    ClassAnalysis analysis = new ClassAnalysis(mapper, Usage.MESSAGE);
    ClassShape shape = analysis.findPlainShape(declared, runtimeClass).orElse(null);
    if (shape == null) {
      return null;
    }
    Set<Class<?>> extended = new HashSet<>(enclosingClasses);
    extended.add(runtimeClass);
    List<MethodHandle> steps = new ArrayList<>();
    for (ClassShape.Property property : shape.properties()) {
      Writer writer = findWriter(property.type(), extended);
      if (writer == null) {
        return null;
      }
      steps.add(composePropertyWriter(property, writer));
    }
    MethodHandle properties = Handles.composeSequence(steps, PROPERTY_WRITER);

    JsonOutput start = new JsonOutput(0);
    start.writeByte('{');
    String typeProperty = analysis.findTypeProperty(declared);
    if (typeProperty != null) {
      String id = analysis.findTypeId(declared, runtimeClass).orElseThrow();
      writeProperty(encodeName(typeProperty), STRING, /* omitsNull= */ false, start, id);
    }
    byte[] startBytes = start.toByteArray();
    return (output, value) -> {
      if (value.getClass() != runtimeClass) {
        throw new MismatchException();
      }
      output.writeRaw(startBytes);
      try {
        properties.invokeExact(output, value);
      } catch (Throwable throwable) {
        throw Handles.toUnchecked(throwable);
      }
      output.writeEnd('}');
    };
  }

  /** The writer is a constant of the handle, so the compiler inlines it and removes the boxing. */
  private static MethodHandle composePropertyWriter(ClassShape.Property property, Writer writer) {
    try {
      MethodHandle general =
          LOOKUP.findStatic(
              DirectWriters.class,
              "writeProperty",
              PROPERTY_WRITER.insertParameterTypes(0, byte[].class, Writer.class, boolean.class));
      return MethodHandles.filterArguments(
          MethodHandles.insertArguments(
              general, 0, encodeName(property.name()), writer, property.omitsNull()),
          1,
          LOOKUP.unreflectGetter(property.field()).asType(methodType(Object.class, Object.class)));
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(property.field() + " is not accessible", exception);
    }
  }

  /** Jackson escapes a property's name by other code than a string. */
  static byte[] encodeName(String name) {
    JsonOutput output = new JsonOutput(name.length());
    output.writeByte('"');
    output.writeRaw(new SerializedString(name).asQuotedUTF8());
    output.writeAscii("\":");
    return output.toByteArray();
  }

  static void writeProperty(
      byte[] name, Writer writer, boolean omitsNull, JsonOutput output, @Nullable Object value) {
    if (value != null || !omitsNull) {
      output.writeRaw(name);
      writeMember(writer, output, value);
    }
  }

  private static void writeList(JsonOutput output, List<?> elements, Writer writer) {
    output.writeByte('[');
    for (Object element : elements) {
      writeMember(writer, output, element);
    }
    output.writeEnd(']');
  }

  private static void writeMember(Writer writer, JsonOutput output, @Nullable Object value) {
    if (value == null) {
      output.writeAscii("null");
    } else {
      writer.writeValue(output, value);
    }
    output.writeByte(',');
  }
}
