package dev.dockslip.storage.state;

import dev.dockslip.storage.state.RowIndex.Predecessor;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored point rows of one partition: a {@link RowIndex} over {@link RowSegment}s. No row is
 * sorted, a read takes one or two system calls, and a row that does not change is copied only if
 * most of its segment has died. The {@link SegmentManifest} says which rows are live, so the files
 * need no tombstones or order. See journal/point-row-store.md.
 *
 * <p>Any thread may read rows. One at a time may write changes or open cursors.
 */
final class PointRowStore {
  /** What a {@link #writeChanges} has left to collect, for lack of disk space. */
  enum CollectionState {
    /** Nothing, or only what needs more space. */
    IDLE,
    /** Segments that may fit once the collected ones are removed. */
    RESUMABLE,
    /** Segments that an open snapshot retains. */
    BLOCKED_BY_SNAPSHOT
  }

  /** Reading the clock would otherwise take a few percent of a small row's time. */
  private static final int ROWS_PER_PACED_STEP = 16;

  private final SegmentDirectory directory;
  private final KeyHasher hasher;
  private final CollectionBudget collectionBudget;
  private final RowIndex index;

  /** The number of a segment that is collected however few of its rows are dead, or -1. */
  private long purgedSegmentNumber = -1;

  private volatile CollectionState collectionState = CollectionState.IDLE;

  /** The numbers of the files that the latest {@link #writeChanges} has created. */
  private final List<Long> newSegmentNumbers = new ArrayList<>();

  PointRowStore(Database database, long generationNumber) {
    collectionBudget = database.collectionBudget;
    directory = database.segments;
    hasher = database.keyHasher;
    index = new RowIndex(directory, generationNumber, database.rowIndexBudget);
  }

  /** Opens the segments of {@code manifest}, which suffices for {@link #openCursors}. */
  void openSegments(SegmentManifest manifest) {
    manifest.liveRows().forEach(index::openSegment);
  }

  /** Indexes the rows of {@link #openSegments}. */
  void indexSegments() throws IOException {
    index.indexSegments();
  }

  byte @Nullable [] get(byte[] key) {
    PointRow row = index.readRow(hasher.hashKey(key), key);
    return row == null ? null : row.copyValue();
  }

  /** Returns the heap that the index can need, which may lag behind a concurrent write. */
  long estimateIndexBytes() {
    return RowIndex.HEAP_BYTES_PER_RESIDENT_ROW * index.getResidentRowCount();
  }

  /** Takes each segment's rows to be of equal size, so that no footer is read. */
  long estimateLiveBytes() {
    return index.listSegments().stream()
        .mapToLong(
            usage ->
                usage.segment.getTotalRowBytes()
                    * usage.liveRows.cardinality()
                    / Math.max(1, usage.segment.getRowCount()))
        .sum();
  }

  /** See {@link PartitionStore#listPointKeys}. {@code progressListener} runs between rows. */
  List<byte[]> listKeys(long firstPosition, int minCount, Runnable progressListener) {
    return index.listKeys(firstPosition, minCount, progressListener);
  }

