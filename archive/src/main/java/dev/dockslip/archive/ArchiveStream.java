package dev.dockslip.archive;

import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one partition, timeline and recovery id, within which an index has one entry.
 * Writers need no fence: each writes only committed entries, under a name that says which, so
 * overlapping segments agree. Thread-safe; methods block.
 *
 * <pre>
 * log/LAST-PREVIOUS           a {@link Segment}
 * checkpoints/INDEX           a {@link CheckpointManifest}
 * rows/INDEX-UPLOAD/NUMBER    one of its chunks, compressed with LZ4
 * erasures/INDEX-TIME         see {@link ErasureLedger}
 * </pre>
 */
public final class ArchiveStream {
  private static final int PAGE_SIZE = 1000;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private final Archive archive;
  private final ObjectStore store;
  private final String directory;
  private final String logDirectory;
  private final String checkpointDirectory;
  private final int recoveryId;

  ArchiveStream(Archive archive, String directory, int recoveryId) {
    this.archive = archive;
    this.directory = directory;
    this.recoveryId = recoveryId;
    store = archive.getStore();
    logDirectory = directory + "log/";
    checkpointDirectory = directory + "checkpoints/";
  }

  public ErasureLedger getErasures() {
    return new ErasureLedger(archive, directory);
  }

  public int getRecoveryId() {
    return recoveryId;
  }

  /** Returns the segment that ends last, at {@code maxLastIndex} at most, or null. */
  public @Nullable SegmentRange findSegment(long maxLastIndex) throws IOException {
    List<SegmentRange> ranges = listSegments(maxLastIndex, 1);
    return ranges.isEmpty() ? null : ranges.getFirst();
  }

