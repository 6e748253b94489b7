package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Which journaled requests of earlier formats match a replayed request. */
@SuppressWarnings("NonApiType")
class EarlierRequestTest {
  @SuppressWarnings("UnusedVariable")
  static final class Hold {
    public final long cents = 5;
    private final String currency = "CAD";
  }

  record Booking(LinkedHashSet<String> stops) {}

  record Rates(LinkedHashMap<String, Integer> byStop) {}

  static final class Extensible {
    @JsonAnyGetter
    Map<String, Integer> getProperties() {
      return Map.of("a", 1, "b", 2);
    }
  }

  sealed interface Payment {}

  record Paid(int cents) implements Payment {}

  record Invoice(Payment payment, Map<String, Object> attributes) {}

  @Test
  void whatFormat1OmittedMatchesOnlyForTheSameCode() {
    Map.of(
            new Hold(), "{'cents':5}",
            new Booking(new LinkedHashSet<>(List.of("b", "a"))), "{'stops':['a','b']}",
            new Rates(new LinkedHashMap<>(new TreeMap<>(Map.of("a", 1, "b", 2)).descendingMap())),
                "{'byStop':{'a':1,'b':2}}")
        .forEach(
            (request, json) -> {
              assertThat(matchesRequest(request, json, true)).as(json).isTrue();
              assertThat(matchesRequest(request, json, false)).as(json).isFalse();
            });
  }

  @Test
  void typeIdsAndUndeclaredOrderDoNotMatter() {
    Invoice invoice = new Invoice(new Paid(1), Map.of("a", new Paid(2), "b", 3));

    for (boolean isSameCode : List.of(true, false)) {
      assertThat(
              List.of(
                  "{'payment':{'cents':1},'attributes':{'b':3,'a':{'cents':2}}}",
                  "{'payment':{'@type':'Paid','cents':1},'attributes':{'a':{'cents':2},'b':3}}"))
          .allMatch(json -> matchesRequest(invoice, json, isSameCode));
      assertThat(List.of(new Extensible(), new TreeMap<>(Map.of("a", 1, "b", 2))))
          .allMatch(request -> matchesRequest(request, "{'b':2,'a':1}", isSameCode));
    }
  }

  @SuppressWarnings("unchecked")
  private static <T> boolean matchesRequest(T request, String json, boolean isSameCode) {
    return JsonCodec.forMessages((Class<T>) request.getClass())
        .matchesEarlierRequest(request, json.replace('\'', '"').getBytes(UTF_8), isSameCode);
  }
}
