package dev.dockslip.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.raft.Membership;
import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import dev.dockslip.storage.disk.FileDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start reads the summaries of complete segments, and still finds their damage in time. */
final class SegmentSummaryTest implements LogStore.Listener {
  private static final int SEGMENT_BYTES = SegmentSummary.MIN_SEGMENT_BYTES + (1 << 20);
  private static final int COMMAND_BYTES = 500_000;
  private static final int ENTRY_COUNT = 36;
  private static final int MEMBERSHIP_INDEX = 3;
  private static final int REPLACED_INDEX = 5;
  private static final String FULL_SEGMENT = "segment-1";
  private static final String HEAD_SEGMENT = "segment-4";

  /** A new log leaves its first segment as soon as it has a spare file. */
  private static final String SHORT_SEGMENT = "segment-0";

  private static final long DAMAGED_OFFSET = 100_000;
  private static final WriteAheadLog.Settings SETTINGS =
      new WriteAheadLog.Settings(SEGMENT_BYTES, 1 << 30, 0, Long.MAX_VALUE, 2 * SEGMENT_BYTES);

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Set<String> readSegmentNames = new HashSet<>();
  private final List<Long> requestedIndexes = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();

  /** Models damage below the file system, which changes no file's change time. */
  private boolean isFullSegmentRotten;

  private WriteAheadLog log;
  private long writtenPosition;

  @TempDir Path directory;

  @BeforeEach
  void writeLog() throws IOException {
    openLog();
    log.markIntact();
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      if (index == REPLACED_INDEX) {
        log.putMetadata("name", new byte[] {7});
        log.getLog(0).append(createEntry(index, 1));
      }
      log.getLog(0).append(createEntry(index, getTerm(index)));
      log.flush();
      runTasks();
    }
    writtenPosition = log.getWrittenPosition();
    log.close();
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void startReadsOnlyTheHeadAndRestoresEveryRecord() throws IOException {
    openLog();

    assertThat(readSegmentNames).containsExactlyInAnyOrder(SHORT_SEGMENT, HEAD_SEGMENT);
    assertLogIsComplete();
  }

  @Test
  void checkpointIsRequestedAfterTheReplayLimitInsteadOfHalfTheRetention() {
    assertThat(requestedIndexes).isNotEmpty().allMatch(index -> index <= ENTRY_COUNT - 10);
  }

  @Test
  void damagedOrMissingSummaryIsReplaced() throws IOException {
    flipByte("summary-1", 70);
    Files.write(directory.resolve("summary-2"), new byte[0]);
    Files.delete(directory.resolve("summary-3"));

    openLog();
    assertThat(readSegmentNames).contains(FULL_SEGMENT, "segment-2", "segment-3");
    assertLogIsComplete();
    log.close();

    openLog();
    assertThat(readSegmentNames).containsExactlyInAnyOrder(SHORT_SEGMENT, HEAD_SEGMENT);
    assertLogIsComplete();
  }

  @Test
  void startVerifiesASegmentThatAProgramHasChanged() throws IOException {
    flipByte(FULL_SEGMENT, DAMAGED_OFFSET);

    openLog();

    assertThat(log.getCondition()).isEqualTo(LogStore.Condition.CORRUPT);
    assertThat(directory).isDirectoryNotContaining("glob:**/summary-*");
  }

  @Test
  void readOfARottenEntryStopsTheLogAndTheNextStartFindsTheDamage() throws IOException {
    isFullSegmentRotten = true;
    openLog();
    assertThat(log.getCondition()).isEqualTo(LogStore.Condition.INTACT);

    List<Entry> entries = readEntries(2);
    assertThat(entries).isEmpty();
    assertThat(failures).singleElement().isInstanceOf(CorruptLogException.class);
    log.close();

    openLog();
    assertThat(log.getCondition()).isEqualTo(LogStore.Condition.CORRUPT);
  }

  @Override
  public void onDurable(long position) {}

  @Override
  public void onCheckpointNeeded(int partition, long index) {
    requestedIndexes.add(index);
  }

  @Override
  public void onFailure(Throwable cause) {
    failures.add(cause);
  }

  private void assertLogIsComplete() {
    assertThat(log.getCondition()).isEqualTo(LogStore.Condition.INTACT);
    assertThat(log.getWrittenPosition()).isEqualTo(writtenPosition);
    assertThat(log.getMetadata("name")).containsExactly(7);
    assertThat(log.getLog(0).getLastIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(log.getLog(0).getMembershipEntries())
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(createEntry(MEMBERSHIP_INDEX, 1));
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      Entry entry = readEntries(index).getFirst();
      assertThat(entry.term()).isEqualTo(getTerm(index));
      assertThat(Arrays.equals(entry.payload(), createEntry(index, entry.term()).payload()))
          .as("entry %d has its payload", index)
          .isTrue();
    }
  }

  private List<Entry> readEntries(long index) {
    List<Entry> entries = new ArrayList<>();
    log.getLog(0).read(index, index, COMMAND_BYTES, entries::addAll);
    runTasks();
    return entries;
  }

  private static long getTerm(int index) {
    return index < REPLACED_INDEX ? 1 : 2;
  }

  private static Entry createEntry(int index, long term) {
    if (index == MEMBERSHIP_INDEX) {
      byte[] membership = new Membership(List.of(1, 2), List.of()).encode();
      return new Entry(index, term, Entry.Type.MEMBERSHIP, membership);
    }
    byte[] command = new byte[COMMAND_BYTES];
    Arrays.fill(command, (byte) (index * term));
    return new Entry(index, term, Entry.Type.COMMAND, command);
  }

  private void flipByte(String name, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve(name).toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(~value);
    }
  }

  private void openLog() throws IOException {
    readSegmentNames.clear();
    tasks.clear();
    Disk disk = FileDisk.open(directory);
    Disk observedDisk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) ->
                    method.getName().equals("openFile")
                        ? observeFile((String) arguments[0], disk.openFile((String) arguments[0]))
                        : method.invoke(disk, arguments));
    log = WriteAheadLog.open(observedDisk, SETTINGS, tasks::add, tasks::add, tasks::add);
    log.setListener(this);
  }

  private DiskFile observeFile(String name, DiskFile file) {
    return (DiskFile)
        Proxy.newProxyInstance(
            DiskFile.class.getClassLoader(),
            new Class<?>[] {DiskFile.class},
            (_, method, arguments) -> {
              Object result = method.invoke(file, arguments);
              if (method.getName().equals("read") && name.startsWith("segment-")) {
                readSegmentNames.add(name);
                ByteBuffer target = (ByteBuffer) arguments[1];
                int index = (int) (DAMAGED_OFFSET - (Long) arguments[0]);
                if (isFullSegmentRotten
                    && name.equals(FULL_SEGMENT)
                    && index >= 0
                    && index < target.position()) {
                  target.put(index, (byte) ~target.get(index));
                }
              }
              return result;
            });
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
