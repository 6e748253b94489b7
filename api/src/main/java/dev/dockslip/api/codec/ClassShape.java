package dev.dockslip.api.codec;

import java.lang.reflect.Field;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.deser.SettableBeanProperty;

/**
 * How Jackson maps a class whose fields it copies unchanged.
 *
 * @param properties one per stored field, in the order in which they are written
 * @param factory creates an instance with its initial values, unless the class is a record
 */
record ClassShape(Class<?> type, List<Property> properties, Supplier<Object> factory) {
  /**
   * A field and its JSON property.
   *
   * @param target what Jackson reads it with
   * @param losesNull whether null is omitted, and then rejected or replaced by an initial value
   */
  record Property(
      String name,
      Field field,
      JavaType type,
      SettableBeanProperty target,
      boolean omitsNull,
      boolean losesNull) {}
}
