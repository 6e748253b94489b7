package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Refuses JSON whose data would be dropped because only a getter has its name, while a private
 * field of another name holds it, such as {@code mName} behind {@code getName}.
 */
public final class BackingFields extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    BeanDeserializerBase bean = NameSpellings.findBean(deserializer);
    if (bean == null || bean.hasAnySetter() || description.getBeanClass().isRecord()) {
      return deserializer;
    }
    Set<String> ignoredNames =
        config
            .getAnnotationIntrospector()
            .findPropertyIgnoralByName(config, description.getClassInfo())
            .getIgnored();
    Map<String, AnnotatedMember> gettersByName = new HashMap<>();
    Set<String> fieldNames = new HashSet<>();
    for (BeanPropertyDefinition property : description.get().findProperties()) {
      if (property.hasGetter()
          && !property.couldDeserialize()
          && !ignoredNames.contains(property.getName())) {
        gettersByName.put(property.getName(), property.getGetter());
      } else if (property.hasField() && isBackingField(property.getField().getAnnotated())) {
        fieldNames.add(property.getName());
      }
    }
    if (gettersByName.isEmpty() || fieldNames.isEmpty()) {
      return deserializer;
    }
    gettersByName.values().forEach(getter -> getter.fixAccess(true));
    return new Deserializer(deserializer, gettersByName, fieldNames);
  }

  private static boolean isBackingField(Field field) {
    String accessorPattern = "(?i)(get|is|set)?\\Q" + field.getName() + "\\E";
    return Modifier.isPrivate(field.getModifiers())
        && !field.isAnnotationPresent(JsonProperty.class)
        && Arrays.stream(field.getDeclaringClass().getDeclaredMethods())
            .noneMatch(method -> method.getName().matches(accessorPattern));
  }

  private static boolean hasData(JsonNode node) {
    return !node.isEmpty()
        || (node.isString() && !node.stringValue().isEmpty())
        || (node.isNumber() && node.asDouble(1) != 0)
        || (node.isBoolean() && node.booleanValue());
  }

  /** A getter that throws, as for a null field, has no data either. */
  private static boolean returnsData(AnnotatedMember getter, Object owner) {
    Object result;
    try {
      result = getter.getValue(owner);
    } catch (IllegalArgumentException failure) {
      return false;
    }
    return result != null
        && !List.of("", false, Optional.empty(), Map.of()).contains(result)
        && !(result instanceof Number number && number.doubleValue() == 0)
        && !(result instanceof Collection<?> collection && collection.isEmpty())
        && !(result.getClass().isArray() && Array.getLength(result) == 0);
  }

  private static final class Deserializer extends DelegatingDeserializer {
    private final Map<String, AnnotatedMember> gettersByName;
    private final Set<String> fieldNames;

    Deserializer(
        ValueDeserializer<?> delegate,
        Map<String, AnnotatedMember> gettersByName,
        Set<String> fieldNames) {
      super(delegate);
      this.gettersByName = gettersByName;
      this.fieldNames = fieldNames;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new Deserializer(delegate, gettersByName, fieldNames);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      BufferedObject object = BufferedObject.readObject(parser, context);
      if (object == null) {
        return super.deserialize(parser, context);
      }
      Object value = super.deserialize(object.createParser(context), context);
      List<String> absentNames =
          fieldNames.stream().filter(name -> !object.getNames().contains(name)).sorted().toList();
      if (value == null || absentNames.isEmpty()) {
        return value;
      }
      gettersByName.forEach(
          (name, getter) -> {
            if (object.getNames().contains(name)
                && getter.getDeclaringClass().isInstance(value)
                && hasData(object.getValue(name, context))
                && !returnsData(getter, value)) {
              context.reportInputMismatch(
                  this,
                  "property \"%s\" would be dropped, because it has only a getter; if one of the fields %s holds it, name it there with @JsonProperty, and otherwise in @JsonIgnoreProperties",
                  name,
                  absentNames);
            }
          });
      return value;
    }
  }
}
