package dev.dockslip.engine.admin;

import dev.dockslip.engine.input.ErasedIdempotencyRows;
import dev.dockslip.engine.input.ErasedInputs;
import dev.dockslip.engine.input.InputResultRows;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.message.Emit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Removes the data of some keys from a partition, one page per step. The keys share each scan of a
 * table. They must not run meanwhile, and have no queued call.
 */
final class ErasurePass {
  /** In order. A message can arrive until it is dropped, and a deleted input leaves an outcome. */
  private enum Phase {
    EMITS,
    INPUTS,
    DEAD_LETTERS,
    IDEMPOTENCY_KEYS,
    INPUT_RESULTS
  }

  private final Journal journal;
  private final int partition;
  private final Set<KeyId> keyIds;
  private final List<KeyId> ownedKeyIds;
  private final Predicate<KeyId> isOwned;
  private final ErasedInputs erasedInputs;
  private final ErasedIdempotencyRows idempotencyRows;
  private final BiPredicate<KeyId, PurgePage> inputDeleter;
  private final Function<byte[], byte @Nullable []> resultEraser;
  private final Set<KeyId> messageReceivers = new HashSet<>();
  private Phase phase = Phase.EMITS;
  private byte[] position = RowWriter.EMPTY_VALUE;
  private int keyIndex;

  /**
   * Starts a pass.
   *
   * @param isOwned false for a key that a split has moved, which has only emits in this partition
   * @param inputDeleter deletes a page of a key's inputs, and returns whether none is left
   */
  ErasurePass(
      Journal journal,
      int partition,
      List<KeyId> keyIds,
      Predicate<KeyId> isOwned,
      ErasedInputs erasedInputs,
      ErasedIdempotencyRows idempotencyRows,
      BiPredicate<KeyId, PurgePage> inputDeleter) {
    this.journal = journal;
    this.partition = partition;
    this.keyIds = new HashSet<>(keyIds);
    ownedKeyIds = keyIds.stream().distinct().filter(isOwned).toList();
    this.isOwned = isOwned;
    this.erasedInputs = erasedInputs;
    this.idempotencyRows = idempotencyRows;
    this.inputDeleter = inputDeleter;
    resultEraser = InputResultRows.createDetailEraser(ownedKeyIds);
  }

  /** Fills {@code page}, and returns whether the pass is complete. */
  boolean runStep(PurgePage page) {
    while (runPhase(page)) {
      if (phase == Phase.INPUT_RESULTS || ownedKeyIds.isEmpty()) {
        return true;
      }
      phase = Phase.values()[phase.ordinal() + 1];
    }
    return false;
  }

  /** Returns whether an outbox keeps a message to {@code keyId}, which its arrival drops. */
  boolean hasKeptMessage(KeyId keyId) {
    return messageReceivers.contains(keyId);
  }

  /** Returns whether the current phase is complete. */
  private boolean runPhase(PurgePage page) {
    return switch (phase) {
      case EMITS -> rewriteRows(Table.STREAM_BLOCK, page, this::eraseBlock);
      case INPUTS -> visitKeys(page, inputDeleter);
      case DEAD_LETTERS -> visitKeys(page, this::deleteLetters);
      case IDEMPOTENCY_KEYS -> visitKeys(page, idempotencyRows::eraseRows);
      case INPUT_RESULTS ->
          rewriteRows(Table.INPUT_RESULT, page, row -> resultEraser.apply(row.value()));
    };
  }

  private byte @Nullable [] eraseBlock(PurgePage.Row row) {
    ByteReader fields = Table.readFields(row.key());
    String streamName = fields.readString();
    if (!Streams.isOutbox(streamName)) {
      return EmitStream.eraseEmits(row.value(), emit -> findErasedKey(emit) != null);
    }
    // An outbox does not store the senders, so this drops the messages of other keys too.
    ByteReader reader = EmitStream.readBlock(row.value());
    for (long sequence = fields.readLong(); reader.hasRemaining(); sequence++) {
      Emit message = Emit.readFrom(reader);
      KeyId keyId = findErasedKey(message);
      if (keyId != null && isOwned.test(keyId)) {
        messageReceivers.add(keyId);
        erasedInputs.addMessage(
            keyId, partition, Streams.getOutboxId(streamName), sequence, message);
      }
    }
    return null;
  }

  private @Nullable KeyId findErasedKey(Emit emit) {
    KeyId keyId = emit.isErased() ? null : new KeyId(emit.keyType(), emit.key());
    return keyId != null && keyIds.contains(keyId) ? keyId : null;
  }

  private boolean deleteLetters(KeyId keyId, PurgePage page) {
    return page.deleteRows(
        Table.DEAD_LETTER.startKey(keyId).toByteArray(), row -> journal.removeBacklog(row.key()));
  }

  private boolean visitKeys(PurgePage page, BiPredicate<KeyId, PurgePage> visitor) {
    for (; keyIndex < ownedKeyIds.size(); keyIndex++) {
      if (page.isFull() || !visitor.test(ownedKeyIds.get(keyIndex), page)) {
        return false;
      }
      page.countRow(0);
    }
    keyIndex = 0;
    return true;
  }

  private boolean rewriteRows(
      Table table, PurgePage page, Function<PurgePage.Row, byte @Nullable []> replacer) {
    byte[] nextPosition = page.rewriteRows(table.getPrefix(), position, replacer);
    position = nextPosition == null ? RowWriter.EMPTY_VALUE : nextPosition;
    return nextPosition == null;
  }
}
