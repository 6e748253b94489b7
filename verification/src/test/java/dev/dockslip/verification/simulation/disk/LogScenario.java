package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogMark;
import dev.dockslip.storage.log.LogStore.Condition;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Random writes, reads, task orders and crashes on one disk, checked against a model. */
final class LogScenario {
  private static final List<String> METADATA_NAMES = List.of("vote-0", "vote-1", "größe", "rare");

  private final SplittableRandom random;
  private final WriteAheadLog.Settings settings;
  private final int maxPayloadBytes;
  private final boolean isPurged;

  /** Write {@code i} has position {@code i + 1}. */
  private final List<Consumer<LogModel>> writes = new ArrayList<>();

  private final long[] releasedIndexes = new long[LogModel.PARTITION_COUNT];
  private final long[] baseIndexes = new long[LogModel.PARTITION_COUNT];

  /** Each (partition, base index) that the store has had, one of which it must recover. */
  private final Set<List<Long>> observedBases = new HashSet<>();

  private LogModel model = new LogModel(writes);
  private long term = 1;
  final SimulatedDisk disk;
  LogProcess process;

  LogScenario(long seed) throws IOException {
    this(seed, /* isPurged= */ false);
  }

  LogScenario(long seed, boolean isPurged) throws IOException {
    this.isPurged = isPurged;
    random = new SplittableRandom(seed);
    disk = new SimulatedDisk(random.nextLong());
    int segmentBytes = 4096 << random.nextInt(2);
    settings =
        new WriteAheadLog.Settings(
            segmentBytes, segmentBytes * random.nextLong(2, 6), random.nextInt(4000));
    maxPayloadBytes = 16 << random.nextInt(7);
    process = openWithCrashes();
    checkBases();
  }

  long getWriteCount() {
    return writes.size();
  }

  void runSteps(int stepCount) {
    for (int i = 0; i < stepCount && process.failure == null; i++) {
      // Partition 0 is rarely touched, so its entries and base outlive many segments.
      int partition = random.nextInt(50) == 0 ? 0 : random.nextInt(1, LogModel.PARTITION_COUNT);
      int action = random.nextInt(200);
      if (action < 40) {
        appendEntry(partition);
      } else if (action < 44) {
        putMetadata();
      } else if (action < 45) {
        resetOrMarkIntact(partition);
      } else if (action < 52) {
        releaseEntries(partition);
      } else if (action < 56) {
        readEntries(partition);
      } else if (action < 72) {
        process.store.flush();
      } else {
        process.runRandomTask(random);
      }
      checkBases();
    }
  }

  private void addWrite(Consumer<LogModel> write) {
    writes.add(write);
    write.accept(model);
    assertThat(process.store.getWrittenPosition()).isEqualTo(writes.size());
  }

  private void appendEntry(int partition) {
    PartitionLog log = process.store.getLog(partition);
    long index = log.getLastIndex() + 1;
    if (random.nextInt(15) == 0) {
      index = random.nextLong(Math.max(log.getBaseIndex(), index - 20) + 1, index + 1);
      term++;
    }
    boolean isOversized = random.nextInt(400) == 0;
    byte[] payload = createPayload(isOversized ? 2 * settings.segmentBytes() : maxPayloadBytes);
    Entry.Type type = random.nextInt(10) == 0 ? Entry.Type.MEMBERSHIP : Entry.Type.COMMAND;
    Entry entry = new Entry(index, term, type, payload);
    log.append(entry);
    releasedIndexes[partition] = Math.min(releasedIndexes[partition], index - 1);
    addWrite(expected -> expected.partitions.get(partition).appendEntry(entry));
    assertThat(log.readCached(index, index, 0)).containsExactly(entry);
  }

  private void putMetadata() {
    String name = METADATA_NAMES.get(random.nextInt(random.nextInt(20) == 0 ? 4 : 3));
    byte[] value = createPayload(40);
    process.store.putMetadata(name, value);
    addWrite(expected -> expected.metadata.put(name, value));
  }

  private void resetOrMarkIntact(int partition) {
    if (random.nextBoolean()) {
      process.store.markIntact();
      addWrite(expected -> expected.isMarkedIntact = true);
      return;
    }
    PartitionLog log = process.store.getLog(partition);
    long index = Math.max(0, log.getLastIndex() + random.nextInt(-10, 100));
    long resetTerm = term++;
    log.reset(index, resetTerm);
    releasedIndexes[partition] = index;
    baseIndexes[partition] = index;
    addWrite(expected -> expected.partitions.get(partition).resetLog(index, resetTerm));
  }

  /** Grants or withdraws permission to discard. The model does not count this as a write. */
  private void releaseEntries(int partition) {
    PartitionLog log = process.store.getLog(partition);
    long index = Math.max(0, log.getLastIndex() - random.nextInt(random.nextBoolean() ? 3 : 30));
    log.release(index);
    releasedIndexes[partition] = index;
    assertThat(log.getBaseIndex()).isEqualTo(baseIndexes[partition]);
  }

  private void readEntries(int partition) {
    PartitionLog log = process.store.getLog(partition);
    if (log.getBaseIndex() == log.getLastIndex()) {
      return;
    }
    long firstIndex = random.nextLong(log.getBaseIndex(), log.getLastIndex()) + 1;
    long firstTerm = log.getTerm(firstIndex);
    log.read(
        firstIndex,
        firstIndex + random.nextInt(50),
        random.nextInt(8000),
        entries -> {
          boolean isRetained =
              firstIndex > log.getBaseIndex()
                  && firstIndex <= log.getLastIndex()
                  && log.getTerm(firstIndex) == firstTerm;
          assertThat(entries.isEmpty()).isEqualTo(!isRetained);
          checkEntries(partition, firstIndex, entries);
        });
  }

