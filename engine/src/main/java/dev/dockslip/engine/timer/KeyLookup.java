package dev.dockslip.engine.timer;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.message.BufferedKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks the {@link KnownClients} which of some keys have input from before {@link #time}. */
public final class KeyLookup {
  final long time;
  private final List<KeyId> keyIds;
  private List<Long> keyHashes = List.of();

  /** The time of the query with which each client was asked about the keys, and has answered. */
  final Map<Long, Long> answerTimesByClientId = new HashMap<>();

  /** The submit time of each key's first input that waits in a client. */
  private final Map<Long, Long> bufferedTimesByHash = new HashMap<>();

  /**
   * The clients' answers cover the inputs from before this time, once it is at least {@code time}.
   */
  long answeredTime = Long.MIN_VALUE;

  /** The result covers the inputs that were submitted earlier, once it is at least {@code time}. */
  long releaseTime = Long.MIN_VALUE;

  /** The result omits no input from before this time. */
  long watermark = Long.MAX_VALUE;

  long checkedVersion = -1;

  KeyLookup(long time, List<KeyId> keyIds) {
    this.time = time;
    this.keyIds = keyIds;
  }

  List<Long> getKeyHashes() {
    if (keyHashes.isEmpty()) {
      keyHashes = keyIds.stream().map(KeyLookup::hashKey).toList();
    }
    return keyHashes;
  }

  void addAnswer(long clientId, long queryTime, long delayedTime, Map<Long, Long> timesByHash) {
    answerTimesByClientId.put(clientId, queryTime);
    watermark = Math.min(watermark, delayedTime);
    for (Long keyHash : timesByHash.isEmpty() ? List.<Long>of() : keyHashes) {
      Long bufferedTime = timesByHash.get(keyHash);
      if (bufferedTime != null) {
        bufferedTimesByHash.merge(keyHash, bufferedTime, Math::min);
      }
    }
  }

  /** Returns this lookup's result for {@code keyId}, without the memory of the other keys. */
  KeyLookup copyResult(KeyId keyId) {
    KeyLookup copy = new KeyLookup(releaseTime, List.of(keyId));
    copy.releaseTime = releaseTime;
    copy.watermark = watermark;
    Long bufferedTime =
        bufferedTimesByHash.isEmpty() ? null : bufferedTimesByHash.get(hashKey(keyId));
    if (bufferedTime != null) {
      copy.bufferedTimesByHash.put(hashKey(keyId), bufferedTime);
    }
    return copy;
  }

  /** Returns the latest due time for which this lookup has a result. */
  public long getReleaseTime() {
    return releaseTime;
  }

  /** Returns the input watermark of the keys without a buffered input. */
  public long getWatermark() {
    return watermark;
  }

  /** Returns whether a client holds an input of {@code keyId} from before {@code dueTime}. */
  public boolean hasInputBefore(KeyId keyId, long dueTime) {
    return !bufferedTimesByHash.isEmpty()
        && bufferedTimesByHash.getOrDefault(hashKey(keyId), Long.MAX_VALUE) < dueTime;
  }

  private static long hashKey(KeyId keyId) {
    return BufferedKey.hashKey(keyId.getKeyType(), keyId.getKey());
  }
}
