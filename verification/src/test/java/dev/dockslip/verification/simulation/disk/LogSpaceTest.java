package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.verification.simulation.disk.LogProcess.CheckpointRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log's bounds on disk space and memory. */
final class LogSpaceTest {
  private static final int SEGMENT_BYTES = 4096;
  private static final int RETENTION_BYTES = 16 * SEGMENT_BYTES;
  private static final int PAYLOAD_BYTES = 180;
  private static final WriteAheadLog.Settings SETTINGS =
      new WriteAheadLog.Settings(SEGMENT_BYTES, RETENTION_BYTES, 2000);

  /** Each entry is flushed as a batch of 256 bytes. */
  private static final int ENTRIES_PER_RETENTION = RETENTION_BYTES / 256;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private LogProcess process;

  @BeforeEach
  void openLog() throws IOException {
    disk.losePower();
    process = new LogProcess(disk, SETTINGS);
  }

  private void appendEntry(int partition) {
    PartitionLog log = process.store.getLog(partition);
    log.append(new Entry(log.getLastIndex() + 1, 7, Entry.Type.COMMAND, new byte[PAYLOAD_BYTES]));
  }

  /** Appends to partition 0, and answers its checkpoint requests only. */
  private void runBusyPartition(int entryCount) {
    PartitionLog log = process.store.getLog(0);
    for (int i = 0; i < entryCount; i++) {
      int requestCount = countRequests(0);
      appendEntry(0);
      process.flushUntilIdle();
      if (countRequests(0) > requestCount) {
        log.release(log.getLastIndex());
      }
    }
  }

  private int countRequests(int partition) {
    return (int)
        process.checkpointRequests.stream()
            .filter(request -> request.partition() == partition)
            .count();
  }

  @Test
  void levelsOffAtTheRetentionWithTwoCheckpointsPerRetention() {
    runBusyPartition(10 * ENTRIES_PER_RETENTION);
    assertThat(disk.getUsedBytes()).isBetween((long) RETENTION_BYTES, 19L * SEGMENT_BYTES);
    assertThat(countRequests(0)).isBetween(18, 22);
    assertThat(process.readEntries(0)).hasSizeGreaterThan(ENTRIES_PER_RETENTION * 7 / 8);
  }

  @Test
  void lowerRetentionFreesSpaceOnAnEnlargedDisk() throws IOException {
    checkRestartAfterFullDisk(/* reserveBytes= */ 0, /* addedCapacityBytes= */ 2 * SEGMENT_BYTES);
  }

  @Test
  void lowerRetentionFreesSpaceOnAFullDisk() throws IOException {
    checkRestartAfterFullDisk(/* reserveBytes= */ 2 * SEGMENT_BYTES, /* addedCapacityBytes= */ 0);
  }

  private void checkRestartAfterFullDisk(int reserveBytes, int addedCapacityBytes)
      throws IOException {
    int capacityBytes = 12 * SEGMENT_BYTES + reserveBytes;
    process.store.extendReserve(reserveBytes, Long.MAX_VALUE / 2);
    disk.setCapacityBytes(capacityBytes);
    runBusyPartition(ENTRIES_PER_RETENTION);
    assertThat(process.failure).hasMessage("No space left on device");
    // A supervisor's restart with the same settings must not use up the reserve.
    openLog();
    runBusyPartition(ENTRIES_PER_RETENTION);
    assertThat(process.failure).hasMessage("No space left on device");

    disk.losePower();
    disk.setCapacityBytes(capacityBytes + addedCapacityBytes);

    process =
        new LogProcess(disk, new WriteAheadLog.Settings(SEGMENT_BYTES, 4 * SEGMENT_BYTES, 2000));
    PartitionLog log = process.store.getLog(0);
    log.release(log.getLastIndex());
    runBusyPartition(ENTRIES_PER_RETENTION);

    assertThat(process.failure).as("failure after the restart").isNull();
    assertThat(disk.getUsedBytes()).isLessThan(10L * SEGMENT_BYTES);
  }

  @Test
  void retainsOnlyAsManyEntriesAsItsIndexHolds() throws IOException {
    int maxEntryCount = ENTRIES_PER_RETENTION / 4;
    disk.losePower();
    process = new LogProcess(disk, SETTINGS.withIndexBytes(48L * maxEntryCount));

    for (int round = 0; round < 40; round++) {
      runBusyPartition(10);
      PartitionLog log = process.store.getLog(0);
      // The head's entries are counted when the next segment begins.
      assertThat(log.getLastIndex() - log.getBaseIndex())
          .isLessThanOrEqualTo(maxEntryCount + SEGMENT_BYTES / 256);
    }

    assertThat(process.readEntries(0)).hasSizeGreaterThan(maxEntryCount / 2);
  }

