package dev.dockslip.engine.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowChanges;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecodedEntryTest {
  private static final int KEY_COUNT = 40;
  private static final int SECTION_COUNT = 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SectionedRow[] rows = new SectionedRow[KEY_COUNT];
  private final Journal leader =
      new Journal(
          new RowCache(new InMemoryStateStore().openPartition(0)),
          0,
          EngineLimits.DEFAULT,
          new MemoryBudgets(1 << 30).openAccount(MemoryUse.UNCOMMITTED_ENTRIES));

  /** The smaller cache evicts rows between their patches. */
  @ParameterizedTest
  @ValueSource(ints = {2 << 10, 1 << 20})
  void patchesChangeTheFollowersRowsButNotThoseOfAPendingCheckpoint(int cacheBytes) {
    PartitionStore store = new InMemoryStateStore().openPartition(0);
    RowCache follower = new RowCache(store, cacheBytes, KeyId::isMainRowKey);
    Arrays.fill(rows, createEmptyRow());

    for (int index = 1; index <= 300; index++) {
      replicatePatches(follower);
      SectionedRow[] frozenRows = rows.clone();
      RowChanges changes = follower.freezeChanges();
      replicatePatches(follower);
      store.writeCheckpoint(new Checkpoint(index, 1), changes);
      follower.releaseFrozenChanges();

      for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
        assertThat(store.get(createKey(keyIndex))).isEqualTo(getValue(frozenRows[keyIndex]));
        assertThat(follower.get(createKey(keyIndex))).isEqualTo(getValue(rows[keyIndex]));
      }
    }
  }

  private void replicatePatches(RowCache follower) {
    for (int count = 0; count < 20; count++) {
      int keyIndex = random.nextInt(KEY_COUNT);
      SectionedRow row = random.nextInt(30) == 0 ? createEmptyRow() : editRow(rows[keyIndex]);
      leader.patch(createKey(keyIndex), rows[keyIndex], row, Integer.MAX_VALUE);
      rows[keyIndex] = row;
    }
    new DecodedEntry(leader.sealEntry().get()).applyTo(follower);
  }

  /** Most sections keep their lengths, so a patch changes none, the first or a later one. */
  private SectionedRow editRow(SectionedRow row) {
    ByteWriter bytes = new ByteWriter();
    int[] endOffsets = new int[SECTION_COUNT];
    for (int index = 0; index < SECTION_COUNT; index++) {
      byte[] section =
          Arrays.copyOfRange(
              row.bytes(), index == 0 ? 0 : row.endOffsets()[index - 1], row.endOffsets()[index]);
      if (section.length == 0 || random.nextInt(6) == 0) {
        section = Arrays.copyOf(section, random.nextInt(70));
      }
      for (int offset = 0; offset < section.length; offset++) {
        section[offset] = random.nextInt(10) == 0 ? (byte) random.nextInt() : section[offset];
      }
      endOffsets[index] = bytes.writeRaw(section).getSize();
    }
    return new SectionedRow(bytes.toByteArray(), endOffsets);
  }

  private static SectionedRow createEmptyRow() {
    return new SectionedRow(new byte[0], new int[SECTION_COUNT]);
  }

  private static byte[] createKey(int keyIndex) {
    return new KeyId("item", "key-" + keyIndex).getRowKey();
  }

  private static byte[] getValue(SectionedRow row) {
    return row.getLength() == 0 ? null : row.bytes();
  }
}
