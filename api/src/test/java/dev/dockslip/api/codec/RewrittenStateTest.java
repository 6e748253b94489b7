package dev.dockslip.api.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.dockslip.api.Codec;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A class recognizes stored state that it would change by reading and writing it. */
class RewrittenStateTest {
  private static final List<Function<Class<Object>, Codec<Object>>> CODEC_FACTORIES =
      List.of(
          Codec::strictJson,
          Codec::json,
          type -> Codec.of(Codec.json(type)::encode, Codec.json(type)::decode));

  record IntValue(int value) {}

  record FloatValue(float value) {}

  record DoubleValue(double value) {}

  record DecimalValue(BigDecimal value) {}

  record NamedValue(double value, String name) {}

  record Stops(Set<String> value, BigDecimal price) {}

  record TimedValue(double value) {
    @JsonProperty
    List<Long> times() {
      return List.of(System.nanoTime());
    }
  }

  record TimedFloat(float value) {
    @JsonProperty
    List<Long> times() {
      return List.of();
    }
  }

  @Test
  void narrowerNumberOrAdditionalFieldChangesTheState() {
    for (var codecs : CODEC_FACTORIES) {
      DecimalValue decimal = new DecimalValue(new BigDecimal("1234567.123456789012345"));
      assertThat(changesOnRewrite(codecs, decimal, DoubleValue.class)).isTrue();
      assertThat(changesOnRewrite(codecs, new DoubleValue(-118.24368491), FloatValue.class))
          .isTrue();
      assertThat(changesOnRewrite(codecs, new DoubleValue(1), NamedValue.class)).isTrue();
    }
  }

  @Test
  void absentFieldOrWiderNumberLosesNothing() {
    for (var codecs : CODEC_FACTORIES) {
      assertThat(losesOnRewrite(codecs, new DoubleValue(1), NamedValue.class)).isFalse();
      assertThat(losesOnRewrite(codecs, new IntValue(1), DoubleValue.class)).isFalse();
      assertThat(losesOnRewrite(codecs, new DoubleValue(-118.24368491), FloatValue.class)).isTrue();
    }
    assertThat(losesOnRewrite(Codec::json, new NamedValue(1, "a"), DoubleValue.class)).isTrue();
  }

  @Test
  void valueThatAnotherVersionHasWrittenWithItsAddedFieldsIsUnchanged() {
    var later = VersionedCodec.fromCodec(Codec.strictJson(NamedValue.class));
    var earlier = VersionedCodec.fromCodec(Codec.strictJson(DoubleValue.class));
    AddedFields fields = new AddedFields();
    fields.tryDecode("slot", earlier, later.encodeStored(new NamedValue(1, "a"), 1000));
    byte[] stored = fields.encodeValue("slot", earlier, new DoubleValue(2), type -> false);

    assertThat(later.changesOnRewrite(later.decodeStored(stored), stored, 1000)).isFalse();
  }

  @Test
  void sameClassKeepsTheState() {
    for (var codecs : CODEC_FACTORIES) {
      Stops stops = new Stops(Set.of("p", "a", "q"), new BigDecimal("1.50"));
      assertThat(changesOnRewrite(codecs, stops, Stops.class)).isFalse();
    }
  }

  @Test
  void onlyTheFieldsOfEmbeddedJsonCount() {
    TimedValue value = new TimedValue(-118.24368491);

    assertThat(changesOnRewrite(Codec::strictJson, value, TimedValue.class)).isFalse();
    assertThat(changesOnRewrite(Codec::strictJson, value, TimedFloat.class)).isTrue();
  }

  @SuppressWarnings("unchecked")
  private static boolean losesOnRewrite(
      Function<Class<Object>, Codec<Object>> codecs, Object value, Class<?> readType) {
    var writer = VersionedCodec.fromCodec(codecs.apply((Class<Object>) value.getClass()));
    var reader = VersionedCodec.fromCodec(codecs.apply((Class<Object>) readType));
    byte[] stored = writer.encodeStored(value, Integer.MAX_VALUE);
    return reader.losesOnRewrite(reader.decodeStored(stored), stored, Integer.MAX_VALUE);
  }

  @SuppressWarnings("unchecked")
  private static boolean changesOnRewrite(
      Function<Class<Object>, Codec<Object>> codecs, Object value, Class<?> readType) {
    var writer = VersionedCodec.fromCodec(codecs.apply((Class<Object>) value.getClass()));
    var reader = VersionedCodec.fromCodec(codecs.apply((Class<Object>) readType));
    byte[] stored = writer.encodeStored(value, Integer.MAX_VALUE);
    return reader.changesOnRewrite(reader.decodeStored(stored), stored, Integer.MAX_VALUE);
  }
}