  /**
   * Writes {@code changes} to new segments, and collects garbage. Reads see the changes at once. A
   * restart does only once the caller has stored the result, and it then calls {@link
   * #finishCommit}.
   */
  SegmentManifest writeChanges(FrozenPointRows changes, CheckpointPacer pacer) throws IOException {
    newSegmentNumbers.clear();
    Appender appender = new Appender(pacer);
    // Priority rows change most often, so a segment with only them dies without being copied.
    changes.visitBatches(/* hasPriority= */ true, rows -> writeBatch(rows, appender));
    appender.finishSegmentUnlessSmall();
    changes.visitBatches(/* hasPriority= */ false, rows -> writeBatch(rows, appender));
    // Rows that have survived their segment tend to live on, so they are kept apart from new ones.
    appender.finishSegment();
    collectSegments(appender);
    directory.sync();
    SegmentManifest manifestChanges = new SegmentManifest();
    for (SegmentUsage usage : index.listSegments()) {
      if (usage.hasUnstoredChanges) {
        usage.hasUnstoredChanges = false;
        manifestChanges.liveRows().put(usage.segment.number, usage.liveRows);
      }
    }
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

  /** Returns the numbers of the segments that have a dead row. Only the writer may call it. */
  List<Long> listSegmentsWithDeadRows() {
    return index.listSegments().stream()
        .filter(usage -> usage.liveRows.cardinality() < usage.segment.getRowCount())
        .map(usage -> usage.segment.number)
        .toList();
  }

  /** Makes {@link #writeChanges} collect the segment with {@code number}, if the disk has space. */
  void purgeSegment(long number) {
    purgedSegmentNumber = number;
  }

  CollectionState getCollectionState() {
    return collectionState;
  }

  /** Deletes the segments without live rows, and keeps the index within its budget. */
  void finishCommit() throws IOException {
    index.listSegments().stream()
        .filter(usage -> usage.liveRows.isEmpty())
        .forEach(index::removeSegment);
    index.spillIfNeeded();
  }

  /** Deletes the files. No row may be read afterwards. */
  void deleteFiles() throws IOException {
    index.listSegments().forEach(index::removeSegment);
    index.deleteFile();
  }

  /** Returns cursors over all current rows. The caller releases the segment of each. */
  List<RowSegment.Cursor> openCursors() {
    List<SegmentUsage> usages = index.listSegments();
    usages.forEach(usage -> usage.segment.retain());
    return usages.stream().map(usage -> usage.segment.new Cursor(usage.liveRows)).toList();
  }

  private void writeBatch(List<PointRow> rows, Appender appender) {
    for (PointRow row : rows) {
      index.prefetchSlot(row.hash());
    }
    rows.forEach(row -> writeChange(row, appender));
  }

  private void writeChange(PointRow row, Appender appender) {
    Predecessor predecessor = index.findPredecessor(row);
    RowLocation previous = predecessor.location();
    if (!row.isTombstone()) {
      appender.addRow(row, predecessor);
    } else if (previous != null) {
      index.removeRow(previous);
    }
  }

  private void collectSegments(Appender appender) {
    List<SegmentUsage> candidates = SegmentUsage.selectForCollection(index.listSegments());
    for (SegmentUsage usage : index.listSegments()) {
      if (usage.segment.number == purgedSegmentNumber && !candidates.contains(usage)) {
        candidates.add(usage);
      }
    }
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
    RowSegment.Cursor cursor = usage.segment.new Cursor(usage.liveRows);
    for (PointRow row; (row = cursor.readNextRow()) != null; ) {
      appender.addRow(row, index.createPredecessor(cursor.getLocation(usage)));
    }
  }

  /** Appends rows to new segments. A row's predecessor stays live until its file is complete. */
  private final class Appender {
    private final CheckpointPacer pacer;
    private LongStream.Builder predecessors = LongStream.builder();
    private @Nullable SegmentWriter writer;

    Appender(CheckpointPacer pacer) {
      this.pacer = pacer;
    }

    void addRow(PointRow row, Predecessor predecessor) {
      if (writer == null) {
        writer = new SegmentWriter(directory);
        newSegmentNumbers.add(writer.number);
      }
      writer.addRow(row);
      predecessors.add(predecessor.pack());
      if (writer.getRowCount() % ROWS_PER_PACED_STEP == 0) {
        pacer.pauseIfDue();
      }
      if (writer.isFull()) {
        finishSegment();
      }
    }

    void finishSegmentUnlessSmall() {
      if (writer != null && !writer.isSmall()) {
        finishSegment();
      }
    }

    void finishSegment() {
      if (writer == null) {
        return;
      }
      writer.finish();
      BitSet ordinals = new BitSet();
      ordinals.set(0, writer.getRowCount());
      SegmentUsage usage = index.openSegment(writer.number, ordinals);
      usage.hasUnstoredChanges = true;
      index.indexNewRows(usage, predecessors.build().toArray());
      writer = null;
      predecessors = LongStream.builder();
    }
  }
}
