package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.dockslip.api.Codec;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import java.time.DayOfWeek;
import java.time.ZonedDateTime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The default codecs within invocations: refused values, replies, requests and their replays. */
class DefaultCodecTest extends SimulatedScenario {
  record Item(DayOfWeek day, String name) {}

  sealed interface Payment {}

  record Paid(int cents) implements Payment {}

  record Hold(Set<Item> items, List<Integer> stops, Payment payment, ZonedDateTime time) {}

  record Names(Set<String> all) {}

  record Masked(String digits) {
    @JsonValue
    String formatMasked() {
      return "*".repeat(digits.length());
    }
  }

  private static final Service<Hold, String> HOLDS = Service.of(PAYMENTS.name(), Hold.class);

  /** A set in hash order, no type property and no zone id. */
  private static final String FORMAT_1_REQUEST =
      """
      {"items":[{"day":"FRIDAY","name":"b"},{"day":"MONDAY","name":"a"}],"stops":[1,2],\
      "payment":{"cents":5},"time":"2030-01-01T10:00:00-06:00"}""";

  @Test
  void callFromAJournalOfFormat1Continues() {
    replayFormat1Call(createHold("b", List.of(1, 2)));

    assertEmits("key", "held");
    assertThat(services.getRequests()).containsExactly(FORMAT_1_REQUEST);
    assertThat(services.getCallIds()).hasSize(1);
  }

  @Test
  void anotherSetElementStillPausesTheKey() {
    replayFormat1Call(createHold("c", List.of(1, 2)));

    assertThat(waitUntilPaused("key").toString()).contains("its request differs");
  }

  @Test
  void anotherListOrderStillPausesTheKey() {
    replayFormat1Call(createHold("b", List.of(2, 1)));

    assertThat(waitUntilPaused("key").toString()).contains("its request differs");
  }

  @SuppressWarnings("NonApiType")
  record Booking(LinkedHashSet<String> stops) {}

  @Test
  void anotherDeclaredOrderPausesTheKey() {
    openCall("{\"stops\":[\"a\",\"b\"]}");

    eventHandler =
        (context, _) ->
            context.call(
                "hold",
                Service.of(PAYMENTS.name(), Booking.class),
                new Booking(new LinkedHashSet<>(List.of("b", "a"))));
    services.responder = RecordingServices::answerWithIndex;
    failOver();

    assertThat(waitUntilPaused("key").toString()).contains("its request differs");
  }

  @Test
  void inexactValueCommitsNothing() {
    ValueState<Names> names = ValueState.of("names", Names.class);
    eventHandler =
        (context, _) ->
            context.state(names).set(new Names(new TreeSet<>(String.CASE_INSENSITIVE_ORDER)));
    startCluster();

    var _ = submitEvent("key", "event");

    assertThat(waitUntilPaused("key").toString()).contains("Names.all", "comparator");
    assertThat(readKey("key").values()).isEmpty();
  }

  @Test
  void clientSeesPackedStateAsJson() {
    MapState<Paid> payments =
        MapState.of("payments", Integer.class).migrateTo(Paid.class, Paid::new);
    eventHandler =
        (context, _) -> {
          context.state(ValueState.of("paid", Paid.class)).set(new Paid(5));
          context.state(payments).put("a", new Paid(6));
        };
    startCluster();
    processEvent("key", "event");
    String valueJson = "{\"cents\":5}";
    String entryJson = "{\"$version\":2,\"value\":{\"cents\":6}}";

    var page =
        awaitResult(client.getStateReader().readEncodedMapPage("item", "key", "payments", "", 1));
    var journal = awaitResult(client.getJournalReader().readJournal("item", "key", 1));

    assertThat(readKey("key").values().getFirst().value()).asString(UTF_8).isEqualTo(valueJson);
    assertThat(page.entries().get("a")).asString(UTF_8).isEqualTo(entryJson);
    assertThat(journal.records().getFirst().stateChanges())
        .map(change -> new String(change.value(), UTF_8))
        .containsExactlyInAnyOrder(valueJson, entryJson);
  }

  @Test
  void httpRequestNeedNotBeDecodable() {
    eventHandler =
        (context, event) ->
            context.call("hold", Service.of(PAYMENTS.name(), Masked.class), new Masked(event));
    startCluster();

    processEvent("key", "123");

    assertThat(services.getRequests()).containsExactly("\"***\"");
  }

  @Test
  void replyDecodesAsItsSealedInterfaceAndAMapIsPlainJson() {
    eventHandler =
        (context, event) -> context.reply(event.equals("map") ? Map.of("count", 5L) : new Paid(5));
    startCluster();

    assertThat(processEvent("key", "record").decodeReply(Codec.json(Payment.class)))
        .contains(new Paid(5));
    assertThat(processEvent("key", "record").decodeReply(Codec.json(Paid.class)))
        .contains(new Paid(5));
    assertThat(processEvent("key", "map").decodeReply(Codec.utf8())).contains("{\"count\":5}");
  }

  private void openCall(String request) {
    eventHandler = (context, _) -> context.call("hold", PAYMENTS, request);
    services.responder = _ -> null;
    startCluster();
    var _ = submitEvent("key", "event");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
  }

  private void replayFormat1Call(Hold replayedRequest) {
    openCall(FORMAT_1_REQUEST);

    eventHandler =
        (context, _) -> {
          context.call("hold", HOLDS, replayedRequest);
          context.emit(LOG, "held");
        };
    services.responder = RecordingServices::answerWithIndex;
    failOver();
  }

  private static Hold createHold(String secondName, List<Integer> stops) {
    return new Hold(
        new LinkedHashSet<>(
            List.of(new Item(DayOfWeek.MONDAY, "a"), new Item(DayOfWeek.FRIDAY, secondName))),
        stops,
        new Paid(5),
        ZonedDateTime.parse("2030-01-01T10:00-06:00[America/Chicago]"));
  }
}
