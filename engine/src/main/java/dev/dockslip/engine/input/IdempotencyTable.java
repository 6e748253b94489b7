package dev.dockslip.engine.input;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Deduplicates single events by the idempotency keys of their senders. An event's row is kept while
 * the event waits. It then moves to the day of the outcome, and days are dropped whole, so it is
 * kept for another 24 to 48 hours. The id of a key's last command is kept for as long.
 */
public final class IdempotencyTable implements InputOutcomes {
  /** Such an event's producer id is this prefix and its idempotency key. Its position is 0. */
  static final String PRODUCER_PREFIX = "i";

  /** Replaces the producer id in the row key of a command's id. No event has it. */
  static final String COMMAND_PRODUCER_ID = "";

  /** Precedes the id of a redrive or discard, in place of the producer id. No event has it. */
  private static final String LETTER_COMMAND_PREFIX = "d";

  /** The day in the row keys of events that are accepted and not processed. It is never dropped. */
  static final long WAITING_DAY = 0;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long MAX_WAIT_MILLIS = 60_000;

  /** The approximate heap size of a waiter with its key. */
  private static final int WAITER_BYTES = 320;

  private static final InputResult.Status[] STATUSES = InputResult.Status.values();

  private static final InputResult ACCEPTED_RESULT =
      new InputResult(0, InputResult.Status.ACCEPTED, RowWriter.EMPTY_VALUE);

  private record Waiter(Caller caller, long deadlineNanos) {}

  private record WaitKey(KeyId keyId, String producerId) {}

  private final LeaderContext context;
  private final Journal journal;
  private final InboxQuota inboxQuota;
  private final Map<WaitKey, List<Waiter>> waiters = new LinkedHashMap<>();
  private final MemoryAccount waiterMemory;
  private final ErasedIdempotencyRows erasedRows;

  /** The sender of the event being admitted. */
  private @Nullable Waiter submitter;

  public IdempotencyTable(LeaderContext context, InboxQuota inboxQuota) {
    this.context = context;
    this.inboxQuota = inboxQuota;
    this.journal = context.journal();
    waiterMemory = context.host().openAccount(MemoryUse.WAITING_SENDERS);
    erasedRows = new ErasedIdempotencyRows(journal);
  }

  public ErasedIdempotencyRows getErasedRows() {
    return erasedRows;
  }

  public static boolean isIdempotent(Trigger.Event event) {
    return event.producerId().startsWith(PRODUCER_PREFIX);
  }

  public static String getIdempotencyKey(Trigger.Event event) {
    return event.producerId().substring(PRODUCER_PREFIX.length());
  }

  boolean isRepeat(KeyRow key, Request.SubmitEvent request) {
    return findRow(key, PRODUCER_PREFIX + request.idempotencyKey()) != null;
  }

  boolean isRepeat(Request.SubmitEvent request) {
    KeyId keyId = new KeyId(request.keyType(), request.key());
    return findRow(keyId, PRODUCER_PREFIX + request.idempotencyKey(), /* mayBeWaiting= */ true)
        != null;
  }

