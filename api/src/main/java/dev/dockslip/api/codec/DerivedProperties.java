package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.PropertyWriter;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reading state ignores a property that has only a getter. If its stored value is not what the
 * getter returns, and a field is absent from the JSON, that field was renamed and decoding fails. A
 * field that writing omits anyway counts only if the getter returns whatever that field holds.
 */
final class DerivedProperties extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** Returns {@code deserializer} without the check, which passes for an unchanged class. */
  static ValueDeserializer<?> removeCheck(ValueDeserializer<?> deserializer) {
    return deserializer instanceof CheckingDeserializer checking
        ? checking.getDelegatee()
        : deserializer;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    if (!(deserializer instanceof BeanDeserializer)) {
      return deserializer;
    }
    Set<String> derivedNames = new HashSet<>(description.get().getIgnoredPropertyNames());
    JsonIgnoreProperties.Value ignorals = description.get().getPropertyIgnorals();
    if (ignorals != null) {
      derivedNames.removeIf(
          name -> ignorals.getIgnoreUnknown() || ignorals.getIgnored().contains(name));
    }
    description.getClassInfo().fields().forEach(field -> derivedNames.remove(field.getName()));
    return derivedNames.isEmpty()
        ? deserializer
        : new CheckingDeserializer(deserializer, derivedNames);
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private final Set<String> derivedNames;

    CheckingDeserializer(ValueDeserializer<?> delegate, Set<String> derivedNames) {
      super(delegate);
      this.derivedNames = derivedNames;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, derivedNames);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      if (!(_delegatee instanceof BeanDeserializer bean)
          || !(parser.hasToken(JsonToken.START_OBJECT)
              || parser.hasToken(JsonToken.PROPERTY_NAME))) {
        return super.deserialize(parser, context);
      }
      TokenBuffer tokens = context.bufferForInputBuffering(parser).deserialize(parser, context);
      Object value = super.deserialize(tokens.asParserOnFirstToken(context), context);
      JsonNode stored = convertToTree(tokens);
      for (SettableBeanProperty property : (Iterable<SettableBeanProperty>) bean::properties) {
        if (!stored.has(property.getName())
            && property.findAliases(context.getConfig()).stream()
                .noneMatch(alias -> stored.has(alias.getSimpleName()))) {
          checkGetters(stored, value, property.getName(), context);
        }
      }
      return value;
    }

    private void checkGetters(
        JsonNode stored, Object value, String absentName, DeserializationContext context) {
      for (String name : derivedNames) {
        if (stored.hasNonNull(name)
            && !stored.get(name).equals(writeProperty(value, name))
            && (writeProperty(value, absentName) != null
                || exposesField(stored, name, absentName, context))) {
          context.reportInputMismatch(
              this,
              "stored property \"%s\" has no field, and field \"%s\" is not stored; add @JsonAlias to a renamed field, or drop the property with @JsonIgnoreProperties",
              name,
              absentName);
        }
      }
    }

    /** Returns whether the getter returns its stored value once {@code fieldName} holds that. */
    private boolean exposesField(
        JsonNode stored, String getterName, String fieldName, DeserializationContext context) {
      JsonNode renamed = stored.deepCopy().asObject().set(fieldName, stored.get(getterName));
      try (JsonParser parser = context.treeAsTokens(renamed)) {
        parser.nextToken();
        return stored
            .get(getterName)
            .equals(writeProperty(super.deserialize(parser, context), getterName));
      } catch (JacksonException otherType) {
        return false;
      }
    }

    /** Calls no other getter of {@code value}. Returns null if the property is omitted or fails. */
    private static @Nullable JsonNode writeProperty(Object value, String name) {
      try {
        return convertToTree(new SingleProperty(value, name)).get(name);
      } catch (JacksonException failedGetter) {
        return null;
      }
    }

    /** Goes through text, so that equal numbers have equal nodes. */
    private static JsonNode convertToTree(Object value) {
      ObjectMapper mapper = Mappers.getMapper(Usage.STATE);
      return mapper.readTree(mapper.writeValueAsBytes(value));
    }
  }

  /** Is written as an object with one property of {@code bean}. */
  private static final class SingleProperty extends JacksonSerializable.Base {
    private final Object bean;
    private final String name;

    SingleProperty(Object bean, String name) {
      this.bean = bean;
      this.name = name;
    }

    @Override
    public void serialize(JsonGenerator generator, SerializationContext context) {
      generator.writeStartObject();
      ValueSerializer<Object> serializer = context.findValueSerializer(bean.getClass());
      for (PropertyWriter writer : (Iterable<PropertyWriter>) serializer::properties) {
        if (writer.getName().equals(name)) {
          try {
            writer.serializeAsProperty(bean, generator, context);
          } catch (Exception exception) {
            throw DatabindException.from(generator, "cannot write property " + name, exception);
          }
        }
      }
      generator.writeEndObject();
    }

    @Override
    public void serializeWithType(
        JsonGenerator generator, SerializationContext context, TypeSerializer types) {
      serialize(generator, context);
    }
  }
}
