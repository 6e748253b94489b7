package dev.dockslip.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.FileDisk;
import dev.dockslip.storage.log.LogStore.Condition;
import dev.dockslip.testsupport.ExpectedFailure;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log on real files and threads. The test's thread is the event loop. */
@Timeout(120)
final class WriteAheadLogFileTest implements LogStore.Listener {
  private static final WriteAheadLog.Settings SETTINGS =
      new WriteAheadLog.Settings(256 << 10, 1 << 20, 64 << 10);

  private final BlockingQueue<Runnable> eventLoopTasks = new LinkedBlockingQueue<>();
  private final ExecutorService syncExecutor = Executors.newSingleThreadExecutor();
  private final ExecutorService backgroundExecutor = Executors.newFixedThreadPool(2);
  @TempDir Path root;
  private Path directory;
  private WriteAheadLog store;

  /** Opens a log with one entry, marked intact. */
  @BeforeEach
  void createLog() throws Exception {
    directory = root.resolve("data/log");
    assertThat(openLog()).isEqualTo(Condition.EMPTY);
    store.markIntact();
    store.getLog(0).append(createEntry(1, 100));
    flushAndWait();
  }

  @AfterEach
  void closeLog() {
    store.close();
    syncExecutor.close();
    backgroundExecutor.close();
  }

  @Override
  public void onDurable(long position) {}

  @Override
  public void onCheckpointNeeded(int partition, long index) {
    if (partition != 0) {
      store.getLog(partition).release(index);
    }
  }

  @Override
  public void onFailure(Throwable cause) {
    throw new AssertionError(cause);
  }

  /** The releases before format 4 open the versions up to 2. */
  @Test
  void openingLocksOutEarlierReleases() throws Exception {
    assertThat(readManifestVersion()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "cp -p backup/manifest-? backup/segment-* data/log, COPIED",
    "touch -h data/log/*, INTACT",
    "true, INTACT"
  })
  void detectsABackupOfAnOpenLogThatIsRestoredAfterACrash(String command, Condition expected)
      throws Exception {
    backUpAndCrash();
    runShell(command);

    assertThat(openLog()).isEqualTo(expected);
  }

  /** The commands do what {@code rsync -a --inplace} does. */
  @Test
  void detectsARestoreInPlaceThatAlsoResetsTheLinkTime() throws Exception {
    backUpAndCrash();
    runShell("sleep 1.1; cp -p backup/manifest-? backup/segment-* data/log");
    runShell("touch -h -r backup/generation-1 data/log/generation-1");

    assertThat(openLog()).isEqualTo(Condition.COPIED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chmod -R go-rwx data",
        "chmod go-rwx data/log/manifest-?",
        "chown -hR $(id -u):$(id -g) data",
        "touch -h -d 2001-01-01 data/log/*",
        "touch -h -d 2001-01-01 data/log/generation-1",
        "touch -h -d @2 data/log/*",
        "touch -h data/log/manifest-? data/log/generation-1",
        "touch -h -d @0 data/log/generation-1; chmod go-rwx data/log/manifest-?",
        "mv data/log moved; mv moved data/log",
        "cp -al data links"
      })
  void doesNotReportAttributesThatChangeAfterACrash(String command) throws Exception {
    backUpAndCrash();
    runShell("sleep 1.1; " + command);

    assertThat(openLog()).isEqualTo(Condition.INTACT);
    checkEntries(0, 1, 2, 100);
  }

  @Test
  void doesNotReportAnOldLinkTimeTogetherWithChangedManifestModes() throws Exception {
    doesNotReportAttributesThatChangeAfterACrash(
        "touch -h -d 2001-01-01 data/log/generation-1; chmod go-rwx data/log/manifest-?");
  }

  /** The commands do what {@code rsync -a --inplace} does with the files of a GNU tar archive. */
  @ParameterizedTest
  @ValueSource(strings = {"%Y", "%.3Y"})
  void detectsARestoreInPlaceOfABackupWithTruncatedTimes(String timeFormat) throws Exception {
    backUpAndCrash();
    runShell(
        "for path in backup/*; do touch -h -d @$(stat -c " + timeFormat + " $path) $path; done");
    runShell("sleep 1.1; cp -p backup/manifest-? backup/segment-* data/log");
    runShell("touch -h -r backup/generation-1 data/log/generation-1");

    assertThat(openLog()).isEqualTo(Condition.COPIED);
  }

