package dev.dockslip.engine.admin;

import dev.dockslip.engine.call.Calls;
import dev.dockslip.engine.call.StoredCall;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Quarantine;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.storage.state.PointKeyPage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes everything that belongs to the keys of a type which the application no longer has. */
public final class KeyTypePurge {
  /** In order. Calls end first, because a result needs its key. */
  private enum Phase {
    STOP_CALLS,
    AWAIT_CALLS,
    DELETE_KEYS,
    DELETE_DEAD_LETTERS;

    /** Returns the start of this phase, with the bounds of {@code cursor}. */
    PurgeCursor createCursor(PurgeCursor cursor) {
      return cursor.withState(PHASES.indexOf(this));
    }
  }

  private static final List<Phase> PHASES = List.of(Phase.values());

  private final LeaderContext context;
  private final KeyStore keys;
  private final RunnableKeys runQueue;
  private final Quarantine quarantine;
  private final Calls calls;
  private final InboxPurge inboxes;
  private final DeadLetters deadLetters;

  /** Tells this leader's page tokens from those of others. */
  private final long leaderStartNanos;

  public KeyTypePurge(
      LeaderContext context,
      KeyStore keys,
      RunnableKeys runQueue,
      Quarantine quarantine,
      Calls calls,
      InboxPurge inboxes,
      DeadLetters deadLetters) {
    this.context = context;
    this.keys = keys;
    this.runQueue = runQueue;
    this.quarantine = quarantine;
    this.calls = calls;
    this.inboxes = inboxes;
    this.deadLetters = deadLetters;
    leaderStartNanos = context.host().getNanoTime();
  }

