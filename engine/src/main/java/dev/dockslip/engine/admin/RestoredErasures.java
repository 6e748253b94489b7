package dev.dockslip.engine.admin;

import dev.dockslip.engine.call.CallTable;
import dev.dockslip.engine.call.StoredCall;
import dev.dockslip.engine.input.ErasedIdempotencyRows;
import dev.dockslip.engine.input.ErasedInputs;
import dev.dockslip.engine.input.InputResultRows;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyDeletion;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.split.Lineage;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Erases keys from the rows of a restore's cut before the partition serves, so it deletes no later
 * input, and nothing of those keys is read, run or sent. It depends only on the rows, and can start
 * again after any step. See journal/repeated-erasures.md.
 */
public final class RestoredErasures {
  private final Journal journal;
  private final int pageRowCount;

  /** Whether the steps are log entries, from which the archive learns of the erasures. */
  private final boolean isLogged;

  private final Queue<ErasureRequest> requests;
  private final Set<KeyId> keyIds = new HashSet<>();
  private final Set<KeyId> restoredKeyIds = new HashSet<>();
  private final RowDictionary dictionary;
  private final ErasedIdempotencyRows idempotencyRows;
  private final ErasurePass pass;

  /** Null once the calls are deleted. */
  private byte @Nullable [] callPosition = RowWriter.EMPTY_VALUE;

  private boolean isPassComplete;

  private RestoredErasures(
      Journal journal, int partition, Placement placement, int pageRowCount, boolean isLogged) {
    this.journal = journal;
    this.pageRowCount = pageRowCount;
    this.isLogged = isLogged;
    requests = new ArrayDeque<>(ErasureRequest.listStored(journal, /* isApplied= */ false));
    for (ErasureRequest request : requests) {
      keyIds.add(request.keyId());
      if (request.isRestored()) {
        restoredKeyIds.add(request.keyId());
      }
    }
    journal.getBacklogSamples().startSampling(/* intervalBytes= */ 0);
    dictionary = RowDictionary.load(journal);
    idempotencyRows = new ErasedIdempotencyRows(journal);
    pass =
        new ErasurePass(
            journal,
            partition,
            requests.stream().map(ErasureRequest::keyId).toList(),
            keyId -> placement.findPartition(keyId.getKey()).id() == partition,
            ErasedInputs.createWriter(journal),
            idempotencyRows,
            this::deleteKey);
  }

  /**
   * Erases {@code keyIds}, and the keys of unfinished requests, from the rebuilt {@code rows}.
   * During a split, a key's rows can be incomplete or in transit. The requests are then only
   * stored, for {@link #resume}.
   *
   * @param stepListener runs after each bounded change of {@code rows}
   */
  public static void applyToRows(
      RowCache rows,
      int partition,
      Placement placement,
      Collection<KeyId> keyIds,
      Runnable stepListener) {
    for (KeyId keyId : keyIds) {
      rows.put(
          new ErasureRequest(keyId, ErasureRequest.RESTORED_COMMAND_ID).createRowKey(),
          RowWriter.EMPTY_VALUE);
      stepListener.run();
    }
    if (Lineage.load(partition, rows).hasUnfinishedSplit(placement)) {
      return;
    }
    EngineLimits limits = EngineLimits.DEFAULT;
    Journal journal =
        new Journal(
            rows,
            /* appliedIndex= */ 0,
            limits,
            new MemoryBudgets(/* totalBytes= */ 0).openAccount(MemoryUse.UNCOMMITTED_ENTRIES));
    RestoredErasures erasures =
        new RestoredErasures(
            journal, partition, placement, limits.pageRowCount(), /* isLogged= */ false);
    while (!erasures.isDone()) {
      erasures.runStep();
      var _ = journal.sealEntry();
      journal.onEntryCommitted(/* index= */ 0);
      stepListener.run();
    }
  }

  /** Returns the erasures that a leader must finish before it serves, or null if there are none. */
  public static @Nullable RestoredErasures resume(
      Journal journal, int partition, Placement placement, EngineLimits limits) {
    return hasRestoredRequest(journal)
        ? new RestoredErasures(
            journal, partition, placement, limits.pageRowCount(), /* isLogged= */ true)
        : null;
  }

  public boolean isDone() {
    return requests.isEmpty();
  }

  /** Changes one page of rows. */
  public void runStep() {
    PurgePage page = new PurgePage(journal, pageRowCount);
    if (callPosition != null) {
      PurgePage.Slice slice = page.readRows(Table.CALL, callPosition);
      for (PurgePage.Row row : slice.rows()) {
        if (keyIds.contains(StoredCall.readFrom(new ByteReader(row.value())).keyId())) {
          CallTable.deleteCall(journal, row.key());
        }
      }
      callPosition = slice.nextPosition();
    } else if (!isPassComplete) {
      isPassComplete = pass.runStep(page);
    } else {
      for (; !requests.isEmpty() && !page.isFull(); page.countRow(0)) {
        finishRequest(requests.remove());
      }
    }
  }

  private static boolean hasRestoredRequest(RowReader rows) {
    return ErasureRequest.listStored(rows, /* isApplied= */ false).stream()
        .anyMatch(ErasureRequest::isRestored);
  }

  /** Deletes the main row last, because it tells which other rows exist. */
  private boolean deleteKey(KeyId keyId, PurgePage page) {
    byte[] value = journal.get(keyId.getRowKey());
    if (value == null) {
      return true;
    }
    KeyRow row = new KeyRow(keyId, value, journal, dictionary);
    if (row.isBusy() && !deleteInputs(keyId, page)) {
      return false;
    }
    KeyDeletion.deleteKey(journal, row);
    return true;
  }

  private boolean deleteInputs(KeyId keyId, PurgePage page) {
    return page.deleteRows(
            Table.INBOX.startKey(keyId).toByteArray(),
            row ->
                deleteInput(
                    keyId, row, KeyStore.readInboxItem(new ByteReader(row.value())).invocation()))
        && page.deleteRows(
            Table.OPEN_INVOCATION.startKey(keyId).toByteArray(),
            row -> deleteInput(keyId, row, Invocation.readRowFrom(new ByteReader(row.value()))))
        && page.deleteRows(
            Table.EXPIRED_CALL.startKey(keyId).toByteArray(),
            row -> journal.removeBacklog(row.key()))
        && idempotencyRows.failWaitingEvents(keyId, page);
  }

  private void deleteInput(KeyId keyId, PurgePage.Row row, Invocation invocation) {
    journal.removeBacklog(row.key());
    if (invocation.trigger() instanceof Trigger.Event event) {
      InputResultRows.failWaitingInput(journal, keyId, event);
    }
  }

  /**
   * A leader must delete the row in its log if the archive lacks the erasure, or if the first
   * checkpoint still has a message of the key, which {@code backup verify} must then report.
   */
  private void finishRequest(ErasureRequest request) {
    KeyId keyId = request.keyId();
    journal.getBacklogSamples().eraseOwner(keyId);
    boolean needsEntry =
        request.isRestored() ? pass.hasKeptMessage(keyId) : !restoredKeyIds.contains(keyId);
    if (needsEntry && !isLogged) {
      journal.put(request.createRowKey(), ErasureRequest.APPLIED_VALUE);
      return;
    }
    journal.delete(request.createRowKey());
    if (!request.isRestored()) {
      idempotencyRows.putErasure(keyId, request.commandId());
    }
  }
}
