package dev.dockslip.engine.journal;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.PointKeyPage;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowReader;
import dev.dockslip.storage.state.RowVisitor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of its partition. Each write changes the rows at once, speculatively, and joins
 * the open log entry. Whatever must not happen before those writes are on a majority of disks is
 * passed to {@link #afterCommit}; that is the only way in which effects leave a leader.
 *
 * <p>Writes come in steps of bounded size, and no step starts while {@link #isEntryFull}. A step
 * that leaves a write until the entry is sealed must {@link #reserveBytes} for it. An entry thus
 * exceeds {@link EngineLimits#fullEntryBytes} by one step at most.
 */
public final class Journal implements RowReader, RowWriter {

  private static final int MIN_DEFERRED_COMPRESSION_BYTES = 128 << 10;

  /** Follows a leader's writes. It is called before each one, and must not write. */
  public interface WriteListener {
    void beforeWrite(byte[] key, boolean isPrefix);
  }

  private record UncommittedEntry(int byteCount, List<Runnable> effects) {}

  private final RowCache cache;
  private final PartitionRows rows;
  private final EngineLimits limits;
  private final MemoryAccount uncommittedMemory;
  private final PartitionHeader header;
  private final BacklogSamples backlogSamples;
  private final DeltaEncoder deltaEncoder = new DeltaEncoder();
  private final ByteWriter patch = new ByteWriter();
  private final List<Runnable> sealActions = new ArrayList<>();
  private final EntryFormat format = new EntryFormat();
  private final EntryFormat eventLoopFormat = new EntryFormat();
  private final ByteWriter operations = new ByteWriter(1024);
  private final ArrayDeque<UncommittedEntry> uncommittedEntries = new ArrayDeque<>();
  private List<Runnable> effects = new ArrayList<>();
  private long reservedBytes;
  private int lastPatchKeyHash;

  /** The open entry's patches that have the key of their predecessor, minus its other patches. */
  private int repeatedPatchBalance;

  private long committedIndex;
  private boolean isHeaderDirty;
  private @Nullable WriteListener writeListener;
  private @Nullable RowVisitor rowFilter;

  /** Continues after the entry at {@code appliedIndex}, which {@code cache} reflects. */
  public Journal(
      RowCache cache, long appliedIndex, EngineLimits limits, MemoryAccount uncommittedMemory) {
    this.cache = cache;
    rows = new PartitionRows(cache);
    this.limits = limits;
    this.uncommittedMemory = uncommittedMemory;
    header = PartitionHeader.load(rows);
    committedIndex = appliedIndex;
    backlogSamples = new BacklogSamples(this, /* seed= */ appliedIndex);
  }

  public BacklogSamples getBacklogSamples() {
    return backlogSamples;
  }

  public void setWriteListener(@Nullable WriteListener listener) {
    writeListener = listener;
  }

  /** Hides the rows that {@code filter} rejects from {@link #scan} and {@link #listPointKeys}. */
  public void setRowFilter(@Nullable RowVisitor filter) {
    rowFilter = filter;
  }

  public PartitionHeader getHeader() {
    return header;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  /** Loads the main rows of the first few {@code keyIds} into the CPU cache. */
  public void prefetchKeys(List<KeyId> keyIds) {
    cache.prefetchRows(keyIds, KeyId::getRowKey);
  }

  /** Lists a page of point rows, among which {@link KeyId#fromMainRowKey} finds the keys. */
  public PointKeyPage listPointKeys(long position, int count) {
    PointKeyPage page = cache.listPointKeys(position, count);
    RowVisitor filter = rowFilter;
    return filter == null
        ? page
        : new PointKeyPage(
            page.keys().stream().filter(key -> filter.visitRow(key, EMPTY_VALUE)).toList(),
            page.nextPosition());
  }

  /** Returns the value of a row that an invariant requires. */
  public byte[] getExisting(byte[] key) {
    byte[] value = rows.get(key);
    if (value == null) {
      throw new IllegalStateException("row " + HexFormat.of().formatHex(key) + " is missing");
    }
    return value;
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    RowVisitor filter = rowFilter;
    rows.scan(
        prefix,
        startKey,
        filter == null
            ? visitor
            : (key, value) -> !filter.visitRow(key, value) || visitor.visitRow(key, value));
  }

  /** Like {@link #scan}, including the rows that {@link #setRowFilter} hides. */
  public void scanUnfiltered(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    rows.scan(prefix, startKey, visitor);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    notifyWrite(key, /* isPrefix= */ false);
    operations.writeByte(EntryFormat.PUT).writeBytes(key).writeBytes(value);
    rows.put(key, value);
  }

  /** Sets a row to the contents of {@code value}, which may be reused afterwards. */
  public void put(byte[] key, ByteWriter value) {
    put(key, value.toByteArray());
  }

  /**
   * Changes a point row, and logs only the difference. Both values have the same number of
   * sections.
   *
   * @param before the row's current value
   * @return the size of the patch, or 0 if it exceeds {@code maxBytes} and nothing was changed
   */
  public int patch(byte[] key, SectionedRow before, SectionedRow after, int maxBytes) {
    int headLength = after.endOffsets()[0];
    patch
        .clear()
        .writeVarint(before.endOffsets()[0])
        .writeVarint(headLength)
        .writeRaw(after.bytes(), 0, headLength);
    for (int index = 1; index < after.endOffsets().length; index++) {
      deltaEncoder.writeDelta(before, after, index, patch);
    }
    int patchBytes = patch.getSize();
    if (patchBytes > maxBytes) {
      return 0;
    }
    notifyWrite(key, /* isPrefix= */ false);
    operations
        .writeByte(EntryFormat.PATCH)
        .writeBytes(key)
        .writeVarint(patchBytes)
        .writeRaw(patch.getBuffer(), 0, patchBytes);
    int keyHash = Arrays.hashCode(key);
    repeatedPatchBalance += keyHash == lastPatchKeyHash ? 1 : -1;
    lastPatchKeyHash = keyHash;
    DecodedEntry.storePatchedRow(cache, key, before, after);
    return patchBytes;
  }

  /**
   * Creates the bundle of a key that has no {@link Table#KEY_DATA} row. See {@link PartitionRows}.
   */
  public void createBundle(KeyId keyId) {
    put(
        requireNonNull(PartitionRows.findBundleKey(Table.KEY_DATA.startKey(keyId).toByteArray())),
        EMPTY_VALUE);
  }

  /** Adds an ordered row that does not exist, as {@link RowCache#insert} describes. */
  public void insert(byte[] key, byte[] value) {
    notifyWrite(key, /* isPrefix= */ false);
    operations.writeByte(EntryFormat.INSERT).writeBytes(key).writeBytes(value);
    cache.insert(key, value);
  }

  @Override
  public void delete(byte[] key) {
    notifyWrite(key, /* isPrefix= */ false);
    operations.writeByte(EntryFormat.DELETE).writeBytes(key);
    rows.delete(key);
  }

  @Override
  public void deletePrefix(byte[] prefix) {
    notifyWrite(prefix, /* isPrefix= */ true);
    operations.writeByte(EntryFormat.DELETE_PREFIX).writeBytes(prefix);
    rows.deletePrefix(prefix);
  }

  /** Adds a new row that counts toward the backlog quota. */
  public void putBacklog(byte[] key, ByteWriter value) {
    countBacklog(key, key.length + value.getSize());
    insert(key, value.toByteArray());
  }

  /** Adds a new row that counts toward the backlog quota, as a part of {@code owner}. */
  public void putBacklog(byte[] key, ByteWriter value, KeyId owner) {
    putBacklog(key, value);
    backlogSamples.attributeBytes(owner, key.length + value.getSize(), () -> key);
  }

  /** Changes a row of {@code owner}. It keeps its samples, since new ones would add noise. */
  public void replaceBacklog(byte[] key, ByteWriter value, KeyId owner) {
    int addedBytes = value.getSize() - getExisting(key).length;
    countBacklog(key, addedBytes);
    delete(key);
    insert(key, value.toByteArray());
    backlogSamples.attributeBytes(owner, Math.max(0, addedBytes), () -> key);
  }

  /** Deletes a row that {@link #putBacklog} added, and returns its value. */
  public byte[] removeBacklog(byte[] key) {
    byte[] value = getExisting(key);
    countBacklog(key, -(key.length + value.length));
    delete(key);
    backlogSamples.removeSamples(key);
    return value;
  }

  /** Changes how much the table of {@code rowKey} counts toward the backlog quota. */
  public void countBacklog(byte[] rowKey, long byteCount) {
    header.backlogBytes += byteCount;
    header.backlogParts.addBytes(rowKey, byteCount);
  }

  /** Starts an invocation's record. It encloses the writes up to {@link #endRecord}. */
  public void beginRecord(ByteWriter description) {
    operations
        .writeByte(EntryFormat.BEGIN_RECORD)
        .writeVarint(description.getSize())
        .writeRaw(description.getBuffer(), 0, description.getSize());
  }

  public void endRecord() {
    operations.writeByte(EntryFormat.END_RECORD);
  }

  /**
   * Runs {@code effect} once the open entry has committed, and never if leadership is lost first.
   * The commit also proves that this replica led after this call, which makes reads linearizable.
   */
  public void afterCommit(Runnable effect) {
    effects.add(effect);
  }

  /** Runs {@code action}, which must write no row, once the open entry has all its records. */
  public void beforeSeal(Runnable action) {
    sealActions.add(action);
  }

  /** Opens an entry even if the round writes no row, so that the header is replicated. */
  public void markHeaderDirty() {
    isHeaderDirty = true;
  }

  /**
   * Returns the record index of the open entry, or a lower one if a membership entry precedes it.
   * That is its log index plus {@link PartitionHeader#recordIndexOffset}.
   */
  public long estimateOpenIndex() {
    return header.recordIndexOffset + committedIndex + uncommittedEntries.size() + 1;
  }

  public long getCommittedIndex() {
    return committedIndex;
  }

  /** Counts a write that will join the open entry later. A negative count cancels a reservation. */
  public void reserveBytes(long byteCount) {
    reservedBytes += byteCount;
  }

  /** Returns whether the open entry must be proposed before another step starts. */
  public boolean isEntryFull() {
    return getOpenEntryBytes() >= limits.fullEntryBytes();
  }

  public long getOpenEntryBytes() {
    return operations.getSize() + reservedBytes;
  }

  public boolean hasOpenEntry() {
    return operations.getSize() > 0
        || !effects.isEmpty()
        || !sealActions.isEmpty()
        || isHeaderDirty;
  }

  /** Returns whether so much is uncommitted that no new invocation should start. */
  public boolean isCongested() {
    return uncommittedMemory.isExhausted()
        || uncommittedEntries.size() >= limits.maxUncommittedEntryCount();
  }

  /** Returns whether no action waits for the seal of the open entry. */
  public boolean allowsDeferredSeal() {
    return sealActions.isEmpty();
  }

  /**
   * Closes the open entry and returns the supplier of its command, to be called once on the event
   * loop. The supplier compresses a large entry of a hot key, whose one thread is the bottleneck.
   * Other entries would make the event loop the bottleneck of a node with many cores.
   */
  public Supplier<byte[]> sealEntry() {
    sealActions.forEach(Runnable::run);
    sealActions.clear();
    header.save(this);
    isHeaderDirty = false;
    reservedBytes = 0;
    int length = operations.getSize();
    if (length > limits.maxEntryBytes()) {
      throw new IllegalStateException(
          "a log entry has %d bytes; maxEntryBytes is %d"
              .formatted(length, limits.maxEntryBytes()));
    }
    Supplier<byte[]> command;
    if (length < MIN_DEFERRED_COMPRESSION_BYTES || repeatedPatchBalance <= 0) {
      byte[] encoded = format.encode(operations.getBuffer(), length);
      command = () -> encoded;
    } else {
      byte[] copy = operations.toByteArray();
      command = () -> eventLoopFormat.encode(copy, length);
    }
    operations.clear();
    repeatedPatchBalance = 0;
    uncommittedEntries.add(new UncommittedEntry(length, effects));
    uncommittedMemory.addBytes(length);
    effects = new ArrayList<>();
    return command;
  }

  /** Releases the effects of the oldest sealed entry, which has committed at {@code index}. */
  public void onEntryCommitted(long index) {
    UncommittedEntry entry = uncommittedEntries.remove();
    uncommittedMemory.releaseBytes(entry.byteCount());
    committedIndex = index;
    entry.effects().forEach(Runnable::run);
  }

  private void notifyWrite(byte[] key, boolean isPrefix) {
    if (writeListener != null) {
      writeListener.beforeWrite(key, isPrefix);
    }
  }
}
