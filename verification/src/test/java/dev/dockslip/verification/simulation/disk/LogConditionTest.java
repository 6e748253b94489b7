package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import dev.dockslip.storage.log.LogStore.Condition;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What opening a log reports after each kind of damage, and what a failing disk causes. */
final class LogConditionTest {
  private static final WriteAheadLog.Settings SETTINGS = new WriteAheadLog.Settings(4096, 65536, 0);
  private static final int BATCH_BYTES = SimulatedDisk.BLOCK_BYTES;

  private SimulatedDisk disk = new SimulatedDisk(1);
  private LogProcess process;

  /**
   * Leaves a log whose head is {@code segment-1}, with entry {@code i} in its block {@code i - 1}.
   */
  @BeforeEach
  void createLog() throws IOException {
    process = new LogProcess(disk, SETTINGS);
    process.store.markIntact();
    process.flushUntilIdle();
    for (int i = 0; i < 5; i++) {
      appendEntry();
      process.flushUntilIdle();
    }
  }

  private void appendEntry() {
    PartitionLog log = process.store.getLog(0);
    log.append(new Entry(log.getLastIndex() + 1, 1, Entry.Type.COMMAND, new byte[20]));
  }

  private Condition restartProcess() throws IOException {
    disk.losePower();
    process = new LogProcess(disk, SETTINGS);
    return process.store.getCondition();
  }

  @Test
  void repairsDamageToAnyByteOfTheLastBatch() throws IOException {
    byte[] payload = new byte[2 * BATCH_BYTES];
    new SplittableRandom(1).nextBytes(payload);
    process.store.getLog(0).append(new Entry(6, 1, Entry.Type.COMMAND, payload));
    process.flushUntilIdle();
    SimulatedDisk original = disk;

    for (int offset = 0; offset < 3 * BATCH_BYTES; offset++) {
      disk = original.takeSnapshot();
      disk.corruptByte("segment-1", 5 * BATCH_BYTES + offset);

      assertThat(restartProcess()).as("offset %d", offset).isEqualTo(Condition.INTACT);
      assertThat(restartProcess()).as("offset %d", offset).isEqualTo(Condition.INTACT);
      assertThat(process.readEntries(0).getLast().payload()).isEqualTo(payload);
    }
  }

  private void corruptLastBatchAndItsParity() {
    disk.corruptByte("segment-1", 4 * BATCH_BYTES + 50);
    disk.corruptByte("segment-1", 5 * BATCH_BYTES + 51);
  }

  /** Writes entry 6, and crashes the process between the batch's fsync and its seal. */
  private void writeUnsealedBatch() {
    appendEntry();
    disk.crashAfterOperations(2);
    process.flushUntilIdle();
    assertThat(process.reportedPosition).isEqualTo(6);
  }

  private void corruptUnsealedBatchAndItsParity() {
    disk.corruptByte("segment-1", 5 * BATCH_BYTES + 50);
    disk.corruptByte("segment-1", 6 * BATCH_BYTES + 51);
  }

  @Test
  void keepsAnUndamagedUnsealedBatch() throws IOException {
    writeUnsealedBatch();
    assertThat(restartProcess()).isEqualTo(Condition.INTACT);
    assertThat(process.readEntries(0)).hasSize(6);
  }

  @Test
  void dropsAnIrreparableBatchThatWasNotReportedDurable() throws IOException {
    writeUnsealedBatch();
    corruptUnsealedBatchAndItsParity();
    assertThat(restartProcess()).isEqualTo(Condition.INTACT);
    assertThat(process.store.getDurablePosition()).isEqualTo(6);
    assertThat(process.readEntries(0)).hasSize(5);
  }

  @Test
  void ignoresADroppedBatchThatBecomesReadableAgain() throws IOException {
    writeUnsealedBatch();
    byte[] undamaged = disk.readFile("segment-1");
    corruptUnsealedBatchAndItsParity();
    restartProcess();
    process.store.close();
    try (Disk handle = disk.open();
        Arena arena = Arena.ofConfined()) {
      DiskFile file = handle.openFile("segment-1");
      file.write(0, arena.allocate(undamaged.length, BATCH_BYTES).asByteBuffer().put(0, undamaged));
      file.sync();
    }
    assertThat(restartProcess()).isEqualTo(Condition.INTACT);
    assertThat(process.store.getDurablePosition()).isEqualTo(6);
  }

  @Test
  void reportsADamagedLastBatchAfterACleanClose() throws IOException {
    process.store.close();
    corruptLastBatchAndItsParity();
    assertThat(restartProcess()).isEqualTo(Condition.CORRUPT);
  }

  @Test
  void reportsADamagedLastBatchThatWasAlreadyRecovered() throws IOException {
    writeUnsealedBatch();
    restartProcess();
    corruptUnsealedBatchAndItsParity();
    assertThat(restartProcess()).isEqualTo(Condition.CORRUPT);
  }

