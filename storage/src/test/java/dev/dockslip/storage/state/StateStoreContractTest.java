package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.createChunks;
import static dev.dockslip.storage.state.TestRows.getValue;
import static dev.dockslip.storage.state.TestRows.installRows;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.readChunks;
import static dev.dockslip.storage.state.TestRows.scanRows;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behaviour that every {@link StateStore} shares. */
abstract class StateStoreContractTest {
  static final Map<String, String> ROWS = Map.of(POINT + "p", "1", "a", "", "b", "3");

  StateStore store;

  /** Opens the same stored rows on each call within one test. */
  abstract StateStore openStore();

  @BeforeEach
  void createStore() {
    store = openStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  void reopenStore() {
    store.close();
    store = openStore();
  }

  @Test
  void cacheAndStoreMatchTheModel() {
    for (int seed = 0; seed < 8; seed++) {
      new RowCacheModel(seed, store.openPartition(seed)).runSteps(5000);
    }
  }

  @Test
  void checkpointSurvivesReopeningAndLeavesOtherPartitionsEmpty() {
    writeRows(store.openPartition(1), 7, ROWS);
    store.openPartition(2).close();
    reopenStore();

    assertThat(store.openPartition(1).getCheckpoint()).isEqualTo(new Checkpoint(7, 1));
    assertThat(readAllRows(store.openPartition(1))).isEqualTo(ROWS);
    assertThat(store.openPartition(2).getCheckpoint()).isEqualTo(Checkpoint.EMPTY);
    assertThat(readAllRows(store.openPartition(2))).isEmpty();
  }

  @Test
  void checkpointWithoutChangesAdvancesTheIndex() {
    writeRows(store.openPartition(0), 1, ROWS);
    writeRows(store.openPartition(0), 2, Map.of());
    reopenStore();

    assertThat(store.openPartition(0).getCheckpoint().index()).isEqualTo(2);
    assertThat(readAllRows(store.openPartition(0))).isEqualTo(ROWS);
  }

  @Test
  void refusesCheckpointBeforeTheStoredOne() {
    PartitionStore partition = store.openPartition(0);
    writeRows(partition, 5, ROWS);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> writeRows(partition, 4, Map.of("a", "stale")))
        .withMessageContainingAll("index=4", "index=5");
    assertThat(readAllRows(partition)).isEqualTo(ROWS);
  }

  @Test
  void refusesReleasedChanges() {
    PartitionStore partition = store.openPartition(0);
    RowCache cache = new RowCache(partition);
    RowChanges changes = cache.freezeChanges();
    cache.releaseFrozenChanges();

    assertThatIllegalStateException()
        .isThrownBy(() -> partition.writeCheckpoint(new Checkpoint(1, 1), changes));
    assertThat(partition.getCheckpoint()).isEqualTo(Checkpoint.EMPTY);
  }

  @Test
  void storesRowsLargerThanSlabsAndChunks() {
    Map<String, String> rows =
        Map.of(
            POINT + "huge",
            "h".repeat(9 << 20),
            POINT + "large",
            "l".repeat(1 << 20),
            POINT + "k".repeat(70_000) + "1",
            "first",
            POINT + "k".repeat(70_000) + "2",
            "second",
            "ordered",
            "o".repeat(1 << 20));

    assertThat(readAllRows(installRows(store, 0, 1, rows)).equals(rows)).isTrue();
  }

  @Test
  void scanRespectsPrefixStartKeyAndVisitorResult() {
    PartitionStore partition = store.openPartition(0);
    writeRows(partition, 1, Map.of("a", "", "b1", "", "b2", "", "b\u00ff", "", "c", ""));

    assertThat(scanRows(partition, "b", "", 9))
        .extracting(Map.Entry::getKey)
        .containsExactly("b1", "b2", "b\u00ff");
    assertThat(scanRows(partition, "b", "b2", 1)).containsExactly(Map.entry("b2", ""));
    assertThat(scanRows(partition, "b", "c", 9)).isEmpty();
  }

  @Test
  void snapshotIgnoresLaterCheckpointsAndOutlivesItsPartition() {
    PartitionStore source = store.openPartition(0);
    writeRows(source, 3, ROWS);
    try (SnapshotReader reader = source.openSnapshot()) {
      writeRows(source, 4, Map.of("a", "later"));
      source.close();
      installRows(store, 0, 9, Map.of()).close();

      assertThat(reader.getCheckpoint()).isEqualTo(new Checkpoint(3, 1));
      assertThat(readChunks(reader, 1)).containsExactlyElementsOf(createChunks(3, ROWS));
    }
  }

  @Test
  void snapshotOfEmptyPartitionReplacesAllRows() {
    writeRows(store.openPartition(1), 1, ROWS);
    try (SnapshotReader reader = store.openPartition(0).openSnapshot();
        SnapshotWriter writer = store.createSnapshotWriter(1)) {
      readChunks(reader, 1024).forEach(writer::writeChunk);
      writer.install(reader.getCheckpoint()).close();
    }
    reopenStore();

    assertThat(readAllRows(store.openPartition(1))).isEmpty();
  }

