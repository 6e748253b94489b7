package dev.dockslip.engine.split;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.PartitionRows;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.storage.state.RowCache;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The last batch is committed work, so the child imports it whatever its writes add up to. */
final class RangeImportTest {
  private static final SplitMessage.Attempt ATTEMPT = new SplitMessage.Attempt(1, 1);
  private static final byte[] OLD_VALUE = new byte[1_900];
  private static final byte[] NEW_VALUE = {1};

  /** Their bundles together exceed {@link EngineLimits#maxEntryBytes}. */
  private static final List<KeyId> KEY_IDS =
      IntStream.range(0, 14_000).mapToObj(index -> new KeyId("item", "key" + index)).toList();

  private final RowCache rows = new LeaderFixture().rowCache;
  private Journal journal = LeaderFixture.createJournal(rows, 0);
  private long committedIndex;

  @Test
  void successorFinishesALastBatchThatTakesManyEntries() {
    new ImportProgress(ATTEMPT, /* batchCount= */ 1, /* isActive= */ false).save(journal);
    for (KeyId keyId : KEY_IDS) {
      journal.createBundle(keyId);
      journal.put(createRowKey(keyId, "old"), OLD_VALUE);
      commitEntry();
    }
    SplitMessage.Batch batch = createLastBatch();

    RangeImport first = createLeader();
    assertThat(first.handleBatch(1, batch)).isFalse();
    commitEntry();
    assertThat(first.advance()).isFalse();
    commitEntry();
    assertThat(ImportProgress.load(rows).batchCount()).isEqualTo(1);
    RangeImport second = createLeader();
    for (boolean isActive = second.handleBatch(1, batch); !isActive; isActive = second.advance()) {
      assertThat(second.hasPage()).isTrue();
      assertThat(rows.get(Ancestry.ROW_KEY)).isNull();
      commitEntry();
    }
    commitEntry();

    assertThat(ImportProgress.load(rows)).isEqualTo(new ImportProgress(ATTEMPT, 2, true));
    assertThat(rows.get(Ancestry.ROW_KEY)).isNotNull();
    assertThat(journal.getHeader().pausedKeyCount).isEqualTo(KEY_IDS.size());
    for (KeyId keyId : KEY_IDS) {
      assertThat(journal.get(createRowKey(keyId, "old"))).isNull();
      assertThat(journal.get(createRowKey(keyId, "new"))).isEqualTo(NEW_VALUE);
    }
  }

  /** All deleted prefixes precede the deletions of the outdated bundles. */
  private SplitMessage.Batch createLastBatch() {
    ByteWriter changes =
        new ByteWriter()
            .writeBytes(PartitionHeader.load(rows).encode())
            .writeVarint(0)
            .writeVarint(0)
            .writeVarint(0);
    for (KeyId keyId : KEY_IDS) {
      new RowChange(createRowKey(keyId, "old"), null, true).writeTo(changes);
      new RowChange(Table.PAUSED_KEY.startKey(keyId).toByteArray(), new byte[0], false)
          .writeTo(changes);
    }
    for (KeyId keyId : KEY_IDS) {
      byte[] rowKey = createRowKey(keyId, "new");
      new RowChange(rowKey, NEW_VALUE, false).writeTo(changes);
      new RowChange(PartitionRows.findBundleKey(rowKey), null, false).writeTo(changes);
    }
    new RowChange(Ancestry.ROW_KEY, Ancestry.NONE.encode(), false).writeTo(changes);
    return new SplitMessage.Batch(1, ATTEMPT, 1, /* isLast= */ true, changes.toByteArray());
  }

  private static byte[] createRowKey(KeyId keyId, String name) {
    return Table.KEY_DATA.startKey(keyId).writeString(name).toByteArray();
  }

  private RangeImport createLeader() {
    journal = LeaderFixture.createJournal(rows, committedIndex);
    return new RangeImport(new IdleHost(), journal, rows, new Placement.Origin(0, 0, true));
  }

  private void commitEntry() {
    assertThat(journal.getOpenEntryBytes()).isLessThan(2L * EngineLimits.DEFAULT.fullEntryBytes());
    var _ = journal.sealEntry();
    journal.onEntryCommitted(++committedIndex);
  }
}
