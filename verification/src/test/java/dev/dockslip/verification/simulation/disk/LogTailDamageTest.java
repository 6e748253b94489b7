package dev.dockslip.verification.simulation.disk;

import static dev.dockslip.verification.simulation.disk.SimulatedDisk.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import dev.dockslip.storage.log.LogStore.Condition;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damage to the newest batches that were reported durable, after an unclean stop. */
final class LogTailDamageTest {
  private static final WriteAheadLog.Settings SETTINGS = new WriteAheadLog.Settings(4096, 65536, 0);
  private static final String HEAD_FILE = "segment-1";
  private static final int ENTRY_COUNT = 5;

  private SimulatedDisk disk = new SimulatedDisk(1);

  /** Leaves entry {@code i} in block {@code i - 1} of the head. */
  @BeforeEach
  void writeEntriesAndLosePower() throws IOException {
    LogProcess process = new LogProcess(disk, SETTINGS);
    process.store.markIntact();
    process.flushUntilIdle();
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      process.store.getLog(0).append(new Entry(index, 1, Entry.Type.COMMAND, new byte[20]));
      process.flushUntilIdle();
    }
    disk.losePower();
  }

  @Test
  void reportsTwoDamagedBlocksOfTheLastWrite() throws IOException {
    corruptLastWrite();

    assertThat(openCondition()).isEqualTo(Condition.CORRUPT);
  }

  @Test
  void reportsDamagedLastWriteDespiteDamageToEitherManifest() throws IOException {
    corruptLastWrite();
    SimulatedDisk original = disk;
    for (String name : List.of("manifest-0", "manifest-1")) {
      disk = original.takeSnapshot();
      disk.corruptByte(name, 5);

      assertThat(openCondition()).as(name).isEqualTo(Condition.CORRUPT);
    }
  }

  @Test
  void keepsEveryEntryDespiteDamageToEitherManifest() throws IOException {
    SimulatedDisk original = disk;
    for (String name : List.of("manifest-0", "manifest-1")) {
      disk = original.takeSnapshot();
      disk.corruptByte(name, 5);

      LogProcess process = new LogProcess(disk, SETTINGS);

      assertThat(process.store.getCondition()).as(name).isEqualTo(Condition.INTACT);
      assertThat(process.readEntries(0)).as(name).hasSize(ENTRY_COUNT);
    }
  }

  /** The entries cover the first batches after a restart and those of several segments. */
  @Test
  void reportsAnyZeroedLastBatchDespiteDamageToEitherManifest() throws IOException {
    SimulatedDisk original = disk;
    LogProcess process = new LogProcess(original, SETTINGS);
    for (int index = ENTRY_COUNT + 1; index <= 80; index++) {
      byte[] payload = new byte[20];
      Arrays.fill(payload, (byte) index);
      process.store.getLog(0).append(new Entry(index, 1, Entry.Type.COMMAND, payload));
      process.flushUntilIdle();
      for (String name : List.of("manifest-0", "manifest-1")) {
        disk = original.takeSnapshot();
        zeroSegmentFrom(payload);
        disk.corruptByte(name, 5);

        assertThat(openCondition()).as("entry %d, %s", index, name).isEqualTo(Condition.CORRUPT);
      }
    }
  }

  /** The first power loss can destroy the parity, and the second one a manifest file. */
  @Test
  void survivesPowerLossDuringTheRecoveryFromATornBatch() throws IOException {
    SimulatedDisk original = disk;
    original.corruptByte(HEAD_FILE, ENTRY_COUNT * BLOCK_BYTES + 51);
    for (int trial = 0; trial < 1000; trial++) {
      disk = original.takeSnapshot();
      disk.crashAfterOperations(trial % 50);
      var _ = catchIOException(this::openCondition);
      disk.losePower();

      assertThat(openCondition()).as("trial %d", trial).isEqualTo(Condition.INTACT);
    }
  }

  @Test
  void sealsABatchWithOneMoreFsync() throws IOException {
    LogProcess process = new LogProcess(disk, SETTINGS);
    process.store.putMetadata("vote", new byte[1]);
    process.flushUntilIdle();
    long syncCount = disk.getSyncCount();

    process.store.putMetadata("vote", new byte[2]);
    process.flushUntilIdle();

    assertThat(disk.getSyncCount() - syncCount).isEqualTo(2);
  }

  @Test
  void reportsTruncationAtAnyBatch() throws IOException {
    SimulatedDisk original = disk;
    for (int blockCount = 0; blockCount < ENTRY_COUNT; blockCount++) {
      disk = original.takeSnapshot();
      replaceHead(Arrays.copyOf(disk.readFile(HEAD_FILE), blockCount * BLOCK_BYTES));

      assertThat(openCondition()).as("%d blocks", blockCount).isEqualTo(Condition.CORRUPT);
    }
  }

  @Test
  void reportsZerosFromAnyBatchToTheEnd() throws IOException {
    SimulatedDisk original = disk;
    for (int blockCount = 0; blockCount < ENTRY_COUNT; blockCount++) {
      disk = original.takeSnapshot();
      byte[] bytes = disk.readFile(HEAD_FILE).clone();
      Arrays.fill(bytes, blockCount * BLOCK_BYTES, bytes.length, (byte) 0);
      replaceHead(bytes);

      assertThat(openCondition()).as("%d blocks", blockCount).isEqualTo(Condition.CORRUPT);
    }
  }

  @Test
  void acceptsTruncationAfterTheLastBatch() throws IOException {
    replaceHead(Arrays.copyOf(disk.readFile(HEAD_FILE), ENTRY_COUNT * BLOCK_BYTES));

    LogProcess process = new LogProcess(disk, SETTINGS);

    assertThat(process.store.getCondition()).isEqualTo(Condition.INTACT);
    assertThat(process.readEntries(0)).hasSize(ENTRY_COUNT);
  }

  /** A backup of a running node can read the head segment before the manifests. */
  @Test
  void opensCopyOfOpenLogThatEndsBeforeItsSeal() throws IOException {
    replaceHead(Arrays.copyOf(disk.readFile(HEAD_FILE), 3 * BLOCK_BYTES));
    disk = disk.copyFiles();

    LogProcess process = new LogProcess(disk, SETTINGS);

    assertThat(process.store.getCondition()).isEqualTo(Condition.COPIED);
    assertThat(process.readEntries(0)).hasSize(3);
  }

  @Test
  void reportsTruncatedCopyOfClosedLog() throws IOException {
    LogProcess process = new LogProcess(disk, SETTINGS);
    process.store.putMetadata("vote", new byte[1]);
    process.flushUntilIdle();
    process.store.close();
    replaceHead(Arrays.copyOf(disk.readFile(HEAD_FILE), ENTRY_COUNT * BLOCK_BYTES));
    disk = disk.copyFiles();

    assertThat(openCondition()).isEqualTo(Condition.CORRUPT);
  }

  /** Damages the last batch and its parity block. */
  private void corruptLastWrite() {
    disk.corruptByte(HEAD_FILE, (ENTRY_COUNT - 1) * BLOCK_BYTES + 50);
    disk.corruptByte(HEAD_FILE, ENTRY_COUNT * BLOCK_BYTES + 51);
  }

  /** Zeros a segment file from the first block that contains {@code payload}. */
  private void zeroSegmentFrom(byte[] payload) throws IOException {
    for (String name : disk.listFiles()) {
      byte[] bytes = disk.readFile(name);
      int offset = new String(bytes, ISO_8859_1).indexOf(new String(payload, ISO_8859_1));
      if (offset >= 0) {
        Arrays.fill(bytes, offset - offset % BLOCK_BYTES, bytes.length, (byte) 0);
        replaceFile(name, bytes);
      }
    }
  }

  private void replaceHead(byte[] bytes) throws IOException {
    replaceFile(HEAD_FILE, bytes);
  }

  private void replaceFile(String name, byte[] bytes) throws IOException {
    disk.loseFile(name);
    try (Disk handle = disk.open();
        Arena arena = Arena.ofConfined()) {
      DiskFile file = handle.openFile(name);
      file.write(0, arena.allocate(bytes.length, BLOCK_BYTES).asByteBuffer().put(0, bytes));
      file.sync();
    }
  }

  private Condition openCondition() throws IOException {
    return new LogProcess(disk, SETTINGS).store.getCondition();
  }
}