  @Test
  void oldHandleKeepsItsRowsAndCannotAffectTheInstalledOnes() {
    PartitionStore old = store.openPartition(0);
    writeRows(old, 1, Map.of("old", "1"));
    PartitionStore installed = installRows(store, 0, 5, ROWS);
    writeRows(old, 8, Map.of("old", "8"));

    assertThat(readAllRows(old)).isEqualTo(Map.of("old", "8"));
    assertThat(readAllRows(installed)).isEqualTo(ROWS);
    reopenStore();
    assertThat(store.openPartition(0).getCheckpoint()).isEqualTo(new Checkpoint(5, 1));
    assertThat(readAllRows(store.openPartition(0))).isEqualTo(ROWS);
  }

  @Test
  void lastInstalledSnapshotWinsRegardlessOfWriterCreationOrder() {
    try (SnapshotWriter earlierWriter = store.createSnapshotWriter(0)) {
      createChunks(6, ROWS).forEach(earlierWriter::writeChunk);
      installRows(store, 0, 5, Map.of("other", ""));
      earlierWriter.install(new Checkpoint(6, 1));
    }
    reopenStore();

    assertThat(readAllRows(store.openPartition(0))).isEqualTo(ROWS);
  }

  @Test
  void incompleteSnapshotIsRefusedAndChangesNothing() {
    writeRows(store.openPartition(0), 1, Map.of("old", "1"));
    try (SnapshotWriter writer = store.createSnapshotWriter(0)) {
      writer.writeChunk(createChunks(5, ROWS).getFirst());
      assertThatIllegalStateException()
          .isThrownBy(() -> writer.install(new Checkpoint(5, 1)))
          .withMessageContaining("incomplete");
    }
    reopenStore();

    assertThat(readAllRows(store.openPartition(0))).isEqualTo(Map.of("old", "1"));
  }

  @Test
  void refusedChunksLeaveTheWriterUsable() {
    List<byte[]> chunks = createChunks(5, ROWS);
    byte[] second = chunks.get(1);
    List<byte[]> invalidChunks = new ArrayList<>();
    for (int index = 0; index < second.length; index++) {
      byte[] damaged = second.clone();
      damaged[index] ^= 1;
      invalidChunks.add(damaged);
      invalidChunks.add(Arrays.copyOf(second, index));
    }
    invalidChunks.add(chunks.get(0));
    invalidChunks.add(chunks.get(2));
    invalidChunks.add(createChunks(6, ROWS).get(1));
    Row row = new Row(toBytes("a"), toBytes("duplicate"));
    invalidChunks.add(
        new SnapshotChunk(new Checkpoint(5, 1), 1, false, List.of(row, row)).encode());

    try (SnapshotWriter writer = store.createSnapshotWriter(0)) {
      writer.writeChunk(chunks.getFirst());
      for (byte[] chunk : invalidChunks) {
        assertThatIllegalArgumentException().isThrownBy(() -> writer.writeChunk(chunk));
      }
      chunks.subList(1, chunks.size()).forEach(writer::writeChunk);
      assertThatIllegalArgumentException().isThrownBy(() -> writer.install(new Checkpoint(6, 1)));

      assertThat(readAllRows(writer.install(new Checkpoint(5, 1)))).isEqualTo(ROWS);
    }
  }

  @Test
  void closedHandleRefusesReadsAndLeavesOtherHandlesOpen() {
    PartitionStore closed = store.openPartition(0);
    writeRows(closed, 1, ROWS);
    closed.close();
    closed.close();

    assertThatIllegalStateException().isThrownBy(() -> getValue(closed, "b"));
    assertThat(getValue(store.openPartition(0), "b")).isEqualTo("3");
  }

  @Test
  void cacheStaysCorrectWhileAnotherThreadWritesItsCheckpoints() {
    int keyCount = 2000;
    PartitionStore partition = store.openPartition(0);
    RowCache cache = new RowCache(partition);
    for (int round = 1; round <= 30; round++) {
      String value = "round " + round;
      cache.deletePrefix(toBytes("q"));
      for (int key = 0; key < keyCount; key++) {
        cache.put(toBytes(POINT + key), toBytes(value));
      }
      cache.put(toBytes("q" + round), toBytes(value));
      RowChanges changes = cache.freezeChanges();
      Checkpoint checkpoint = new Checkpoint(round, 1);
      var write = CompletableFuture.runAsync(() -> partition.writeCheckpoint(checkpoint, changes));
      int readCount = 0;
      do {
        assertThat(getValue(cache, POINT + (readCount++ % keyCount))).isEqualTo(value);
        assertThat(scanRows(cache, "q", "", 9)).containsExactly(Map.entry("q" + round, value));
      } while (!write.isDone());
      write.join();
      cache.releaseFrozenChanges();
    }

    assertThat(readAllRows(partition).values()).hasSize(keyCount + 1).containsOnly("round 30");
  }
}
