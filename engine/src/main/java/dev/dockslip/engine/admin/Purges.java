package dev.dockslip.engine.admin;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import org.jspecify.annotations.Nullable;

/** Runs an operator's bulk deletions, one bounded page per request. */
public final class Purges {
  private final LeaderContext context;
  private final InboxPurge inboxes;
  private final KeyTypePurge keyTypes;
  private final DeadLetters deadLetters;
  private final Streams streams;
  private final KeyErasures erasures;

  public Purges(
      LeaderContext context,
      InboxPurge inboxes,
      KeyTypePurge keyTypes,
      DeadLetters deadLetters,
      Streams streams,
      KeyErasures erasures) {
    this.erasures = erasures;
    this.context = context;
    this.inboxes = inboxes;
    this.keyTypes = keyTypes;
    this.deadLetters = deadLetters;
    this.streams = streams;
  }

  public Response.Purged purgePage(Request.Purge request) {
    int recoveryId = context.journal().getHeader().recoveryId;
    PurgeCursor cursor = PurgeCursor.readFrom(request, recoveryId);
    PurgePage page = new PurgePage(context);
    return page.toResponse(
        switch (request) {
          case Request.PurgeInbox purge -> {
            RequestException.validate(() -> context.checkKey(purge.keyType(), purge.key()));
            KeyId keyId = new KeyId(purge.keyType(), purge.key());
            erasures.checkNotErasing(keyId);
            yield inboxes.purgeInbox(keyId, purge.commandId(), cursor, page);
          }
          case Request.PurgeKeyType purge -> {
            if (cursor == null) {
              checkMessagesDelivered();
            }
            yield keyTypes.purgeKeyType(purge.keyType(), cursor, page);
          }
          case Request.DiscardDeadLetters discard ->
              cursor == null
                  ? deadLetters.createPurgeCursor()
                  : deadLetters.discardLetters(
                      discard.keyType(), discard.errorText(), cursor, page);
          case Request.DiscardEmits discard -> discardEmits(discard.output(), cursor, page);
        },
        recoveryId);
  }

  /**
   * A later message would create its key again. Only earlier leaders can have sent one to a removed
   * type, and no partition deletes a key until all have accepted their first request.
   */
  private void checkMessagesDelivered() {
    for (Outbox outbox : streams.getOutboxes()) {
      if (outbox.hasInheritedMessages()) {
        throw new RequestException(
            ErrorCode.OVERLOADED,
            outbox.describeBacklog() + ", and may be for the key type; they must arrive first");
      }
    }
  }

  private @Nullable PurgeCursor discardEmits(
      String outputName, @Nullable PurgeCursor cursor, PurgePage page) {
    EmitStream output = streams.getOutput(outputName);
    if (!output.getCursors().isEmpty()) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "output '%s' has subscription '%s', which still needs its emits; delete that subscription first"
              .formatted(outputName, output.getCursors().keySet().iterator().next()));
    }
    if (cursor == null) {
      return PurgeCursor.create(output.getCommittedSequence(), /* state= */ 0);
    }

    long previousSequence = output.getTrimmedSequence();
    boolean hasMore = page.isFull() || output.discardEmits(cursor.bound());
    page.countDeleted(output.getTrimmedSequence() - previousSequence);
    return hasMore ? cursor : null;
  }
}
