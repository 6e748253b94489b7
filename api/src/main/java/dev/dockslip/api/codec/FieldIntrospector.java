package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.lang.reflect.Modifier;
import java.util.Map;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AccessorNamingStrategy;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.AnnotationMap;
import tools.jackson.databind.introspect.BasicClassIntrospector;
import tools.jackson.databind.introspect.POJOPropertiesCollector;
import tools.jackson.databind.introspect.POJOPropertyBuilder;

/**
 * Makes Jackson read and write a property's field instead of calling its accessors, which may
 * change the value. Names and annotations still come from all members of the property.
 */
final class FieldIntrospector extends BasicClassIntrospector {
  private static final long serialVersionUID = 1;

  private final boolean omitsBackingFields;
  private final boolean keepsAccessors;

  /**
   * With {@code omitsBackingFields}, a class that has getters without a field of their name does
   * not write its private fields without a getter, which presumably hold the same data.
   */
  FieldIntrospector(boolean omitsBackingFields) {
    this(omitsBackingFields, /* keepsAccessors= */ false);
  }

  /** With {@code keepsAccessors}, setters read what the getters wrote in data format 1. */
  FieldIntrospector(boolean omitsBackingFields, boolean keepsAccessors) {
    this.omitsBackingFields = omitsBackingFields;
    this.keepsAccessors = keepsAccessors;
  }

  private FieldIntrospector(MapperConfig<?> config, FieldIntrospector original) {
    super(config);
    omitsBackingFields = original.omitsBackingFields;
    keepsAccessors = original.keepsAccessors;
  }

  @Override
  public BasicClassIntrospector forOperation(MapperConfig<?> config) {
    return new FieldIntrospector(config, this);
  }

  @Override
  protected POJOPropertiesCollector constructPropertyCollector(
      JavaType type, AnnotatedClass members, boolean isWriting, AccessorNamingStrategy naming) {
    return new POJOPropertiesCollector(_config, isWriting, type, members, naming) {
      // Jackson's last step, after it has linked, renamed and annotated the members.
      @Override
      protected void _sortProperties(Map<String, POJOPropertyBuilder> properties) {
        if (isWriting
            && omitsBackingFields
            && !members.hasAnnotation(JsonAutoDetect.class)
            && (_anyGetters != null
                || properties.values().stream()
                    .anyMatch(property -> property.hasGetter() && !property.hasField()))) {
          properties.values().removeIf(FieldIntrospector::isPrivateField);
        }
        if (!keepsAccessors) {
          properties.replaceAll((name, property) -> new FieldProperty(property));
        }
        properties.forEach(
            (name, property) -> {
              // An annotated getter is written even in state, so reading must accept its property.
              if (!isWriting && property.isExplicitlyIncluded() && !property.couldDeserialize()) {
                _collectIgnorals(name);
              }
            });
        super._sortProperties(properties);
      }
    };
  }

  private static boolean isPrivateField(POJOPropertyBuilder property) {
    return property.hasField()
        && !property.hasGetter()
        && !property.isExplicitlyIncluded()
        && Modifier.isPrivate(property.getField().getModifiers());
  }

  private static final class FieldProperty extends POJOPropertyBuilder {
    /**
     * Keeps an accessor that defines the stored form: a {@link JsonAnyGetter}, or one of another
     * type than the field.
     */
    FieldProperty(POJOPropertyBuilder property) {
      super(property, property.getFullName());
      AnnotatedField field = getFieldUnchecked();
      AnnotatedMethod getter = getGetterUnchecked();
      AnnotatedMethod setter = getSetterUnchecked();
      if (field != null
          && !Classes.isOpaque(field.getDeclaringClass())
          && (getter == null || !getter.hasAnnotation(JsonAnyGetter.class))
          && (getter == null || getter.getType().equals(field.getType()))
          && (setter == null || setter.getParameterType(0).equals(field.getType()))) {
        AnnotationMap annotations =
            AnnotationMap.of(getPrimaryMemberUnchecked().annotations().toList());
        _fields = _fields.withValue(field.withAnnotations(annotations));
        _getters = null;
        _setters = null;
      }
    }
  }
}
