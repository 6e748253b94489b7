package dev.dockslip.api.codec;

import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Reads state that is stored as plain JSON. Either data format 1 wrote it from the getters, or
 * another codec wrote it from the fields, and the bytes do not tell which.
 */
final class PlainState {
  /** Omits the properties that have only an annotated getter, which may read the clock or throw. */
  private static final class DerivedPropertyFilter extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config,
        BeanDescription.Supplier description,
        List<BeanPropertyWriter> writers) {
      for (BeanPropertyDefinition property : description.get().findProperties()) {
        if (property.isExplicitlyIncluded() && !property.couldDeserialize()) {
          writers.removeIf(writer -> writer.getName().equals(property.getName()));
        }
      }
      return writers;
    }
  }

  private static final ObjectMapper FIELD_WRITER =
      omitDerivedProperties(Mappers.getFormat1StateMapper());
  private static final ObjectMapper GETTER_WRITER =
      omitDerivedProperties(Mappers.getFormat1AccessorMapper());

  private PlainState() {}

  private static ObjectMapper omitDerivedProperties(ObjectMapper mapper) {
    return mapper
        .rebuild()
        .addModule(
            new SimpleModule("derived-filter").setSerializerModifier(new DerivedPropertyFilter()))
        .build();
  }

  /**
   * Throws {@link IllegalArgumentException} if the value depends on which writer it was. It decodes
   * its own instances, because a getter may change a field.
   */
  static <T> void checkUnambiguous(byte[] bytes, Class<T> type) {
    ObjectMapper fieldMapper = Mappers.getFormat1StateMapper();
    ObjectMapper accessorMapper = Mappers.getFormat1AccessorMapper();
    T viaSetters;
    try {
      viaSetters = accessorMapper.readValue(bytes, type);
    } catch (JacksonException rejectedBySetter) {
      return;
    }
    T viaFields = fieldMapper.readValue(bytes, type);
    if (hasEqualAccessors(viaFields) || hasEqualFields(viaFields, viaSetters)) {
      return;
    }
    throw new IllegalArgumentException(
        "the accessors of %s convert its fields, and its stored JSON may hold either value; declare the codec that wrote it (Jackson's JsonMapper for data format 1), and migrateTo this one"
            .formatted(type.getSimpleName()));
  }

  private static boolean hasEqualAccessors(Object value) {
    try {
      return FIELD_WRITER
          .readTree(FIELD_WRITER.writeValueAsBytes(value))
          .equals(FIELD_WRITER.readTree(GETTER_WRITER.writeValueAsBytes(value)));
    } catch (JacksonException failedGetter) {
      return false;
    }
  }

  /** Values that cannot be written, such as those with a null field that is new, count as equal. */
  private static boolean hasEqualFields(Object first, Object second) {
    try {
      return Arrays.equals(
          FIELD_WRITER.writeValueAsBytes(first), FIELD_WRITER.writeValueAsBytes(second));
    } catch (JacksonException failedGetter) {
      return true;
    }
  }
}
