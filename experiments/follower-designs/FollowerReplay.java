import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.dockslip.engine.journal.DecodedEntry;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RocksDbStateStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowLoad;
import dev.dockslip.storage.state.SnapshotReader;
import dev.dockslip.storage.state.SnapshotWriter;
import dev.dockslip.storage.state.StateStoreSettings;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Applies a recorded log as a follower does, and prints each stage's thread CPU time per record.
 *
 * <p>Arguments: the log, an empty directory, the records that are not measured, the cache's MiB,
 * and {@code apply}, {@code cold}, {@code install} or {@code snapshot}. See README.md.
 */
public final class FollowerReplay {
  /** One of 12 partitions receives this much in a tick of 10 ms, at 400,000 events/s. */
  private static final int TICK_BYTES = 90 << 10;

  /** One of 12 partitions' share of {@code log.max-replay}. */
  private static final long CHECKPOINT_LOG_BYTES = (2L << 30) / 12;

  /** Larger than a core's own caches, which other partitions overwrite between two ticks. */
  private static final byte[] OTHER_DATA = new byte[2 << 20];

  private final Map<String, Long> nanosByStage = new LinkedHashMap<>();
  private final PartitionStore store;
  private final Path directory;
  private final long cacheBytes;
  private RowCache cache;
  private long stageStartNanos;
  private long checkpointIndex;
  private long checkpointBytes;
  private long readCount;

