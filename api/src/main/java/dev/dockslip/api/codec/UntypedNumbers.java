package dev.dockslip.api.codec;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.NumberOutput;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.jackson.JsonNodeDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Decodes a fraction in an {@code Object}, {@code Number} or {@code JsonNode} as a {@code Double}
 * if that keeps all its digits, and else as a {@code BigDecimal}.
 */
final class UntypedNumbers extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** Registers the trees one by one, because Jackson applies no modifier to them. */
  @SuppressWarnings("unchecked") // Each deserializer returns its tree type.
  static SimpleModule createModule() {
    SimpleModule module = new SimpleModule("numbers").setDeserializerModifier(new UntypedNumbers());
    for (Class<?> type : List.of(JsonNode.class, ObjectNode.class, ArrayNode.class)) {
      module.addDeserializer(
          (Class<Object>) type, new Deserializer(JsonNodeDeserializer.getDeserializer(type)));
    }
    return module;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return Classes.isUntyped(description.getType()) ? new Deserializer(deserializer) : deserializer;
  }

  private static final class Deserializer extends DelegatingDeserializer {
    Deserializer(ValueDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new Deserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return super.deserialize(parser instanceof Parser ? parser : new Parser(parser), context);
    }
  }

  private static final class Parser extends JsonParserDelegate {
    Parser(JsonParser delegate) {
      super(delegate);
    }

    @Override
    public NumberTypeFP getNumberTypeFP() {
      return exceedsDouble() ? NumberTypeFP.BIG_DECIMAL : super.getNumberTypeFP();
    }

    @Override
    public Number getNumberValue() {
      return exceedsDouble() ? getDecimalValue() : super.getNumberValue();
    }

    private boolean exceedsDouble() {
      if (!hasToken(JsonToken.VALUE_NUMBER_FLOAT) || isNaN()) {
        return false;
      }
      BigDecimal decimal = new BigDecimal(getString());
      double nearest = decimal.doubleValue();
      if (Double.isInfinite(nearest)) {
        return true;
      }
      // Writers print a double with the fewest digits that identify it, or with a fixed number.
      MathContext digits = new MathContext(decimal.precision(), RoundingMode.HALF_EVEN);
      return new BigDecimal(NumberOutput.toString(nearest, true)).compareTo(decimal) != 0
          && new BigDecimal(nearest, digits).compareTo(decimal) != 0;
    }
  }
}
