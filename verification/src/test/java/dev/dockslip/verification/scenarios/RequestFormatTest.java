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
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Format 3 writes more of a sealed type's value than the nodes of format 2 can replay. */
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

  private boolean keepsFormat2;
  private int upgradedNodeId;

  RequestFormatTest() {
    eventHandler = (context, event) -> context.emit(LOG, context.call("hold", HOLDS, wrap(event)));
  }

  @Override
  void configureNodes() {
    if (keepsFormat2) {
      for (SimulatedNode node : cluster.getNodes()) {
        node.kill();
        node.setMaxFormatVersion(
            node.getId() == upgradedNodeId ? FormatVersions.MAX : FormatVersions.MIN);
        node.start();
      }
    }
  }

  @Test
  void requestKeepsItsOldFormUntilTheFormatIsRaised() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startAtFormat2();
    var _ = submitEvent("old", "a");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    raiseFormat();
    services.responder = _ -> RecordingServices.answerWithIndex(services.getAttempts().getFirst());
    processEvent("new", "a");

    assertEmits("old", "answer 0");
    assertThat(services.getRequests()).as("requests").containsExactly(OLD_FORM, NEW_FORM);
  }

  @Test
  void foundersUseTheNewFormAtOnceAndReplayItAtFormat2() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startWithoutRaisingTheFormat();
    var _ = submitEvent("key", "a");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    restartAllNodes(Duration.ofSeconds(1));
    services.responder = _ -> RecordingServices.answerWithIndex(services.getAttempts().getFirst());

    assertEmits("key", "answer 0");
    assertThat(services.getRequests()).containsExactly(NEW_FORM);
  }

  @Test
  @ExpectedFailure(bugs = "DELTA-F4", message = "[requests]")
  void founderBesideFoundersOfFormat2UsesTheOldForm() {
    upgradedNodeId = 1;
    startWithoutRaisingTheFormat();
    runFor(Duration.ofSeconds(10));
    assertThat(findLeader().getId()).isEqualTo(upgradedNodeId);

    processEvent("key", "a");

    assertThat(services.getRequests()).as("requests").containsExactly(OLD_FORM);
  }

  @Test
  void nodeWithAnEmptyDiskIsNoFounder() {
    startAtFormat2();
    runFor(Duration.ofSeconds(10));
    SimulatedNode node = cluster.findLeader(0).orElseThrow();
    node.replaceStorage(NodeStorage.createEmpty(simulator));
    node.start();
    runFor(Duration.ofSeconds(30));
    assertThat(cluster.findLeader(0)).contains(node);

    processEvent("key", "a");

    assertThat(services.getRequests()).as("requests").containsExactly(OLD_FORM);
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
  @ExpectedFailure(bugs = "TOOLS-F1", message = "difference")
  void replayIgnoresOnlyTheOrderOfSetsAndMapsInStateOfFormat1() {
    eventHandler = (context, _) -> writePlainState(context, FORMAT_1_JSON);
    startCluster();
    processEvent("key", "event");
    var map = Map.of("p", 1, "a", 2);
    var list = List.of("p", "a");

    assertThat(
            replayState(new Containers(new HashSet<>(list), new HashMap<>(map), list)).difference())
        .as("difference")
        .isNull();
    assertThat(replayState(new Containers(new LinkedHashSet<>(list), map, list)).difference())
        .isNull();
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
  @ExpectedFailure(bugs = "TOOLS-F1", message = "difference")
  void replayIgnoresAWriteThatLeavesStateOfFormat1Unchanged() {
    eventHandler = (context, _) -> writePlainState(context, "{\"all\":[\"p\",\"a\"]}");
    startCluster();
    processEvent("key", "a");
    processEvent("key", "b");

    ReplayResult result = replayState(new Names(new HashSet<>(List.of("p", "a"))));
    assertThat(result.difference()).as("difference").isNull();
    assertThat(result.matchedCount()).isEqualTo(2);
    eventHandler = (context, event) -> writeDefaultState(context, new Names(Set.of("p", event)));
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

  /** Format 1 read a HashSet, in which "p" precedes "a", and "q" has the bucket of "a". */
  @ParameterizedTest
  @CsvSource({"true, p, p q a", "true, q, q a p", "false, p, p q a"})
  void setStoredWithinAnInvocationKeepsTheOrderOfItsJournal(
      boolean isLinked, String firstRequest, String expected) {
    replaySetCalls(firstRequest, isLinked ? LinkedHashSet::new : HashSet::new);

    assertThat(readKey("key").error()).isEmpty();
    assertThat(services.getRequests()).containsExactly(expected.split(" "));
    assertEmits("key", "1 write, 1 entry, no earlier timer");
  }

  @Test
  void callThatMatchesNeitherOrderOfASetPausesTheKey() {
    replaySetCalls("a", LinkedHashSet::new);

    assertThat(readKey("key").error()).contains("its request differs");
    assertThat(readKey("key").values()).isEmpty();
    assertThat(services.getRequests()).containsExactly("a");
  }

  private void replaySetCalls(
      String journaledRequest, Function<List<String>, Set<String>> setFactory) {
    openCallAndRaiseFormat(journaledRequest, "event");
    eventHandler =
        (context, _) -> {
          var count = context.state(ValueState.of("count", Integer.class));
          var entries = context.state(MapState.of("entries", Integer.class));
          var names = context.state(ValueState.of("names", Names.class));
          count.set(count.orElse(0) + 1);
          entries.put("count", entries.get("count").orElse(0) + 1);
          context.emit(
              LOG,
              "%d write, %d entry, %s earlier timer"
                  .formatted(
                      count.orElse(0),
                      entries.get("count").orElse(0),
                      context.timers().getDueTime("timer").isPresent() ? "an" : "no"));
          context.timers().set("timer", Duration.ofDays(1));
          names.set(new Names(setFactory.apply(List.of("q", "a", "p"))));
          names.get().orElseThrow().all().forEach(name -> context.call("hold", PAYMENTS, name));
        };
    services.responder = RecordingServices::answerWithIndex;

    waitUntil(
        "the invocation ends", () -> readKey("key").paused() || !readKey("key").values().isEmpty());
  }

  @Test
  void invocationOfFormat2KeepsTheLastValueOfARepeatedProperty() {
    String event = "{\"token\":\"a\",\"token\":\"b\"}";
    openCallAndRaiseFormat("b", event);
    eventHandler =
        (context, json) -> {
          String token = Codec.json(Card.class).decode(Codec.utf8().encode(json)).token();
          context.call("hold", PAYMENTS, token);
          context.emit(LOG, token);
        };
    services.responder = RecordingServices::answerWithIndex;

    assertEmits("key", "b");
    var _ = submitEvent("new", event);
    assertThat(waitUntilPaused("new").toString()).contains("repeats a property", "token");
  }

  private void openCallAndRaiseFormat(String request, String event) {
    eventHandler = (context, _) -> context.call("hold", PAYMENTS, request);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startAtFormat2();
    var _ = submitEvent("key", event);
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
    raiseFormat();
  }

  private void raiseFormat() {
    cluster.getNodes().forEach(node -> node.setMaxFormatVersion(FormatVersions.MAX));
    restartAllNodes(Duration.ofSeconds(1));
    pollUntil(
        "the format is raised",
        () -> cluster.findNewestPlacement().formatVersion() > FormatVersions.MIN);
    runFor(Duration.ofSeconds(1));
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

  private void startWithoutRaisingTheFormat() {
    keepsFormat2 = true;
    startCluster();
    assertThat(cluster.findNewestPlacement().formatVersion()).isEqualTo(FormatVersions.MIN);
  }

  private void startAtFormat2() {
    startWithoutRaisingTheFormat();
    restartAllNodes(Duration.ofSeconds(1));
  }
}
