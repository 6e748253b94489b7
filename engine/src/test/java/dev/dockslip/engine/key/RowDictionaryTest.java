package dev.dockslip.engine.key;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.engine.history.WholeLogReader;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.raft.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowDictionaryTest {
  private record Counter(long eventCount) {}

  private static final ValueState<Counter> COUNTER = ValueState.of("counter-state", Counter.class);

  private final LeaderFixture fixture = new LeaderFixture();
  private final List<String> observations = new ArrayList<>();

  /** An event is a list of the timers to set. */
  private final KeyedHandler<byte[]> handler =
      (context, event) -> {
        long count = context.state(COUNTER).orElse(new Counter(0)).eventCount() + 1;
        context.state(COUNTER).set(new Counter(count));
        for (String name : new String(event, UTF_8).split(",", -1)) {
          observations.add(count + " " + context.timers().getDueTime(name).isPresent());
          context.timers().set(name, context.now().plus(Duration.ofDays(count)));
        }
      };

  private PartitionProcessor leader = fixture.createLeader(handler);
  private int eventCount;

  @Test
  void namesOfManyKeysLeaveTheirRows() {
    writeKeys("reminder-timer");
    assertThat(getRowText("key0")).contains("reminder-timer", "counter-state");
    int literalLength = getRowText("key0").length();

    processEvent("key0", "reminder-timer");

    assertThat(observations).endsWith("2 true");
    assertThat(getRowText("key0")).doesNotContain("reminder-timer", "counter-state", "\u00f8P");
    assertThat(getRowText("key0").length()).isLessThan(literalLength - 30);
  }

  @Test
  void nextLeaderReadsAndExtendsTheDictionary() {
    writeKeys("first");
    processEvent("key0", "first");

    leader = fixture.createSuccessor(handler);
    writeKeys("second");
    processEvent("key0", "first,second");

    assertThat(observations).endsWith("4 true", "4 true");
    assertThat(getRowText("key0")).doesNotContain("first", "second");
  }

  @Test
  void nameOfOneKeyGetsNoEntry() {
    for (int count = 0; count < 2 * DictionaryBuilder.MIN_KEYS_PER_NAME; count++) {
      processEvent("key", "invoice-42");
    }

    assertThat(RowDictionary.load(fixture.journal).findNameId("invoice-42"))
        .isEqualTo(RowDictionary.NO_ID);
  }

  @Test
  void fullDictionaryLeavesFurtherNamesInTheRows() {
    for (int index = 0; index < DictionaryBuilder.MAX_NAME_COUNT; index += 16) {
      int firstIndex = index;
      writeKeys(
          String.join(
              ",",
              IntStream.range(0, 16).mapToObj(offset -> "slot" + (firstIndex + offset)).toList()));
    }
    writeKeys("further-timer");
    processEvent("key0", "further-timer,slot0");

    assertThat(RowDictionary.load(fixture.journal).getEntryCount(RowDictionary.Kind.NAME))
        .isEqualTo(DictionaryBuilder.MAX_NAME_COUNT);
    assertThat(observations).endsWith("66 true", "66 true");
  }

  @Test
  void journalShowsNamesAndValuesFromBeforeAndAfterTheirEntries() {
    writeKeys("timer");
    processEvent("key0", "timer");
    processEvent("key0", "timer");

    List<Entry> log = new ArrayList<>();
    fixture.proposals.forEach(
        command -> log.add(new Entry(log.size() + 1, 1, Entry.Type.COMMAND, command)));
    List<String> changes = new ArrayList<>();
    WholeLogReader.visitRecords(
        log,
        (keyId, record) -> {
          if (keyId.getKey().equals("key0")) {
            JournalRecord.StateChange change = record.stateChanges().getFirst();
            changes.add(
                record.timerChanges().getFirst().name()
                    + " "
                    + change.name()
                    + new String(VersionedCodec.unpackValue(change.value()), UTF_8));
          }
        });

    assertThat(changes)
        .containsExactly(
            "timer counter-state{\"eventCount\":1}",
            "timer counter-state{\"eventCount\":2}",
            "timer counter-state{\"eventCount\":3}");
  }

  private void writeKeys(String timerNames) {
    for (int index = 0; index < DictionaryBuilder.MIN_KEYS_PER_NAME; index++) {
      processEvent("key" + index, timerNames);
    }
  }

  private void processEvent(String key, String timerNames) {
    fixture.submitEvent(leader, key, "event" + eventCount++, timerNames.getBytes(UTF_8));
    fixture.runUntilIdle(leader);
  }

  private String getRowText(String key) {
    return new String(fixture.journal.get(new KeyId("item", key).getRowKey()), ISO_8859_1);
  }
}
