package dev.dockslip.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a partition remembers of one producer. */
public final class ProducerRow {
  /** What has changed since a producer was last written. */
  enum Change {
    NONE,
    /** Only what a {@link ProducerUpdateLog} stores. */
    POSITIONS,
    ROW
  }

  private static final String CLIENT_PREFIX = "c";
  private static final String OUTBOX_PREFIX = "o";

  /** The {@link #recoveryId} of a row that format 2 wrote. */
  static final long UNKNOWN_RECOVERY_ID = -1;

  /** Precedes the row version. It is an overlong varint, so no row of formats 1 to 3 starts so. */
  private static final byte[] VERSION_MARKER = {(byte) 0x80, 0};

  private static final int ROW_VERSION = 1;

  private static final long REPLY_RETENTION_MILLIS = Duration.ofMinutes(10).toMillis();

  /** An upper bound on the encoding of a row and of a checksum row's key, apart from their ids. */
  private static final int ROW_OVERHEAD_BYTES = 192;

  final String id;

  /** What writing this producer adds to a log entry at most, apart from its checksums. */
  final int maxRowBytes;

  private final int maxDetailBytes;
  long epoch;
  long instanceId;
  boolean isEphemeral;
  long lastRequestTime;

  /** Every input of the producer up to here is in a record, an open invocation or an inbox. */
  long lastPosition;

  long settledPosition;

  /** For an outbox, the positions up to {@link #lastPosition} that were for other partitions. */
  long skippedCount;

  /** No higher position has had an {@link Table#INPUT_RESULT} row. */
  long lastResultPosition;

  /** No higher position has had such a row with a final outcome. Not stored. */
  long lastFinalResultPosition;

  /**
   * The final outcomes up to here are deleted. It follows {@link #getReleasedPosition} in pages.
   */
  long deletedPosition;

  /** The highest position that a full inbox has refused. */
  long lastRefusedPosition;

  /** The partition's recovery id when {@link #epoch} was opened. */
  long recoveryId;

  /** The first epoch whose client has checked its resume position against a recovery, or 0. */
  long firstEpoch;

  /** The latest epoch that has reported {@link #settledPosition}. */
  long settledEpoch;

  /** Whether outcomes outlast their settlement by at least {@link #REPLY_RETENTION_MILLIS}. */
  private boolean retainsReplies;

  private long releasedPosition;

  /** The settled position at {@link #releaseTime}, which the next release reaches. */
  private long nextReleasedPosition;

  private long releaseTime;

  /** Whether the checksums of this epoch's inputs ignore JSON formatting. */
  boolean comparesJson;

  /** Null unless this is a named producer that has sent a batch at format 4. */
  @Nullable ChecksumRanges checksumRanges;

  /** The checksums that have no row yet. Stored by the {@link ProducerUpdateLog}. */
  final PendingChecksums pendingChecksums = new PendingChecksums();

  /** What the open log entry must get for this producer. Not stored. */
  Change change = Change.NONE;

  /** Whether the cache of the {@link ProducerTable} has this instance. Not stored. */
  boolean isCached;

  /** Whether the {@link ProducerUpdateLog} has this instance. Not stored. */
  boolean hasUpdates;

  /** Where outcomes of accepted inputs are sent. Not stored. */
  @Nullable Session session;

  /** The inputs that this leader has accepted and not finished, or fewer. Not stored. */
  long waitingInputCount;

  /** The results for the batch in progress. Not stored. */
  private List<InputResult> batchResults = new ArrayList<>();

  private long batchDetailBytes;

  /** The outcomes of accepted inputs in the open log entry. Not stored. */
  private List<InputResult> lateResults = new ArrayList<>();

  private long lateDetailBytes;

