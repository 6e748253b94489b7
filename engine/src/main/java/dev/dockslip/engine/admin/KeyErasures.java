package dev.dockslip.engine.admin;

import dev.dockslip.engine.call.Calls;
import dev.dockslip.engine.input.IdempotencyTable;
import dev.dockslip.engine.input.InputResultRows;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Deletes every row that has a key's name or data, one key and one page at a time. The key is
 * paused meanwhile. Only the request is stored, so each leader starts with the first phase, and a
 * restore can request an erasure by writing a row. See journal/erasure.md.
 */
public final class KeyErasures {
  private static final long CALL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The part of the deadline after which an entry follows that of an erasure; see {@link #runStep}.
   */
  private static final int DEADLINE_PER_ENTRY_DELAY = 16;

  /** In order. A call's result needs its key, and a deleted input leaves an outcome. */
  private enum Phase {
    CALLS,
    INPUTS,
    DEAD_LETTERS,
    IDEMPOTENCY_KEYS,
    INPUT_RESULTS,
    EMITS
  }

  private final LeaderContext context;
  private final Journal journal;
  private final KeyStore keys;
  private final RunnableKeys runQueue;
  private final Calls calls;
  private final KeyTypePurge keyPurge;
  private final DeadLetters deadLetters;
  private final IdempotencyTable idempotencyKeys;
  private final SequencedSet<ErasureRequest> requests = new LinkedHashSet<>();
  private final Map<KeyId, Integer> requestCountsByKey = new HashMap<>();

  /** The progress of the first request, or null before its first step. */
  private @Nullable Phase phase;

  private byte[] position = RowWriter.EMPTY_VALUE;
  private boolean isWaitingForCommit;
  private boolean needsLaterEntry;
  private long laterEntryNanos;
  private long nextStepNanos;

  /** Pauses the keys of the stored requests, before any of them can run or be read. */
  public KeyErasures(
      LeaderContext context,
      KeyStore keys,
      RunnableKeys runQueue,
      Calls calls,
      KeyTypePurge keyPurge,
      DeadLetters deadLetters,
      IdempotencyTable idempotencyKeys) {
    this.context = context;
    journal = context.journal();
    this.keys = keys;
    this.runQueue = runQueue;
    this.calls = calls;
    this.keyPurge = keyPurge;
    this.deadLetters = deadLetters;
    this.idempotencyKeys = idempotencyKeys;
    nextStepNanos = context.clock().getNanoTime();
    List<ErasureRequest> stored = new ArrayList<>();
    byte[] prefix = Table.ERASURE.getPrefix();
    journal.scan(prefix, prefix, (rowKey, _) -> stored.add(ErasureRequest.decodeRowKey(rowKey)));
    stored.forEach(this::addRequest);
  }

  public Response.Erasure eraseKey(Request.EraseKey command) {
    RequestException.validate(
        () -> {
          context.checkKeyType(command.keyType());
          Limits.checkKey("key", command.key());
        });
    ErasureRequest request =
        new ErasureRequest(
            new KeyId(command.keyType(), command.key()),
            KeyCommands.checkCommandId(command.commandId()));
    if (!requests.contains(request)
        && !idempotencyKeys.hasErasure(request.keyId(), request.commandId())) {
      if (context.settings().erasureDeadline() == null) {
        throw new RequestException(
            ErrorCode.CONFLICT,
            "setting erasure.deadline is missing, so the key's bytes would stay on the disks; set it on every node");
      }
      journal.put(request.createRowKey(), RowWriter.EMPTY_VALUE);
      addRequest(request);
    }
    return new Response.Erasure(/* isDone= */ !requests.contains(request));
  }

  /** Makes reads and commands wait, since they could show the key's inputs or resume it. */
  public void checkNotErasing(KeyId keyId) {
    if (requestCountsByKey.containsKey(keyId)) {
      throw new RequestException(ErrorCode.OVERLOADED, "key " + keyId + " is being erased");
    }
  }

  public boolean hasWork() {
    long nowNanos = context.clock().getNanoTime();
    return requests.isEmpty()
        ? needsLaterEntry && nowNanos - laterEntryNanos >= 0
        : !isWaitingForCommit && nowNanos - nextStepNanos >= 0;
  }

  /** Requires {@link #hasWork}. */
  public void runStep() {
    if (requests.isEmpty()) {
      // The archive always keeps the segment of a partition's last entry, which names the key.
      needsLaterEntry = false;
      journal.markHeaderDirty();
      return;
    }
    ErasureRequest request = requests.getFirst();
    if (phase == null) {
      // The key's last calls and emits may be in the open entry.
      isWaitingForCommit = true;
      journal.afterCommit(() -> isWaitingForCommit = false);
      phase = context.ownsKey(request.keyId().getKey()) ? Phase.CALLS : Phase.EMITS;
    } else if (runPhase(phase, request.keyId(), new PurgePage(context))) {
      if (phase == Phase.EMITS) {
        finishRequest(request);
      } else {
        phase = Phase.values()[phase.ordinal() + 1];
      }
    }
  }

  private void addRequest(ErasureRequest request) {
    requests.add(request);
    requestCountsByKey.merge(request.keyId(), 1, Integer::sum);
    if (context.ownsKey(request.keyId().getKey())) {
      runQueue.cancelRun(request.keyId());
      KeyRow row = keys.load(request.keyId());
      row.isPausedUntilCommand = true;
      row.isPausedByOperator = true;
      row.error = "the key is being erased";
      row.data.clear();
      row.clearJournal();
      keys.save(row);
    }
  }

  /** Returns whether {@code current} is complete. */
  private boolean runPhase(Phase current, KeyId keyId, PurgePage page) {
    return switch (current) {
      case CALLS -> stopCalls(keyId);
      case INPUTS -> {
        KeyRow row = keys.load(keyId);
        boolean isComplete = keyPurge.deleteInputs(row, page);
        keys.save(row);
        yield isComplete;
      }
      case DEAD_LETTERS -> deadLetters.deleteLetters(keyId, page);
      case IDEMPOTENCY_KEYS -> idempotencyKeys.eraseRows(keyId, context.limits().pageRowCount());
      case INPUT_RESULTS ->
          rewriteRows(
              Table.INPUT_RESULT, page, row -> InputResultRows.eraseDetail(row.value(), keyId));
      case EMITS ->
          rewriteRows(
              Table.STREAM_BLOCK,
              page,
              row ->
                  Streams.isOutbox(Table.readFields(row.key()).readString())
                      ? null
                      : EmitStream.eraseEmits(
                          row.value(),
                          emit ->
                              emit.key().equals(keyId.getKey())
                                  && emit.keyType().equals(keyId.getKeyType())));
    };
  }

  private boolean stopCalls(KeyId keyId) {
    List<byte[]> rowKeys = calls.queries().listQueuedCalls(keyId);
    for (Iterator<byte[]> iterator = rowKeys.iterator();
        iterator.hasNext() && !journal.isEntryFull(); ) {
      calls.timeouts().stopAttempts(iterator.next());
    }
    if (!rowKeys.isEmpty()) {
      nextStepNanos = context.clock().getNanoTime() + CALL_POLL_NANOS;
    }
    return rowKeys.isEmpty();
  }

  /** Visits a page of {@code table}, and returns whether it was the last. */
  private boolean rewriteRows(
      Table table, PurgePage page, Function<PurgePage.Row, byte @Nullable []> replacer) {
    byte[] nextPosition = page.rewriteRows(table.getPrefix(), position, replacer);
    position = nextPosition == null ? RowWriter.EMPTY_VALUE : nextPosition;
    return nextPosition == null;
  }

  private void finishRequest(ErasureRequest request) {
    KeyId keyId = request.keyId();
    phase = null;
    requests.remove(request);
    requestCountsByKey.computeIfPresent(keyId, (_, count) -> count == 1 ? null : count - 1);
    journal.getBacklogSamples().eraseOwner(keyId);
    deadLetters.releaseEmits();
    journal.delete(request.createRowKey());
    idempotencyKeys.putErasure(keyId, request.commandId());
    if (context.ownsKey(keyId.getKey()) && !requestCountsByKey.containsKey(keyId)) {
      // Inputs that have arrived since their phase create the key again.
      KeyRow row = keys.load(keyId);
      row.isPausedUntilCommand = false;
      row.isPausedByOperator = false;
      row.error = "";
      runQueue.cancelBackoff(keyId);
      keys.save(row);
    }
    Duration deadline = context.settings().erasureDeadline();
    needsLaterEntry = deadline != null;
    if (deadline != null) {
      laterEntryNanos =
          context.clock().getNanoTime() + deadline.dividedBy(DEADLINE_PER_ENTRY_DELAY).toNanos();
    }
  }
}
