package dev.dockslip.engine.compat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A key that data format 1 has created encodes and decodes its payloads like any other key. */
class Format1PayloadTest {
  record PlainLoad(long weight) {}

  /** A later version of {@link PlainLoad}, whose accessors use kilograms. */
  static final class Load {
    private long weight = 7000;

    public long getWeight() {
      return weight / 1000;
    }

    public void setWeight(long kilograms) {
      weight = kilograms * 1000;
    }
  }

  private static final KeyId KEY = new KeyId("item", "key");
  private static final Codec<PlainLoad> PLAIN_CODEC = Codec.json(PlainLoad.class);
  private static final ValueState<Load> LOAD = new ValueState<>("load", Codec.json(Load.class));
  private static final Duration TIMER_DELAY = Duration.ofSeconds(30);

  private final LeaderFixture fixture = new LeaderFixture();
  private final List<byte[]> timerPayloads = new ArrayList<>();
  private Consumer<Context> eventHandler = _ -> {};
  private final KeyedHandler<byte[]> handler =
      new KeyedHandler<>() {
        @Override
        public void onEvent(Context context, byte[] event) {
          eventHandler.accept(context);
        }

        @Override
        public void onTimer(Context context, FiredTimer timer) {
          timerPayloads.add(timer.payload());
        }
      };
  private PartitionProcessor leader = fixture.createLeader(handler);
  private int eventCount;

  /** A main row of format 1 ends with its data. */
  @BeforeEach
  void createFormat1Key() {
    processEvent(
        context -> context.state(new ValueState<>("load", PLAIN_CODEC)).set(new PlainLoad(5000)));
    KeyRow row =
        new KeyRow(KEY, fixture.journal.get(KEY.getRowKey()), fixture.journal, RowDictionary.EMPTY);
    fixture.journal.put(
        KEY.getRowKey(), Arrays.copyOf(row.stored.bytes(), row.stored.endOffsets()[1]));
    fixture.finishRound(leader);
    leader = fixture.createSuccessor(handler);
  }

  @Test
  void timerPayloadEqualsTheBytesOfItsCodec() {
    PlainLoad load = new PlainLoad(7000);
    processEvent(context -> context.timers().set("load", TIMER_DELAY, PLAIN_CODEC, load));

    for (int second = 0; second < 2 * TIMER_DELAY.toSeconds(); second++) {
      fixture.nowNanos += Duration.ofSeconds(1).toNanos();
      fixture.runUntilIdle(leader);
    }

    assertThat(timerPayloads).containsExactly(PLAIN_CODEC.encode(load));
  }

  @Test
  void codecThatReformatsJsonReadsANewValueUnchanged() {
    JsonMapper mapper = JsonMapper.shared();
    ValueState<Load> state =
        new ValueState<>(
            "load",
            Codec.of(
                LOAD.codec()::encode,
                bytes -> LOAD.codec().decode(mapper.writeValueAsBytes(mapper.readTree(bytes)))));

    processEvent(context -> context.state(state).set(new Load()));

    assertStoredWeight(state, 7000);
  }

  @Test
  void fieldKeepsItsValueWhenItsClassGainsAccessors() {
    assertStoredWeight(LOAD, 5000);
  }

  @Test
  void textPayloadThatStartsLikeJsonDoesNotPauseTheKey() {
    processEvent(context -> context.timers().set("note", TIMER_DELAY, Codec.utf8(), "[urgent]"));

    assertStoredWeight(LOAD, 5000);
  }

  @Test
  void onlyTheLegacyMessagesOfABatchPauseTheirKeys() {
    List<String> keys = new ArrayList<>();
    leader =
        fixture.createSuccessor(
            (context, event) ->
                keys.add(context.key() + Codec.json(Load.class).decode(event).weight));
    byte[] json = PLAIN_CODEC.encode(new PlainLoad(5));
    Request batch =
        new Request.Produce(
            0,
            "outbox",
            1,
            0,
            0,
            0,
            false,
            List.of(new Input(1, "item", "old", json), new Input(2, "item", "new", json)),
            0,
            PositionToken.NONE,
            /* lastLegacyPosition= */ 1,
            /* skippedCount= */ 0);

    fixture.handleRequest(leader, new Request.OpenProducer(0, "outbox", 1, 1));
    fixture.handleRequest(
        leader,
        (Request.Produce) FrameCodec.decode(FrameCodec.encode(new Frame(1, batch))).message());
    fixture.runUntilIdle(leader);

    KeyId oldKey = new KeyId("item", "old");
    assertThat(
            new KeyRow(
                    oldKey,
                    fixture.journal.get(oldKey.getRowKey()),
                    fixture.journal,
                    RowDictionary.EMPTY)
                .error)
        .contains("@LegacyJson");
    assertThat(keys).containsExactly("new5");
  }

  @Test
  void emitWithoutTheMarkIsLegacy() {
    ByteWriter block =
        new ByteWriter()
            .writeString("item")
            .writeString("key")
            .writeVarint(1)
            .writeBytes(new byte[1])
            .writeBoolean(false);
    new Emit("item", "key", 2, new byte[1]).writeTo(block);

    assertThat(Emit.readBlock(block.toByteArray()))
        .map(Emit::isLegacy)
        .containsExactly(true, false);
  }

  private void assertStoredWeight(ValueState<Load> state, long expectedGrams) {
    List<Long> weights = new ArrayList<>();
    processEvent(context -> weights.add(context.state(state).get().orElseThrow().weight));
    assertThat(weights).containsExactly(expectedGrams);
  }

  private void processEvent(Consumer<Context> newEventHandler) {
    eventHandler = newEventHandler;
    fixture.submitEvent(leader, KEY.getKey(), "event-" + eventCount++, new byte[0]);
    fixture.runUntilIdle(leader);
  }
}
