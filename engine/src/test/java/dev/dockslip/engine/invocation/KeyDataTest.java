package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyDataTest {
  private static final int STEP_COUNT = 4_000;
  private static final KeyId KEY = new KeyId("item", "key");

  private final RowCache rows = new RowCache(new InMemoryStateStore().openPartition(0));

  @Test
  void mapNamesAreListedOnceEach() {
    KeyData data = new KeyData(KEY, rows);
    assertThat(data.listMapNames(10)).isEmpty();
    for (String mapName : List.of("ab", "b", "a", "cleared")) {
      List.of("a", "b", "\uDBFF\uDFFF")
          .forEach(entryKey -> data.putMapEntry(mapName, entryKey, new byte[1]));
    }
    data.clearMap("cleared");

    assertThat(data.listMapNames(10)).containsExactlyInAnyOrder("a", "ab", "b");
    assertThat(data.listMapNames(2)).hasSize(2);
  }

  /**
   * Sizes on both sides of the inline limits move values and timers into and out of the main row.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesPlainMapsAcrossCommits(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, byte[]> values = new HashMap<>();
    Map<String, Trigger.Timer> timers = new HashMap<>();
    TreeMap<String, byte[]> entries = new TreeMap<>();
    KeyData data = new KeyData(KEY, rows);
    for (int step = 0; step < STEP_COUNT; step++) {
      String name = "name" + random.nextInt(60);
      String valueName = "value" + random.nextInt(5);
      int choice = random.nextInt(400);
      if (choice < 160) {
        Trigger.Timer timer = new Trigger.Timer(name, random.nextInt(300), drawBytes(random, 128));
        data.setTimer(timer);
        timers.put(name, timer);
      } else if (choice < 190) {
        data.removeTimer(name);
        timers.remove(name);
      } else if (choice < 230 && !timers.isEmpty()) {
        String firstName = data.getFirstTimer().name();
        data.removeTimer(firstName);
        timers.remove(firstName);
      } else if (choice < 260) {
        values.put(valueName, drawBytes(random, KeyData.MAX_INLINE_VALUE_BYTES));
        data.setValue(valueName, values.get(valueName));
      } else if (choice < 270) {
        data.removeValue(valueName);
        values.remove(valueName);
      } else if (choice < 310) {
        entries.put(name, drawBytes(random, 1));
        data.putMapEntry("map", name, entries.get(name));
      } else if (choice < 330) {
        data.removeMapEntry("map", name);
        entries.remove(name);
      } else if (choice < 332) {
        data.clearMap("map");
        entries.clear();
      } else if (choice == 332) {
        data.clear();
        List.of(values, timers, entries).forEach(Map::clear);
      } else {
        data = commitAndReload(KEY, data);
      }

      assertThat(data.getValueNames()).containsExactlyInAnyOrderElementsOf(values.keySet());
      assertThat(data.getValue(valueName)).isEqualTo(values.get(valueName));
      assertThat(data.getMapEntry("map", name)).isEqualTo(entries.get(name));
      assertThat(data.getMapEntries("map", name, 5, Long.MAX_VALUE))
          .map(Response.NamedValue::name)
          .isEqualTo(entries.tailMap(name).keySet().stream().limit(5).toList());
      assertTimers(data, timers, name);
    }
  }

  /** A replay has no dictionary, and must keep the same timers inline, in the same order. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void growingDictionaryChangesOnlyTheEncoding(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    KeyData plain = new KeyData(KEY, RowReader.EMPTY);
    KeyData compact = new KeyData(KEY, RowReader.EMPTY);
    RowDictionary dictionary = RowDictionary.EMPTY;
    int entryCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      String name = formatName(random.nextInt(70));
      String valueName = formatName(random.nextInt(Limits.MAX_VALUE_STATE_COUNT));
      byte[] bytes = new byte[random.nextInt(4) == 0 ? random.nextInt(200) : 0];
      Arrays.fill(bytes, (byte) random.nextInt(50));
      long dueTime = random.nextLong(2L << random.nextInt(47));
      Trigger.Timer timer = new Trigger.Timer(name, dueTime, bytes, random.nextBoolean());
      int choice = random.nextInt(100);
      for (KeyData data : List.of(plain, compact)) {
        if (choice < 55) {
          data.setTimer(timer);
        } else if (choice < 70) {
          data.removeTimer(name);
        } else if (choice < 95) {
          data.setValue(valueName, bytes);
        } else {
          data.removeValue(valueName);
        }
      }
      if (step % 80 == 0) {
        byte[] schema = new byte[20];
        Arrays.fill(schema, (byte) entryCount);
        dictionary =
            dictionary
                .withRow(createEntryKey(0, entryCount + 1), formatName(entryCount).getBytes(UTF_8))
                .withRow(createEntryKey(1, ++entryCount), schema);
        compact.setDictionary(dictionary);
      }

      assertThat(compact.encodeWithoutDictionary()).isEqualTo(plain.encodeInlinePart());
      assertThat(compact.getValue(valueName)).isEqualTo(plain.getValue(valueName));
      assertThat(formatTimer(compact.getTimer(name))).isEqualTo(formatTimer(plain.getTimer(name)));
    }
    assertThat(compact.encodeInlinePart().length).isLessThan(plain.encodeInlinePart().length);
  }

  /** A journal read undoes only the changes within records. */
  @Test
  void dataOfFormat3KeepsItsBytesUntilItChanges() {
    ByteWriter format3 = new ByteWriter().writeBoolean(false).writeBoolean(false);
    format3.writeVarint(1).writeString("timer").writeVarint(1_000).writeBytes(new byte[] {7});
    format3.writeVarint(1).writeString("value").writeByte(1).writeBytes(new byte[] {8});
    KeyData data = new KeyData(KEY, rows, new ByteReader(format3.toByteArray()));

    assertThat(data.getValue("value")).containsExactly(8);
    assertThat(data.encodeInlinePart()).isEqualTo(format3.toByteArray());

    data.setValue("value", new byte[] {9});
    data = commitAndReload(KEY, data);

    assertThat(data.getValue("value")).containsExactly(9);
    assertThat(formatTimer(data.getTimer("timer"))).isEqualTo("timer 1000 07");
    assertThat(data.getTimer("timer").isLegacy()).isTrue();
  }

  @Test
  void editsLeaveTheStoredRowUnchanged() {
    KeyData data = new KeyData(KEY, rows);
    data.setTimer(new Trigger.Timer("timer", 1, new byte[0]));
    data.setValue("value", new byte[] {1});
    byte[] stored = data.encodeInlinePart();

    KeyData edited = new KeyData(KEY, rows, new ByteReader(stored));
    edited.setTimer(new Trigger.Timer("timer", 2, new byte[0]));
    edited.setValue("value", new byte[] {2});

    assertThat(stored).isEqualTo(data.encodeInlinePart()).isNotEqualTo(edited.encodeInlinePart());
  }

  @Test
  void clearingLeavesNoRowAndSparesNamesThatExtendItsOwn() {
    KeyId longerKey = new KeyId("item", "key2");
    KeyData neighbour = new KeyData(longerKey, rows);
    neighbour.putMapEntry("map", "entry", new byte[1]);
    neighbour = commitAndReload(longerKey, neighbour);
    KeyData data = new KeyData(KEY, rows);
    data.putMapEntry("map2", "entry", new byte[2]);
    data.setValue("value", new byte[5_000]);
    data.setTimer(new Trigger.Timer("timer", 1, new byte[5_000]));
    data = commitAndReload(KEY, data);

    data.clearMap("map");
    assertThat(data.getMapEntry("map2", "entry")).hasSize(2);
    data.clear();

    assertThat(commitAndReload(KEY, data).isEmpty()).isTrue();
    assertThat(neighbour.getMapEntry("map", "entry")).hasSize(1);
    assertThat(rows.listPointKeys(0, 10).keys()).isEmpty();
    byte[] prefix = Table.KEY_DATA.getPrefix();
    assertThat(new RowTransaction(rows).scan(prefix, prefix, 10, Long.MAX_VALUE)).hasSize(1);
  }

  private static String formatName(int index) {
    return "n\u00e4me".repeat(1 + index % 7) + index;
  }

  private static byte[] createEntryKey(int kindOrdinal, int id) {
    return Table.ROW_DICTIONARY.startKey().writeByte(kindOrdinal).writeInt(id).toByteArray();
  }

  private static void assertTimers(KeyData data, Map<String, Trigger.Timer> expected, String name) {
    List<Long> dueTimes = expected.values().stream().map(Trigger.Timer::dueTime).sorted().toList();
    assertThat(formatTimer(data.getTimer(name))).isEqualTo(formatTimer(expected.get(name)));
    assertThat(data.listTimers(30))
        .map(Trigger.Timer::dueTime)
        .isEqualTo(dueTimes.stream().limit(30).toList());
    assertThat(data.getFirstDueTime())
        .isEqualTo(dueTimes.isEmpty() ? KeyData.NO_DUE_TIME : dueTimes.getFirst());
    if (!dueTimes.isEmpty()) {
      Trigger.Timer first = data.getFirstTimer();
      assertThat(first.dueTime()).isEqualTo(dueTimes.getFirst());
      assertThat(formatTimer(first)).isEqualTo(formatTimer(expected.get(first.name())));
    }
  }

  private static String formatTimer(Trigger.@Nullable Timer timer) {
    return timer == null
        ? "none"
        : timer.name() + " " + timer.dueTime() + " " + HexFormat.of().formatHex(timer.payload());
  }

  private static byte[] drawBytes(SplittableRandom random, int maxInlineBytes) {
    byte[] bytes = new byte[List.of(0, maxInlineBytes, maxInlineBytes + 1).get(random.nextInt(3))];
    random.nextBytes(bytes);
    return bytes;
  }

  private KeyData commitAndReload(KeyId keyId, KeyData data) {
    data.getRows().applyTo(new CacheWriter(rows));
    ByteWriter mainRow = new ByteWriter();
    data.writeTo(mainRow);
    return new KeyData(keyId, rows, new ByteReader(mainRow.toByteArray()));
  }
}