  /** Returns the event to run, or null if it is a duplicate, which is answered from its row. */
  Trigger.@Nullable Event admitEvent(Caller caller, KeyRow key, Request.SubmitEvent request) {

    String producerId = PRODUCER_PREFIX + request.idempotencyKey();
    long waitNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.clamp(request.maxWaitMillis(), 0, MAX_WAIT_MILLIS));
    Waiter waiter = new Waiter(caller, context.clock().getNanoTime() + waitNanos);
    byte[] value = findRow(key, producerId);
    if (value != null) {
      answerDuplicate(waiter, new WaitKey(key.id, producerId), request, new ByteReader(value));
      return null;
    }
    request.previousIdempotencyKeys().forEach(previousKey -> checkPredecessor(key, previousKey));
    inboxQuota.checkNotFull(key);
    initializeFirstDay(journal);
    submitter = waiter;
    return new Trigger.Event(producerId, 0, request.payload(), request.traceContext());
  }

  @Override
  public void reportAccepted(KeyId keyId, Trigger.Event event) {
    putResult(WAITING_DAY, keyId, event, ACCEPTED_RESULT, /* invocationId= */ 0);
    addWaiter(new WaitKey(keyId, event.producerId()), requireNonNull(submitter));
  }

  /**
   * Answers the event being admitted, one of the {@link ErasedInputs}, and remembers it without its
   * key's name.
   */
  void reportErased(KeyId keyId, Trigger.Event event) {
    InputResult result = ErasedInputs.createResult(event);
    erasedRows.putRow(
        getToday(), keyId, event.producerId(), encodeResult(event, result, /* invocationId= */ 0));
    context.respondAfterCommit(
        requireNonNull(submitter).caller(),
        new Response.Submitted(result.status(), result.detail()));
  }

  @Override
  public void reportRedriven(KeyId keyId, Trigger.Event event, long invocationId) {
    if (!isUsedByOtherEvent(keyId, event, invocationId)) {
      // Today's row hides the failure's, and the waiting row outlasts both.
      putResult(getToday(), keyId, event, ACCEPTED_RESULT, invocationId);
      putResult(WAITING_DAY, keyId, event, ACCEPTED_RESULT, invocationId);
    }
  }

  @Override
  public void reportFinished(
      KeyId keyId,
      Trigger.Event event,
      Invocation invocation,
      InputResult result,
      boolean wasAccepted) {
    if (invocation.redriven() && isUsedByOtherEvent(keyId, event, invocation.id())) {
      return;
    }
    putResult(getToday(), keyId, event, result, invocation.id());
    Response response = new Response.Submitted(result.status(), result.detail());
    if (!wasAccepted) {
      context.respondAfterCommit(requireNonNull(submitter).caller(), response);
      return;
    }
    journal.delete(createKey(WAITING_DAY, keyId, event.producerId()));
    List<Waiter> finished = waiters.remove(new WaitKey(keyId, event.producerId()));
    if (finished != null) {
      waiterMemory.releaseBytes((long) finished.size() * WAITER_BYTES);
      for (Waiter waiter : finished) {
        // Each answer holds a copy of the detail. A sender that gets none can repeat its event.
        if (result.detail().length > 0 && context.host().getResponseMemory().isExhausted()) {
          answerAccepted(waiter);
        } else {
          context.respondAfterCommit(waiter.caller(), response);
        }
      }
    }
  }

  /** Returns the id of the last command that paused, resumed or erased {@code key}, or 0. */
  public long findLastCommandId(KeyRow key) {
    byte[] value = findRow(key, COMMAND_PRODUCER_ID);
    return value == null ? 0 : new ByteReader(value).readLong();
  }

  public void putLastCommandId(KeyId keyId, long commandId) {
    initializeFirstDay(journal);
    journal.put(
        createKey(getToday(), keyId, COMMAND_PRODUCER_ID),
        new ByteWriter().writeLong(commandId).toByteArray());
  }

  /** Returns whether the redrive or discard with {@code commandId} has taken effect. */
  public boolean hasLetterCommand(KeyId keyId, long commandId) {
    return findRow(keyId, LETTER_COMMAND_PREFIX + commandId, /* mayBeWaiting= */ false) != null;
  }

  public void putLetterCommand(KeyId keyId, long commandId) {
    initializeFirstDay(journal);
    journal.put(
        createKey(getToday(), keyId, LETTER_COMMAND_PREFIX + commandId), RowWriter.EMPTY_VALUE);
  }

  /** Returns whether the erasure with {@code commandId} has finished. */
  public boolean hasErasure(KeyId keyId, long commandId) {
    return erasedRows.mayHaveRows()
        && findRow(
                keyId, ErasedIdempotencyRows.ERASURE_PREFIX + commandId, /* mayBeWaiting= */ false)
            != null;
  }

  /** Answers the senders that have waited long enough, and drops the rows of expired days. */
  public void expireEntries(long nowNanos) {
    waiters
        .values()
        .removeIf(
            list -> {
              list.removeIf(waiter -> endWaitIfDue(waiter, nowNanos));
              return list.isEmpty();
            });
    PartitionHeader header = journal.getHeader();
    while (header.firstIdempotencyDay != 0
        && header.firstIdempotencyDay < getToday() - 1
        && !journal.isEntryFull()) {
      long day = header.firstIdempotencyDay++;
      journal.deletePrefix(Table.IDEMPOTENCY_KEY.startKey().writeLong(day).toByteArray());
      erasedRows.deleteDay(day);
    }
  }

  /** The predecessor's row precedes this event in the log, so no failover can reorder the two. */
  private void checkPredecessor(KeyRow key, String previousIdempotencyKey) {
    if (findRow(key, PRODUCER_PREFIX + previousIdempotencyKey) == null) {
      throw new RequestException(
          ErrorCode.PREDECESSOR_MISSING,
          "key %s has no event with the previous idempotency key '%s'"
              .formatted(key.id, previousIdempotencyKey));
    }
  }

  private void answerDuplicate(
      Waiter waiter, WaitKey waitKey, Request.SubmitEvent request, ByteReader row) {
    if (row.readLong() != hashPayload(request.payload())) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "idempotency key '"
              + request.idempotencyKey()
              + "' was already used for a different event of key "
              + waitKey.keyId());
    }
    InputResult.Status status = row.readEnum(STATUSES);
    if (status == InputResult.Status.ACCEPTED) {
      addWaiter(waitKey, waiter);
    } else {
      context.respondAfterCommit(waiter.caller(), new Response.Submitted(status, row.readBytes()));
    }
  }

  private void addWaiter(WaitKey waitKey, Waiter waiter) {
    if (!waiterMemory.isExhausted() && waiter.deadlineNanos() != context.clock().getNanoTime()) {
      waiters.computeIfAbsent(waitKey, _ -> new ArrayList<>(1)).add(waiter);
      waiterMemory.addBytes(WAITER_BYTES);
      notifyAccepted(waiter.caller());
    } else {
      answerAccepted(waiter);
    }
  }

  /** The client would otherwise report the event as unaccepted until its answer. */
  private void notifyAccepted(Caller caller) {
    InputResult result =
        new InputResult(caller.requestId(), InputResult.Status.ACCEPTED, RowWriter.EMPTY_VALUE);
    context.respondAfterCommit(
        new Caller(caller.session(), Frame.NOTIFICATION_ID),
        new Response.InputsCompleted(
            context.partition(), Response.InputsCompleted.SINGLE_EVENT_PRODUCER, List.of(result)));
  }

  private boolean endWaitIfDue(Waiter waiter, long nowNanos) {
    boolean isDue = nowNanos - waiter.deadlineNanos() >= 0;
    if (isDue) {
      waiterMemory.releaseBytes(WAITER_BYTES);
      answerAccepted(waiter);
    }
    return isDue;
  }

  private void answerAccepted(Waiter waiter) {
    context.respondAfterCommit(
        waiter.caller(),
        new Response.Submitted(InputResult.Status.ACCEPTED, RowWriter.EMPTY_VALUE));
  }

  /**
   * Returns whether the idempotency key of a redriven {@code event} has expired, and another event
   * has used it since. A row of format 2 has no invocation id, so its payload identifies it.
   */
  private boolean isUsedByOtherEvent(KeyId keyId, Trigger.Event event, long invocationId) {
    byte[] value = findRow(keyId, event.producerId(), /* mayBeWaiting= */ true);
    if (value == null) {
      return false;
    }
    ByteReader row = new ByteReader(value);
    long payloadHash = row.readLong();
    InputResult.Status status = row.readEnum(STATUSES);
    row.skip(row.readVarintAsInt());
    return row.hasRemaining()
        ? row.readVarint() != invocationId
        : status != InputResult.Status.FAILED || payloadHash != hashPayload(event.payload());
  }

  private byte @Nullable [] findRow(KeyRow key, String producerId) {
    // Only a busy key has waiting events, and each miss costs a read of the state store.
    return findRow(key.id, producerId, /* mayBeWaiting= */ key.isBusy());
  }

  private byte @Nullable [] findRow(KeyId keyId, String producerId, boolean mayBeWaiting) {
    long firstDay = journal.getHeader().firstIdempotencyDay;
    for (long day = getToday(); firstDay != 0 && day >= firstDay; day--) {
      byte[] value = journal.get(createKey(day, keyId, producerId));
      if (value == null) {
        value = erasedRows.findRow(day, keyId, producerId);
      }
      if (value != null) {
        return value;
      }
    }
    return mayBeWaiting ? journal.get(createKey(WAITING_DAY, keyId, producerId)) : null;
  }

  private void putResult(
      long day, KeyId keyId, Trigger.Event event, InputResult result, long invocationId) {
    journal.put(
        createKey(day, keyId, event.producerId()), encodeResult(event, result, invocationId));
  }

  private static byte[] encodeResult(Trigger.Event event, InputResult result, long invocationId) {
    return new ByteWriter()
        .writeLong(hashPayload(event.payload()))
        .writeEnum(result.status())
        .writeBytes(result.detail())
        .writeVarint(invocationId)
        .toByteArray();
  }

  static void initializeFirstDay(Journal journal) {
    PartitionHeader header = journal.getHeader();
    if (header.firstIdempotencyDay == 0) {
      header.firstIdempotencyDay = getToday(journal);
    }
  }

  private long getToday() {
    return getToday(journal);
  }

  static long getToday(Journal journal) {
    return journal.getHeader().time / DAY_MILLIS;
  }

  private static long hashPayload(byte[] payload) {
    return Hashing.xxh3_64().hashBytesToLong(payload);
  }

  private static byte[] createKey(long day, KeyId keyId, String producerId) {
    return keyId
        .writeTo(Table.IDEMPOTENCY_KEY.startKey().writeLong(day))
        .writeString(producerId)
        .toByteArray();
  }
}
