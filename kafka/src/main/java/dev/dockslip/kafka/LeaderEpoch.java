package dev.dockslip.kafka;

import java.util.Optional;

/**
 * A leader epoch at whose end a topic partition held every record that a source has read. Records
 * that replace truncated ones have a later epoch, so it reveals a truncation even after the log has
 * grown again.
 *
 * @param code {@code 2 * epoch + 2} once a record of the epoch was read, {@code 2 * epoch + 1} if
 *     it was merely current when tracking began, and 0 if it is unknown
 */
record LeaderEpoch(long code) {
  static final LeaderEpoch UNKNOWN = new LeaderEpoch(0);

  static LeaderEpoch ofRecord(int epoch) {
    return new LeaderEpoch(2L * epoch + 2);
  }

  static LeaderEpoch ofCurrentLeader(int epoch) {
    return new LeaderEpoch(2L * epoch + 1);
  }

  Optional<Integer> findNumber() {
    return code == 0 ? Optional.empty() : Optional.of((int) ((code - 1) / 2));
  }

  /** Returns whether a record of a later epoch than {@code epoch} was read. */
  boolean hasRecordAfter(int epoch) {
    return code % 2 == 0 && epoch < findNumber().orElse(epoch);
  }
}
