package dev.dockslip.engine.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.input.IdempotencyTable;
import dev.dockslip.engine.input.InputOutcomes;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Deletes the waiting inputs of a paused key, and tells their senders. */
public final class InboxPurge {
  private static final String ERROR = "purged by an operator";

  private final KeyStore keys;
  private final IdempotencyTable idempotencyKeys;
  private final Function<Trigger.Event, InputOutcomes> outcomes;

  public InboxPurge(
      KeyStore keys,
      IdempotencyTable idempotencyKeys,
      Function<Trigger.Event, InputOutcomes> outcomes) {
    this.keys = keys;
    this.idempotencyKeys = idempotencyKeys;
    this.outcomes = outcomes;
  }

  /**
   * Returns the next page's cursor, or null. An inbox reuses its sequences once it is empty, so
   * each page requires the key's version, which resuming the key and the last page both change.
   */
  @Nullable PurgeCursor purgeInbox(
      KeyId keyId, long commandId, @Nullable PurgeCursor cursor, PurgePage page) {
    KeyRow row = keys.load(keyId);
    long version = idempotencyKeys.findLastCommandId(row);
    if (version == KeyCommands.checkCommandId(commandId)) {
      return null;
    }
    if (cursor != null && cursor.state() != version) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "another command on key " + keyId + " has interrupted the purge of its inbox");
    }
    if (!row.isPaused()) {
      throw new RequestException(
          ErrorCode.CONFLICT, "pause key " + keyId + " before its inbox is purged");
    }
    if (cursor == null) {
      return PurgeCursor.create(row.inboxTail - 1, version);
    }

    while (hasInputUpTo(row, cursor.bound()) && !page.isFull()) {
      KeyStore.InboxItem item = keys.getInboxHead(row);
      if (item.invocation().trigger() instanceof Trigger.AsyncResult) {
        // The call has taken effect or was refused, and only this item says which.
        keys.appendToInbox(row, item);
      } else {
        page.countDeleted(1);
      }
      removeHead(row, item, page);
    }
    boolean hasMore = hasInputUpTo(row, cursor.bound());
    keys.save(row);

    if (hasMore) {
      return cursor;
    }
    idempotencyKeys.putLastCommandId(keyId, commandId);
    return null;
  }

  /** Deletes {@code item}, which is the head of the inbox. */
  void removeHead(KeyRow row, KeyStore.InboxItem item, PurgePage page) {
    keys.removeInboxHead(row);
    reportPurged(row.id, item.invocation());
    page.countRow(item.invocation().trigger().payload().length);
  }

  /**
   * Gives the input of {@code invocation} its final outcome, if a sender can be waiting for one.
   */
  void reportPurged(KeyId keyId, Invocation invocation) {
    if (invocation.trigger() instanceof Trigger.Event event) {
      InputResult result =
          new InputResult(event.position(), InputResult.Status.FAILED, ERROR.getBytes(UTF_8));
      outcomes
          .apply(event)
          .reportFinished(keyId, event, invocation, result, /* wasAccepted= */ true);
    }
  }

  private static boolean hasInputUpTo(KeyRow row, long sequence) {
    return row.getInboxSize() > 0 && row.inboxHead <= sequence;
  }
}
