package dev.dockslip.engine.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Service;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.ValueOrigin;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.InvocationContext;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.invocation.RunResult;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Data format 1 stored a {@link Load} through its getter, and later formats store its field. */
class Format1PayloadTest {
  static final class Load {
    private long weight;

    public long getWeight() {
      return weight / 1000;
    }

    public void setWeight(long kilograms) {
      weight = kilograms * 1000;
    }
  }

  private static final KeyId KEY = new KeyId("item", "key");
  private static final Codec<Load> JSON = Codec.json(Load.class);
  private static final Duration TIMER_DELAY = Duration.ofSeconds(30);

  private final LeaderFixture fixture = new LeaderFixture();
  private final List<Long> readGrams = new ArrayList<>();
  private Codec<Load> codec =
      Codec.of(
          JsonMapper.shared()::writeValueAsBytes,
          bytes -> JsonMapper.shared().readValue(bytes, Load.class));
  private Codec<Load> eventCodec = codec;
  private BiConsumer<Context, Load> eventHandler = (_, load) -> readGrams.add(load.weight);
  private Function<FiredTimer, Load> timerDecoder = timer -> timer.decodePayload(codec);
  private final Application application =
      Application.builder()
          .addKeyType(
              new KeyType<>("item", Codec.of(JSON::encode, bytes -> eventCodec.decode(bytes))),
              new KeyedHandler<Load>() {
                @Override
                public void onEvent(Context context, Load load) {
                  eventHandler.accept(context, load);
                }

                @Override
                public void onTimer(Context context, FiredTimer timer) {
                  readGrams.add(timerDecoder.apply(timer).weight);
                }
              })
          .build();
  private Leader leader = fixture.createLeader(application);
  private int eventCount;
  private long commandId;

