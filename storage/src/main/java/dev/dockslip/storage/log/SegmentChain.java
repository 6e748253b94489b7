package dev.dockslip.storage.log;

import static java.util.Objects.requireNonNull;

import dev.dockslip.storage.disk.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The log's segments in address order, and the spare files for the next ones. The last segment, the
 * head, receives the writes.
 *
 * <p>An fsync that extends a file also commits the file system's journal, which takes several times
 * longer. Spare files are therefore recycled segments or, while the log grows, files filled with
 * zeros in the background. Writes never wait for a spare: without one, the head grows.
 */
final class SegmentChain {
  static final int MAX_SPARE_FILES = 4;

  /** The zeros that one background task writes. */
  private static final int FILL_CHUNK_BYTES = 1 << 20;

  private final Disk disk;
  private final IoScheduler scheduler;
  private final int segmentBytes;
  private final NavigableMap<Long, Segment> segmentsByAddress = new TreeMap<>();
  private final Deque<SegmentFile> spareFiles = new ArrayDeque<>();
  private long nextFileNumber;
  private boolean isPreparingFile;
  private boolean reusesFiles = true;

  /** The segments that have been removed, and whose files have not been recycled or deleted. */
  private int removedFileCount;

  /** A head that starts before this address is replaced as soon as possible. */
  private long minHeadAddress;

  private Segment head;

  SegmentChain(Disk disk, IoScheduler scheduler, int segmentBytes, List<Segment> segments) {
    this.disk = disk;
    this.scheduler = scheduler;
    this.segmentBytes = segmentBytes;
    for (Segment segment : segments) {
      segmentsByAddress.put(segment.startAddress, segment);
      nextFileNumber = Math.max(nextFileNumber, segment.file.number() + 1);
    }
    head = segments.getLast();
  }

  Segment getHead() {
    return head;
  }

  Segment getOldest() {
    return requireNonNull(segmentsByAddress.firstEntry()).getValue();
  }

  Collection<Segment> getSegments() {
    return segmentsByAddress.values();
  }

  Segment findSegment(long address) {
    return requireNonNull(segmentsByAddress.floorEntry(address)).getValue();
  }

  /** Returns the bytes from the start of the oldest segment to the end of the head. */
  long getUsedBytes() {
    return head.endAddress - segmentsByAddress.firstKey();
  }

  /** Starts a new head if the current one has no room for {@code batchBytes}; returns whether. */
  boolean rollIfFull(int batchBytes) {
    long usedBytes = head.getUsedBytes();
    boolean hasRoom =
        usedBytes + batchBytes <= getHeadCapacity() && head.startAddress >= minHeadAddress;
    if (usedBytes == 0 || hasRoom || spareFiles.isEmpty()) {
      return false;
    }
    writeSummary(head);
    head = new Segment(spareFiles.remove(), head.endAddress);
    segmentsByAddress.put(head.startAddress, head);
    return true;
  }

  /** Makes the next start verify {@code segment}, in which a read has found damage. Thread-safe. */
  void deleteSummary(Segment segment) throws IOException {
    SegmentSummary.deleteFile(disk, segment.file);
  }

  private void writeSummary(Segment segment) {
    if (!segment.needsSummary()) {
      segment.summary = new SegmentSummary();
      return;
    }
    segment.referenceCount++;
    scheduler.runInBackground(
        () -> {
          segment.writeSummary(disk);
          scheduler.runOnEventLoop(() -> releaseReference(segment));
        });
  }

  private long getHeadCapacity() {
    return Math.min(head.file.writtenBytes(), segmentBytes);
  }

  /** Leaves {@code segment} out of later manifests. */
  void removeSegment(Segment segment) {
    segmentsByAddress.remove(segment.startAddress);
    removedFileCount++;
  }

  /** Deletes files instead of recycling them, since a recycled one keeps bytes beyond its end. */
  void stopReusingFiles() {
    reusesFiles = false;
    spareFiles.forEach(this::deleteFile);
    spareFiles.clear();
  }

  boolean reusesFiles() {
    return reusesFiles;
  }

  boolean hasRemovedFiles() {
    return removedFileCount > 0;
  }

  /** Lets a later batch start a new head, unless the head starts at {@code address} or later. */
  void requestHeadFrom(long address) {
    minHeadAddress = address;
    prepareSpareIfNeeded();
  }

  /** Drops one reference to {@code segment}. After the last, its file is recycled. */
  void releaseReference(Segment segment) {
    if (--segment.referenceCount == 0) {
      removedFileCount--;
      long writtenBytes = Math.max(segment.file.writtenBytes(), segment.getUsedBytes());
      recycleFile(new SegmentFile(segment.file.number(), segment.file.handle(), writtenBytes));
    }
  }

  /** Keeps {@code file}, which no manifest lists, as a spare; or deletes it. */
  void recycleFile(SegmentFile file) {
    nextFileNumber = Math.max(nextFileNumber, file.number() + 1);
    boolean hasNominalSize =
        file.writtenBytes() >= segmentBytes && file.writtenBytes() <= segmentBytes * 3L / 2;
    if (reusesFiles && hasNominalSize && spareFiles.size() < MAX_SPARE_FILES) {
      spareFiles.add(file);
    } else {
      deleteFile(file);
    }
  }

  private void deleteFile(SegmentFile file) {
    removedFileCount++;
    scheduler.runInBackground(
        () -> {
          file.handle().close();
          SegmentSummary.deleteFile(disk, file);
          disk.deleteFile(file.getName());
          scheduler.runOnEventLoop(() -> removedFileCount--);
        });
  }

  /** Starts to prepare a spare file if there is none and a quarter of the head is used. */
  void prepareSpareIfNeeded() {
    boolean isNeeded =
        head.getUsedBytes() >= getHeadCapacity() / 4 || head.startAddress < minHeadAddress;
    if (isPreparingFile || !spareFiles.isEmpty() || !isNeeded) {
      return;
    }
    isPreparingFile = true;
    long number = nextFileNumber++;
    scheduler.runInBackground(
        () -> {
          int chunkBytes = Math.min(FILL_CHUNK_BYTES, segmentBytes);
          ByteBuffer zeros =
              Blocks.allocateBuffer(Arena.ofAuto(), chunkBytes, disk.getBlockBytes());
          fillWithZeros(SegmentFile.open(disk, number), 0, zeros);
        });
  }

  private void fillWithZeros(SegmentFile file, int offset, ByteBuffer zeros) throws IOException {
    int endOffset = Math.min(offset + zeros.capacity(), segmentBytes);
    file.handle().write(offset, zeros.clear().limit(endOffset - offset));
    if (endOffset < segmentBytes) {
      scheduler.runInBackground(() -> fillWithZeros(file, endOffset, zeros));
      return;
    }
    file.handle().sync();
    disk.syncDirectory();
    scheduler.runOnEventLoop(
        () -> {
          isPreparingFile = false;
          SegmentFile filled = new SegmentFile(file.number(), file.handle(), segmentBytes);
          if (reusesFiles) {
            recycleFile(filled);
          } else {
            spareFiles.add(filled);
          }
        });
  }
}
