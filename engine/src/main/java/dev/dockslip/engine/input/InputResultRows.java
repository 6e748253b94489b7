package dev.dockslip.engine.input;

import dev.dockslip.engine.admin.PurgePage;
import dev.dockslip.engine.compat.OutcomeHashBackfill;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of {@link Table#INPUT_RESULT}. */
public final class InputResultRows {
  private static final InputResult.Status[] STATUSES = InputResult.Status.values();

  private record StoredResult(long position, InputResult.Status status) {}

  private final Journal journal;

  InputResultRows(Journal journal) {
    this.journal = journal;
  }

  @Nullable InputResult findResult(ProducerRow producer, long position) {
    byte[] value =
        position > producer.lastResultPosition ? null : journal.get(createKey(producer, position));
    return value == null ? null : decodeResult(position, value);
  }

  /**
   * Selects the replied, failed and waiting inputs of {@code request} from one page. Splits copy an
   * outcome without a key hash to every descendant. If it is final, only the founding partition
   * lists it. Otherwise the request is refused until {@code backfill} has found its owner.
   */
  public static Response.StoredOutcomes listReplies(
      Request.ListStoredOutcomes request,
      Session session,
      LeaderContext context,
      OutcomeHashBackfill backfill) {
    boolean isChild = context.placement().getGroup(context.partition()).origin() != null;
    boolean hasSplit = isChild || context.getLastChildId() != 0;
    byte[] prefix = startKey(ProducerRow.createId(request.producer(), session)).toByteArray();
    PurgePage.Slice slice =
        new PurgePage(context)
            .readRows(
                prefix,
                request.pageToken().length > 0
                    ? request.pageToken()
                    : createPageToken(request.firstPosition()));
    List<InputResult> results = new ArrayList<>();
    for (PurgePage.Row row : slice.rows()) {
      long position = new ByteReader(row.key(), prefix.length, Long.BYTES).readLong();
      if (position > request.lastPosition()) {
        return new Response.StoredOutcomes(results, new byte[0]);
      }
      if (hasSplit && isWaitingWithoutHash(row.value())) {
        backfill.startIfIdle();
        throw new RequestException(
            ErrorCode.OVERLOADED,
            "partition %d is converting the outcomes of an earlier release"
                .formatted(context.partition()));
      }
      InputResult result =
          omitLongReply(decodeResult(position, row.value()), request.maxReplyBytes());
      if (result.status() != InputResult.Status.REFUSED
          && (!isChild || findKeyHash(row.value()).isPresent())) {
        results.add(result);
      }
    }
    byte[] nextPageToken = slice.nextPosition();
    return new Response.StoredOutcomes(
        results,
        nextPageToken == null || new ByteReader(nextPageToken).readLong() > request.lastPosition()
            ? new byte[0]
            : nextPageToken);
  }

  private static InputResult omitLongReply(InputResult result, int maxReplyBytes) {
    return result.status() == InputResult.Status.REPLIED && result.detail().length > maxReplyBytes
        ? new InputResult(result.position(), InputResult.Status.PROCESSED, new byte[0])
        : result;
  }

  private static byte[] createPageToken(long position) {
    return new ByteWriter().writeLong(position).toByteArray();
  }

  /** Stores the first outcome of the producer's latest input. */
  void insertResult(ProducerRow producer, KeyId keyId, InputResult result) {
    producer.lastResultPosition = Math.max(producer.lastResultPosition, result.position());
    recordIfFinal(producer, result);
    journal.insert(createKey(producer, result.position()), encodeResult(keyId, result));
  }

  void replaceResult(ProducerRow producer, KeyId keyId, InputResult result) {
    recordIfFinal(producer, result);
    journal.put(createKey(producer, result.position()), encodeResult(keyId, result));
  }

  private static void recordIfFinal(ProducerRow producer, InputResult result) {
    if (result.status() != InputResult.Status.ACCEPTED) {
      producer.lastFinalResultPosition =
          Math.max(producer.lastFinalResultPosition, result.position());
    }
  }

  void deleteResult(ProducerRow producer, long position) {
    journal.delete(createKey(producer, position));
  }

  void deleteAllResults(ProducerRow producer) {
    journal.deletePrefix(startKey(producer.id).toByteArray());
  }

  /**
   * Deletes the final outcomes among the producer's next {@code maxRowCount} settled ones. Those of
   * waiting inputs are deleted when they finish.
   */
  void deleteSettledResults(ProducerRow producer, int maxRowCount) {
    byte[] prefix = startKey(producer.id).toByteArray();
    List<StoredResult> page = new ArrayList<>();
    journal.scan(
        prefix,
        createKey(producer, producer.deletedPosition + 1),
        (key, value) -> {
          long position = new ByteReader(key, prefix.length, Long.BYTES).readLong();
          if (position > producer.getReleasedPosition()) {
            return false;
          }
          page.add(new StoredResult(position, new ByteReader(value).readEnum(STATUSES)));
          return page.size() < maxRowCount;
        });
    for (StoredResult result : page) {
      if (result.status() != InputResult.Status.ACCEPTED) {
        deleteResult(producer, result.position());
      }
    }
    producer.deletedPosition =
        page.size() < maxRowCount ? producer.getReleasedPosition() : page.getLast().position();
  }

  private static InputResult decodeResult(long position, byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new InputResult(position, reader.readEnum(STATUSES), reader.readBytes());
  }

  /** Returns the hash of the key of a row's input. Rows of formats 1 to 3 have none. */
  public static OptionalLong findKeyHash(byte[] value) {
    ByteReader reader = new ByteReader(value);
    reader.readByte();
    reader.skip(reader.readVarintAsInt());
    return reader.hasRemaining() ? OptionalLong.of(reader.readLong()) : OptionalLong.empty();
  }

  /** Returns whether a row is that of a waiting input, and of formats 1 to 3. */
  public static boolean isWaitingWithoutHash(byte[] value) {
    return new ByteReader(value).readEnum(STATUSES) == InputResult.Status.ACCEPTED
        && findKeyHash(value).isEmpty();
  }

  /**
   * Adds the hash of {@code keyId} to the outcome of its waiting {@code event}, if that lacks it.
   */
  public static void addKeyHash(Journal journal, KeyId keyId, Trigger.Event event) {
    byte[] rowKey = createKey(event.producerId(), event.position());
    byte[] value = journal.get(rowKey);
    if (value != null && isWaitingWithoutHash(value)) {
      journal.put(rowKey, encodeResult(keyId, decodeResult(event.position(), value)));
    }
  }

  private static byte[] encodeResult(KeyId keyId, InputResult result) {
    ByteWriter writer =
        new ByteWriter()
            .writeEnum(result.status())
            .writeBytes(result.detail())
            .writeLong(Placement.hashKey(keyId.getKey()));
    // Keys of different types can have one name, and so one hash.
    return (result.detail().length == 0 ? writer : writer.writeInt(keyId.getKeyType().hashCode()))
        .toByteArray();
  }

  /**
   * Gives a waiting input of an erased key its outcome, in a partition that does not serve. Only a
   * client's producer has a row for one.
   */
  public static void failWaitingInput(Journal journal, KeyId keyId, Trigger.Event event) {
    String id = event.producerId();
    byte[] rowKey = startKey(id).writeLong(event.position()).toByteArray();
    if (journal.get(rowKey) == null) {
      return;
    }
    ProducerRow producer =
        new ProducerRow(
            id, journal.get(ProducerTable.createProducerKey(id)), /* maxDetailBytes= */ 0);
    if (producer.epoch == 0 || event.position() <= producer.getReleasedPosition()) {
      journal.delete(rowKey);
    } else {
      journal.put(rowKey, encodeResult(keyId, ErasedInputs.createResult(event)));
    }
  }

  /**
   * Returns a function from a row to that row without its reply or error, or to null if it has none
   * that belongs to one of {@code keyIds}.
   */
  public static Function<byte[], byte @Nullable []> createDetailEraser(List<KeyId> keyIds) {
    record DetailOwner(long keyHash, int keyTypeHash) {}
    Set<DetailOwner> owners = new HashSet<>();
    for (KeyId keyId : keyIds) {
      owners.add(new DetailOwner(Placement.hashKey(keyId.getKey()), keyId.getKeyType().hashCode()));
    }
    return value -> {
      ByteReader reader = new ByteReader(value);
      reader.readByte();
      reader.skip(reader.readVarintAsInt());
      if (value.length - reader.getOffset() < Long.BYTES + Integer.BYTES
          || !owners.contains(new DetailOwner(reader.readLong(), reader.readInt()))) {
        return null;
      }
      ByteWriter writer = new ByteWriter();
      reader = new ByteReader(value);
      copyWithoutDetail(reader.readEnum(STATUSES), reader, writer);
      return writer.toByteArray();
    };
  }

  /** Writes {@code status}, a replacement of the detail at {@code reader}, and what follows it. */
  static void copyWithoutDetail(InputResult.Status status, ByteReader reader, ByteWriter writer) {
    reader.skip(reader.readVarintAsInt());
    writer
        .writeEnum(status == InputResult.Status.REPLIED ? InputResult.Status.PROCESSED : status)
        .writeString(status == InputResult.Status.FAILED ? "the key was erased" : "");
    reader.transferTo(writer, reader.getBuffer().length - reader.getOffset());
  }

  private static ByteWriter startKey(String producerId) {
    return Table.INPUT_RESULT.startKey().writeString(producerId);
  }

  private static byte[] createKey(ProducerRow producer, long position) {
    return createKey(producer.id, position);
  }

  private static byte[] createKey(String producerId, long position) {
    return startKey(producerId).writeLong(position).toByteArray();
  }
}