  @ParameterizedTest
  @ValueSource(strings = {"json", "default", "wrapped"})
  void stateKeepsItsMeaningBeforeAndAfterARewrite(String codecName) {
    codec = codecName.equals("wrapped") ? wrapInBase64(codec) : codec;
    storeState();

    upgrade(/* passesFormat2= */ false);
    codec =
        switch (codecName) {
          case "json" -> JSON;
          case "default" -> Codec.strictJson(Load.class);
          default -> wrapInBase64(JSON);
        };
    submitLoad(0);
    leader = fixture.createSuccessor(application);
    submitLoad(0);

    assertThat(readGrams).containsExactly(5000L, 5000L, 5000L, 5000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timersOfBothFormatsKeepTheirMeaning(boolean callsCodec) {
    if (callsCodec) {
      timerDecoder = timer -> JSON.decode(timer.payload());
    }
    storeTimer();

    upgrade(/* passesFormat2= */ false);
    submitLoad(7000);
    fireTimers();

    assertThat(readGrams).containsExactly(5000L, 7000L);
  }

  @Test
  void timerPayloadThatTheHandlerEncodesIsNotTakenForFormat1() {
    storeState();
    upgrade(/* passesFormat2= */ false);
    eventHandler =
        (context, load) ->
            context.timers().set("load", TIMER_DELAY, Codec.bytes(), JSON.encode(load));

    submitLoad(7000);
    fireTimers();

    assertPausedAsAmbiguous();
  }

  @Test
  void eventsOfBothFormatsKeepTheirMeaningInTheInboxAndAsDeadLetters() {
    eventHandler =
        (_, load) -> {
          readGrams.add(load.weight);
          throw new TerminalException("handler failure");
        };
    submitLoad(4);
    controlKey(Request.KeyAction.PAUSE, 0);
    submitLoad(5);
    submitLoad(6);

    upgrade(/* passesFormat2= */ false);
    submitLoad(7000);
    controlKey(Request.KeyAction.RETRY, 0);
    submitLoad(8000);
    leader = fixture.createSuccessor(application);
    for (int invocationId = 5; invocationId > 0; invocationId--) {
      controlKey(Request.KeyAction.REDRIVE, invocationId);
    }

    assertThat(readGrams)
        .containsExactly(4000L, 5000L, 6000L, 7000L, 8000L, 8000L, 7000L, 6000L, 5000L, 4000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "timer", "event"})
  void valueThatEitherFormatMayHaveStoredPausesItsKeyUntilItsCodecIsDeclared(String kind) {
    Codec<Load> format1Codec = codec;
    switch (kind) {
      case "state" -> storeState();
      case "timer" -> storeTimer();
      default -> {
        submitLoad(0);
        readGrams.clear();
        controlKey(Request.KeyAction.PAUSE, 0);
        submitLoad(5);
      }
    }

    upgrade(/* passesFormat2= */ true);
    switch (kind) {
      case "state" -> submitLoad(0);
      case "timer" -> fireTimers();
      default -> controlKey(Request.KeyAction.RETRY, 0);
    }

    assertPausedAsAmbiguous();
    codec = format1Codec;
    eventCodec = format1Codec;
    controlKey(Request.KeyAction.RETRY, 0);
    assertThat(readGrams).containsOnly(5000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void responseIsReadAsTheFormatOfItsInvocationDid(boolean isEarlierInput) {
    Service<String, Load> scale = Service.of("scale", String.class, Load.class);
    Application caller =
        Application.builder()
            .addKeyType(
                new KeyType<>("item", Codec.utf8()),
                (context, event) -> readGrams.add(context.call("weigh", scale, event).weight))
            .addService(scale, URI.create("http://service.invalid/"))
            .build();
    var environment = new InvocationEnvironment(new UUID(1, 1), 1, caller, null, () -> true);
    Invocation invocation =
        Invocation.createUnstarted(new Trigger.Event("cproducer", 1, new byte[0], null));
    KeyData data = loadRow().data;
    data.origin = ValueOrigin.FORMAT_1;
    CallRequest request =
        ((RunResult.Suspended)
                new InvocationContext(environment, KEY, invocation, data).runHandler(null))
            .request();
    var response = new AttemptResult.Definite(0, "{\"weight\":5}".getBytes(UTF_8));
    var context =
        new InvocationContext(
            environment,
            KEY,
            invocation.withOpenCall(request, "1").withCallResult(request.callId(), response),
            data);

    context.setEarlierInput(isEarlierInput);

    assertThat(context.runHandler(null)).isInstanceOf(RunResult.Succeeded.class);
    assertThat(readGrams).containsExactly(isEarlierInput ? 5000L : 5L);
  }

  @Test
  void replayMatchesTheRecordsAfterTheUpgrade() {
    codec = wrapInBase64(codec);
    storeState();
    controlKey(Request.KeyAction.PAUSE, 0);
    submitLoad(6);
    submitLoad(6);
    upgrade(/* passesFormat2= */ false);
    codec = wrapInBase64(JSON);
    eventHandler = eventHandler.andThen((context, load) -> context.reply(load.weight));
    controlKey(Request.KeyAction.RETRY, 0);
    submitLoad(7000);

    Response.ReplayPage page = fixture.readReplayPage(leader);
    ReplayResult result =
        KeyReplay.replayRecords(
            fixture.createPlacement().clusterId(),
            page.firstInvocationTime(),
            application,
            new Response.KeyName("item", "key"),
            page.records().subList(0, 3));

    assertThat(result).isEqualTo(new ReplayResult(2, 1, 0, null));
  }

  /** Stores 5 kg in a value and a map entry. Each later event reads and rewrites both. */
  private void storeState() {
    eventHandler =
        (context, load) -> {
          var value = context.state(new ValueState<>("value", codec));
          var entries = context.state(new MapState<>("entries", codec));
          value.get().ifPresent(stored -> readGrams.add(stored.weight));
          entries.get("entry").ifPresent(stored -> readGrams.add(stored.weight));
          value.set(value.orElse(load));
          entries.put("entry", entries.get("entry").orElse(load));
        };
    submitLoad(5);
  }

  private void storeTimer() {
    eventHandler =
        (context, load) -> context.timers().set("load-" + eventCount, TIMER_DELAY, codec, load);
    submitLoad(5);
  }

  /** A main row of format 1 ends with its data. Format 2 appends a first record index of 0. */
  private void upgrade(boolean passesFormat2) {
    byte[] row = Arrays.copyOf(loadRow().stored.bytes(), loadRow().stored.endOffsets()[1]);
    fixture.journal.put(KEY.getRowKey(), Arrays.copyOf(row, row.length + (passesFormat2 ? 1 : 0)));
    fixture.finishRound(leader);
    codec = JSON;
    eventCodec = JSON;
    leader = fixture.createSuccessor(application);
  }

  private void assertPausedAsAmbiguous() {
    assertThat(readGrams).isEmpty();
    assertThat(loadRow().isPaused()).isTrue();
    assertThat(loadRow().error).contains("may hold either value");
  }

  private KeyRow loadRow() {
    return new KeyRow(KEY, fixture.journal.get(KEY.getRowKey()), fixture.journal);
  }

  private void submitLoad(long weight) {
    byte[] event = ("{ \"weight\": " + weight + " }").getBytes(UTF_8);
    fixture.submitEvent(leader, KEY.getKey(), "event-" + eventCount++, event);
    fixture.runUntilIdle(leader);
  }

  private void controlKey(Request.KeyAction action, long invocationId) {
    long version =
        action == Request.KeyAction.REDRIVE
            ? new DeadLetters(fixture.journal, null).getVersion(KEY, invocationId)
            : commandId;
    commandId++;
    fixture.handleRequest(
        leader, new Request.ControlKey(0, "item", "key", action, invocationId, commandId, version));
    fixture.runUntilIdle(leader);
  }

  private void fireTimers() {
    for (int second = 0; second < 2 * TIMER_DELAY.toSeconds(); second++) {
      fixture.nowNanos += Duration.ofSeconds(1).toNanos();
      fixture.runUntilIdle(leader);
    }
  }

  private static Codec<Load> wrapInBase64(Codec<Load> inner) {
    return Codec.of(
        load -> Base64.getEncoder().encode(inner.encode(load)),
        bytes -> inner.decode(Base64.getDecoder().decode(bytes)));
  }
}