  /** Returns a segment whose last entry has {@code lastIndex}, or null. */
  public @Nullable SegmentRange findSegmentEndingAt(long lastIndex) throws IOException {
    return listSegments(lastIndex, 2).stream()
        .filter(range -> range.lastIndex() == lastIndex && !range.isEmpty())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns adjacent segments, oldest first, from one that starts at {@code afterIndex} or earlier
   * up to {@code last}.
   *
   * @throws ArchiveException if one is missing
   */
  public List<SegmentRange> listChain(long afterIndex, SegmentRange last) throws IOException {
    List<SegmentRange> chain = new ArrayList<>(List.of(last));
    while (chain.getLast().previousIndex() > afterIndex) {
      int previousSize = chain.size();
      for (SegmentRange range : listSegments(chain.getLast().previousIndex(), PAGE_SIZE)) {
        long nextIndex = chain.getLast().previousIndex();
        if (nextIndex > afterIndex && range.lastIndex() == nextIndex && !range.isEmpty()) {
          chain.add(range);
        }
      }
      if (chain.size() == previousSize) {
        throw createMissingSegmentException(chain.getLast().previousIndex());
      }
    }
    return chain.reversed();
  }

  /** Throws if a segment that ends after the last one has been renamed, which listings skip. */
  public void checkNoRenamedEnd() throws IOException {
    SegmentRange last = findSegment(Long.MAX_VALUE);
    String lastName = last == null ? "~" : SegmentRange.formatStart(last.lastIndex());
    for (String name : store.listObjects(logDirectory, "", PAGE_SIZE)) {
      if (Names.isRenamed(name) && name.compareTo(lastName) < 0) {
        throw Names.createForeignNameException(logDirectory + name);
      }
    }
  }

  /** Returns the segment that precedes {@code range}, or null. */
  public @Nullable SegmentRange findPreviousSegment(SegmentRange range) throws IOException {
    return range.isEmpty()
        ? findSegmentEndingAt(range.lastIndex())
        : findSegment(range.previousIndex());
  }

  /** Lists all segments, newest first. */
  public List<SegmentRange> listAllSegments() throws IOException {
    return listSegments(Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** Lists segments near {@code index}. If any segment has that entry, one of these has. */
  public List<SegmentRange> listSegmentsAround(long index) throws IOException {
    // One page usually reaches from a little above the index to far below it.
    List<SegmentRange> page = listSegments(index + PAGE_SIZE / 4, PAGE_SIZE);
    long maxLastIndex = index + Segment.MAX_ENTRY_COUNT;
    while (maxLastIndex >= index && page.stream().noneMatch(range -> range.contains(index))) {
      page = listSegments(maxLastIndex, PAGE_SIZE);
      maxLastIndex =
          page.size() < PAGE_SIZE ? -1 : Math.min(maxLastIndex - 1, page.getLast().lastIndex());
    }
    return page;
  }

  /** Returns the point after the entry at {@code index}, or null if no segment has it. */
  public @Nullable LogPoint findPoint(long index) throws IOException {
    for (SegmentRange range : listSegmentsAround(index)) {
      if (range.previousIndex() <= index && index <= range.lastIndex()) {
        Segment segment = readSegment(range);
        int entryCount = (int) (index - range.previousIndex());
        return segment.header().start().advancePast(segment.entries().subList(0, entryCount));
      }
    }
    return null;
  }

  /** Reads one entry of the segment {@code range}. Returns null if that segment is missing. */
  public @Nullable Entry readEntry(SegmentRange range, long index) throws IOException {
    return Segment.fetchEntry(store, getSegmentName(range), index);
  }

  /** Lists the indexes of all checkpoints, newest first. */
  public List<Long> listCheckpointIndexes() throws IOException {
    List<Long> indexes = new ArrayList<>();
    for (String name : Names.listObjects(store, checkpointDirectory, 1)) {
      indexes.add(~Names.parseNumber(checkpointDirectory, name));
    }
    return indexes;
  }

  /**
   * Lists the objects that a restore from the checkpoint at {@code index} or a later one does not
   * read. Manifests come first, so that none outlives the objects that it needs.
   *
   * @param minKeptErasureTime the erasures from this time on stay in the ledger
   */
  public List<String> listObjectsBefore(long index, long minKeptErasureTime) throws IOException {
    List<String> names = new ArrayList<>();
    listCheckpointIndexes().reversed().stream()
        .filter(checkpointIndex -> checkpointIndex < index)
        .forEach(checkpointIndex -> names.add(getCheckpointName(checkpointIndex)));
    String rowDirectory = directory + "rows/";
    for (String upload : Names.listDirectories(store, rowDirectory, 2)) {
      if (~Names.parseNumbers(rowDirectory, upload, 2)[0] < index) {
        names.addAll(archive.listObjectsBelow(rowDirectory + upload + "/"));
      }
    }
    listAllSegments().reversed().stream()
        .filter(range -> range.lastIndex() < index)
        .forEach(range -> names.add(getSegmentName(range)));
    // The segment with the checkpoint's entry stays, and may have earlier ones.
    long keptIndex =
        listSegmentsAround(index).stream()
            .filter(range -> range.contains(index))
            .mapToLong(SegmentRange::previousIndex)
            .min()
            .orElse(index);
    getErasures().listItems().stream()
        .filter(
            item -> item.index() <= keptIndex && item.time().toEpochMilli() < minKeptErasureTime)
        .forEach(item -> names.add(item.name()));
    return names;
  }

  public ArchiveException createMissingSegmentException(long lastIndex) {
    return ArchiveException.forObject(
        logDirectory + SegmentRange.formatStart(lastIndex) + "-*",
        "is missing: it has the entries up to index " + lastIndex);
  }

  public String getSegmentName(SegmentRange range) {
    return logDirectory + range.formatName();
  }

  public Segment readSegment(SegmentRange range) throws IOException {
    String name = getSegmentName(range);
    return Segment.decode(name, Archive.checkPresent(name, store.getObject(name)));
  }

  /** Reads the segment that ends last. The stream must have one. */
  public Segment readLastSegment() throws IOException {
    SegmentRange range = findSegment(Long.MAX_VALUE);
    if (range == null) {
      throw ArchiveException.forObject(logDirectory + "*", "is missing");
    }
    return readSegment(range);
  }

  /** Reads a segment's header, without its entries. */
  public SegmentHeader readSegmentHeader(SegmentRange range) throws IOException {
    String name = getSegmentName(range);
    int byteCount = ObjectFormat.getEncodedBytes(name, readStart(name, ObjectFormat.PREFIX_BYTES));
    return SegmentHeader.readFrom(ObjectFormat.decode(name, readStart(name, byteCount)));
  }

  /** Refuses {@code segment} unless it continues the history that ends with {@code previous}. */
  public void checkFollows(Segment segment, Segment previous) throws ArchiveException {
    if (!segment.header().getPrevious().matches(previous.entries().getLast())) {
      throw ArchiveException.forObject(
          getSegmentName(segment.getRange()),
          "does not continue %s; one of them is foreign"
              .formatted(getSegmentName(previous.getRange())));
    }
  }

  /**
   * Writes {@code segment}, unless the store has lost {@code previous}. The second check covers a
   * volume that is unmounted during the write.
   */
  public void appendSegment(Segment segment, SegmentRange previous, int formatVersion)
      throws IOException {
    var _ = readStart(getSegmentName(previous), 1);
    writeSegment(segment, formatVersion);
    var _ = readStart(getSegmentName(previous), 1);
  }

  /** {@code formatVersion} is that of the placement, so that an older release refuses the log. */
  public void writeSegment(Segment segment, int formatVersion) throws IOException {
    String name = getSegmentName(segment.getRange());
    archive.putObject(name, segment.encode(name, formatVersion));
  }

  /** Returns the checkpoint with the highest index, up to {@code maxIndex}, or null. */
  public @Nullable CheckpointManifest findCheckpoint(long maxIndex) throws IOException {
    String startAfter = maxIndex == Long.MAX_VALUE ? "" : Names.formatNumber(~(maxIndex + 1));
    List<String> names = Names.listObjects(store, checkpointDirectory, 1, startAfter, 1);
    return names.isEmpty()
        ? null
        : readCheckpoint(~Names.parseNumber(checkpointDirectory, names.getFirst()));
  }

  public CheckpointManifest readCheckpoint(long index) throws IOException {
    return CheckpointManifest.readFrom(archive.readBody(getCheckpointName(index)));
  }

  public String getCheckpointName(long index) {
    return checkpointDirectory + Names.formatNumber(~index);
  }

  public ArchiveException createMissingCheckpointException(long maxIndex) {
    return ArchiveException.forObject(
        checkpointDirectory + "*", "is missing: no checkpoint has an index up to " + maxIndex);
  }

  /** Writes {@code manifest}, unless the store has lost one of its chunks. */
  public void writeCheckpoint(CheckpointManifest manifest) throws IOException {
    String chunkDirectory = getChunkDirectory(manifest.checkpoint().index(), manifest.uploadId());
    Set<String> names = Set.copyOf(store.listObjects(chunkDirectory, "", Integer.MAX_VALUE));
    for (int number = 0; number < manifest.chunkCount(); number++) {
      if (!names.contains(Integer.toString(number))) {
        throw ArchiveException.forObject(chunkDirectory + number, "is missing");
      }
    }
    var _ = archive.writeBody(getCheckpointName(manifest.checkpoint().index()), manifest.encode());
  }

  /** Stores a chunk of the checkpoint at {@code index}, and returns its stored size. */
  public int writeChunk(long index, long uploadId, int number, byte[] chunk) throws IOException {
    byte[] compressed = LZ4.fastCompressor().compress(chunk);
    return archive.writeBody(
        getChunkName(index, uploadId, number),
        new ByteWriter().writeVarint(chunk.length).writeBytes(compressed));
  }

  public byte[] readChunk(CheckpointManifest manifest, int number) throws IOException {
    ByteReader reader =
        archive.readBody(getChunkName(manifest.checkpoint().index(), manifest.uploadId(), number));
    int length = reader.readVarintAsInt();
    return LZ4.safeDecompressor().decompress(reader.readBytes(), length);
  }

  @Override
  public String toString() {
    return directory;
  }

  private String getChunkName(long index, long uploadId, int number) {
    return getChunkDirectory(index, uploadId) + number;
  }

  private String getChunkDirectory(long index, long uploadId) {
    return "%srows/%s-%s/"
        .formatted(directory, Names.formatNumber(~index), Names.formatNumber(uploadId));
  }

  private byte[] readStart(String name, int length) throws IOException {
    return Archive.checkPresent(name, store.getRange(name, 0, length));
  }

  private List<SegmentRange> listSegments(long maxLastIndex, int limit) throws IOException {
    List<SegmentRange> ranges = new ArrayList<>();
    for (String name :
        Names.listObjects(store, logDirectory, 2, SegmentRange.formatStart(maxLastIndex), limit)) {
      ranges.add(SegmentRange.parseName(logDirectory, name));
    }
    return ranges;
  }
}
