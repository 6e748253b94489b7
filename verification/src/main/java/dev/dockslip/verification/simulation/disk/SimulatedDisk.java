package dev.dockslip.verification.simulation.disk;

import static java.util.Objects.requireNonNull;

import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A directory in memory that outlives the processes that {@link #open} it. Its faults are a
 * function of the seed. One thread uses it at a time.
 */
public final class SimulatedDisk {
  /** Small, so that small logs have batches of many blocks. Segments need at least 4 KiB. */
  public static final int BLOCK_BYTES = 128;

  private final SplittableRandom random;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedOperations = new ArrayList<>();
  private @Nullable Handle openHandle;
  private long capacityBytes = Long.MAX_VALUE;
  private long operationsUntilCrash = Long.MAX_VALUE;
  private boolean shouldFailSync;
  private long writtenDataBytes;
  private long syncCount;
  private long writtenBytes;

  /** Creates an empty directory. */
  public SimulatedDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /**
   * Locks the directory for one process. The result fails every operation after a crash.
   *
   * @throws IOException if the directory is already locked
   */
  public Disk open() throws IOException {
    if (openHandle != null) {
      throw new IOException("the simulated disk is locked by another process");
    }
    openHandle = new Handle();
    return openHandle;
  }

  /**
   * Ends the process and cancels its pending faults. Unsynced changes stay visible, and unsynced.
   */
  public void crashProcess() {
    openHandle = null;
    operationsUntilCrash = Long.MAX_VALUE;
    shouldFailSync = false;
  }

  /** Ends the process, and keeps a random part of the unsynced writes and directory operations. */
  public void losePower() {
    crashProcess();
    for (Consumer<Map<String, SimulatedFile>> operation : unsyncedOperations) {
      if (random.nextBoolean()) {
        operation.accept(durableFiles);
      }
    }
    unsyncedOperations.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.resolveUnsyncedWrites(random));
  }

  /**
   * Calls {@link #crashProcess} after {@code operationCount} more operations, even within a task.
   */
  public void crashAfterOperations(long operationCount) {
    operationsUntilCrash = operationCount;
  }

  /** Makes the next sync of a file fail, and lose a random part of that file's unsynced writes. */
  public void failNextSync() {
    shouldFailSync = true;
  }

  /** Makes writes fail that would extend the files beyond {@code capacityBytes} in all. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the bytes written so far, without the zeros that pad blocks and fill new files. */
  public long getWrittenDataBytes() {
    return writtenDataBytes;
  }

  /** Returns the total length of the files. */
  public long getUsedBytes() {
    return files.values().stream().mapToLong(file -> file.getBytes().length).sum();
  }

  /** Returns the fsyncs of files and of the directory so far. */
  public long getSyncCount() {
    return syncCount;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the names of the files, sorted. */
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  /** Returns a copy of the contents of the file {@code name}. */
  public byte[] readFile(String name) {
    return getFile(name).getBytes().clone();
  }

  /** Flips a random bit of the byte at {@code offset} of the file {@code name}. */
  public void corruptByte(String name, int offset) {
    getFile(name).flipBit(offset, random.nextInt(Byte.SIZE));
  }

  /** Flips one bit, chosen uniformly from all files. Does nothing if they are empty. */
  public void corruptRandomByte() {
    long offset = random.nextLong(Math.max(1, getUsedBytes()));
    for (String name : files.keySet()) {
      int length = getFile(name).getBytes().length;
      if (offset < length) {
        corruptByte(name, (int) offset);
        return;
      }
      offset -= length;
    }
  }

  /** Deletes the file {@code name} durably, as damage to the file system would. */
  public void loseFile(String name) {
    changeDirectory(directory -> directory.remove(name));
    persistDirectory();
  }

  /** Returns a file-level backup: the same contents with new inodes and change times. */
  public SimulatedDisk copyFiles() {
    return copyDisk(file -> createFile(file.getBytes()));
  }

  /** Returns a block-level snapshot, which nothing on it distinguishes from this disk. */
  public SimulatedDisk takeSnapshot() {
    return copyDisk(file -> new SimulatedFile(file.inode, file.changeTime, file.getBytes()));
  }

  private SimulatedDisk copyDisk(UnaryOperator<SimulatedFile> copyFile) {
    SimulatedDisk copy = new SimulatedDisk(random.nextLong());
    files.forEach((name, file) -> copy.files.put(name, copyFile.apply(file)));
    copy.persistDirectory();
    return copy;
  }

  private SimulatedFile createFile(byte[] bytes) {
    return new SimulatedFile(random.nextLong(), random.nextLong(), bytes);
  }

  private SimulatedFile getFile(String name) {
    return requireNonNull(files.get(name), () -> "the simulated disk has no file " + name);
  }

  private void changeDirectory(Consumer<Map<String, SimulatedFile>> operation) {
    operation.accept(files);
    unsyncedOperations.add(operation);
  }

  private void persistDirectory() {
    durableFiles.clear();
    durableFiles.putAll(files);
    unsyncedOperations.clear();
  }

  private final class Handle implements Disk {
    void beginOperation() throws IOException {
      if (equals(openHandle) && operationsUntilCrash-- == 0) {
        crashProcess();
      }
      if (!equals(openHandle)) {
        throw new IOException("the simulated disk is closed, or its process has crashed");
      }
    }

    @Override
    public int getBlockBytes() {
      return BLOCK_BYTES;
    }

    @Override
    public List<String> listFiles() throws IOException {
      beginOperation();
      return SimulatedDisk.this.listFiles();
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
      beginOperation();
      if (!files.containsKey(name)) {
        SimulatedFile file = createFile(new byte[0]);
        changeDirectory(directory -> directory.put(name, file));
      }
      return new FileHandle(this, getFile(name));
    }

    @Override
    public void createLink(String name, String target) throws IOException {
      openFile(name).close();
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
      beginOperation();
      SimulatedFile file = getFile(source);
      file.changeTime++;
      changeDirectory(
          directory -> {
            directory.remove(source, file);
            directory.put(target, file);
          });
    }

    @Override
    public void deleteFile(String name) throws IOException {
      beginOperation();
      SimulatedFile file = getFile(name);
      changeDirectory(directory -> directory.remove(name, file));
    }

    @Override
    public void syncDirectory() throws IOException {
      beginOperation();
      syncCount++;
      persistDirectory();
    }

    @Override
    public FileIdentity getIdentity(String name) throws IOException {
      beginOperation();
      SimulatedFile file = getFile(name);
      // Inodes are random and never reused, so a creation time would distinguish nothing more.
      return new FileIdentity(file.inode, file.changeTime, OptionalLong.of(0));
    }

    @Override
    public long createNonce() {
      return random.nextLong();
    }

    @Override
    public void close() {
      if (equals(openHandle)) {
        openHandle = null;
      }
    }

    @Override
    public String toString() {
      return "a simulated disk";
    }
  }

  private final class FileHandle implements DiskFile {
    private final Handle handle;
    private final SimulatedFile file;
    private boolean isClosed;

    FileHandle(Handle handle, SimulatedFile file) {
      this.handle = handle;
      this.file = file;
    }

    @Override
    public long getSize() throws IOException {
      beginOperation();
      return file.getBytes().length;
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      beginTransfer(offset, target);
      byte[] bytes = file.getBytes();
      if (offset < bytes.length) {
        target.put(bytes, (int) offset, Math.min(target.remaining(), bytes.length - (int) offset));
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      beginTransfer(offset, source);
      long addedBytes = offset + source.remaining() - file.getBytes().length;
      if (addedBytes > 0 && addedBytes > capacityBytes - getUsedBytes()) {
        throw new IOException("No space left on device");
      }
      byte[] bytes = new byte[source.remaining()];
      source.get(bytes);
      writtenBytes += bytes.length;
      file.write(Math.toIntExact(offset), bytes);
      for (byte value : bytes) {
        writtenDataBytes += value == 0 ? 0 : 1;
      }
      file.changeTime++;
    }

    @Override
    public void sync() throws IOException {
      beginOperation();
      if (shouldFailSync) {
        shouldFailSync = false;
        file.resolveUnsyncedWrites(random);
        throw new IOException("Input/output error");
      }
      syncCount++;
      file.sync();
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private void beginOperation() throws IOException {
      handle.beginOperation();
      if (isClosed) {
        throw new IOException("the simulated file is closed");
      }
    }

    private void beginTransfer(long offset, ByteBuffer buffer) throws IOException {
      beginOperation();
      if (offset % BLOCK_BYTES != 0
          || buffer.remaining() % BLOCK_BYTES != 0
          || buffer.alignmentOffset(buffer.position(), BLOCK_BYTES) != 0) {
        throw new IllegalArgumentException(
            "a transfer of %d bytes at offset %d is not aligned to blocks of %d bytes"
                .formatted(buffer.remaining(), offset, BLOCK_BYTES));
      }
    }
  }
}
