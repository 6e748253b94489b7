package dev.dockslip.client;

import java.util.List;

/**
 * Consecutive emits of one partition, possibly none.
 *
 * @param previousSequence the sequence before that of the first emit
 * @param historyId that of a {@link Cursor} at the last sequence
 */
public record EmitPage<T>(long previousSequence, long historyId, List<Emitted<T>> emits) {
  /** Returns the sequence to continue after. */
  public long getLastSequence() {
    return previousSequence + emits.size();
  }
}
