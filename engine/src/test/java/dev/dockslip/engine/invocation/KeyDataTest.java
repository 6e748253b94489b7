package dev.dockslip.engine.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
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
