package dev.dockslip.engine.admin;

import dev.dockslip.engine.call.Calls;
import dev.dockslip.engine.input.ErasedInputs;
import dev.dockslip.engine.input.IdempotencyTable;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Timeouts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs operators' erasures in a leader that serves. A key is paused from its request on. Once its
 * calls have ended, it joins the next {@link ErasurePass}. Only the request is stored, so each
 * leader starts again. See journal/erasure.md.
 */
public final class KeyErasures {
  private static final long CALL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The part of the deadline after which an entry follows that of an erasure; see {@link #runStep}.
   */
  private static final int DEADLINE_PER_ENTRY_DELAY = 16;

  private final LeaderContext context;
  private final Journal journal;
  private final KeyStore keys;
  private final RunnableKeys runQueue;
  private final Calls calls;
  private final KeyTypePurge keyPurge;
  private final DeadLetters deadLetters;
  private final IdempotencyTable idempotencyKeys;
  private final ErasedInputs erasedInputs;

  /** The unfinished requests, whose keys are paused. */
  private final Set<ErasureRequest> requests = new HashSet<>();

  private final Map<KeyId, Integer> requestCountsByKey = new HashMap<>();

  /** Those that have committed, like their keys' last calls and emits, and await a pass. */
  private final Queue<ErasureRequest> waitingRequests = new ArrayDeque<>();

  /** Those of {@link #pass}, which remain after it until they are finished. */
  private final Queue<ErasureRequest> passRequests = new ArrayDeque<>();

  /** The stored requests that {@link RestoredErasures} has applied. Their keys are not paused. */
  private final SequencedSet<ErasureRequest> appliedRequests;

  private @Nullable ErasurePass pass;
  private boolean needsLaterEntry;
  private long laterEntryNanos;
  private long nextStepNanos;

  /** Resumes the stored requests. The entry of each one has also paused its key. */
  public KeyErasures(
      LeaderContext context,
      KeyStore keys,
      RunnableKeys runQueue,
      Calls calls,
      KeyTypePurge keyPurge,
      DeadLetters deadLetters,
      IdempotencyTable idempotencyKeys,
      ErasedInputs erasedInputs) {
    this.context = context;
    journal = context.journal();
    this.keys = keys;
    this.runQueue = runQueue;
    this.calls = calls;
    this.keyPurge = keyPurge;
    this.deadLetters = deadLetters;
    this.idempotencyKeys = idempotencyKeys;
    this.erasedInputs = erasedInputs;
    // An earlier leader serves emits for as long as it holds its lease.
    nextStepNanos = context.clock().getNanoTime() + Timeouts.MAX_LEASE_DELAY;
    appliedRequests =
        new LinkedHashSet<>(ErasureRequest.listStored(journal, /* isApplied= */ true));
    waitingRequests.addAll(ErasureRequest.listStored(journal, /* isApplied= */ false));
    waitingRequests.forEach(this::addRequest);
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
    if (!isStored(request) && !idempotencyKeys.hasErasure(request.keyId(), request.commandId())) {
      if (context.settings().erasureDeadline() == null) {
        throw new RequestException(
            ErrorCode.CONFLICT,
            "setting erasure.deadline is missing, so the key's bytes would stay on the disks; set it on every node");
      }
      journal.put(request.createRowKey(), RowWriter.EMPTY_VALUE);
      addRequest(request);
      pauseKey(request.keyId());
      journal.afterCommit(() -> waitingRequests.add(request));
    }
    return new Response.Erasure(/* isDone= */ !isStored(request));
  }

  /** Makes reads and commands wait, since they could show the key's inputs or resume it. */
  public void checkNotErasing(KeyId keyId) {
    if (requestCountsByKey.containsKey(keyId)) {
      throw new RequestException(ErrorCode.OVERLOADED, "key " + keyId + " is being erased");
    }
  }

  public boolean hasWork() {
    long nowNanos = context.clock().getNanoTime();
    return !appliedRequests.isEmpty()
        || !passRequests.isEmpty()
        || (waitingRequests.isEmpty()
            ? needsLaterEntry && nowNanos - laterEntryNanos >= 0
            : nowNanos - nextStepNanos >= 0);
  }

  /** Requires {@link #hasWork}. */
  public void runStep() {
    PurgePage page = new PurgePage(context);
    if (!appliedRequests.isEmpty()) {
      for (; !appliedRequests.isEmpty() && !page.isFull(); page.countRow(0)) {
        deleteRequest(appliedRequests.removeFirst());
      }
    } else if (pass != null) {
      pass = pass.runStep(page) ? null : pass;
    } else if (!passRequests.isEmpty()) {
      for (; !passRequests.isEmpty() && !page.isFull(); page.countRow(0)) {
        finishRequest(passRequests.remove());
      }
      deadLetters.releaseEmits();
    } else if (!waitingRequests.isEmpty()) {
      startPass(page);
    } else {
      // The archive always keeps the segment of a partition's last entry, which names the key.
      needsLaterEntry = false;
      journal.markHeaderDirty();
    }
  }

  private boolean isStored(ErasureRequest request) {
    return requests.contains(request) || appliedRequests.contains(request);
  }

  private boolean ownsKey(KeyId keyId) {
    return context.ownsKey(keyId.getKey());
  }

  private void addRequest(ErasureRequest request) {
    requests.add(request);
    requestCountsByKey.merge(request.keyId(), 1, Integer::sum);
  }

  private void pauseKey(KeyId keyId) {
    if (ownsKey(keyId)) {
      runQueue.cancelRun(keyId);
      KeyRow row = keys.load(keyId);
      row.isPausedUntilCommand = true;
      row.isPausedByOperator = true;
      row.error = "the key is being erased";
      row.data.clear();
      row.clearJournal();
      keys.save(row);
    }
  }

  /** Takes the next waiting requests. One whose key has a call in flight delays no other. */
  private void startPass(PurgePage page) {
    boolean awaitsParent = hasMessagesInParent();
    for (int count = waitingRequests.size(); count > 0 && !page.isFull(); count--) {
      ErasureRequest request = waitingRequests.remove();
      boolean isReady = !ownsKey(request.keyId()) || (stopCalls(request.keyId()) && !awaitsParent);
      (isReady ? passRequests : waitingRequests).add(request);
      page.countRow(0);
    }
    if (passRequests.isEmpty()) {
      nextStepNanos = context.clock().getNanoTime() + CALL_POLL_NANOS;
      return;
    }
    pass =
        new ErasurePass(
            journal,
            context.partition(),
            passRequests.stream().map(ErasureRequest::keyId).toList(),
            this::ownsKey,
            erasedInputs,
            idempotencyKeys.getErasedRows(),
            this::deleteInputs);
  }

  /** Returns whether a message that a key has sent to itself before a split may still arrive. */
  private boolean hasMessagesInParent() {
    Placement placement = context.placement();
    int foundingId = placement.getFoundingAncestor(placement.getGroup(context.partition())).id();
    return context.host().isStreamHeld(Streams.getHoldName(foundingId), Outbox.SUBSCRIBER);
  }

  /** Returns whether the key has no queued call. */
  private boolean stopCalls(KeyId keyId) {
    List<byte[]> rowKeys = calls.queries().listQueuedCalls(keyId);
    for (Iterator<byte[]> iterator = rowKeys.iterator();
        iterator.hasNext() && !journal.isEntryFull(); ) {
      calls.timeouts().stopAttempts(iterator.next());
    }
    return rowKeys.isEmpty();
  }

  private boolean deleteInputs(KeyId keyId, PurgePage page) {
    KeyRow row = keys.load(keyId);
    boolean isComplete = keyPurge.deleteInputs(row, page);
    keys.save(row);
    return isComplete;
  }

  private void finishRequest(ErasureRequest request) {
    KeyId keyId = request.keyId();
    requests.remove(request);
    requestCountsByKey.computeIfPresent(keyId, (_, count) -> count == 1 ? null : count - 1);
    journal.getBacklogSamples().eraseOwner(keyId);
    deleteRequest(request);
    if (ownsKey(keyId) && !requestCountsByKey.containsKey(keyId)) {
      idempotencyKeys.getErasedRows().putLastCommandId(keyId, request.commandId());
      // Inputs that have arrived since their phase create the key again.
      KeyRow row = keys.load(keyId);
      row.isPausedUntilCommand = false;
      row.isPausedByOperator = false;
      row.error = "";
      runQueue.cancelBackoff(keyId);
      keys.save(row);
    }
  }

  /** The archive records the erasure from this deletion. */
  private void deleteRequest(ErasureRequest request) {
    journal.delete(request.createRowKey());
    idempotencyKeys.getErasedRows().putErasure(request.keyId(), request.commandId());
    Duration deadline = context.settings().erasureDeadline();
    needsLaterEntry = deadline != null;
    if (deadline != null) {
      laterEntryNanos =
          context.clock().getNanoTime() + deadline.dividedBy(DEADLINE_PER_ENTRY_DELAY).toNanos();
    }
  }
}
