package dev.dockslip.engine.admin;

import dev.dockslip.api.DeadLetter;
import dev.dockslip.api.Output;
import dev.dockslip.engine.input.ProducerRow;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.SplitMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Failed invocations, kept whole so that a redrive reuses their ids and call results. */
public final class DeadLetters {
  private final Journal journal;
  private final Streams streams;
  private long releaseCount;

  public DeadLetters(Journal journal, Streams streams) {
    this.journal = journal;
    this.streams = streams;
  }

  public void add(KeyId keyId, Invocation invocation, String error) {
    EmitStream output = streams.getOutput(Output.DEAD_LETTERS.name());
    int version = (int) getLastSequence() & Integer.MAX_VALUE;
    journal.putBacklog(
        createKey(keyId, invocation.id()),
        invocation.withFailureCount(version).writeRowTo(new ByteWriter().writeString(error)),
        keyId);
    Trigger trigger = invocation.trigger();
    List<String> callIds =
        invocation.calls().stream().map(call -> call.request().callId()).toList();
    DeadLetter letter =
        new DeadLetter(
            keyId.getKeyType(),
            keyId.getKey(),
            invocation.id(),
            trigger.describe(),
            trigger.payload(),
            error,
            callIds);
    output.append(
        keyId,
        new Emit(
            keyId.getKeyType(),
            keyId.getKey(),
            invocation.id(),
            Output.DEAD_LETTERS.codec().encode(letter),
            trigger.traceContext()));
  }

  /**
   * Returns a number that changes when the letter fails again. The row holds it in place of the
   * failure count, which a redrive resets.
   */
  long getVersion(KeyId keyId, long invocationId) {
    return decodeInvocation(getRow(keyId, invocationId)).failureCount();
  }

  Invocation remove(KeyId keyId, long invocationId) {
    Invocation invocation = decodeInvocation(getRow(keyId, invocationId));
    deleteLetter(createKey(keyId, invocationId));
    return invocation;
  }

  /** Returns whether this partition knows that no letter needs {@code emit} any more. */
  public static boolean isEmitObsolete(LeaderContext context, Emit emit) {
    return emit.isErased() || isDeleted(context, SplitMessage.LetterId.fromEmit(emit));
  }

  /** Returns whether the letter is deleted. Only its key's owner can tell, and others say no. */
  static boolean isDeleted(LeaderContext context, SplitMessage.LetterId id) {
    return context.ownsKey(id.key())
        && context.journal().get(createKey(new KeyId(id.keyType(), id.key()), id.invocationId()))
            == null;
  }

  private void deleteLetter(byte[] rowKey) {
    journal.removeBacklog(rowKey);
    releaseEmits();
  }

  /** Has the emits of letters that no longer exist deleted, unless a subscription needs them. */
  void releaseEmits() {
    releaseCount++;
    // The letter's emit may be in the open entry, and only committed emits are trimmed.
    journal.afterCommit(
        () -> streams.onCursorReleased(streams.getOutput(Output.DEAD_LETTERS.name())));
  }

  /** Returns a number that changes with each {@link #releaseEmits}. */
  long getReleaseCount() {
    return releaseCount;
  }

  private byte[] getRow(KeyId keyId, long invocationId) {
    byte[] row = journal.get(createKey(keyId, invocationId));
    if (row == null) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "key " + keyId + " has no dead letter with invocation id " + invocationId);
    }
    return row;
  }

  private static Invocation decodeInvocation(byte[] row) {
    ByteReader reader = new ByteReader(row);
    reader.skip(reader.readVarintAsInt());
    return Invocation.readRowFrom(reader);
  }

  /** Returns the cursor of a deletion of the letters that exist now. */
  PurgeCursor createPurgeCursor() {
    return PurgeCursor.create(getLastSequence(), /* state= */ 0);
  }

  /** The versions of a split's child continue from those of the letters that it has inherited. */
  private long getLastSequence() {
    return journal.getHeader().inheritedLetterCount
        + streams.getOutput(Output.DEAD_LETTERS.name()).getLastSequence();
  }

  /** A letter's version is the low 31 bits of the sequence that preceded its emit. */
  private boolean hasFailedAfter(long sequence, byte[] row) {
    return ((decodeInvocation(row).failureCount() - sequence) & Integer.MAX_VALUE)
        < getLastSequence() - sequence;
  }

  /**
   * Deletes a page of the letters that existed when the cursor was created, and returns the next
   * page's cursor or null. An empty {@code keyType} or {@code errorText} matches every letter.
   */
  @Nullable PurgeCursor discardLetters(
      String keyType, String errorText, PurgeCursor cursor, PurgePage page) {
    PurgePage.Slice slice = page.readRows(Table.DEAD_LETTER, cursor.position());
    for (PurgePage.Row row : slice.rows()) {
      Response.FailedInvocation letter = describeRow(row.key(), row.value());
      if (!hasFailedAfter(cursor.bound(), row.value())
          && (keyType.isEmpty() || letter.keyType().equals(keyType))
          && letter.error().contains(errorText)) {
        deleteLetter(row.key());
        page.countDeleted(1);
      }
    }
    return slice.nextPosition() == null ? null : cursor.withPosition(slice.nextPosition());
  }

  /** Selects the inputs of {@code request} from one page of the letters. */
  public static Response.StoredOutcomes listFailedInputs(
      Request.ListStoredOutcomes request, Session session, PurgePage page) {
    String producerId = ProducerRow.createId(request.producer(), session);
    PurgePage.Slice slice = page.readRows(Table.DEAD_LETTER, request.pageToken());
    List<InputResult> results = new ArrayList<>();
    for (PurgePage.Row row : slice.rows()) {
      ByteReader reader = new ByteReader(row.value());
      byte[] error = reader.readBytes();
      if (Invocation.readRowFrom(reader).trigger() instanceof Trigger.Event event
          && event.producerId().equals(producerId)
          && event.position() >= request.firstPosition()
          && event.position() <= request.lastPosition()) {
        results.add(new InputResult(event.position(), InputResult.Status.FAILED, error));
      }
    }
    return new Response.StoredOutcomes(
        results, slice.nextPosition() == null ? new byte[0] : slice.nextPosition());
  }

  /** Summarizes a {@link Table#DEAD_LETTER} row. */
  public static Response.FailedInvocation describeRow(byte[] key, byte[] value) {
    ByteReader fields = Table.readFields(key);
    KeyId keyId = KeyId.readFrom(fields);
    return new Response.FailedInvocation(
        keyId.getKeyType(), keyId.getKey(), fields.readLong(), new ByteReader(value).readString());
  }

  private static byte[] createKey(KeyId keyId, long invocationId) {
    return Table.DEAD_LETTER.startKey(keyId).writeLong(invocationId).toByteArray();
  }
}
