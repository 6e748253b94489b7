package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.ValueState;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Neither bytes nor the order of a decoded collection depend on the hashes of enums. */
class StableOrderTest {
  record Item(DayOfWeek day, String name) {}

  record Order(Set<Item> items, HashSet<DayOfWeek> days, HashMap<DayOfWeek, Integer> counts) {}

  record Names(Set<String> all, LinkedHashSet<String> byArrival) {}

  private static final List<Item> ITEMS =
      Arrays.stream(DayOfWeek.values())
          .flatMap(day -> Stream.of(new Item(day, "a"), new Item(day, "b")))
          .toList();

  @Test
  void hashedCollectionsAreWrittenAndReadSorted() {
    Order order =
        new Order(
            new HashSet<>(ITEMS), new HashSet<>(List.of(DayOfWeek.values())), new HashMap<>());
    order.days().forEach(day -> order.counts().put(day, 1));

    for (Codec<Order> codec :
        List.of(Codec.json(Order.class), ValueState.of("order", Order.class).codec())) {
      Order copy = codec.decode(codec.encode(order));

      assertThat(copy.items()).containsExactlyElementsOf(ITEMS);
      assertThat(copy.days()).containsExactly(DayOfWeek.values());
      assertThat(copy.counts().keySet()).containsExactly(DayOfWeek.values());
    }
  }

  @Test
  void stateKeepsAnyInsertionOrderAndAMessageADeclaredOne() {
    LinkedHashSet<String> names = new LinkedHashSet<>(List.of("c", "a", "b"));
    Names value = new Names(Collections.unmodifiableSet(names), names);
    Codec<Names> state = ValueState.of("names", Names.class).codec();

    assertThat(state.decode(state.encode(value)).all()).containsExactly("c", "a", "b");
    assertThat(Codec.json(Names.class).encode(value))
        .asString(UTF_8)
        .isEqualTo("{\"all\":[\"a\",\"b\",\"c\"],\"byArrival\":[\"c\",\"a\",\"b\"]}");
  }
}