  /** Decodes {@code value}, or creates a producer with epoch 0 if it is null. */
  ProducerRow(String id, byte @Nullable [] value, int maxDetailBytes) {
    this.id = id;
    this.maxDetailBytes = maxDetailBytes;
    maxRowBytes = 2 * ByteWriter.measureString(id) + ROW_OVERHEAD_BYTES;
    if (value != null) {
      ByteReader reader = new ByteReader(value);
      int rowVersion = readRowVersion(reader);
      epoch = reader.readVarint();
      instanceId = reader.readLong();
      isEphemeral = reader.readBoolean();
      lastRequestTime = reader.readVarint();
      lastPosition = reader.readVarint();
      settledPosition = reader.readVarint();
      lastResultPosition = reader.readVarint();
      lastFinalResultPosition = lastResultPosition;
      deletedPosition = reader.hasRemaining() ? reader.readVarint() : settledPosition;
      lastRefusedPosition = reader.hasRemaining() ? reader.readVarint() : 0;
      recoveryId = reader.hasRemaining() ? reader.readVarint() : UNKNOWN_RECOVERY_ID;
      firstEpoch = reader.hasRemaining() ? reader.readVarint() : 0;
      settledEpoch = reader.hasRemaining() ? reader.readVarint() : 0;
      retainsReplies = reader.hasRemaining() && reader.readBoolean();
      if (retainsReplies) {
        releasedPosition = reader.readVarint();
        nextReleasedPosition = reader.readVarint();
        releaseTime = reader.readVarint();
      }
      if (rowVersion >= 1) {
        comparesJson = reader.readBoolean();
        checksumRanges = reader.readBoolean() ? new ChecksumRanges(reader) : null;
        skippedCount = isOutbox(id) && reader.hasRemaining() ? reader.readVarint() : 0;
      }
    }
  }

  /** Returns 0 for a row of formats 1 to 3. */
  private static int readRowVersion(ByteReader reader) {
    int length = VERSION_MARKER.length;
    if (!Arrays.equals(reader.getBuffer(), 0, length, VERSION_MARKER, 0, length)) {
      return 0;
    }
    reader.skip(length);
    return reader.readByte();
  }

  /** Returns the position up to which the stored row {@code value} has accepted inputs. */
  public static long decodeLastPosition(String id, byte[] value) {
    return new ProducerRow(id, value, /* maxDetailBytes= */ 0).lastPosition;
  }

  /** Returns the id of a producer. Clients and outboxes have separate namespaces. */
  public static String createId(String name, Session session) {
    return (session.isPeer() ? OUTBOX_PREFIX : CLIENT_PREFIX) + name;
  }

  static String createOutboxId(long outboxId) {
    return OUTBOX_PREFIX + outboxId;
  }

  /** Returns what {@code rows} have accepted from an outbox, or null if nothing. */
  public static Response.@Nullable MessageFlow readOutboxFlow(
      RowReader rows, int sourceId, int recoveryId) {
    long outboxId = Outbox.createId(sourceId, recoveryId);
    String id = OUTBOX_PREFIX + outboxId;
    byte[] value = rows.get(Table.PRODUCER.startKey().writeString(id).toByteArray());
    ProducerRow row = new ProducerRow(id, value, /* maxDetailBytes= */ 0);
    return row.lastPosition == 0
        ? null
        : new Response.MessageFlow(
            sourceId, recoveryId, row.lastPosition, row.lastPosition, row.skippedCount);
  }

  /** Returns the last position that {@code rows} have accepted from each outbox, by its id. */
  public static SortedMap<Long, Long> readOutboxPositions(RowReader rows) {
    SortedMap<Long, Long> positions = new TreeMap<>();
    // A row key starts with the length of the id, so each length has a prefix of its own.
    for (int length = 2; length <= 1 + Long.toString(Long.MAX_VALUE).length(); length++) {
      byte[] prefix =
          Table.PRODUCER
              .startKey()
              .writeVarint(length)
              .writeRaw(OUTBOX_PREFIX.getBytes(UTF_8))
              .toByteArray();
      rows.scan(
          prefix,
          prefix,
          (key, value) -> {
            String id = Table.readFields(key).readString();
            positions.put(Long.parseLong(getName(id)), decodeLastPosition(id, value));
            return true;
          });
    }
    return positions;
  }

  /** Returns whether {@code id} is an outbox, which needs no outcomes. */
  public static boolean isOutbox(String id) {
    return isOutboxId(id);
  }

  public static boolean isOutboxId(String id) {
    return id.startsWith(OUTBOX_PREFIX);
  }

  String getName() {
    return getName(id);
  }

  public static String getName(String id) {
    return id.substring(CLIENT_PREFIX.length());
  }

