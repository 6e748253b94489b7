package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.storage.state.RowReader;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The keys that have an open invocation or inbox item to run, served in turn. A key is held back
 * while it has a detached run or is in backoff.
 */
final class RunQueue {
  private record Backoff(KeyId keyId, long endNanos) {}

  private final LinkedHashSet<KeyId> keys = new LinkedHashSet<>();
  private final Map<KeyId, Execution> detachedRuns = new LinkedHashMap<>();
  private final Map<KeyId, Backoff> backoffs = new HashMap<>();
  private final PriorityQueue<Backoff> backoffsByEnd =
      new PriorityQueue<>((first, second) -> Long.signum(first.endNanos() - second.endNanos()));

  /** Starts with the keys that earlier leaders left runnable. */
  RunQueue(RowReader rows) {
    byte[] prefix = Table.RUNNABLE_KEY.getPrefix();
    rows.scan(
        prefix,
        prefix,
        (key, _) -> {
          keys.add(KeyId.readFrom(Table.readFields(key)));
          return true;
        });
  }

  void add(KeyId keyId) {
    if (!detachedRuns.containsKey(keyId) && !backoffs.containsKey(keyId)) {
      keys.add(keyId);
    }
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  KeyId removeFirst() {
    return keys.removeFirst();
  }

  void addDetachedRun(Execution run) {
    detachedRuns.put(run.keyId, run);
    keys.remove(run.keyId);
  }

  @Nullable Execution removeDetachedRun(KeyId keyId) {
    return detachedRuns.remove(keyId);
  }

  Collection<Execution> getDetachedRuns() {
    return detachedRuns.values();
  }

  void startBackoff(KeyId keyId, long endNanos) {
    Backoff backoff = new Backoff(keyId, endNanos);
    backoffs.put(keyId, backoff);
    backoffsByEnd.add(backoff);
    keys.remove(keyId);
  }

  void cancelBackoff(KeyId keyId) {
    backoffs.remove(keyId);
  }

  boolean hasHeldKeys() {
    return !backoffsByEnd.isEmpty() || !detachedRuns.isEmpty();
  }

  void endBackoffs(long nowNanos) {
    while (!backoffsByEnd.isEmpty() && nowNanos - backoffsByEnd.element().endNanos() >= 0) {
      Backoff backoff = backoffsByEnd.remove();
      if (backoffs.remove(backoff.keyId(), backoff)) {
        add(backoff.keyId());
      }
    }
  }
}
