package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.LegacyJson;
import dev.dockslip.api.Service;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.storage.state.RowReader;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A payload from before data format 4 is never read in a way that its class has not declared. */
class LegacyPayloadTest {
  static class Load {
    long weight;

    public long getWeight() {
      return weight / 1000;
    }

    public void setWeight(long kilograms) {
      weight = kilograms * 1000;
    }
  }

  @LegacyJson(LegacyJson.Reading.SETTERS)
  static final class DeclaredLoad extends Load {}

  private static final KeyId KEY = new KeyId("item", "key");
  private static final byte[] JSON = "{\"weight\":5}".getBytes(UTF_8);

  private final KeyData data = new KeyData(KEY, RowReader.EMPTY);
  private final List<Long> weights = new ArrayList<>();

  @Test
  void legacyTriggerPausesItsKeyUntilItsClassDeclaresTheReading() {
    for (Trigger trigger : List.of(readLegacyEvent(), readLegacyTimer(), readLegacyResult())) {
      Invocation invocation = storeInvocation(createInvocation(trigger));

      assertPaused(runHandler(Load.class, invocation));
      assertThat(runHandler(DeclaredLoad.class, invocation))
          .isInstanceOf(RunResult.Succeeded.class);
    }
    assertThat(weights).containsExactly(5000L, 5000L, 5000L);
  }

  @Test
  void legacyTimerWithTheNowReservedNameReachesItsHandler() {
    for (byte[] payload : List.of(JSON, new byte[0])) {
      Trigger timer =
          readTrigger(
              new ByteWriter()
                  .writeByte(1)
                  .writeString(IdleExpiry.TIMER_NAME)
                  .writeVarint(1)
                  .writeBytes(payload));

      runHandler(DeclaredLoad.class, storeInvocation(createInvocation(timer)));
    }

    assertThat(weights).containsExactly(5000L, -1L);
  }

  @Test
  void newTriggerIsReadIntoTheFields() {
    data.setTimer(new Trigger.Timer("timer", 1, JSON));
    KeyData stored = new KeyData(KEY, RowReader.EMPTY, new ByteReader(data.encodeInlinePart()));

    for (Trigger trigger :
        List.of(new Trigger.Event("cp", 1, JSON, null), stored.getFirstTimer())) {
      runHandler(Load.class, storeInvocation(createInvocation(trigger)));
      runHandler(DeclaredLoad.class, storeInvocation(createInvocation(trigger)));
    }
    assertThat(stored.getFirstDueTime()).isEqualTo(1);
    assertThat(weights).containsExactly(5L, 5L, 5L, 5L);
  }

  @Test
  void timerThatIsSetAgainWithItsRawPayloadStaysLegacy() {
    runHandler(DeclaredLoad.class, createInvocation(readLegacyTimer()));

    runHandler(DeclaredLoad.class, storeInvocation(createInvocation(data.getFirstTimer())));

    assertThat(weights).containsExactly(5000L, 5000L);
  }

  @Test
  void eachJournaledResponseIsReadAsItsOwnReleaseStoredIt() {
    Trigger trigger =
        new Trigger.Event(
            "cp", 1, "{\"weight\":0}".getBytes(UTF_8), null, /* isLegacy= */ true, Emit.NO_ORIGIN);
    List<JournaledCall> calls = new ArrayList<>();
    Invocation invocation = createInvocation(trigger);
    for (boolean isLegacy : List.of(true, false)) {
      CallRequest request =
          ((RunResult.Suspended) runHandler(DeclaredLoad.class, invocation)).request();
      calls.add(new JournaledCall(request, new AttemptResult.Definite(0, JSON), false, isLegacy));
      invocation =
          storeInvocation(new Invocation(1, 1, 0, trigger, calls, VersionPin.NONE, 0, false, 0));
    }
    weights.clear();

    runHandler(DeclaredLoad.class, invocation);

    assertThat(weights).containsExactly(0L, 5000L, 5L);
    assertPaused(runHandler(Load.class, invocation));
  }

  private static void assertPaused(RunResult result) {
    assertThat(result)
        .isInstanceOfSatisfying(
            RunResult.Failed.class,
            failure -> {
              assertThat(failure.recovery()).isEqualTo(RunResult.Recovery.PAUSE);
              assertThat(failure.error()).contains("Load.weight", "@LegacyJson");
            });
  }

  /** The handler swallows a payload's exception, which must not let its key continue. */
  private <T extends Load> RunResult runHandler(Class<T> type, Invocation invocation) {
    Service<String, T> scale = Service.of("scale", String.class, type);
    KeyedHandler<T> handler =
        new KeyedHandler<>() {
          @Override
          public void onEvent(Context context, T event) {
            weights.add(event.weight);
            for (int index = 0; event.weight == 0 && index < 2; index++) {
              weights.add(context.call("weigh", scale, "load").weight);
            }
          }

          @Override
          public void onTimer(Context context, FiredTimer timer) {
            try {
              weights.add(timer.decodePayload(Codec.json(type)).weight);
            } catch (RuntimeException _) {
              weights.add(-1L);
            }
            context.timers().set("timer", Duration.ofDays(1), Codec.bytes(), timer.payload());
          }

          @Override
          public void onCallResult(Context context, CallResult result) {
            weights.add(result.decodeResponse(scale).weight);
          }
        };
    Application application =
        Application.builder()
            .addKeyType(KeyType.of("item", type), handler)
            .addService(scale, URI.create("http://service.invalid/"))
            .build();
    return new InvocationContext(
            new InvocationEnvironment(new UUID(1, 1), 1, application, CallIdReplayTest.NO_WATCHERS),
            KEY,
            invocation,
            data)
        .runHandler();
  }

  private static Trigger readLegacyEvent() {
    return readTrigger(
        new ByteWriter()
            .writeByte(0)
            .writeString("cp")
            .writeVarint(1)
            .writeBytes(JSON)
            .writeByte(0));
  }

  private static Trigger readLegacyTimer() {
    return readTrigger(
        new ByteWriter().writeByte(1).writeString("timer").writeVarint(1).writeBytes(JSON));
  }

  private static Trigger readLegacyResult() {
    return readTrigger(
        new ByteWriter()
            .writeByte(2)
            .writeString("weigh")
            .writeString("id")
            .writeVarint(0)
            .writeBytes(JSON)
            .writeByte(0));
  }

  private static Trigger readTrigger(ByteWriter row) {
    return Trigger.readFrom(new ByteReader(row.toByteArray()));
  }

  private static Invocation createInvocation(Trigger trigger) {
    return new Invocation(1, 1, 0, trigger, List.of(), VersionPin.NONE, 0, false, 0);
  }

  private static Invocation storeInvocation(Invocation invocation) {
    return Invocation.readRowFrom(
        new ByteReader(invocation.writeRowTo(new ByteWriter()).toByteArray()));
  }
}