  /** The commands do what {@code rsync -a --inplace --ignore-times} does. */
  @Test
  @ExpectedFailure(bugs = "K5", message = "expected: COPIED.*but was: INTACT")
  void detectsARestoreInPlaceThatAlsoRewritesTheIdentityFile() throws Exception {
    backUpAndCrash();
    runShell("cp -p data/log/identity backup");
    runShell("sleep 1.1; cp -p backup/identity backup/manifest-? backup/segment-* data/log");
    runShell("touch -h -r backup/generation-1 data/log/generation-1");

    assertThat(openLog()).isEqualTo(Condition.COPIED);
  }

  /** The commands do what {@code rsync -a --inplace --delete} does. */
  @Test
  void detectsARestoreInPlaceOfABackupOfTheFirstRelease() throws Exception {
    store.close();
    convertToFirstRelease();
    // Change times have the resolution of the kernel's tick.
    runShell("cp -a data/log backup; sleep 0.05");
    assertThat(openLog()).isEqualTo(Condition.INTACT);
    store.getLog(0).append(createEntry(2, 100));
    flushAndWait();
    store.close();
    runShell("cp -p backup/manifest-? backup/segment-* data/log; rm data/log/generation-*");

    assertThat(openLog()).isEqualTo(Condition.COPIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void upgradeFromTheFirstReleaseStaysIntactAfterACrashAtAnyStep(boolean hasCreationTimes)
      throws Exception {
    store.close();
    boolean isComplete = false;
    for (int operationCount = 0; !isComplete; operationCount++) {
      convertToFirstRelease();
      AtomicInteger remainingOperations = new AtomicInteger(operationCount);
      try (Disk disk = FileDisk.open(directory)) {
        LogRecovery.recoverLog(wrapDisk(disk, hasCreationTimes, remainingOperations));
        isComplete = true;
      } catch (IOException e) {
        assertThat(e).hasMessage("injected crash");
      }
      try (Disk disk = FileDisk.open(directory)) {
        Disk wrapper = wrapDisk(disk, hasCreationTimes, new AtomicInteger(Integer.MAX_VALUE));
        assertThat(LogRecovery.recoverLog(wrapper).manifest().condition())
            .as("condition after %d operations", operationCount)
            .isEqualTo(Condition.INTACT);
      }
    }
  }

  @Test
  void detectsARestoreInPlaceAfterAStartThatFailedBeforeRenamingTheLink() throws Exception {
    backUpAndCrash();
    try (Disk disk = FileDisk.open(directory)) {
      Disk failingDisk =
          (Disk)
              Proxy.newProxyInstance(
                  Disk.class.getClassLoader(),
                  new Class<?>[] {Disk.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("renameFile")) {
                      throw new IOException("injected crash");
                    }
                    return method.invoke(disk, arguments);
                  });
      assertThatThrownBy(() -> LogRecovery.recoverLog(failingDisk)).hasMessage("injected crash");
    }
    runShell("sleep 1.1; cp -p backup/manifest-? backup/segment-* data/log");
    runShell("touch -h -r backup/generation-1 data/log/generation-1");

    assertThat(openLog()).isEqualTo(Condition.COPIED);
  }

  /** Returns a view of {@code disk} that fails once {@code remainingOperations} is 0. */
  private static Disk wrapDisk(
      Disk disk, boolean hasCreationTimes, AtomicInteger remainingOperations) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (List.of(method.getExceptionTypes()).contains(IOException.class)
                  && remainingOperations.getAndDecrement() <= 0) {
                throw new IOException("injected crash");
              }
              Object result = method.invoke(disk, arguments);
              return !hasCreationTimes && result instanceof Disk.FileIdentity identity
                  ? new Disk.FileIdentity(
                      identity.inode(), identity.changeTimeNanos(), OptionalLong.empty())
                  : result;
            });
  }

  /** Deletes the closed log's link, and stores the fingerprint that the first release computes. */
  private void convertToFirstRelease() throws Exception {
    runShell("rm data/log/generation-*");
    try (Disk disk = FileDisk.open(directory)) {
      Disk wrapper = wrapDisk(disk, false, new AtomicInteger(Integer.MAX_VALUE));
      ManifestStore manifestStore = new ManifestStore(disk);
      Manifest manifest = requireNonNull(manifestStore.load());
      manifestStore.write(
          new Manifest(
              manifest.generation(),
              new DirectoryIdentity(wrapper).computeFingerprint(),
              manifest.nonce(),
              manifest.sealedAddress(),
              manifest.position(),
              manifest.condition(),
              manifest.segments()));
    }
  }

  private void backUpAndCrash() throws Exception {
    runShell("mkdir backup; cd data/log; cp -Pp manifest-? segment-* generation-1 ../../backup");
    store.getLog(0).append(createEntry(2, 100));
    flushAndWait();
    store.close();
    // A crash does not rename the link.
    runShell("mv data/log/generation-* data/log/generation-1");
  }

  private int readManifestVersion() throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(directory.resolve("manifest-0")))
        .getInt(Integer.BYTES);
  }

  private Condition openLog() throws IOException {
    store =
        WriteAheadLog.open(
            FileDisk.open(directory),
            SETTINGS,
            eventLoopTasks::add,
            syncExecutor,
            backgroundExecutor);
    store.setListener(this);
    return store.getCondition();
  }

  private static Entry createEntry(long index, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(index).nextBytes(payload);
    return new Entry(index, 1, Entry.Type.COMMAND, payload);
  }

  private void runUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      eventLoopTasks.take().run();
    }
  }

  private void flushAndWait() throws InterruptedException {
    store.flush();
    runUntil(() -> store.getDurablePosition() == store.getWrittenPosition());
  }

  /** Checks that the entries from {@code firstIndex} on are what {@link #createEntry} returns. */
  private void checkEntries(int partition, long firstIndex, long lastIndex, int payloadBytes)
      throws InterruptedException {
    List<List<Entry>> results = new ArrayList<>();
    store.getLog(partition).read(firstIndex, lastIndex, Integer.MAX_VALUE, results::add);
    runUntil(() -> !results.isEmpty());
    long index = firstIndex;
    for (Entry entry : results.getFirst()) {
      assertThat(Arrays.mismatch(entry.payload(), createEntry(index++, payloadBytes).payload()))
          .isEqualTo(-1);
    }
    assertThat(index).isEqualTo(lastIndex + 1);
    PartitionLog log = store.getLog(partition);
    assertThat(log.getRetainedBytes())
        .isEqualTo(log.sumEntryBytes(log.getBaseIndex(), log.getLastIndex()));
  }

  private void runShell(String command) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-ec", command)
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void recoversRecycledSegmentsAndRelocatedEntries() throws Exception {
    store.putMetadata("vote", new byte[] {4});
    for (int index = 1; index <= 2000; index++) {
      store.getLog(1).append(createEntry(index, 3000));
      if (index % 10 == 0) {
        flushAndWait();
      }
    }
    runUntil(() -> store.getLog(1).getBaseIndex() > 0);
    store.close();

    assertThat(openLog()).isEqualTo(Condition.INTACT);
    assertThat(store.getDurablePosition()).isEqualTo(2003);
    assertThat(store.getMetadata("vote")).containsExactly(4);
    checkEntries(0, 1, 1, 100);
    checkEntries(1, store.getLog(1).getBaseIndex() + 1, 2000, 3000);
  }

  @Test
  void storesAnEntryThatIsLongerThanASegment() throws Exception {
    store.getLog(0).append(createEntry(2, 16 << 20));
    flushAndWait();
    store.close();
    assertThat(openLog()).isEqualTo(Condition.INTACT);
    checkEntries(0, 2, 2, 16 << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a data/log backup; mv data/log old; mv backup data/log",
        "cp -a data/log backup; rm -rf data/log; cp -a backup data/log",
        "cp -a data/log backup; cp -a backup/. data/log",
        "cp -r data/log backup; cp -r backup/. data/log",
        "tar cf backup.tar data; tar xf backup.tar",
        "cd data/log; cp -p manifest-0 temporary; mv temporary manifest-0"
      })
  void reportsARestoredDirectoryAsCopied(String command) throws Exception {
    store.close();
    // Change times have the resolution of the kernel's tick.
    runShell("sleep 0.05; " + command);
    assertThat(openLog()).isEqualTo(Condition.COPIED);
    checkEntries(0, 1, 1, 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"cp -RLp backup/. data/log", "cp -p backup/manifest-? backup/segment-* data/log"})
  void reportsABackupThatReplacesNoInodeAsCopied(String command) throws Exception {
    store.close();
    runShell("cp -RLp data/log backup");
    assertThat(openLog()).isEqualTo(Condition.INTACT);
    store.close();
    runShell(command);

    assertThat(openLog()).isEqualTo(Condition.COPIED);

    store.markIntact();
    flushAndWait();
    store.close();
    assertThat(openLog()).isEqualTo(Condition.INTACT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chmod -R go-rwx data",
        "chown -hR $(id -u):$(id -g) data",
        "touch data/log data/log/*",
        "mkdir links; ln data/log/* links"
      })
  void doesNotReportChangedFileAttributes(String command) throws Exception {
    store.close();
    runShell("sleep 0.05; " + command);
    assertThat(openLog()).isEqualTo(Condition.INTACT);
  }

  @Test
  void doesNotReportARenamedOrBackedUpDirectory() throws Exception {
    store.close();
    runShell("cp -a data backup; mv data/log data/renamed; mv data moved");
    directory = root.resolve("moved/renamed");
    assertThat(openLog()).isEqualTo(Condition.INTACT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void repairsABlockOfTheLastBatch(int blockIndex) throws Exception {
    store.close();
    // Without a spare file, the next batch stays in segment-0.
    Files.deleteIfExists(directory.resolve("segment-1"));
    openLog();
    store.getLog(0).append(createEntry(2, 10_000));
    flushAndWait();
    store.close();
    Path segment = directory.resolve("segment-0");
    byte[] original = Files.readAllBytes(segment);
    byte[] damaged = original.clone();
    // The file ends with the batch's three blocks and their parity.
    int offset = damaged.length - (4 - blockIndex) * 4096;
    Arrays.fill(damaged, offset, offset + 4096, (byte) 0);
    Files.write(segment, damaged);

    assertThat(openLog()).isEqualTo(Condition.INTACT);

    checkEntries(0, 2, 2, 10_000);
    assertThat(segment).hasBinaryContent(original);
  }

  /** The link then records a later generation than the remaining manifest. */
  @ParameterizedTest
  @ValueSource(strings = {"manifest-0", "manifest-1"})
  void staysIntactAfterDamageToEitherManifest(String name) throws Exception {
    store.getLog(0).append(createEntry(2, 100));
    flushAndWait();
    store.getLog(0).append(createEntry(3, 100));
    flushAndWait();
    store.close();
    Files.write(directory.resolve(name), new byte[4096]);

    assertThat(openLog()).isEqualTo(Condition.INTACT);
    checkEntries(0, 1, 3, 100);
  }

  @Test
  void reportsATruncatedSegmentAndKeepsIt() throws Exception {
    store.close();
    Files.write(directory.resolve("segment-0"), new byte[100]);
    assertThat(openLog()).isEqualTo(Condition.CORRUPT);
    assertThat(store.getLog(0).getLastIndex()).isZero();
    assertThat(directory.resolve("damaged-segment-0")).hasSize(100);
  }

  @Test
  void refusesAnUnknownFormatVersionAndChangesNothing() throws Exception {
    store.close();
    Path manifest = directory.resolve("manifest-0");
    byte[] original = Files.readAllBytes(manifest);
    ByteBuffer newer = ByteBuffer.wrap(original.clone()).putInt(4, 4);
    Files.write(manifest, newer.putInt(8, Blocks.computeChecksum(newer, 0, 8)).array());

    assertThatThrownBy(this::openLog)
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("manifest-0", "format version 4", "versions up to 3");

    assertThat(manifest).hasBinaryContent(newer.array());
    Files.write(manifest, original);
    assertThat(openLog()).isEqualTo(Condition.INTACT);
  }

  @Test
  void locksTheDirectoryAgainstThisAndOtherProcesses() throws Exception {
    assertThatThrownBy(() -> FileDisk.open(directory))
        .hasMessageContaining("locked by this process");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                LockProbe.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("locked by another process");
    assertThat(process.waitFor()).isNotZero();
  }

  @Test
  void refusesInvalidArguments() {
    PartitionLog log = store.getLog(0);
    assertThatThrownBy(() -> log.append(createEntry(3, 0)))
        .hasMessage("cannot append index 3 to partition 0: base index is 0, last index is 1");
    assertThatThrownBy(() -> log.getTerm(2)).hasMessageContaining("no term for index 2");
    assertThatThrownBy(
            () -> store.putMetadata("name", new byte[WriteAheadLog.MAX_PAYLOAD_BYTES + 1]))
        .hasMessageContaining("exceeds the limit");
    assertThatThrownBy(() -> new WriteAheadLog.Settings(1 << 20, 1 << 20, 0))
        .hasMessageContaining("retentionBytes");
    assertThat(store.getWrittenPosition()).isEqualTo(2);
  }

  /** Tries to lock a directory from another process. */
  public static final class LockProbe {
    private LockProbe() {}

    public static void main(String[] arguments) throws IOException {
      FileDisk.open(Path.of(arguments[0])).close();
    }
  }
}
