package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.dockslip.api.codec.Mappers.Option;
import dev.dockslip.api.codec.MarkedJson.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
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
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.PropertyWriter;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reading state ignores a property that has only a getter, unless a field may have been stored
 * under its name: then the getter must return the stored value. For an {@link Origin} that is
 * {@code MIXED}, that applies only if a field is absent. The origin is the native object id of the
 * name's token, or comes from {@link MarkedJson}.
 */
final class DerivedProperties extends ValueDeserializerModifier {
  /**
   * A context attribute, with this class as its key, that counts the ignored properties by name.
   */
  record GetterCounts(Map<String, Integer> byName) {}

  /**
   * A context attribute, with this class as its key. Getters may need a back reference, or cache
   * their results. So the checks run on a second decoding of the whole value, once that is
   * complete.
   */
  private static final class Checks {
    private boolean isNeeded;
    private @Nullable List<Runnable> deferredChecks;
  }

  private static final long serialVersionUID = 1;

  /** Returns what {@code decoder} reads with {@code reader}, if it passes the checks. */
  static <T> @Nullable T readChecked(
      ObjectReader reader, Function<ObjectReader, @Nullable T> decoder) {
    Checks checks = new Checks();
    ObjectReader checkingReader = reader.withAttribute(Checks.class, checks);
    T value = decoder.apply(checkingReader);
    if (checks.isNeeded) {
      checks.deferredChecks = new ArrayList<>();
      var unused = decoder.apply(checkingReader);
      checks.deferredChecks.forEach(Runnable::run);
    }
    return value;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    if (findBean(deserializer) == null) {
      return deserializer;
    }
    Set<String> derivedNames = new HashSet<>(description.get().getIgnoredPropertyNames());
    JsonIgnoreProperties.Value ignorals = description.get().getPropertyIgnorals();
    if (ignorals != null) {
      derivedNames.removeIf(
          name -> ignorals.getIgnoreUnknown() || ignorals.getIgnored().contains(name));
    }
    Set<String> fieldNames = new HashSet<>();
    description.getClassInfo().fields().forEach(field -> fieldNames.add(field.getName()));
    for (BeanPropertyDefinition property : description.get().findProperties()) {
      if (property.hasField() && !property.getField().getName().equals(property.getName())) {
        fieldNames.remove(property.getField().getName());
      }
    }
    derivedNames.removeAll(fieldNames);
    return derivedNames.isEmpty()
        ? deserializer
        : new CheckingDeserializer(deserializer, derivedNames);
  }

  private static @Nullable BeanDeserializer findBean(ValueDeserializer<?> deserializer) {
    return (deserializer instanceof DelegatingDeserializer
                ? deserializer.getDelegatee()
                : deserializer)
            instanceof BeanDeserializer bean
        ? bean
        : null;
  }

  static final class CheckingDeserializer extends DelegatingDeserializer {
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
      BeanDeserializer bean = findBean(_delegatee);
      if (bean == null
          || !(parser.hasToken(JsonToken.START_OBJECT)
              || parser.hasToken(JsonToken.PROPERTY_NAME))) {
        return super.deserialize(parser, context);
      }
      TokenBuffer tokens = context.bufferForInputBuffering(parser).deserialize(parser, context);
      Object value = super.deserialize(tokens.asParserOnFirstToken(context), context);
      // JSON cannot hold the markers of a packed value.
      TokenBuffer unmarked = TokenBuffer.forGeneration();
      unmarked.copyCurrentStructure(tokens.asParserOnFirstToken(context));
      JsonNode stored = convertToTree(Mappers.getMapper(Usage.STATE), unmarked);
      Map<String, Origin> origins = new HashMap<>();
      for (String name : derivedNames) {
        if (stored.has(name)
            && context.getAttribute(GetterCounts.class) instanceof GetterCounts counts) {
          counts.byName().merge(name, 1, Integer::sum);
        }
        if (stored.hasNonNull(name)) {
          origins.put(name, findOrigin(tokens, name, context));
        }
      }
      origins.values().removeIf(Origin.GETTER::equals);
      if (!origins.isEmpty() && context.getAttribute(Checks.class) instanceof Checks checks) {
        checks.isNeeded = true;
        if (checks.deferredChecks != null) {
          checks.deferredChecks.add(() -> checkProperties(bean, origins, stored, value, context));
        }
      }
      return value;
    }

