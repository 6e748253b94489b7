package dev.dockslip.kafka;

import dev.dockslip.client.Producer;
import java.util.function.Function;

/**
 * Reads what a source stored before format 4, as the positions of producers without inputs. Nothing
 * writes these any more, and a source reads them only until it has stored its tokens.
 *
 * @param opener opens the source's producer whose name has the given suffix
 */
record Format3SourceState(Function<String, Producer> opener) {
  /** Returns 0 unless an earlier release has completed the source's first run. */
  long readFingerprint() {
    return readPosition("topic-id");
  }

  SourceToken readToken(int partition, long fingerprint) {
    long startPosition = readPosition(partition + "/start-offset");
    return new SourceToken(
        fingerprint,
        startPosition > 0 ? startPosition - 1 : SourceToken.UNKNOWN_OFFSET,
        new LeaderEpoch(readPosition(partition + "/leader-epoch")),
        /* lastRecord= */ null,
        /* digest= */ null);
  }

  private long readPosition(String suffix) {
    try (Producer producer = opener.apply(suffix)) {
      return producer.getHighestPosition();
    }
  }
}
