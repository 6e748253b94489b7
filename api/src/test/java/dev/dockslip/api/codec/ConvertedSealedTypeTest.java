package dev.dockslip.api.codec;

import static dev.dockslip.api.codec.StoredState.copyState;
import static dev.dockslip.api.codec.StoredState.readFormat1State;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.dockslip.api.Codec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/** Sealed types that the application decodes with a factory or a converter, as format 1 allowed. */
class ConvertedSealedTypeTest {
  sealed interface Fee {
    @JsonCreator
    static Fee createFee(@JsonProperty("cents") long cents) {
      return new FlatFee(cents);
    }
  }

  record FlatFee(long cents) implements Fee {}

  record Invoice(Fee fee, List<Fee> extras) {}

  @Test
  void interfaceWithAFactoryIsReadAndWritten() {
    assertReadAndWritten(
        Invoice.class,
        "{\"fee\":{\"cents\":1},\"extras\":[{\"cents\":2}]}",
        new Invoice(new FlatFee(1), List.of(new FlatFee(2))));
  }

  sealed interface Rate {}

  record FlatRate(long cents) implements Rate {}

  static final class FromMap extends StdConverter<Map<String, Long>, Rate> {
    @Override
    public Rate convert(Map<String, Long> properties) {
      return new FlatRate(properties.get("cents"));
    }
  }

  static final class FromMaps extends StdConverter<List<Map<String, Long>>, List<Rate>> {
    @Override
    public List<Rate> convert(List<Map<String, Long>> maps) {
      return maps.stream().map(new FromMap()::convert).toList();
    }
  }

  record Amount(long cents) {}

  static final class FromAmount extends StdConverter<Amount, Rate> {
    @Override
    public Rate convert(Amount amount) {
      return new FlatRate(amount.cents());
    }
  }

  static final class FromCents extends StdConverter<Long, Rate> {
    @Override
    public Rate convert(Long cents) {
      return new FlatRate(cents);
    }
  }

  static final class ToCents extends StdConverter<Rate, Long> {
    @Override
    public Long convert(Rate rate) {
      return ((FlatRate) rate).cents();
    }
  }

  record Contract(
      @JsonDeserialize(converter = FromMap.class) Rate base,
      @JsonDeserialize(contentConverter = FromAmount.class) List<Rate> extras,
      @JsonDeserialize(converter = FromMaps.class) List<Rate> lanes,
      @JsonSerialize(converter = ToCents.class) @JsonDeserialize(converter = FromCents.class)
          Rate toll,
      @JsonDeserialize(converter = FromMap.class) Rate fuel) {}

  @Test
  void propertyWithAConverterIsReadAndWritten() {
    assertReadAndWritten(
        Contract.class,
        """
        {"base":{"cents":1},"extras":[{"cents":2}],"lanes":[{"cents":3}],"toll":4,"fuel":null}""",
        new Contract(
            new FlatRate(1),
            List.of(new FlatRate(2)),
            List.of(new FlatRate(3)),
            new FlatRate(4),
            null));
  }

  static final class FromTypeId extends StdConverter<Map<String, Object>, Rate> {
    @Override
    public Rate convert(Map<String, Object> properties) {
      return new FlatRate(properties.containsKey("@type") ? 1 : 0);
    }
  }

  static final class FromTree extends StdConverter<JsonNode, Rate> {
    @Override
    public Rate convert(JsonNode node) {
      return new FlatRate(node.path("cents").asLong(0));
    }
  }

  record Quote(
      @JsonDeserialize(converter = FromTypeId.class) Rate rate,
      @JsonDeserialize(converter = FromTree.class) Rate discount) {}

  @Test
  void converterThatAcceptsTheTypeIdOrNullGetsIt() {
    assertReadAndWritten(
        Quote.class,
        "{\"rate\":{\"@type\":\"FlatRate\"},\"discount\":null}",
        new Quote(new FlatRate(1), new FlatRate(0)));
  }

  private static <T> void assertReadAndWritten(Class<T> type, String format1Json, T expected) {
    Codec<T> codec = Codec.json(type);

    assertThat(readFormat1State(type, format1Json)).isEqualTo(expected);
    assertThat(copyState(type, expected)).isEqualTo(expected);
    assertThat(codec.decode(codec.encode(expected))).isEqualTo(expected);
  }
}