    private void checkProperties(
        BeanDeserializer bean,
        Map<String, Origin> origins,
        JsonNode stored,
        Object value,
        DeserializationContext context) {
      boolean hasAbsentField = false;
      for (SettableBeanProperty property : (Iterable<SettableBeanProperty>) bean::properties) {
        hasAbsentField |=
            !stored.has(property.getName())
                && property.findAliases(context.getConfig()).stream()
                    .noneMatch(alias -> stored.has(alias.getSimpleName()));
      }
      for (String name : origins.keySet()) {
        if ((origins.get(name) != Origin.MIXED || hasAbsentField)
            && !returnsValue(value, name, stored.get(name))) {
          context.reportInputMismatch(
              this,
              CodecScope.getCurrent()
                  .reportAmbiguity(
                      "stored property \"%s\" has no field in %s, and its getter does not return the stored value; add @JsonAlias to a renamed field, migrate the state to where the field has moved, or declare the property as derived with @JsonIgnoreProperties"
                          .formatted(name, handledType().getSimpleName())));
        }
      }
    }

    /** Also compares a result that {@code @JsonInclude} omits, or that only a message includes. */
    private static boolean returnsValue(Object value, String getterName, JsonNode expected) {
      return Stream.of(
              Mappers.getMapper(Usage.STATE),
              Mappers.getMapper(Usage.STATE, Set.of(Option.WITHOUT_OMISSIONS)),
              Mappers.getMapper(Usage.MESSAGE, Set.of(Option.WITHOUT_OMISSIONS)))
          .anyMatch(mapper -> expected.equals(writeProperty(mapper, value, getterName)));
    }

    private static Origin findOrigin(
        TokenBuffer tokens, String name, DeserializationContext context) {
      if (context.getAttribute(MarkedJson.class) instanceof MarkedJson json) {
        return json.findOrigin(name);
      }
      try (JsonParser parser = tokens.asParserOnFirstToken(context)) {
        while (parser.canReadObjectId() && parser.nextToken() == JsonToken.PROPERTY_NAME) {
          if (parser.currentName().equals(name)) {
            return parser.getObjectId() instanceof Origin origin ? origin : Origin.UNKNOWN;
          }
          parser.nextToken();
          parser.skipChildren();
        }
        return CodecScope.getCurrent().isLegacy() ? Origin.UNKNOWN : Origin.MIXED;
      }
    }

    /** Calls no other getter of {@code value}. Returns null if the property is omitted or fails. */
    private static @Nullable JsonNode writeProperty(
        ObjectMapper mapper, Object value, String name) {
      try {
        return convertToTree(mapper, new SingleProperty(value, name)).get(name);
      } catch (JacksonException failedGetter) {
        return null;
      }
    }

    /** Goes through text, so that equal numbers have equal nodes. */
    private static JsonNode convertToTree(ObjectMapper mapper, Object value) {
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

    @Nullable PropertyWriter findWriter(SerializationContext context) {
      ValueSerializer<Object> serializer = context.findValueSerializer(bean.getClass());
      for (PropertyWriter writer : (Iterable<PropertyWriter>) serializer::properties) {
        if (writer.getName().equals(name)) {
          return writer;
        }
      }
      return null;
    }

    @Override
    public void serialize(JsonGenerator generator, SerializationContext context) {
      generator.writeStartObject();
      PropertyWriter writer = findWriter(context);
      if (writer != null) {
        try {
          writer.serializeAsProperty(bean, generator, context);
        } catch (Exception exception) {
          throw DatabindException.from(generator, "cannot write property " + name, exception);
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
