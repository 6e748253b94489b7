package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.PropertyNamingStrategy;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.impl.MethodProperty;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.ClassUtil;

/**
 * Outside state, a field {@code isOpen} with a getter is written as "open", and read by both names.
 */
final class BooleanFieldNames extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** Returns whether {@code field} has the name of its getter, such as {@code isOpen}. */
  static boolean hasGetterName(AnnotatedField field) {
    return !field.isPublic()
        && !field.getDeclaringClass().isRecord()
        && field.getName().matches("is\\p{Lu}\\p{Ll}.*")
        && Arrays.stream(field.getDeclaringClass().getMethods())
            .anyMatch(method -> method.getName().equals(field.getName()));
  }

  /**
   * Jackson has merged the annotations of the accessors into {@code field}, so they are bypassed.
   */
  private static boolean hasExplicitName(AnnotatedField field) {
    JsonProperty property = field.getAnnotated().getAnnotation(JsonProperty.class);
    return property != null && !property.value().isEmpty();
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      BeanDeserializerBuilder builder) {
    JsonNaming naming = description.getClassInfo().getAnnotation(JsonNaming.class);
    for (BeanPropertyDefinition definition : description.get().findProperties()) {
      AnnotatedField field = definition.getField();
      if (field == null
          || !hasGetterName(field)
          || hasExplicitName(field)
          || !builder.hasProperty(definition.getFullName())) {
        continue;
      }
      PropertyName name =
          PropertyName.construct(
              naming == null || naming.value() == PropertyNamingStrategy.class
                  ? field.getName()
                  : ClassUtil.createInstance(naming.value(), true)
                      .nameForField(config, field, field.getName()));
      if (!builder.hasProperty(name)) {
        SettableBeanProperty original = builder.findProperty(definition.getFullName());
        SettableBeanProperty added =
            new MethodProperty(
                definition.withName(name),
                field.getType(),
                null,
                description.getClassAnnotations(),
                field);
        builder.addProperty(
            original.hasValueDeserializer()
                ? added.withValueDeserializer(original.getValueDeserializer())
                : added);
      }
    }
    return builder;
  }
}
