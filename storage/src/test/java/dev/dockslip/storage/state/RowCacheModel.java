package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.getValue;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.scanRows;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Applies random operations to a {@link RowCache} and a sorted map, and compares every read. */
final class RowCacheModel {
  /** Few characters, so that keys collide and are prefixes of each other, and the extreme bytes. */
  private static final String KEY_CHARACTERS = "\0a\u0080\u00ff";

  private final long seed;
  private final SplittableRandom random;
  private final PartitionStore store;
  private RowCache cache;
  private NavigableMap<String, String> expectedRows = new TreeMap<>();
  private NavigableMap<String, String> expectedStoredRows = new TreeMap<>();
  private NavigableMap<String, String> expectedFrozenRows;
  private RowChanges unwrittenChanges;
  private RowLoad load;
  private long checkpointIndex;

  RowCacheModel(long seed, PartitionStore emptyStore) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    store = emptyStore;
    cache = createCache();
  }

  void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      int choice = random.nextInt(1000);
      if (choice < 450) {
        putRow();
      } else if (choice < 530) {
        String key = createKey();
        cache.delete(toBytes(key));
        expectedRows.remove(key);
      } else if (choice < 545) {
        String prefix = createOrderedKey(3);
        cache.deletePrefix(toBytes(prefix));
        expectedRows.keySet().removeIf(key -> key.startsWith(prefix));
      } else if (choice < 600) {
        advanceLoad();
      } else if (choice < 603) {
        assertThat(TestRows.listPointKeys(cache, random.nextInt(1, 60)))
            .as("seed %d", seed)
            .containsExactlyInAnyOrderElementsOf(expectedRows.headMap("\1").keySet());
      } else if (choice < 606) {
        cache.setMaxBytes(drawMaxBytes());
      } else if (choice < 830) {
        String key = createKey();
        assertThat(getValue(cache, key)).as("seed %d", seed).isEqualTo(expectedRows.get(key));
      } else if (choice < 980) {
        verifyScan();
      } else if (choice < 999) {
        advanceCheckpoint();
      } else {
        dropCache();
      }
    }
  }

  private void putRow() {
    String key = createKey();
    String value = random.nextBoolean() ? "" : createText(0, random.nextInt(20) == 0 ? 3000 : 60);
    if (key.charAt(0) != RowCache.POINT_ROW_TAG
        && !expectedRows.containsKey(key)
        && random.nextBoolean()) {
      cache.insert(toBytes(key), toBytes(value));
    } else if (random.nextBoolean()) {
      cache.put(toBytes(key), toBytes(value));
    } else {
      byte[] source = toBytes("x" + key + "y" + value + "z");
      cache.put(toBytes(key), source, key.length() + 2, value.length());
      Arrays.fill(source, (byte) 1);
    }
    expectedRows.put(key, value);
  }

  private void verifyScan() {
    String prefix = createOrderedKey(2);
    String startKey = random.nextBoolean() ? prefix + createText(0, 2) : createText(0, 3);
    int maxRowCount = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 5);
    assertThat(scanRows(cache, prefix, startKey, maxRowCount))
        .as("seed %d", seed)
        .isEqualTo(
            expectedRows.tailMap(startKey).entrySet().stream()
                .filter(row -> row.getKey().startsWith(prefix))
                .limit(maxRowCount)
                .toList());
  }

  /** Performs the next of freezing, writing and releasing, so that reads see each phase. */
  private void advanceCheckpoint() {
    if (expectedFrozenRows == null) {
      unwrittenChanges = cache.freezeChanges();
      expectedFrozenRows = new TreeMap<>(expectedRows);
    } else if (unwrittenChanges != null) {
      store.writeCheckpoint(new Checkpoint(++checkpointIndex, 1), unwrittenChanges);
      unwrittenChanges = null;
      expectedStoredRows = expectedFrozenRows;
      assertThat(readAllRows(store)).as("seed %d", seed).isEqualTo(expectedStoredRows);
    } else {

      cache.releaseFrozenChanges();
      expectedFrozenRows = null;
    }
  }

  /** Performs the next step of a load, so that writes and checkpoints fall between its reads. */
  private void advanceLoad() {
    if (load == null) {
      load =
          cache.createLoad(
              List.of(toBytes(POINT + createText(1, 2)), toBytes(POINT + createText(1, 4))));
    } else if (load.hasUnclaimedRows()) {
      load.readNextRow();
    } else {
      cache.finishLoad(load);
      load = null;
    }
  }

  private void dropCache() {
    cache = createCache();
    expectedRows = new TreeMap<>(expectedStoredRows);
    expectedFrozenRows = null;
    unwrittenChanges = null;
  }

  private long drawMaxBytes() {
    return random.nextInt(4) == 0 ? Long.MAX_VALUE : random.nextLong(1, 100_000);
  }

  private String createKey() {
    return random.nextBoolean() ? POINT + createText(1, 4) : createOrderedKey(4);
  }

  private String createOrderedKey(int maxLength) {
    return KEY_CHARACTERS.charAt(random.nextInt(1, KEY_CHARACTERS.length()))
        + createText(0, maxLength - 1);
  }

  private String createText(int minLength, int maxLength) {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(minLength, maxLength + 1); count > 0; count--) {
      text.append(KEY_CHARACTERS.charAt(random.nextInt(KEY_CHARACTERS.length())));
    }
    return text.toString();
  }

  /**
   * Its clock makes about half of the searches for a row slow, so that {@link EmptyRanges} has
   * ranges.
   */
  private RowCache createCache() {
    SplittableRandom clockRandom = new SplittableRandom(seed);
    AtomicLong nowNanos = new AtomicLong();
    return new RowCache(
        store,
        drawMaxBytes(),
        key -> key.length % 2 == 0,
        () -> nowNanos.addAndGet(clockRandom.nextLong(2_000_000)));
  }
}