  /** Counts the deleted keys in {@code page}, and returns the next page's cursor or null. */
  @Nullable PurgeCursor purgeKeyType(String keyType, @Nullable PurgeCursor cursor, PurgePage page) {
    RequestException.validate(() -> Limits.checkKey("keyType", keyType));
    if (cursor == null) {
      // On an idle partition, a later key would otherwise get the index of the bound.
      context.journal().markHeaderDirty();
      return new PurgeCursor(
          context.journal().estimateOpenIndex(),
          PHASES.indexOf(Phase.STOP_CALLS),
          RowWriter.EMPTY_VALUE,
          deadLetters.createPurgeCursor().bound());
    }
    if (cursor.state() < 0 || cursor.state() >= PHASES.size()) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST, "pageToken has the unknown phase " + cursor.state());
    }

    return switch (PHASES.get((int) cursor.state())) {
      case STOP_CALLS -> stopCalls(keyType, cursor, page, Phase.AWAIT_CALLS);
      case AWAIT_CALLS -> stopCalls(keyType, cursor, page, Phase.DELETE_KEYS);
      case DELETE_KEYS -> deleteKeys(keyType, cursor, page);
      case DELETE_DEAD_LETTERS ->
          deadLetters.discardLetters(keyType, "", cursor, new PurgePage(context));
    };
  }

  /** The first pass stops all calls, so that the second waits for their attempts together. */
  private PurgeCursor stopCalls(
      String keyType, PurgeCursor cursor, PurgePage page, Phase nextPhase) {
    PurgePage.Slice slice = page.readRows(Table.CALL, cursor.position());
    boolean hasCalls = false;
    for (PurgePage.Row row : slice.rows()) {
      KeyId keyId = StoredCall.readFrom(new ByteReader(row.value())).keyId();
      if (keyId.getKeyType().equals(keyType)) {
        checkNotCreatedSince(keyId, cursor);
        calls.timeouts().stopAttempts(row.key());
        hasCalls = true;
      }
    }

    if (hasCalls && nextPhase == Phase.DELETE_KEYS) {
      page.markWaiting();
      return cursor;
    }
    return slice.nextPosition() == null
        ? nextPhase.createCursor(cursor)
        : cursor.withPosition(slice.nextPosition());
  }

  private PurgeCursor deleteKeys(String keyType, PurgeCursor cursor, PurgePage page) {
    PointKeyPage rowKeys =
        context.journal().listPointKeys(readPointPosition(cursor), context.limits().pageRowCount());
    for (byte[] rowKey : rowKeys.keys()) {
      KeyId keyId = KeyId.fromMainRowKey(rowKey);
      if (keyId == null || !keyId.getKeyType().equals(keyType)) {
        continue;
      }
      checkNotCreatedSince(keyId, cursor);
      if (calls.queries().hasQueuedCall(keyId)) {
        // Since the first phases, a leader whose version has the type has run the key.
        return Phase.STOP_CALLS.createCursor(cursor);
      }
      checkNotInvokedSince(keyId, cursor);
      if (page.isFull() || !deleteKey(keyId, page)) {
        return cursor;
      }
    }

    return rowKeys.nextPosition() == 0
        ? PurgeCursor.create(
            Math.min(cursor.letterBound(), deadLetters.createPurgeCursor().bound()),
            PHASES.indexOf(Phase.DELETE_DEAD_LETTERS))
        : cursor.withPosition(
            new ByteWriter()
                .writeInt(0)
                .writeLong(leaderStartNanos)
                .writeInt((int) rowKeys.nextPosition())
                .toByteArray());
  }

  private void checkNotCreatedSince(KeyId keyId, PurgeCursor cursor) {
    if (keys.load(keyId).firstRecordIndex > cursor.bound()) {
      throw createConflict(keyId, "was created");
    }
  }

  /** Without its type, a key can get further records, but cannot complete an invocation. */
  private void checkNotInvokedSince(KeyId keyId, PurgeCursor cursor) {
    KeyRow row = keys.load(keyId);
    if (row.lastRecordIndex > cursor.bound()
        && !row.hasOpenInvocation
        && row.getInboxSize() == 0
        && row.expiredCallCount == 0) {
      throw createConflict(keyId, "completed an invocation");
    }
  }

  private static RequestException createConflict(KeyId keyId, String change) {
    return new RequestException(
        ErrorCode.CONFLICT,
        "key %s %s after the purge had started; start a new purge".formatted(keyId, change));
  }

  /**
   * Each node lists its rows in an order of its own, so another leader starts again. One of an
   * earlier release reads the leading 0 as its position.
   */
  private long readPointPosition(PurgeCursor cursor) {
    if (cursor.position().length != 2 * Integer.BYTES + Long.BYTES) {
      return 0;
    }
    ByteReader reader = new ByteReader(cursor.position());
    reader.skip(Integer.BYTES);
    return reader.readLong() == leaderStartNanos ? Integer.toUnsignedLong(reader.readInt()) : 0;
  }

  /** Returns false if the page is full before the key is gone. The key is then still consistent. */
  private boolean deleteKey(KeyId keyId, PurgePage page) {
    KeyRow row = keys.load(keyId);
    boolean isComplete = deleteInputs(row, page);
    if (isComplete) {
      row.isPausedUntilCommand = false;
      row.data.clear();
      row.clearJournal();
      page.countRow(0);
      page.countDeleted(1);
    }
    keys.save(row);
    return isComplete;
  }

  /** Deletes a page of the inbox and the unresolved calls. Returns whether no input is left. */
  boolean deleteInputs(KeyRow row, PurgePage page) {
    while (row.getInboxSize() > 0 && !page.isFull()) {
      inboxes.removeHead(row, keys.getInboxHead(row), page);
    }
    while (row.expiredCallCount > 0 && !page.isFull()) {
      StoredCall call = calls.results().removeFirstUnresolvedCall(row);
      page.countRow(call.request().body().length);
      if (!call.isAsync()) {
        deleteOpenInvocation(row, page);
      }
    }

    boolean isComplete = row.getInboxSize() == 0 && row.expiredCallCount == 0;
    if (isComplete) {
      deleteOpenInvocation(row, page);
    }
    return isComplete;
  }

  private void deleteOpenInvocation(KeyRow row, PurgePage page) {
    if (row.hasOpenInvocation) {
      Invocation invocation = keys.getOpenInvocation(row);
      runQueue.cancelRun(row.id);
      quarantine.clearEvidence(row.id);
      inboxes.reportPurged(row.id, invocation);
      keys.removeOpenInvocation(row);
      row.isWaitingForCall = false;
      page.countRow(invocation.trigger().payload().length);
    }
  }
}
