package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.protocol.message.Response;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request has the subtype of a sealed type's value, which the journals of format 2 lack. */
class RequestFormatTest extends SimulatedScenario {
  sealed interface Payment {}

  record Card(String token) implements Payment {}

  record Envelope<T>(T payload) {}

  static sealed class Order {
    final int id = 1;
  }

  static final class RushOrder extends Order {
    final int hours = 2;
  }

  private static final Service<Object, String> HOLDS = Service.of(PAYMENTS.name(), Object.class);
  private static final String OLD_FORM = "{\"payload\":{\"token\":\"a\"}}";
  private static final String NEW_FORM = "{\"payload\":{\"@type\":\"Card\",\"token\":\"a\"}}";

  @Test
  void requestHasTheSubtypeOfASealedValue() {
    eventHandler = (context, event) -> context.call("hold", HOLDS, wrap(event));
    startCluster();

    processEvent("key", "a");

    assertThat(services.getRequests()).containsExactly(NEW_FORM);
  }

  @Test
  void requestOfAConcreteSealedClassHasTheFieldsOfItsSubclass() {
    eventHandler =
        (context, _) ->
            context.call("hold", Service.of(PAYMENTS.name(), Order.class), new RushOrder());
    startCluster();

    processEvent("key", "event");

    assertThat(services.getRequests())
        .as("requests")
        .singleElement()
        .asString()
        .contains("\"id\":1", "\"hours\":2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "emit", "reply"})
  void replayAcceptsTheOldFormOfTheSameValueOnly(String effect) {
    services.responder = _ -> null;
    eventHandler =
        (context, _) -> {
          switch (effect) {
            case "call" -> context.callAsync("hold", PAYMENTS, OLD_FORM);
            case "emit" -> context.emit(LOG, OLD_FORM);
            default -> context.reply(Codec.utf8(), OLD_FORM);
          }
        };
    startCluster();
    processEvent("key", "event");

    assertThat(replayEffect(effect, wrap("a")).difference()).as("difference").isNull();
    assertThat(replayEffect(effect, wrap("b")).difference()).isNotNull();
  }

  record Names(Set<String> all) {}

  record Containers(Set<String> set, Map<String, Integer> map, List<String> list) {}

  /** Format 1 sorted no set, and only those maps whose keys are comparable. */
  private static final String FORMAT_1_JSON =
      "{\"set\":[\"p\",\"a\"],\"map\":{\"p\":1,\"a\":2},\"list\":[\"p\",\"a\"]}";

  @Test
  void replayDoesNotCheckTheOrderOfSetsAndMapsInStateOfFormat1() {
    eventHandler = (context, _) -> writePlainState(context, FORMAT_1_JSON);
    startCluster();
    processEvent("key", "event");
    var map = Map.of("p", 1, "a", 2);
    var list = List.of("p", "a");

    ReplayResult notChecked = new ReplayResult(0, 0, 0, 1, null);
    assertThat(replayState(new Containers(new HashSet<>(list), new HashMap<>(map), list)))
        .isEqualTo(notChecked);
    assertThat(replayState(new Containers(new LinkedHashSet<>(list.reversed()), map, list)))
        .isEqualTo(notChecked);
    assertThat(replayState(new Containers(Set.of("p", "b"), map, list)).difference()).isNotNull();
    assertThat(
            replayState(new Containers(Set.copyOf(list), Map.of("p", 2, "a", 1), list))
                .difference())
        .isNotNull();
    assertThat(replayState(new Containers(Set.copyOf(list), map, list.reversed())).difference())
        .isNotNull();
  }

  record CountedNames(Set<String> all, int count) {}

  @Test
  void replayReportsANewFieldInStateOfFormat1() {
    eventHandler = (context, _) -> writePlainState(context, "{\"all\":[\"p\",\"a\"]}");
    startCluster();
    processEvent("key", "event");

    assertThat(replayState(new CountedNames(Set.of("p", "a"), 0)).difference()).isNotNull();
  }

  @Test
  void replayDoesNotCheckAWriteThatOnlySortsStateOfFormat1() {
    eventHandler = (context, _) -> writePlainState(context, "{\"all\":[\"p\",\"a\"]}");
    startCluster();
    processEvent("key", "a");
    processEvent("key", "b");

    ReplayResult result = replayState(new Names(new HashSet<>(List.of("p", "a"))));
    assertThat(result).isEqualTo(new ReplayResult(0, 0, 0, 2, null));
    eventHandler = (context, event) -> writeDefaultState(context, new Names(Set.of("p", event)));
    assertThat(replayKey().difference()).isNotNull();
  }

  @Test
  void replayReportsAChangedOrderInStateOfALaterFormat() {
    List<String> names = List.of("p", "a");
    eventHandler =
        (context, _) -> writeDefaultState(context, new Names(new LinkedHashSet<>(names)));
    startCluster();
    processEvent("key", "event");

    assertThat(replayState(new Names(new LinkedHashSet<>(names.reversed()))).difference())
        .isNotNull();
  }

  record Stop(String dock) {}

  record Stops(Set<Stop> pending, List<Stop> visited) {}

  @Test
  void replayDoesNotCheckTheOrderOfASetInATimerOfFormat1() {
    String json =
        "{\"pending\":[{\"dock\":\"p\"},{\"dock\":\"a\"}],\"visited\":[{\"dock\":\"p\"},{\"dock\":\"a\"}]}";
    Instant dueTime = Instant.parse("2999-01-01T00:00:00Z");
    eventHandler = (context, _) -> context.timers().set("stops", dueTime, Codec.utf8(), json);
    startCluster();
    processEvent("key", "event");
    List<Stop> stops = List.of(new Stop("p"), new Stop("a"));

    eventHandler =
        (context, _) ->
            context
                .timers()
                .set(
                    "stops", dueTime, Codec.json(Stops.class), new Stops(Set.copyOf(stops), stops));
    assertThat(replayKey()).isEqualTo(new ReplayResult(0, 0, 0, 1, null));
    eventHandler =
        (context, _) ->
            context
                .timers()
                .set(
                    "stops",
                    dueTime,
                    Codec.json(Stops.class),
                    new Stops(Set.copyOf(stops), stops.reversed()));
    assertThat(replayKey().difference()).isNotNull();
  }

  private ReplayResult replayState(Object value) {
    eventHandler = (context, _) -> writeDefaultState(context, value);
    return replayKey();
  }

  @SuppressWarnings("unchecked") // The class is that of the value.
  private static <T> void writeDefaultState(Context context, T value) {
    Class<T> type = (Class<T>) value.getClass();
    context.state(ValueState.of("value", type)).set(value);
    context.state(MapState.of("entries", type)).put("entry", value);
  }

  /** Stores {@code json} without packing it, as format 1 did. */
  private static void writePlainState(Context context, String json) {
    context.state(new ValueState<>("value", Codec.utf8())).set(json);
    context.state(new MapState<>("entries", Codec.utf8())).put("entry", json);
  }

  private ReplayResult replayEffect(String effect, Object value) {
    eventHandler =
        (context, _) -> {
          switch (effect) {
            case "call" -> context.callAsync("hold", HOLDS, value);
            case "emit" -> context.emit(Output.of(LOG.name(), Object.class), value);
            default -> context.reply(value);
          }
        };
    return replayKey();
  }

  private ReplayResult replayKey() {
    Response.ReplayPage page =
        awaitResult(client.getJournalReader().readReplayPage(ITEMS.name(), "key", new byte[0], 10));
    return KeyReplay.replayRecords(
        client.getPlacement().clusterId(),
        page.firstInvocationTime(),
        application.build(),
        new Response.KeyName(ITEMS.name(), "key"),
        page.records());
  }

  private static Object wrap(String token) {
    return new Envelope<>(new Card(token));
  }
}
