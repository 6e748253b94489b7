package dev.dockslip.api.codec;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.PropertyWriter;

/** Finds the fields, at any depth of decoded state, that its stored JSON lacks. */
final class AbsentFields {
  /**
   * @param owner the first decoded object that has the field
   * @param storedOwners the JSON of all such objects
   */
  record AbsentField(String name, Object owner, List<ObjectNode> storedOwners) {}

  private final SerializationContext context =
      Mappers.getMapper(Usage.STATE)._serializationContext();
  private final Map<Field, AbsentField> absentFields = new LinkedHashMap<>();

  private AbsentFields() {}

  static Collection<AbsentField> findFields(JsonNode stored, Object value) {
    AbsentFields search = new AbsentFields();
    search.visitValue(stored, value);
    return search.absentFields.values();
  }

  private void visitValue(JsonNode stored, @Nullable Object value) {
    if (value == null || !stored.isContainer()) {
      return;
    }
    if (value instanceof Optional<?> optional) {
      visitValue(stored, optional.orElse(null));
      return;
    }
    List<?> elements =
        Containers.listElements(value instanceof Map<?, ?> map ? map.values() : value);
    if (elements != null) {
      Iterator<JsonNode> children = stored.iterator();
      for (int index = 0; index < elements.size() && children.hasNext(); index++) {
        visitValue(children.next(), elements.get(index));
      }
    } else if (stored instanceof ObjectNode object && !Classes.isOpaque(value.getClass())) {
      context
          .findValueSerializer(value.getClass())
          .properties()
          .forEachRemaining(property -> visitProperty(object, value, property));
    }
  }

  private void visitProperty(ObjectNode stored, Object owner, PropertyWriter property) {
    if (property.getMember() == null
        || !(property.getMember().getMember() instanceof Field field)) {
      return;
    }
    JsonNode child = findStoredValue(stored, property);
    if (child != null) {
      visitValue(child, property.getMember().getValue(owner));
    } else {
      absentFields
          .computeIfAbsent(
              field, unused -> new AbsentField(property.getName(), owner, new ArrayList<>()))
          .storedOwners()
          .add(stored);
    }
  }

  private @Nullable JsonNode findStoredValue(ObjectNode stored, PropertyWriter property) {
    if (stored.has(property.getName())) {
      return stored.get(property.getName());
    }
    return property.findAliases(context.getConfig()).stream()
        .map(PropertyName::getSimpleName)
        .filter(stored::has)
        .findFirst()
        .map(stored::get)
        .orElse(null);
  }
}
