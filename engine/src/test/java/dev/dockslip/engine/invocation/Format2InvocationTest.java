package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.storage.state.InMemoryStateStore;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An invocation whose first call a release of format 1 or 2 has journaled. */
class Format2InvocationTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final KeyId KEY = new KeyId("item", "key");
  private static final Service<String, String> PAYMENTS =
      new Service<>("payments", Codec.utf8(), Codec.utf8());
  private static final AttemptResult.Definite RESPONSE =
      new AttemptResult.Definite(0, "\"ok\"".getBytes(UTF_8));

  sealed interface Payment {}

  record Card(String token) implements Payment {}

  record Envelope<T>(T payload) {}

  record Names(Set<String> all) {}

  private final List<String> requests = new ArrayList<>();
  private String observation = "";

  @Test
  void journaledRequestWithoutItsSubtypeMatches() {
    Service<Object, String> holds = Service.of(PAYMENTS.name(), Object.class, String.class);

    RunResult result =
        runToCompletion(
            createInvocation("a", "{\"payload\":{\"token\":\"a\"}}"),
            (context, event) -> context.call("hold", holds, new Envelope<>(new Card(event))));

    assertThat(result).isInstanceOf(RunResult.Succeeded.class);
    assertThat(requests).hasSize(1);
  }

  /** Format 1 read a HashSet, in which "p" precedes "a", and "q" has the bucket of "a". */
  @ParameterizedTest
  @CsvSource({"true, p, p q a", "true, q, q a p", "false, p, p q a"})
  void setStoredWithinAnInvocationKeepsTheOrderOfItsJournal(
      boolean isLinked, String firstRequest, String expected) {
    RunResult result = runSetCalls(firstRequest, isLinked ? LinkedHashSet::new : HashSet::new);

    assertThat(result).isInstanceOf(RunResult.Succeeded.class);
    assertThat(requests).containsExactly(expected.split(" "));
    assertThat(observation).isEqualTo("1 write, 1 entry, no earlier timer");
  }

  @Test
  void callThatMatchesNeitherOrderOfASetFails() {
    RunResult result = runSetCalls("a", LinkedHashSet::new);

    assertThat(result)
        .isInstanceOf(RunResult.Failed.class)
        .asString()
        .contains("its request differs");
    assertThat(requests).containsExactly("a");
  }

  @Test
  void onlyAnInvocationOfFormat2KeepsTheLastValueOfARepeatedProperty() {
    String event = "{\"token\":\"a\",\"token\":\"b\"}";
    KeyedHandler<String> handler =
        (context, json) ->
            context.call(
                "hold", PAYMENTS, Codec.json(Card.class).decode(json.getBytes(UTF_8)).token());

    assertThat(runToCompletion(createInvocation(event, "b"), handler))
        .isInstanceOf(RunResult.Succeeded.class);
    assertThat(runToCompletion(createInvocation(event), handler))
        .isInstanceOf(RunResult.Failed.class)
        .asString()
        .contains("repeats a property", "token");
  }

  /** {@link CallIdGuard} pauses such an invocation after a recovery. */
  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
  void asynchronousCallIdOfFormat2DoesNotDependOnItsRequest(
      boolean isFormat2, boolean callsAsync, boolean expected) {
    InvocationContext context =
        createContext(
            isFormat2 ? createInvocation("a", "a") : createInvocation("a"),
            (handlerContext, event) -> {
              if (isFormat2) {
                handlerContext.call("hold", PAYMENTS, event);
              }
              if (callsAsync) {
                handlerContext.callAsync("text", PAYMENTS, event);
              }
            });

    assertThat(context.runHandler()).isInstanceOf(RunResult.Succeeded.class);
    assertThat(context.hasRequestIndependentCallIds()).isEqualTo(expected);
  }

  private RunResult runSetCalls(
      String journaledRequest, Function<List<String>, Set<String>> setFactory) {
    return runToCompletion(
        createInvocation("event", journaledRequest),
        (context, _) -> {
          var count = context.state(ValueState.of("count", Integer.class));
          var entries = context.state(MapState.of("entries", Integer.class));
          var names = context.state(ValueState.of("names", Names.class));
          count.set(count.orElse(0) + 1);
          entries.put("count", entries.get("count").orElse(0) + 1);
          observation =
              "%d write, %d entry, %s earlier timer"
                  .formatted(
                      count.orElse(0),
                      entries.get("count").orElse(0),
                      context.timers().getDueTime("timer").isPresent() ? "an" : "no");
          context.timers().set("timer", Duration.ofDays(1));
          names.set(new Names(setFactory.apply(List.of("q", "a", "p"))));
          names.get().orElseThrow().all().forEach(name -> context.call("hold", PAYMENTS, name));
        });
  }

  /** Runs {@code handler} on an empty key, and again after each further call's response. */
  private RunResult runToCompletion(Invocation invocation, KeyedHandler<String> handler) {
    RunResult result = createContext(invocation, handler).runHandler();
    return result instanceof RunResult.Suspended suspended
        ? runToCompletion(addAnsweredCall(invocation, suspended.request()), handler)
        : result;
  }

  private static InvocationContext createContext(
      Invocation invocation, KeyedHandler<String> handler) {
    Application application =
        Application.builder()
            .addKeyType(new KeyType<>("item", Codec.utf8()), handler)
            .addService(PAYMENTS, URI.create("http://service.invalid/"))
            .build();
    return new InvocationContext(
        new InvocationEnvironment(CLUSTER_ID, 1, application, CallIdReplayTest.NO_WATCHERS),
        KEY,
        invocation,
        new KeyData(KEY, new InMemoryStateStore().openPartition(0)));
  }

  private Invocation createInvocation(String event, String journaledRequest) {
    String callId =
        new StableIds(CLUSTER_ID, 1, KEY, 1).deriveId(StableIds.Purpose.CALL, "hold", 0).toString();
    return addAnsweredCall(
        createInvocation(event),
        new CallRequest(callId, "hold", PAYMENTS.name(), journaledRequest.getBytes(UTF_8)));
  }

  private static Invocation createInvocation(String event) {
    Trigger trigger = new Trigger.Event("cproducer", 1, event.getBytes(UTF_8), null);
    return new Invocation(1, 1, 0, trigger, List.of(), VersionPin.NONE, 0, false, 0);
  }

  private Invocation addAnsweredCall(Invocation invocation, CallRequest call) {
    requests.add(new String(call.body(), UTF_8));
    return invocation.withOpenCall(call, "1").withCallResult(call.callId(), RESPONSE);
  }
}
