package dev.dockslip.storage.state;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the live rows of a partition's segments by their key hashes. It holds no keys, so a read
 * compares the key in the segment. The newest segments are <em>resident</em>: they are indexed in
 * the heap. The others are in a {@link RowIndexFile}, into which {@link #spillToFile} merges them.
 *
 * <p>Any thread may call {@link #readRow} and {@link #listKeys}. One at a time calls the others.
 */
final class RowIndex {
  /** A slot of 8 bytes in a table that has just doubled, and offsets of 4 for 1.5 rows. */
  static final long HEAP_BYTES_PER_RESIDENT_ROW = 32;

  private static final Logger LOGGER = LoggerFactory.getLogger(RowIndex.class);
  private static final int MAX_SEGMENT_COUNT = 1 << (Integer.SIZE - RowSegment.ORDINAL_BITS);

  /** Bounds the entries that a merge rewrites for each one that it adds. */
  private static final int MAX_ROWS_PER_SPILLED_ROW = 64;

  /** The rows that are indexed at once, while reads wait. */
  private static final int UPDATE_BATCH_SIZE = 1024;

  /**
   * The row that a change replaces, if any.
   *
   * @param isHashUnshared promises that the file has no other live row with the change's hash
   */
  record Predecessor(@Nullable RowLocation location, boolean isHashUnshared) {
    /**
     * Returns the reference, the size and the flag in 32, 31 and 1 bits. A young collection would
     * have to copy the objects of a whole segment's rows.
     */
    long pack() {
      long flag = isHashUnshared ? 1 : 0;
      return location == null
          ? flag
          : (long) createReference(location.usage(), location.ordinal()) << Integer.SIZE
              | (long) location.rowBytes() << 1
              | flag;
    }
  }

  private final SegmentDirectory directory;
  private final Path path;
  private final RowIndexBudget budget;

  /** Null where a segment has been removed. */
  private final List<@Nullable SegmentUsage> segments = new ArrayList<>();

  /** Excludes reads while a row changes its location or dies, or {@link #segments} changes. */
  private final ReadWriteLock lock = new StampedLock().asReadWriteLock();

  /** Refers to a row by its segment's index in {@link #segments}, above its ordinal. */
  private volatile HashSlots slots = new HashSlots();

  private @Nullable RowIndexFile file;

  /** Keeps the compiler from removing the loads of {@link #prefetchSlot}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  RowIndex(SegmentDirectory directory, long generationNumber, RowIndexBudget budget) {
    this.directory = directory;
    this.budget = budget;
    path = directory.getIndexPath(generationNumber);
  }

  /** Opens a segment, whose rows are indexed by {@link #indexSegments} or {@link #indexNewRows}. */
  SegmentUsage openSegment(long number, BitSet liveRows) {
    int index = segments.contains(null) ? segments.indexOf(null) : segments.size();
    if (index == MAX_SEGMENT_COUNT) {
      throw new StateStoreException(
          "a partition has reached the limit of " + MAX_SEGMENT_COUNT + " segments", null);
    }
    SegmentUsage usage = new SegmentUsage(new RowSegment(directory, number), index, liveRows);
    runExclusively(
        () -> {
          if (index == segments.size()) {
            segments.add(usage);
          } else {
            segments.set(index, usage);
          }
        });
    return usage;
  }

  /** Indexes the stored segments. It reads the footers of only those that the file lacks. */
  void indexSegments() throws IOException {
    file = openExistingFile();
    List<SegmentUsage> indexed = new ArrayList<>();
    List<SegmentUsage> unindexed = new ArrayList<>();
    for (SegmentUsage usage : listSegments()) {
      (file != null && file.tryAttachSegment(usage) ? indexed : unindexed).add(usage);
    }
    if (file != null) {
      file.finishAttaching();
    }
    long maxRowCount = getMaxResidentRowCount();
    for (int index = 0; index < unindexed.size(); index++) {
      if (slots.getSize() == 0) {
        // The rows of older releases' segments are in hash order.
        long remainingRowCount = countLiveRows(unindexed.subList(index, unindexed.size()));
        slots.reserve(Math.toIntExact(Math.min(remainingRowCount, maxRowCount)));
      }
      SegmentUsage usage = unindexed.get(index);
      slots.reserve(usage.liveRows.cardinality());
      int[] hashes = usage.makeResident();
      usage.liveRows.stream()
          .forEach(
              ordinal ->
                  slots.replace(HashSlots.NOT_FOUND, createSlot(hashes[ordinal], usage, ordinal)));
      indexed.add(usage);
      if (slots.getSize() > maxRowCount) {
        spillToFile(indexed);
      }
    }
  }

  /** Indexes the rows of a new segment, in place of their packed {@code predecessors}. */
  void indexNewRows(SegmentUsage usage, long[] predecessors) {
    int[] hashes = usage.makeResident();
    int addedCount = 0;
    for (long predecessor : predecessors) {
      addedCount += isResident(unpackLocation(predecessor, /* hash= */ 0)) ? 0 : 1;
    }
    slots.reserve(addedCount);
    for (int start = 0; start < hashes.length; start += UPDATE_BATCH_SIZE) {
      int firstOrdinal = start;
      int endOrdinal = Math.min(hashes.length, start + UPDATE_BATCH_SIZE);
      for (int ordinal = start; ordinal < endOrdinal; ordinal++) {
        prefetchSlot(hashes[ordinal]);
      }
      runExclusively(
          () -> {
            for (int ordinal = firstOrdinal; ordinal < endOrdinal; ordinal++) {
              RowLocation previous = unpackLocation(predecessors[ordinal], hashes[ordinal]);
              slots.replace(markDead(previous), createSlot(hashes[ordinal], usage, ordinal));
              usage.unsharedRows.set(ordinal, (predecessors[ordinal] & 1) != 0);
            }
          });
    }
  }

  void removeRow(RowLocation location) {
    runExclusively(
        () -> {
          long slot = markDead(location);
          if (slot != HashSlots.NOT_FOUND) {
            slots.remove(slot);
          }
        });
  }

  /** Removes a segment that has no live row, or all of whose readers have ended. */
  void removeSegment(SegmentUsage usage) {
    runExclusively(() -> segments.set(usage.index, null));
    usage.segment.release();
  }

  /** Deletes the file. No row may be read afterwards. */
  void deleteFile() throws IOException {
    directory.deleteFile(path);
  }

  List<SegmentUsage> listSegments() {
    return segments.stream().flatMap(Stream::ofNullable).toList();
  }

  /** Returns the number of resident rows, which may lag behind a concurrent write. */
  int getResidentRowCount() {
    return slots.getSize();
  }

  /** Loads the slot of {@code hash} into the CPU cache. */
  void prefetchSlot(int hash) {
    prefetchSink += slots.touchSlot(hash);
  }

  @Nullable PointRow readRow(int hash, byte[] key) {
    return this.<@Nullable PointRow>readShared(
        () -> {
          PointRow row = readMatchingRow(findResidentRows(hash), key);
          return row != null ? row : readMatchingRow(findRowsInFile(hash), key);
        });
  }

  /** A stored row is the only one with its hash, almost always, which spares reading its key. */
  Predecessor findPredecessor(PointRow change) {
    List<RowLocation> candidates = findResidentRows(change.hash());
    List<RowLocation> rowsInFile =
        !candidates.isEmpty() && isHashUnshared(candidates.getFirst())
            ? List.of()
            : findRowsInFile(change.hash());
    candidates.addAll(rowsInFile);
    for (RowLocation candidate : candidates) {
      if ((change.isStored() && candidates.size() == 1)
          || candidate.readRow().hasKey(change.buffer(), change.keyOffset(), change.keyLength())) {
        return new Predecessor(candidate, rowsInFile.size() == (isResident(candidate) ? 0 : 1));
      }
    }
    return new Predecessor(null, rowsInFile.isEmpty());
  }

  /** Returns {@code location} as the predecessor of a copy of its row. */
  Predecessor createPredecessor(RowLocation location) {
    return new Predecessor(location, isHashUnshared(location));
  }

  /** See {@link PartitionStore#listPointKeys}. */
  List<byte[]> listKeys(long firstPosition, int minCount, Runnable progressListener) {
    return readShared(
        () -> {
          List<RowLocation> rows = new ArrayList<>();
          if (file != null) {
            RowIndexFile.Cursor cursor = file.openCursor(firstPosition, RowCache.POSITION_COUNT);
            for (RowLocation row;
                (row = cursor.readNextLocation()) != null
                    && (rows.size() < minCount || row.hash() == rows.getLast().hash()); ) {
              rows.add(row);
            }
          }
          for (long slot : slots.listSlots(firstPosition, minCount)) {
            rows.add(getLocation(HashSlots.getHash(slot), HashSlots.getReference(slot)));
          }
          // Both tiers have listed all their rows up to this position.
          rows.sort(Comparator.comparingLong(RowLocation::getPosition));
          long lastPosition =
              rows.size() < minCount
                  ? RowCache.POSITION_COUNT
                  : rows.get(minCount - 1).getPosition();
          return rows.stream()
              .takeWhile(row -> row.getPosition() <= lastPosition)
              .map(
                  row -> {
                    progressListener.run();
                    return row.readRow().copyKey();
                  })
              .toList();
        });
  }

  /** Rewrites the file if the resident rows exceed their budget, or most of its rows have died. */
  void spillIfNeeded() throws IOException {
    if (slots.getSize() > getMaxResidentRowCount()
        || (file != null && file.getMinEntryCount() > 2 * countLiveRows(listSegments()))) {
      spillToFile(listSegments());
    }
  }

  /** Replaces the file with one for all of {@code indexedSegments}, if the disk has room. */
  private void spillToFile(List<SegmentUsage> indexedSegments) throws IOException {
    if (!budget.hasDiskSpace(countLiveRows(indexedSegments) * RowIndexFile.ENTRY_BYTES)) {
      return;
    }
    Path newPath = path.resolveSibling("new-" + path.getFileName());
    Files.deleteIfExists(newPath);
    try (RowIndexFile.Writer writer = new RowIndexFile.Writer(newPath, indexedSegments)) {
      mergeRows(writer);
      writer.finish();
      Files.move(newPath, path, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(newPath);
    }
    runExclusively(
        () -> {
          RowIndexFile merged = new RowIndexFile(directory.openFile(path));
          for (SegmentUsage usage : indexedSegments) {
            if (!merged.tryAttachSegment(usage)) {
              throw new CorruptSegmentException(path, "lacks segment " + usage.segment.number);
            }
          }
          indexedSegments.forEach(SegmentUsage::endResidence);
          file = merged;
          slots = new HashSlots();
        });
  }

  private void mergeRows(RowIndexFile.Writer writer) {
    RowIndexFile.Cursor cursor = file == null ? null : file.openCursor(0, RowCache.POSITION_COUNT);
    RowLocation rowInFile = cursor == null ? null : cursor.readNextLocation();
    for (long slot : slots.copySortedSlots()) {
      RowLocation resident = getLocation(HashSlots.getHash(slot), HashSlots.getReference(slot));
      while (rowInFile != null && rowInFile.getPosition() <= resident.getPosition()) {
        writer.addRow(rowInFile);
        rowInFile = requireNonNull(cursor).readNextLocation();
      }
      writer.addRow(resident);
    }
    for (; rowInFile != null; rowInFile = requireNonNull(cursor).readNextLocation()) {
      writer.addRow(rowInFile);
    }
  }

  private @Nullable RowIndexFile openExistingFile() throws IOException {
    try {
      return Files.exists(path) ? new RowIndexFile(directory.openFile(path)) : null;
    } catch (CorruptSegmentException exception) {
      LOGGER.warn("Rebuilding an index of rows from its segments: {}", exception.getMessage());
      deleteFile();
      return null;
    }
  }

  private long getMaxResidentRowCount() {
    return Math.max(
        budget.getHeapBytesPerIndex() / HEAP_BYTES_PER_RESIDENT_ROW,
        countLiveRows(listSegments()) / MAX_ROWS_PER_SPILLED_ROW);
  }

  /** Returns the slot of {@code location}, if it has one. */
  private static long markDead(@Nullable RowLocation location) {
    if (location == null) {
      return HashSlots.NOT_FOUND;
    }
    location.usage().markDead(location.ordinal(), location.rowBytes());
    return isResident(location)
        ? createSlot(location.hash(), location.usage(), location.ordinal())
        : HashSlots.NOT_FOUND;
  }

  private List<RowLocation> findResidentRows(int hash) {
    List<RowLocation> rows = new ArrayList<>(1);
    var _ = slots.find(hash, reference -> !rows.add(getLocation(hash, reference)));
    return rows;
  }

  private List<RowLocation> findRowsInFile(int hash) {
    if (file == null) {
      return List.of();
    }
    List<RowLocation> rows = new ArrayList<>(1);
    long position = HashSlots.getPosition(hash);
    RowIndexFile.Cursor cursor = file.openCursor(position, position);
    for (RowLocation row; (row = cursor.readNextLocation()) != null; ) {
      rows.add(row);
    }
    return rows;
  }

  private RowLocation getLocation(int hash, int reference) {
    return requireNonNull(segments.get(reference >>> RowSegment.ORDINAL_BITS))
        .getResidentLocation(hash, reference & (RowSegment.MAX_ROW_COUNT - 1));
  }

  /** Returns the location of a {@link Predecessor#pack}, without its offset. */
  private @Nullable RowLocation unpackLocation(long predecessor, int hash) {
    int reference = (int) (predecessor >>> Integer.SIZE);
    int rowBytes = (int) predecessor >>> 1;
    if (rowBytes == 0) {
      return null;
    }
    SegmentUsage usage = requireNonNull(segments.get(reference >>> RowSegment.ORDINAL_BITS));
    int ordinal = reference & (RowSegment.MAX_ROW_COUNT - 1);
    return new RowLocation(hash, usage, ordinal, /* offset= */ -1, rowBytes);
  }

  private static @Nullable PointRow readMatchingRow(List<RowLocation> candidates, byte[] key) {
    for (RowLocation candidate : candidates) {
      PointRow row = candidate.readRow();
      if (row.hasKey(key, 0, key.length)) {
        return row;
      }
    }
    return null;
  }

  private static boolean isResident(@Nullable RowLocation location) {
    return location != null && location.usage().isResident();
  }

  private static boolean isHashUnshared(RowLocation location) {
    return location.usage().unsharedRows.get(location.ordinal());
  }

  private static long createSlot(int hash, SegmentUsage usage, int ordinal) {
    return HashSlots.createSlot(hash, createReference(usage, ordinal));
  }

  private static int createReference(SegmentUsage usage, int ordinal) {
    return (usage.index << RowSegment.ORDINAL_BITS) | ordinal;
  }

  private static long countLiveRows(List<SegmentUsage> usages) {
    return usages.stream().mapToLong(usage -> usage.liveRows.cardinality()).sum();
  }

  private <T extends @Nullable Object> T readShared(Supplier<T> read) {
    Lock readLock = lock.readLock();
    readLock.lock();
    try {
      return read.get();
    } finally {
      readLock.unlock();
    }
  }

  private void runExclusively(Runnable action) {
    Lock writeLock = lock.writeLock();
    writeLock.lock();
    try {
      action.run();
    } finally {
      writeLock.unlock();
    }
  }
}