  @Test
  void indexBoundDiscardsNoUnreleasedEntry() throws IOException {
    disk.losePower();
    process = new LogProcess(disk, SETTINGS.withIndexBytes(0));

    for (int i = 0; i < 50; i++) {
      appendEntry(1);
      runBusyPartition(5);
    }

    openLog();
    assertThat(process.readEntries(1)).hasSize(50);
  }

  @Test
  void reusesItsFilesOnceItHasLevelledOff() {
    runBusyPartition(2 * ENTRIES_PER_RETENTION);
    List<String> names = disk.listFiles();
    runBusyPartition(3 * ENTRIES_PER_RETENTION);
    assertThat(disk.listFiles()).isEqualTo(names);
  }

  @Test
  void windowKeepsItsEntriesReadableUntilItIsClosed() {
    runBusyPartition(2 * ENTRIES_PER_RETENTION);
    PartitionLog log = process.store.getLog(0);
    long baseIndex = log.getBaseIndex();
    long lastIndex = log.getLastIndex();
    LogWindow window = log.openWindow(-5, lastIndex - 1);

    runBusyPartition(3 * ENTRIES_PER_RETENTION);

    assertThat(log.getBaseIndex()).isGreaterThan(lastIndex);
    assertThat(window.readEntry(baseIndex)).isNull();
    for (long index = baseIndex + 1; index < lastIndex; index++) {
      assertThat(window.readEntry(index).index()).isEqualTo(index);
    }
    assertThat(window.readEntry(lastIndex)).isNull();
    window.close();
    process.flushUntilIdle();
    assertThat(disk.getUsedBytes()).isLessThanOrEqualTo(22L * SEGMENT_BYTES);
  }

  @Test
  void keepsMetadataAndTheBaseOfAnIdlePartition() throws IOException {
    process.store.putMetadata("vote", new byte[] {3});
    appendEntry(1);
    process.store.getLog(1).release(1);
    runBusyPartition(4 * ENTRIES_PER_RETENTION);
    assertThat(countRequests(1)).isZero();
    openLog();
    assertThat(process.store.getMetadata("vote")).containsExactly(3);
    assertThat(process.store.getLog(1).getBaseIndex()).isEqualTo(1);
    assertThat(process.store.getLog(1).getTerm(1)).isEqualTo(7);
  }

  @Test
  void copiesEntriesForwardThatAreNeverReleased() throws IOException {
    for (int i = 0; i < 5; i++) {
      appendEntry(1);
      runBusyPartition(40);
    }
    runBusyPartition(5 * ENTRIES_PER_RETENTION);
    assertThat(process.checkpointRequests).contains(new CheckpointRequest(1, 5));
    assertThat(process.store.getUsedBytes()).isLessThanOrEqualTo(RETENTION_BYTES + SEGMENT_BYTES);
    openLog();
    assertThat(process.readEntries(1)).extracting(Entry::index).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void growsWhileNothingIsReleasedAndShrinksAfterwards() {
    for (int i = 0; i < 3 * ENTRIES_PER_RETENTION; i++) {
      appendEntry(1);
      process.flushUntilIdle();
    }
    assertThat(process.store.getUsedBytes()).isEqualTo(3L * RETENTION_BYTES);
    process.store.getLog(1).release(3L * ENTRIES_PER_RETENTION);
    process.flushUntilIdle();
    assertThat(disk.getUsedBytes()).isLessThanOrEqualTo(22L * SEGMENT_BYTES);
  }

  @Test
  void becomesIdleWhenMetadataAloneExceedsTheRetention() throws IOException {
    for (int i = 0; i < 100; i++) {
      process.store.putMetadata("name-" + i, new byte[1000]);
    }
    runBusyPartition(2 * ENTRIES_PER_RETENTION);
    openLog();
    assertThat(process.store.getMetadata("name-0")).hasSize(1000);
  }

  @Test
  void evictsOnlyDurableEntries() {
    for (int i = 0; i < 100; i++) {
      appendEntry(0);
    }
    PartitionLog log = process.store.getLog(0);
    assertThat(log.readCached(1, 100, Integer.MAX_VALUE)).hasSize(100);
    process.flushUntilIdle();
    assertThat(log.readCached(90, 100, Integer.MAX_VALUE)).isEmpty();
    assertThat(log.readCached(95, 100, Integer.MAX_VALUE)).hasSize(6);
    assertThat(log.readCached(95, 100, 3 * PAYLOAD_BYTES)).hasSize(2);
  }

  @Test
  void writesWithoutWaitingForTheBackgroundExecutor() {
    for (int i = 0; i < 100; i++) {
      appendEntry(0);
    }
    process.store.flush();
    while (!process.syncTasks.isEmpty() || !process.eventLoopTasks.isEmpty()) {
      (process.syncTasks.isEmpty() ? process.eventLoopTasks : process.syncTasks).remove().run();
    }
    assertThat(process.reportedPosition).isEqualTo(100);
  }
}
