package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/** Gives an absent property its {@link DeclaredDefaults declared default}, or fails. */
public final class AbsentProperties extends ValueDeserializerModifier {
  /**
   * @param omittedFields those whose absence stands for 0 or null, because writing omits that
   * @param unboundFields those without a property, which only the constructor can initialize
   * @param alwaysConstructs whether the constructor also runs if no property is absent
   * @param isTransparent whether all that writing a value produces decodes as without this class
   */
  private record Rules(
      DeclaredDefaults defaults,
      Map<String, Field> fieldsByProperty,
      Set<Field> omittedFields,
      Set<Field> unboundFields,
      boolean alwaysConstructs,
      boolean isTransparent,
      boolean isStored) {}

  private static final long serialVersionUID = 1;

  private final boolean isStored;

  @SuppressWarnings("serial") // Mappers are never serialized.
  private final Predicate<ValueInstantiator> isAllocator;

  /**
   * @param isStored whether the JSON may be from a release that omitted a null despite a default
   * @param isAllocator recognizes an instantiator that calls no constructor
   */
  public AbsentProperties(boolean isStored, Predicate<ValueInstantiator> isAllocator) {
    this.isStored = isStored;
    this.isAllocator = isAllocator;
  }

  /** Returns whether {@code deserializer} adds nothing to its delegate for a written value. */
  public static boolean isTransparent(ValueDeserializer<?> deserializer) {
    return deserializer instanceof Deserializer defaulting && defaulting.rules.isTransparent;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    Class<?> type = description.getBeanClass();
    if (!(deserializer instanceof BeanDeserializer bean)
        || type.isInterface()
        || DeclarationCheck.isPlatformClass(type)) {
      return deserializer;
    }
    boolean isAllocated = isAllocator.test(bean.getValueInstantiator());
    DeclaredDefaults defaults = new DeclaredDefaults(type, isAllocated);
    if (defaults.isEmpty()) {
      return deserializer;
    }
    Map<String, Field> fieldsByProperty = new HashMap<>();
    Set<Field> omittedFields = new HashSet<>();
    JsonInclude.Value classInclusion =
        config
            .getAnnotationIntrospector()
            .findPropertyInclusion(config, description.getClassInfo());
    for (BeanPropertyDefinition property : description.get().findProperties()) {
      for (Field field : defaults.getFields()) {
        if (property.hasField()
            ? field.equals(property.getField().getAnnotated())
            : field.getName().equals(property.getInternalName())) {
          fieldsByProperty.put(property.getName(), field);
          if (omitsZero(classInclusion.withOverrides(property.findInclusion()), field)) {
            omittedFields.add(field);
          }
        }
      }
    }
    Set<Field> unboundFields = new HashSet<>(isAllocated ? defaults.getFields() : List.of());
    unboundFields.removeAll(fieldsByProperty.values());
    unboundFields.removeIf(
        field -> !defaults.checksNulls() && !Modifier.isTransient(field.getModifiers()));
    // Jackson would have called an annotated constructor, which may validate its arguments.
    boolean alwaysConstructs =
        !unboundFields.isEmpty()
            || (!isStored
                && PrimaryConstructor.findConstructor(type)
                    .filter(PrimaryConstructor::hasJsonAnnotations)
                    .isPresent());
    return new Deserializer(
        bean,
        new Rules(
            defaults,
            fieldsByProperty,
            isStored ? omittedFields : Set.of(),
            unboundFields,
            alwaysConstructs,
            !alwaysConstructs && (isStored || omittedFields.isEmpty()),
            isStored));
  }

  private static boolean omitsZero(JsonInclude.Value inclusion, Field field) {
    return switch (inclusion.getValueInclusion()) {
      case ALWAYS, USE_DEFAULTS -> false;
      case NON_DEFAULT, CUSTOM -> true;
      default -> !field.getType().isPrimitive();
    };
  }

  private static final class Deserializer extends DelegatingDeserializer {
    private final Rules rules;

    Deserializer(ValueDeserializer<?> delegate, Rules rules) {
      super(delegate);
      this.rules = rules;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new Deserializer(delegate, rules);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      BufferedObject object = BufferedObject.readObject(parser, context);
      if (object == null) {
        return super.deserialize(parser, context);
      }
      Object value = super.deserialize(object.createParser(context), context);
      Map<Field, String> absentNames = new HashMap<>();
      ((BeanDeserializerBase) _delegatee)
          .properties()
          .forEachRemaining(
              (SettableBeanProperty property) -> {
                Field field = rules.fieldsByProperty.get(property.getName());
                if (field != null && !object.hasProperty(property, context.getConfig())) {
                  absentNames.put(field, property.getName());
                }
              });
      boolean checksNull =
          !rules.isStored && rules.defaults.checksNulls() && object.hasValue(JsonToken.VALUE_NULL);
      boolean isComplete =
          !rules.alwaysConstructs && rules.omittedFields.containsAll(absentNames.keySet());
      if (value == null
          || value.getClass() != handledType()
          || (isComplete
              && !checksNull
              && (absentNames.isEmpty() || !rules.defaults.checksNulls()))) {
        return value;
      }
      try {
        return applyDefaults(value, absentNames.keySet());
      } catch (ReflectiveOperationException failure) {
        Throwable cause =
            failure instanceof InvocationTargetException ? failure.getCause() : failure;
        // Earlier releases read complete JSON, and the stored JSON of Java classes, without this.
        if (!(cause instanceof NullPointerException && rules.defaults.checksNulls())
            && (isComplete || (rules.isStored && !rules.defaults.checksNulls()))) {
          return value;
        }
        return context.reportInputMismatch(
            this,
            "cannot create %s%s: %s",
            handledType().getSimpleName(),
            absentNames.isEmpty()
                ? ""
                : " without the properties " + absentNames.values().stream().sorted().toList(),
            String.valueOf(cause));
      }
    }

    /** An omitted field that cannot be null was not omitted, but is new to its class. */
    private Object applyDefaults(Object value, Set<Field> absentFields)
        throws ReflectiveOperationException {
      Set<Field> fields = new HashSet<>(absentFields);
      fields.addAll(rules.unboundFields);
      if (fields.removeAll(rules.omittedFields)) {
        try {
          return rules.defaults.applyDefaults(value, fields);
        } catch (InvocationTargetException rejectsNull) {
          fields.addAll(absentFields);
        }
      }
      return rules.defaults.applyDefaults(value, fields);
    }
  }
}
