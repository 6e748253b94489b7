package dev.dockslip.api.codec;

import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectMapper;

/**
 * Reads state that is stored as plain JSON. Either data format 1 wrote it from the getters, or
 * another codec wrote it from the fields, and the bytes do not tell which.
 */
final class PlainState {
  private PlainState() {}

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
      ObjectMapper mapper = Mappers.getFormat1StateMapper();
      return mapper
          .readTree(mapper.writeValueAsBytes(value))
          .equals(mapper.readTree(Mappers.getFormat1AccessorMapper().writeValueAsBytes(value)));
    } catch (JacksonException failedGetter) {
      return false;
    }
  }

  /** Values that cannot be written, such as those with a null field that is new, count as equal. */
  private static boolean hasEqualFields(Object first, Object second) {
    try {
      ObjectMapper mapper = Mappers.getFormat1StateMapper();
      return Arrays.equals(mapper.writeValueAsBytes(first), mapper.writeValueAsBytes(second));
    } catch (JacksonException failedGetter) {
      return true;
    }
  }
}