  /** Returns whether earlier instances may have used this producer's positions. */
  boolean isNamed() {
    return !isEphemeral && !isOutbox(id);
  }

  /**
   * Returns the position up to which no input of {@code batch} is new. A settled position is used
   * even if its input went to another partition.
   */
  long getUsedPosition(Request.Produce batch) {
    return isNamed()
        ? Math.max(lastPosition, Math.max(settledPosition, batch.settledPosition()))
        : lastPosition;
  }

  /** Returns whether outcomes that the producer no longer needs may still be stored. */
  boolean hasSettledResults() {
    return deletedPosition < Math.min(getReleasedPosition(), lastFinalResultPosition);
  }

  /** Advances {@link #deletedPosition} without a scan, if no final outcome follows it. */
  void skipPositionsWithoutResults() {
    if (deletedPosition >= lastFinalResultPosition) {
      deletedPosition = Math.max(deletedPosition, getReleasedPosition());
    }
  }

  /** Returns the position up to which final outcomes may be deleted. */
  long getReleasedPosition() {
    return retainsReplies ? releasedPosition : settledPosition;
  }

  void setRetainsReplies(boolean value) {
    if (!retainsReplies) {
      releasedPosition = settledPosition;
      nextReleasedPosition = settledPosition;
    }
    retainsReplies = value;
  }

  /**
   * Releases the retained outcomes that are old enough, and returns whether the row has changed.
   */
  boolean releaseOldResults(long time) {
    if (getReleasedPosition() == settledPosition || time - releaseTime < REPLY_RETENTION_MILLIS) {
      return false;
    }
    releasedPosition = nextReleasedPosition;
    nextReleasedPosition = settledPosition;
    releaseTime = time;
    return true;
  }

  /** Adds to the batch's answer. Once that is full, outcomes are reported as if they came later. */
  void addBatchResult(InputResult result) {
    if (!addBatchResultIfItFits(result)) {
      addLateResult(result);
    }
  }

  /** Adds to the batch's answer, or adds that the input is accepted and returns false. */
  boolean addBatchResultIfItFits(InputResult result) {
    if (batchDetailBytes < maxDetailBytes || result.detail().length == 0) {
      batchResults.add(result);
      batchDetailBytes += result.detail().length;
      return true;
    }
    batchResults.add(
        new InputResult(result.position(), InputResult.Status.ACCEPTED, RowWriter.EMPTY_VALUE));
    return false;
  }

  /** Adds to the next notification. An outcome that does not fit stays stored, to be asked for. */
  void addLateResult(InputResult result) {
    if (session != null && lateDetailBytes < maxDetailBytes) {
      lateResults.add(result);
      lateDetailBytes += result.detail().length;
    }
  }

  List<InputResult> takeBatchResults() {
    if (batchResults.isEmpty()) {
      return List.of();
    }
    List<InputResult> results = batchResults;
    batchResults = new ArrayList<>();
    batchDetailBytes = 0;
    return results;
  }

  List<InputResult> takeLateResults() {
    if (lateResults.isEmpty()) {
      return List.of();
    }
    List<InputResult> results = lateResults;
    lateResults = new ArrayList<>();
    lateDetailBytes = 0;
    return results;
  }

  byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeRaw(VERSION_MARKER)
            .writeByte(ROW_VERSION)
            .writeVarint(epoch)
            .writeLong(instanceId)
            .writeBoolean(isEphemeral)
            .writeVarint(lastRequestTime)
            .writeVarint(lastPosition)
            .writeVarint(settledPosition)
            .writeVarint(lastResultPosition)
            .writeVarint(deletedPosition)
            .writeVarint(lastRefusedPosition)
            .writeVarint(recoveryId)
            .writeVarint(firstEpoch)
            .writeVarint(settledEpoch)
            .writeBoolean(retainsReplies);
    if (retainsReplies) {
      writer
          .writeVarint(releasedPosition)
          .writeVarint(nextReleasedPosition)
          .writeVarint(releaseTime);
    }
    writer.writeBoolean(comparesJson).writeBoolean(checksumRanges != null);
    if (checksumRanges != null) {
      checksumRanges.writeTo(writer);
    }
    if (skippedCount != 0) {
      writer.writeVarint(skippedCount);
    }
    return writer.toByteArray();
  }
}
