package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.dockslip.api.LegacyJson;
import dev.dockslip.api.LegacyJson.Reading;
import dev.dockslip.api.codec.Mappers.Option;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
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

  /** The fields in which generated setters record that they were called. */
  private static final Pattern PRESENCE_FLAGS =
      Pattern.compile("set\\$\\d+|(init|opt)Bits\\d*|.+IsSet");

  /**
   * Whether a class that has getters without a field of their name does not write its private
   * fields without a getter, which presumably hold the same data.
   */
  private final boolean omitsBackingFields;

  /** The reading of the classes without {@link LegacyJson}, or null if the JSON is newer. */
  private final @Nullable Reading legacyReading;

  FieldIntrospector(Usage usage, Set<Option> options) {
    omitsBackingFields = usage != Usage.STATE && !options.contains(Option.WITHOUT_OMISSIONS);
    if (options.contains(Option.LEGACY_SETTERS)) {
      legacyReading = Reading.SETTERS;
    } else {
      legacyReading = options.contains(Option.LEGACY_FIELDS) ? Reading.FIELDS : null;
    }
  }

  private FieldIntrospector(MapperConfig<?> config, FieldIntrospector original) {
    super(config);
    omitsBackingFields = original.omitsBackingFields;
    legacyReading = original.legacyReading;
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
        if (isWriting || !callsSetters(members)) {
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

  private boolean callsSetters(AnnotatedClass members) {
    LegacyJson declaration = members.getAnnotation(LegacyJson.class);
    if (legacyReading != null
        && (declaration == null ? legacyReading : declaration.value()) == Reading.SETTERS) {
      return true;
    }
    return members.getRawType().getSimpleName().matches("Json|Builder")
        && Classes.getStoredFields(members.getRawType()).stream()
            .anyMatch(field -> PRESENCE_FLAGS.matcher(field.getName()).matches());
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
