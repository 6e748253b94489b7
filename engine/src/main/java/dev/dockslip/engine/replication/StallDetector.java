package dev.dockslip.engine.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Finds the replicas of a node that have work, but have made no progress for a while. */
public final class StallDetector {
  public static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Wait(long appliedIndex, long startNanos) {}

  private final HostContext host;
  private Map<Integer, Wait> waitsByGroup = Map.of();

  StallDetector(HostContext host) {
    this.host = host;
  }

  /** Takes a sample, and describes what the stalled replicas wait for. Called on the event loop. */
  public List<String> sampleStalls() {
    long nowNanos = host.loop.getNanoTime();
    Map<Integer, Wait> previousWaits = waitsByGroup;
    waitsByGroup = new HashMap<>();
    Map<String, List<Integer>> groupsByReason = new LinkedHashMap<>();
    host.replicas.forEach(
        (group, replica) -> {
          String reason = replica.describeWait();
          if (reason == null) {
            return;
          }
          long appliedIndex = replica.getStatus().appliedIndex();
          Wait wait = previousWaits.get(group);
          if (wait == null || wait.appliedIndex != appliedIndex) {
            wait = new Wait(appliedIndex, nowNanos);
          }
          waitsByGroup.put(group, wait);
          if (nowNanos - wait.startNanos >= MIN_STALL_NANOS) {
            groupsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(group);
          }
        });
    List<String> stalls = new ArrayList<>();
    groupsByReason.forEach(
        (reason, groups) -> stalls.add(WaitReasons.formatGroups(groups) + ": " + reason));
    if (!stalls.isEmpty()) {
      stalls.addAll(WaitReasons.listDiskStalls(host));
    }
    return stalls;
  }
}