  private void checkEntries(int partition, long firstIndex, List<Entry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      assertThat(entries.get(i).index()).isEqualTo(firstIndex + i);
      LogModel.checkEntry(entries.get(i), model.partitions.get(partition));
    }
  }

  /** Checks that a base rises only over released entries. */
  private void checkBases() {
    for (int i = 0; i < LogModel.PARTITION_COUNT; i++) {
      long baseIndex = process.store.getLog(i).getBaseIndex();
      if (baseIndex != baseIndexes[i]) {
        assertThat(baseIndex).isBetween(baseIndexes[i], releasedIndexes[i]);
        baseIndexes[i] = baseIndex;
      }
      observedBases.add(List.of((long) i, baseIndex));
    }
  }

  private byte[] createPayload(int maxBytes) {
    byte[] payload = new byte[random.nextInt(maxBytes)];
    random.nextBytes(payload);
    return payload;
  }

  /** Ends the process by a random fault, or cleanly. */
  void stopProcess() {
    switch (random.nextInt(6)) {
      case 0 -> process.store.close();
      case 1 -> {
        disk.failNextSync();
        runSteps(200);
      }
      case 2 -> {
        disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(2000));
        runSteps(200);
        disk.setCapacityBytes(Long.MAX_VALUE);
      }
      case 3, 4 -> {
        disk.crashAfterOperations(random.nextInt(30));
        runSteps(400);
      }
      default -> {}
    }
    crashProcess();
  }

  private void crashProcess() {
    if (random.nextInt(3) == 0) {
      disk.crashProcess();
    } else {
      disk.losePower();
    }
  }

  /** Opens the log, after any number of attempts that crash. */
  LogProcess openWithCrashes() throws IOException {
    while (random.nextInt(3) == 0) {
      disk.crashAfterOperations(random.nextInt(70));
      try {
        new LogProcess(disk, settings).store.close();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("crashed");
      }
      crashProcess();
    }
    LogProcess opened = new LogProcess(disk, settings);
    if (isPurged) {
      opened.store.enablePurges();
    }
    return opened;
  }

  /** Releases all entries, takes a step of the purge, and returns whether that is complete. */
  boolean continuePurge(LogMark mark) {
    for (int partition = 0; partition < LogModel.PARTITION_COUNT; partition++) {
      PartitionLog log = process.store.getLog(partition);
      releasedIndexes[partition] = log.getLastIndex();
      log.release(log.getLastIndex());
    }
    boolean isComplete = process.store.purgeUpTo(mark);
    if (process.store.getWrittenPosition() > writes.size()) {
      addWrite(_ -> {});
    }
    return isComplete;
  }

  /** Restarts, and checks that the log holds a prefix of the writes with every durable one. */
  void restartProcess() throws IOException {
    long reportedPosition = process.reportedPosition;
    process = openWithCrashes();
    assertThat(process.store.getDurablePosition()).isGreaterThanOrEqualTo(reportedPosition);
    checkRecoveredPrefix();
  }

  /** Checks that the new process holds exactly the writes up to its position. */
  void checkRecoveredPrefix() {
    long position = process.store.getDurablePosition();
    assertThat(position).isLessThanOrEqualTo(writes.size());
    writes.subList((int) position, writes.size()).clear();
    model = new LogModel(writes);
    term++;
    assertThat(process.store.getCondition())
        .isEqualTo(model.isMarkedIntact ? Condition.INTACT : Condition.EMPTY);
    for (int i = 0; i < LogModel.PARTITION_COUNT; i++) {
      baseIndexes[i] = process.store.getLog(i).getBaseIndex();
      releasedIndexes[i] = baseIndexes[i];
      assertThat(observedBases.contains(List.of((long) i, baseIndexes[i]))).isTrue();
    }
    model.checkStore(process.store, METADATA_NAMES);
  }

  /** Makes all writes durable, then checks every entry and the bound on the log's length. */
  void checkAllEntries() {
    process.flushUntilIdle();
    checkBases();
    long liveBytes = 1000;
    for (int i = 0; i < LogModel.PARTITION_COUNT; i++) {
      List<Entry> entries = process.readEntries(i);
      PartitionLog log = process.store.getLog(i);
      assertThat(entries).hasSize((int) (log.getLastIndex() - log.getBaseIndex()));
      checkEntries(i, log.getBaseIndex() + 1, entries);
      for (Entry entry : entries) {
        liveBytes += entry.index() > releasedIndexes[i] ? 30 + entry.payload().length : 0;
      }
    }
    model.checkStore(process.store, METADATA_NAMES);
    assertThat(process.failure).isNull();
    assertThat(process.store.getUnsyncedBytes()).isZero();
    assertThat(process.reportedPosition).isEqualTo(writes.size());
    long largestFileBytes =
        disk.listFiles().stream().mapToLong(name -> disk.readFile(name).length).max().orElseThrow();
    assertThat(process.store.getUsedBytes())
        .isLessThanOrEqualTo(Math.max(settings.retentionBytes(), 2 * liveBytes) + largestFileBytes);
  }

  /** Writes one more batch and waits for it, so that the log has reacted to its current length. */
  void writeFinalBatch() {
    putMetadata();
    process.flushUntilIdle();
    checkBases();
  }
}