  @Test
  void reportsDamageToAnyByteOfAnEarlierBatch() throws IOException {
    SimulatedDisk original = disk;
    for (int offset = 0; offset < 36 + 30 + 20; offset++) {
      disk = original.takeSnapshot();
      disk.corruptByte("segment-1", 3 * BATCH_BYTES + offset);
      assertThat(restartProcess()).as("offset %d", offset).isEqualTo(Condition.CORRUPT);
    }
  }

  @Test
  void reportsAMissingFirstOrLastSegment() throws IOException {
    SimulatedDisk original = disk;
    for (String name : List.of("segment-0", "segment-1")) {
      disk = original.takeSnapshot();
      disk.loseFile(name);
      assertThat(restartProcess()).as(name).isEqualTo(Condition.CORRUPT);
    }
  }

  @Test
  void survivesDamageToOneManifestButNotToBoth() throws IOException {
    for (String name : List.of("manifest-0", "manifest-1")) {
      disk.corruptByte(name, 5);
      assertThat(restartProcess()).isEqualTo(Condition.INTACT);
    }
    disk.corruptByte("manifest-0", 5);
    disk.corruptByte("manifest-1", 5);
    assertThat(restartProcess()).isEqualTo(Condition.CORRUPT);
  }

  @Test
  void keepsTheDamagedFilesWhateverStepACrashInterrupts() throws IOException {
    disk.corruptByte("segment-1", 0);
    byte[] damagedBytes = disk.readFile("segment-1");
    SimulatedDisk original = disk;
    for (int operationCount = 0; ; operationCount++) {
      disk = original.takeSnapshot();
      if (tryOpenLog(operationCount)) {
        return;
      }
      assertThat(restartProcess()).isEqualTo(Condition.CORRUPT);
      assertThat(disk.readFile("damaged-segment-1")).isEqualTo(damagedBytes);
    }
  }

  /** Each crash is near the end of recovery, where it overwrites the manifest files. */
  @Test
  void keepsAValidManifestThroughRepeatedCrashesDuringRecovery() throws IOException {
    process.store.close();
    int operationCount = 0;
    while (!tryOpenLog(operationCount)) {
      operationCount++;
      disk.crashProcess();
    }
    disk.crashProcess();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 4400; i++) {
      assertThat(tryOpenLog(operationCount - random.nextInt(1, 12))).isFalse();
      if (random.nextBoolean()) {
        disk.losePower();
      }
    }
    assertThat(restartProcess()).isEqualTo(Condition.INTACT);
    assertThat(process.readEntries(0)).hasSize(5);
  }

  /** Returns whether the log opened within {@code operationCount} operations, or else crashed. */
  private boolean tryOpenLog(int operationCount) {
    disk.crashAfterOperations(operationCount);
    try {
      process = new LogProcess(disk, SETTINGS);
      return true;
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("crashed");
      return false;
    }
  }

  @Test
  void keepsOnlyTheLatestDamagedLog() throws IOException {
    disk.corruptByte("segment-1", 0);
    restartProcess();
    disk.loseFile("segment-0");
    assertThat(restartProcess()).isEqualTo(Condition.CORRUPT);
    assertThat(disk.listFiles())
        .filteredOn(name -> name.startsWith("damaged-"))
        .containsExactly("damaged-manifest-0", "damaged-manifest-1");
  }

  @Test
  void repeatsAConditionUntilTheMarkIsDurable() throws IOException {
    disk = disk.copyFiles();
    assertThat(restartProcess()).isEqualTo(Condition.COPIED);
    assertThat(process.readEntries(0)).hasSize(5);
    process.store.markIntact();
    assertThat(restartProcess()).isEqualTo(Condition.COPIED);
    process.store.markIntact();
    process.flushUntilIdle();
    assertThat(restartProcess()).isEqualTo(Condition.INTACT);
  }

  @Test
  void reportsNothingDurableAfterAFailedSync() {
    disk.failNextSync();
    for (int i = 0; i < 2; i++) {
      appendEntry();
      process.flushUntilIdle();
    }
    assertThat(process.failure).hasMessage("Input/output error");
    assertThat(process.store.getDurablePosition()).isEqualTo(6);
  }

  @Test
  void failsOnAFullDiskAndStillOpens() throws IOException {
    disk.setCapacityBytes(disk.getUsedBytes());
    for (int i = 0; i < 100; i++) {
      appendEntry();
      process.flushUntilIdle();
    }
    assertThat(process.failure).hasMessage("No space left on device");
    long reportedPosition = process.reportedPosition;
    assertThat(restartProcess()).isEqualTo(Condition.INTACT);
    assertThat(process.store.getDurablePosition()).isGreaterThanOrEqualTo(reportedPosition);
  }

  @Test
  void failsInsteadOfReturningADamagedEntry() {
    disk.corruptByte("segment-1", BATCH_BYTES + 70);
    assertThat(process.readEntries(0)).isEmpty();
    assertThat(process.failure)
        .hasMessage("entry 2 of partition 0 is damaged, at offset 164 of segment-1");
  }
}
