package dev.dockslip.api.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRootName;
import dev.dockslip.api.Codec;
import dev.dockslip.api.codec.JsonCodec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A getter's property is never read as an omitted property whose name it spells. */
class DerivedSpellingTest {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Invoice(@JsonProperty("amount_cents") @Nullable Long agreedCents, long quotedCents) {
    public long getAmountCents() {
      return agreedCents == null ? quotedCents : agreedCents;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Count(@JsonProperty("pallet_count") int declaredCount) {
    public int getPalletCount() {
      return Math.max(1, declaredCount);
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Arrival(@Nullable Boolean isLate, int delayMinutes) {
    public boolean getLate() {
      return delayMinutes > 0;
    }
  }

  @JsonRootName("summary")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Load(@Nullable String dock) {
    public Map<String, String> getSummary() {
      return Map.of("dock", dock == null ? "unassigned" : dock);
    }
  }

  record Batch(List<Invoice> invoices) {}

  static List<Object> listValues() {
    return List.of(
        new Invoice(null, 125_000),
        new Invoice(5L, 125_000),
        new Count(0),
        new Arrival(null, 3),
        new Load(null),
        new Batch(List.of(new Invoice(null, 1))));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  <T> void messageAndEmitComeBackEqual(T value) {
    @SuppressWarnings("unchecked")
    Class<T> type = (Class<T>) value.getClass();
    for (Codec<T> codec : List.of(Codec.json(type), JsonCodec.forOutput(type))) {
      assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
    }
  }
}
