package dev.dockslip.client;

import java.util.List;

/**
 * Consecutive emits of one partition, possibly none.
 *
 * @param previousSequence the sequence before that of the first emit
 */
public record EmitPage<T>(long previousSequence, List<Emitted<T>> emits) {
  /** Returns the sequence to continue after. */
  public long getLastSequence() {
    return previousSequence + emits.size();
  }
}
