package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored point rows of one partition: a hash index in memory, over {@link RowSegment}s. Nothing
 * is sorted, a read takes one system call, and a row that does not change is copied only if most of
 * its segment has died. See journal/point-row-store.md.
 *
 * <p>The index holds no keys. It maps a key's hash to a <em>location</em>, which is an index into
 * {@link #segments} above an ordinal, and a read compares the key in the file. It is rebuilt from
 * the segments' footers and the {@link SegmentManifest}, so the files need no tombstones or order.
 *
 * <p>Any thread may read rows. One at a time may write changes or open cursors.
 */
final class PointRowStore {
  private static final int MAX_SEGMENT_COUNT = 1 << (Integer.SIZE - RowSegment.ORDINAL_BITS);

  /** What a {@link #writeChanges} has left to collect, for lack of disk space. */
  enum CollectionState {
    /** Nothing, or only what needs more space. */
    IDLE,
    /** Segments that may fit once the collected ones are removed. */
    RESUMABLE,
    /** Segments that an open snapshot retains. */
    BLOCKED_BY_SNAPSHOT
  }

  private final SegmentDirectory directory;
  private final KeyHasher hasher;
  private final CollectionBudget collectionBudget;
  private final HashSlots index = new HashSlots();

  /** Null where a segment has been removed. */
  private final List<@Nullable SegmentUsage> segments = new ArrayList<>();

  /** Excludes reads while {@link #segments} changes, or the index loses a slot. */
  private final StampedLock lock = new StampedLock();

  private volatile CollectionState collectionState = CollectionState.IDLE;
  private SegmentManifest manifestChanges = new SegmentManifest();

  /** The numbers of the files that the latest {@link #writeChanges} has created. */
  private final List<Long> newSegmentNumbers = new ArrayList<>();

  /** Keeps the compiler from removing the loads that prefetch slots. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  PointRowStore(SegmentDirectory directory, KeyHasher hasher, CollectionBudget collectionBudget) {
    this.collectionBudget = collectionBudget;
    this.directory = directory;
    this.hasher = hasher;
  }

  /** Opens the segments of {@code manifest}, and indexes their live rows. */
  void loadSegments(SegmentManifest manifest) {
    index.reserve(manifest.liveRows().values().stream().mapToInt(BitSet::cardinality).sum());
    manifest
        .liveRows()
        .forEach(
            (number, ordinals) -> addSegment(number, ordinals.stream(), _ -> HashSlots.NOT_FOUND));
  }

  byte @Nullable [] get(byte[] key) {
    List<PointRow> candidates = new ArrayList<>(1);
    long stamp = lock.readLock();
    try {
      long slot =
          index.find(
              hasher.hashKey(key),
              location ->
                  candidates.add(readRow(location))
                      && candidates.getLast().hasKey(key, 0, key.length));
      return slot == HashSlots.NOT_FOUND ? null : candidates.getLast().copyValue();
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Returns the number of rows, which may lag behind a concurrent write. */
  int getRowCount() {
    return index.getSize();
  }

  /** See {@link PartitionStore#listPointKeys}. */
  List<byte[]> listKeys(long firstPosition, int minCount) {
    long stamp = lock.readLock();
    try {
      return Arrays.stream(index.listSlots(firstPosition, minCount))
          .mapToObj(slot -> readRow(HashSlots.getReference(slot)).copyKey())
          .toList();
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /**
   * Writes {@code changes} to new segments, and collects garbage. Reads see the changes at once. A
   * restart does only once the caller has stored the result, and it then calls {@link
   * #removeEmptySegments}.
   */
  SegmentManifest writeChanges(FrozenPointRows changes) throws IOException {
    manifestChanges = new SegmentManifest();
    newSegmentNumbers.clear();
    Appender appender = new Appender();
    changes.visitBatches(
        rows -> {
          for (PointRow row : rows) {
            prefetchSink += index.touchSlot(row.hash());
          }
          rows.forEach(row -> writeChange(row, appender));
        });
    // Rows that have survived their segment tend to live on, so they are kept apart from new ones.
    appender.finishSegment();
    collectSegments(appender);
    directory.sync();
    return manifestChanges;
  }

  /**
   * Unlinks the files of the latest {@link #writeChanges}, whose result will never be stored. Their
   * rows stay readable until the directory is closed, which frees their space.
   */
  void unlinkNewSegments() throws IOException {
    for (long number : newSegmentNumbers) {
      Files.deleteIfExists(directory.getPath(number));
    }
  }

  CollectionState getCollectionState() {
    return collectionState;
  }

  void removeEmptySegments() {
    listSegments().stream().filter(usage -> usage.liveRows.isEmpty()).forEach(this::removeSegment);
  }

  /** Deletes the files. No row may be read afterwards. */
  void removeAllSegments() {
    listSegments().forEach(this::removeSegment);
  }

  /** Returns cursors over all current rows. The caller releases the segment of each. */
  List<RowSegment.Cursor> openCursors() {
    List<SegmentUsage> usages = listSegments();
    usages.forEach(usage -> usage.segment.retain());
    return usages.stream().map(this::createCursor).toList();
  }

  private void writeChange(PointRow row, Appender appender) {
    long previousSlot = findSlot(row);
    if (!row.isTombstone()) {
      appender.addRow(row, previousSlot);
    } else if (previousSlot != HashSlots.NOT_FOUND) {
      markDead(previousSlot);
      runExclusively(() -> index.remove(previousSlot));
    }
  }

  /** A stored row is the only one with its hash, almost always, which spares reading its key. */
  private long findSlot(PointRow row) {
    long first = index.find(row.hash(), _ -> true);
    if (row.isStored()
        && index.find(row.hash(), location -> location != HashSlots.getReference(first))
            == HashSlots.NOT_FOUND) {
      return first;
    }
    return index.find(
        row.hash(),
        location -> readRow(location).hasKey(row.buffer(), row.keyOffset(), row.keyLength()));
  }

  private void collectSegments(Appender appender) {
    List<SegmentUsage> candidates = SegmentUsage.selectForCollection(listSegments());
    List<SegmentUsage> nonEmpty = listNonEmptySegments(candidates);
    boolean freesSpace = nonEmpty.size() < candidates.size();
    boolean hasRetainedSegment = nonEmpty.stream().anyMatch(usage -> usage.segment.isRetained());
    try (var reservation = collectionBudget.reserveSpace(nonEmpty)) {
      for (SegmentUsage usage : reservation.segments) {
        freesSpace |= usage.getDeadBytes() > 0;
        copyLiveRows(usage, appender);
      }
      appender.finishSegment();
    }
    if (listNonEmptySegments(candidates).isEmpty()) {
      collectionState = CollectionState.IDLE;
    } else if (freesSpace) {
      collectionState = CollectionState.RESUMABLE;
    } else {
      collectionState =
          hasRetainedSegment ? CollectionState.BLOCKED_BY_SNAPSHOT : CollectionState.IDLE;
    }
  }

  private static List<SegmentUsage> listNonEmptySegments(List<SegmentUsage> usages) {
    return usages.stream().filter(usage -> !usage.liveRows.isEmpty()).toList();
  }

  private void copyLiveRows(SegmentUsage usage, Appender appender) {
    int firstLocation = segments.indexOf(usage) << RowSegment.ORDINAL_BITS;
    RowSegment.Cursor cursor = createCursor(usage);
    for (PointRow row; (row = cursor.readNextRow()) != null; ) {
      appender.addRow(row, HashSlots.createSlot(row.hash(), firstLocation + cursor.getOrdinal()));
    }
  }

  /** Points the index at the rows with {@code ordinals}, in place of their previous slots. */
  private SegmentUsage addSegment(
      long number, IntStream ordinals, IntToLongFunction previousSlots) {
    RowSegment.Opened opened = RowSegment.open(directory, number);
    SegmentUsage usage = new SegmentUsage(opened.segment());
    int segmentIndex = findFreeSegmentIndex();
    runExclusively(() -> segments.set(segmentIndex, usage));
    ordinals.forEach(
        ordinal -> {
          usage.markLive(ordinal);
          int location = (segmentIndex << RowSegment.ORDINAL_BITS) + ordinal;
          index.replace(
              previousSlots.applyAsLong(ordinal),
              HashSlots.createSlot(opened.hashes()[ordinal], location));
        });
    return usage;
  }

  private int findFreeSegmentIndex() {
    if (!segments.contains(null)) {
      if (segments.size() == MAX_SEGMENT_COUNT) {
        throw new StateStoreException(
            "a partition has reached the limit of " + MAX_SEGMENT_COUNT + " segments", null);
      }
      runExclusively(() -> segments.add(null));
    }
    return segments.indexOf(null);
  }

  private void removeSegment(SegmentUsage usage) {
    runExclusively(() -> segments.set(segments.indexOf(usage), null));
    usage.segment.release();
  }

  private void markDead(long slot) {
    int location = HashSlots.getReference(slot);
    SegmentUsage usage = getSegment(location);
    usage.markDead(getOrdinal(location));
    manifestChanges.liveRows().putIfAbsent(usage.segment.number, usage.liveRows);
  }

  private void runExclusively(Runnable action) {
    long stamp = lock.writeLock();
    try {
      action.run();
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private List<SegmentUsage> listSegments() {
    return segments.stream().flatMap(Stream::ofNullable).toList();
  }

  private RowSegment.Cursor createCursor(SegmentUsage usage) {
    return usage.segment.new Cursor(usage.liveRows, hasher);
  }

  private PointRow readRow(int location) {
    return getSegment(location).segment.readRow(getOrdinal(location), hasher);
  }

  private SegmentUsage getSegment(int location) {
    return requireNonNull(segments.get(location >>> RowSegment.ORDINAL_BITS));
  }

  private static int getOrdinal(int location) {
    return location & (RowSegment.MAX_ROW_COUNT - 1);
  }

  /** Appends rows to new segments. Each row keeps its previous slot until its file is complete. */
  private final class Appender {
    private @Nullable SegmentWriter writer;
    private LongStream.Builder previousSlots = LongStream.builder();

    void addRow(PointRow row, long previousSlot) {
      if (writer == null) {
        writer = new SegmentWriter(directory);
        newSegmentNumbers.add(writer.number);
      }
      writer.addRow(row);
      previousSlots.add(previousSlot);
      if (previousSlot != HashSlots.NOT_FOUND) {
        markDead(previousSlot);
      }
      if (writer.isFull()) {
        finishSegment();
      }
    }

    void finishSegment() {
      if (writer == null) {
        return;
      }
      writer.finish();
      long[] slots = previousSlots.build().toArray();
      index.reserve((int) Arrays.stream(slots).filter(slot -> slot == HashSlots.NOT_FOUND).count());
      SegmentUsage usage =
          addSegment(writer.number, IntStream.range(0, slots.length), ordinal -> slots[ordinal]);
      manifestChanges.liveRows().put(usage.segment.number, usage.liveRows);
      writer = null;
      previousSlots = LongStream.builder();
    }
  }
}
