package dev.dockslip.engine.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.dockslip.engine.journal.KeyId;
import org.junit.jupiter.api.Test;

class RecentRecordIndexTest {
  private static final KeyId KEY = new KeyId("item", "key");

  private long maxBytes = Long.MAX_VALUE;
  private final RecentRecordIndex recentRecords = new RecentRecordIndex(() -> maxBytes);

  @Test
  void findsRecordCountsFromLastIndexBackward() {
    for (int index = 1; index <= 30; index++) {
      recentRecords.addRecord(new KeyId("item", "other"), index);
      recentRecords.addRecord(new KeyId("other", "key"), index);
      for (int count = 0; index % 2 == 0 && count < index; count++) {
        recentRecords.addRecord(KEY, index);
      }
    }
    recentRecords.publishRecords();
    recentRecords.addRecord(KEY, 30);
    recentRecords.publishRecords();

    assertThat(recentRecords.findRecords(KEY, 30, 32))
        .containsExactly(entry(30L, 31), entry(28L, 28));
    assertThat(recentRecords.findRecords(KEY, 5, 100)).containsExactly(entry(4L, 4), entry(2L, 2));
  }

  @Test
  void evictsOldestEntriesAboveCurrentLimit() {
    for (int index = 1; index <= 100_000; index++) {
      recentRecords.addRecord(KEY, index);
    }
    assertThat(recentRecords.findRecords(KEY, 30_000, 1)).isEmpty();
    assertThat(recentRecords.findRecords(KEY, 50_000, 1)).containsOnlyKeys(50_000L);

    maxBytes = 150;
    recentRecords.publishRecords();

    assertThat(recentRecords.findRecords(KEY, 100_000, 100)).containsOnlyKeys(100_000L, 99_999L);
  }
}
