package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.dockslip.api.codec.AbsentFields.AbsentField;
import dev.dockslip.api.codec.MarkedJson.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.databind.ser.PropertyWriter;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reading state ignores a property that has only a getter. If its stored value is not what the
 * getter returns, and a field is absent from the JSON, that field was renamed and decoding fails. A
 * field that writing omits anyway counts only if the getter returns whatever that field holds, and
 * a field of a nested class only if the getter uses it. Those rules are for a property of unknown
 * {@link Origin}. For one that was a field, any difference fails, and for a getter none. The origin
 * is the native object id of the name's token, or comes from {@link MarkedJson}.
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
  static final class Checks {
    private boolean isNeeded;
    private @Nullable List<Runnable> deferredChecks;

    ObjectReader attachTo(ObjectReader reader) {
      return reader.withAttribute(Checks.class, this);
    }

    /** {@code decoder} repeats the decoding that this object was attached to. */
    void runIfNeeded(ObjectReader reader, Function<ObjectReader, ?> decoder) {
      if (isNeeded) {
        deferredChecks = new ArrayList<>();
        var unused = decoder.apply(attachTo(reader));
        deferredChecks.forEach(Runnable::run);
      }
    }
  }

  private static final long serialVersionUID = 1;

  /** The context attribute that is set while altered JSON is decoded, which needs no check. */
  private static final Object PROBING = new Object();

  /** Values to give a field, to see whether a getter uses it. The number survives a division. */
  private static final List<JsonNode> SAMPLES =
      List.of(IntNode.valueOf(1_000_000_007), BooleanNode.TRUE, StringNode.valueOf("sample"));

  /** Returns what {@code decoder} reads with {@code reader}, if it passes the checks. */
  static <T> @Nullable T readChecked(
      ObjectReader reader, Function<ObjectReader, @Nullable T> decoder) {
    Checks checks = new Checks();
    T value = decoder.apply(checks.attachTo(reader));
    checks.runIfNeeded(reader, decoder);
    return value;
  }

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
          || context.getAttribute(PROBING) != null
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
      origins.keySet().removeIf(name -> returnsValue(value, name, stored.get(name)));
      for (SettableBeanProperty property : (Iterable<SettableBeanProperty>) bean::properties) {
        if (!stored.has(property.getName())
            && property.findAliases(context.getConfig()).stream()
                .noneMatch(alias -> stored.has(alias.getSimpleName()))) {
          checkGetters(origins.keySet(), stored, value, property.getName(), context);
        }
      }
      for (String name : origins.keySet()) {
        if ((origins.get(name) == Origin.FIELD && hasWriter(value, name))
            || usesAbsentField(stored, value, name, context)) {
          context.reportInputMismatch(
              this,
              "stored property \"%s\" has no field, and its getter does not return the stored value; migrate the state to where the field has moved, or drop the property with @JsonIgnoreProperties",
              name);
        }
      }
    }

    /** Also compares a result that {@code @JsonInclude} omits. */
    private static boolean returnsValue(Object value, String getterName, JsonNode expected) {
      JsonNode result = writeProperty(value, getterName);
      return expected.equals(
          result == null
              ? writeProperty(Mappers.getMapperWithoutOmissions(Usage.STATE), value, getterName)
              : result);
    }

    /** Returns false for a property that is never written, as with {@code @JsonIgnore}. */
    private static boolean hasWriter(Object value, String name) {
      return new SingleProperty(value, name)
              .findWriter(Mappers.getMapper(Usage.STATE)._serializationContext())
          != null;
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
        return Origin.UNKNOWN;
      }
    }

    /** Returns whether the getter may use a field, at any depth, that is new to its class. */
    private boolean usesAbsentField(
        JsonNode stored, Object value, String getterName, DeserializationContext context) {
      for (AbsentField field : AbsentFields.findFields(stored, value)) {
        if (writeProperty(field.owner(), field.name()) == null) {
          continue;
        }
        JsonNode result = writeProperty(value, getterName);
        if (result == null) {
          return true;
        }
        List<JsonNode> samples = new ArrayList<>(SAMPLES);
        samples.add(stored.get(getterName).deepCopy());
        for (JsonNode sample : samples) {
          field.storedOwners().forEach(owner -> owner.set(field.name(), sample));
          JsonNode probedResult = probeGetter(stored, getterName, context);
          field.storedOwners().forEach(owner -> owner.remove(field.name()));
          // The second call rules out a result that has changed with the time.
          if (probedResult != null
              && !probedResult.equals(result)
              && result.equals(writeProperty(value, getterName))) {
            return true;
          }
        }
      }
      return false;
    }

    private void checkGetters(
        Set<String> changedNames,
        JsonNode stored,
        Object value,
        String absentName,
        DeserializationContext context) {
      for (String name : changedNames) {
        if (writeProperty(value, absentName) != null
            || exposesField(stored, name, absentName, context)) {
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
      return stored.get(getterName).equals(probeGetter(renamed, getterName, context));
    }

    /** Returns the getter's result for {@code altered}, or null if that cannot be decoded. */
    private @Nullable JsonNode probeGetter(
        JsonNode altered, String getterName, DeserializationContext context) {
      context.setAttribute(PROBING, true);
      try (JsonParser parser = context.treeAsTokens(altered)) {
        parser.nextToken();
        return writeProperty(super.deserialize(parser, context), getterName);
      } catch (JacksonException otherType) {
        return null;
      } finally {
        context.setAttribute(PROBING, null);
      }
    }

    /** Calls no other getter of {@code value}. Returns null if the property is omitted or fails. */
    private static @Nullable JsonNode writeProperty(Object value, String name) {
      return writeProperty(Mappers.getMapper(Usage.STATE), value, name);
    }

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