  private FollowerReplay(PartitionStore store, Path directory, long cacheBytes) {
    this.store = store;
    this.directory = directory;
    this.cacheBytes = cacheBytes;
    dropCache();
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[1]);
    long skippedCount = Long.parseLong(arguments[2]);
    String mode = arguments[4];
    try (var stores = RocksDbStateStore.open(directory, StateStoreSettings.DEFAULT, 1);
        var input =
            new DataInputStream(
                new BufferedInputStream(Files.newInputStream(Path.of(arguments[0])), 1 << 20))) {
      var replay =
          new FollowerReplay(
              stores.openPartition(0), directory, Long.parseLong(arguments[3]) << 20);
      long recordCount = 0;
      long measuredCount = 0;
      long logBytes = 0;
      while (input.available() > 2 * TICK_BYTES + (1 << 20)) {
        List<byte[]> commands = new ArrayList<>();
        for (long endBytes = logBytes + TICK_BYTES; logBytes < endBytes; ) {
          input.readLong();
          commands.add(input.readNBytes(input.readInt()));
          logBytes += commands.getLast().length;
        }
        int count = commands.stream().mapToInt(FollowerReplay::countRecords).sum();
        recordCount += count;
        measuredCount += count;
        replay.applyCommands(commands);
        if (logBytes >= CHECKPOINT_LOG_BYTES
            || replay.cache.getActiveBytes() >= replay.cacheBytes / 2) {
          replay.writeCheckpoint();
          if (mode.equals("install")) {
            replay.installNewFiles();
          }
          logBytes = 0;
          if (recordCount - measuredCount >= skippedCount) {
            replay.printStages(measuredCount);
          }
          replay.resetCounters();
          measuredCount = 0;
          if (mode.equals("cold") && recordCount >= skippedCount) {
            replay.dropCache();
          }
        }
      }
      if (mode.equals("snapshot")) {
        replay.copySnapshot(stores.createSnapshotWriter(1));
      }
    }
  }

  private static int countRecords(byte[] command) {
    int count = 0;
    for (EntryCursor cursor = EntryFormat.openCursor(command); cursor.advance(); ) {
      count += cursor.isRecordStart() ? 1 : 0;
    }
    return count;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void dropCache() {
    cache = new RowCache(store, cacheBytes, KeyId::isMainRowKey);
  }

  private void applyCommands(List<byte[]> commands) {
    for (int offset = 0; offset < OTHER_DATA.length; offset += 64) {
      OTHER_DATA[offset]++;
    }
    stageStartNanos = getCpuNanos();
    List<DecodedEntry> entries = commands.stream().map(DecodedEntry::new).toList();
    endStage("decode");
    List<byte[]> keys = new ArrayList<>();
    entries.forEach(entry -> entry.collectReadKeys(cache, keys));
    RowLoad load = cache.createLoad(keys);
    endStage("find");
    if (load != null) {
      for (; load.hasUnclaimedRows(); readCount++) {
        load.readNextRow();
      }
      cache.finishLoad(load);
    }
    endStage("read");
    entries.forEach(entry -> entry.applyTo(cache));
    endStage("apply");
  }

  private void writeCheckpoint() throws IOException {
    long startBytes = readWrittenBytes();
    stageStartNanos = getCpuNanos();
    store.writeCheckpoint(new Checkpoint(++checkpointIndex, 1), cache.freezeChanges());
    cache.releaseFrozenChanges();
    endStage("checkpoint");
    checkpointBytes += readWrittenBytes() - startBytes;
  }

  /**
   * Sends the store's new files over a socket, and stores them durably with their checksums
   * verified. That is the least that a replica does to install another one's checkpoint.
   */
  private void installNewFiles() throws IOException {
    Path copies = Files.createDirectories(directory.resolveSibling(directory.getFileName() + "-copy"));
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files = paths.filter(path -> path.toString().matches(".*\\.(rows|sst)")).toList();
    }
    try (var listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var sender = SocketChannel.open(listener.getLocalAddress());
        var receiver = listener.accept()) {
      stageStartNanos = getCpuNanos();
      for (Path file : files) {
        Path copy = copies.resolve(file.getFileName());
        if (Files.notExists(copy)) {
          try (var source = FileChannel.open(file);
              var target = FileChannel.open(copy, CREATE_NEW, WRITE)) {
            copyFile(source, sender, receiver, target);
          }
        }
      }
      endStage("install");
    }
  }

  private static void copyFile(
      FileChannel source, SocketChannel sender, SocketChannel receiver, FileChannel target)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(32 << 10);
    CRC32C checksum = new CRC32C();
    while (source.read(buffer.clear()) > 0) {
      sender.write(buffer.flip());
      for (buffer.flip(); buffer.hasRemaining(); ) {
        receiver.read(buffer);
      }
      checksum.update(buffer.flip());
      target.write(buffer.flip());
    }
    target.force(false);
  }

  private static long readWrittenBytes() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/thread-self/io"))) {
      return lines
          .filter(line -> line.startsWith("wchar"))
          .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
          .sum();
    }
  }

  private void copySnapshot(SnapshotWriter writer) {
    long byteCount = 0;
    long startNanos = getCpuNanos();
    try (writer;
        SnapshotReader reader = store.openSnapshot()) {
      for (byte[] chunk; (chunk = reader.readChunk(1 << 20)) != null; byteCount += chunk.length) {
        writer.writeChunk(chunk);
      }
      writer.install(reader.getCheckpoint()).close();
    }
    System.out.printf(
        "snapshot: %,d bytes, %d ms%n", byteCount, (getCpuNanos() - startNanos) / 1_000_000);
  }

  private void endStage(String name) {
    long nowNanos = getCpuNanos();
    nanosByStage.merge(name, nowNanos - stageStartNanos, Long::sum);
    stageStartNanos = nowNanos;
  }

  private void resetCounters() {
    nanosByStage.clear();
    checkpointBytes = 0;
    readCount = 0;
  }

  private void printStages(long recordCount) {
    System.out.printf("%,d records, ns each:", recordCount);
    nanosByStage.forEach((name, nanos) -> System.out.printf(" %s %d", name, nanos / recordCount));
    System.out.printf(
        ", total %d; %.3f reads, %d checkpoint bytes%n",
        nanosByStage.values().stream().mapToLong(nanos -> nanos).sum() / recordCount,
        (double) readCount / recordCount,
        checkpointBytes / recordCount);
  }
}
