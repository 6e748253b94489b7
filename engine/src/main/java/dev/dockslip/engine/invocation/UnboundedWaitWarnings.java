package dev.dockslip.engine.invocation;

import dev.dockslip.engine.timer.TimeIndex;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns of calls that can delay their key's timers without bound, once per node, key type and
 * service. Thread-safe.
 */
public final class UnboundedWaitWarnings {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnboundedWaitWarnings.class);

  private final Set<List<String>> reportedPairs = ConcurrentHashMap.newKeySet();

  /** {@code run} has suspended at {@code request}, which has no {@code maxWait}. */
  void warnIfKeyHasTimer(Execution run, CallRequest request) {
    if (run.row.data.getFirstDueTime() != TimeIndex.NO_TIME
        && reportedPairs.add(List.of(run.getKeyType(), request.service()))) {
      LOGGER.warn(
          "Call '{}' of key type '{}' has no maxWait, so the key's timers are late for as long as service '{}' does not answer; pass a maxWait, or use callAsync",
          request.name(),
          run.getKeyType(),
          request.service());
    }
  }
}
