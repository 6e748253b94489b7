package dev.dockslip.engine.split;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.protocol.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RangeReaderTest {
  private static final int BATCH_BYTES = 1 << 10;
  private static final int KEY_COUNT = 500;

  @Test
  void deletedPrefixesAreSentOnceInPagesAndBeforeTheRowsBelowThem() {
    LeaderFixture fixture = new LeaderFixture();
    RangeReader reader =
        new RangeReader(
            fixture.rowCache,
            0,
            Long.MAX_VALUE,
            EngineLimits.DEFAULT.withFullEntryBytes(BATCH_BYTES));
    fixture.journal.setWriteListener(reader);
    for (int index = 0; index < 3 * KEY_COUNT; index++) {
      KeyId keyId = new KeyId("item", "key" + index % KEY_COUNT);
      fixture.journal.deletePrefix(Table.KEY_DATA.startKey(keyId).toByteArray());
      fixture.journal.put(Table.KEY_DATA.startKey(keyId).writeByte(1).toByteArray(), new byte[1]);
    }

    List<RowChange> changes = new ArrayList<>();
    for (boolean isDone = false; !isDone; ) {
      isDone = reader.readChanges();
      byte[] batch = reader.takeBatch();
      assertThat(batch).hasSizeLessThan(2 * BATCH_BYTES);
      for (ByteReader source = new ByteReader(batch); source.hasRemaining(); ) {
        changes.add(RowChange.readFrom(source));
      }
    }

    assertThat(changes).hasSize(2 * KEY_COUNT);
    assertThat(changes.subList(0, KEY_COUNT)).allMatch(RowChange::isPrefix);
    assertThat(reader.getChangeMemoryBytes()).isZero();
  }
}
