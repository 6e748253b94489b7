package dev.dockslip.verification.scenarios;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.stream.IntStream;

/** A scenario that splits partition 0 in the middle. */
abstract class SplitScenario extends RecoveryScenario {
  static final long MIDDLE_HASH = 1L << 62;
  static final int CHILD = 1;
  static final String KEPT_KEY = findKey("kept", 0, MIDDLE_HASH - 1);
  static final String MOVED_KEY = findKey("moved", MIDDLE_HASH, Long.MAX_VALUE);

  /** Returns a key that starts with {@code prefix}, and has a hash in the given range. */
  static String findKey(String prefix, long firstHash, long lastHash) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> prefix + index)
        .filter(key -> Placement.hashKey(key) >= firstHash && Placement.hashKey(key) <= lastHash)
        .findFirst()
        .orElseThrow();
  }

  /** Repeats the command until the controller has the reports that it needs. */
  void startSplit(long firstHash) {
    pollUntil(
        "the split has started",
        () ->
            awaitResult(
                client
                    .getClusterAdmin()
                    .startSplit(firstHash)
                    .handle((_, failure) -> failure == null)));
  }

  boolean isCutOver(long firstHash) {
    return client.getPlacement().findPartitionByHash(firstHash).firstHash() == firstHash;
  }

  void splitAt(long firstHash) {
    startSplit(firstHash);
    waitUntil("the client has learned of the cutover", () -> isCutOver(firstHash));
  }

  Response.PartitionStatus readStatus(int partition) {
    return awaitResult(client.getAdmin().getPartitionStatus(partition));
  }
}
