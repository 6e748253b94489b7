package dev.dockslip.server.cli;

import dev.dockslip.archive.Timeline;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.engine.call.CallRecord;
import dev.dockslip.server.ClusterRestore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restore keeps and loses.
 *
 * @param plan the id of the new timeline, or null for a dry run
 * @param lostFrom nothing that was committed before this time is lost
 * @param lostCalls those with a record in the archive, which need not be all
 */
record RestoreReport(
    @Nullable String plan,
    String sourceTimeline,
    String lostFrom,
    boolean archivedCallsResume,
    List<PartitionReport> partitions,
    List<String> erasedKeys,
    List<LostCall> lostCalls,
    boolean hasMoreLostCalls) {
  static final int DEFAULT_MAX_LOST_CALL_COUNT = 1000;

  record PartitionReport(int id, long lastIndex, String lostFrom, long omittedEntryCount) {}

  record LostCall(
      String keyType, String key, String service, String name, String callId, String time) {
    static LostCall create(CallRecord call) {
      return new LostCall(
          call.keyId().getKeyType(),
          call.keyId().getKey(),
          call.service(),
          call.name(),
          call.callId(),
          Instant.ofEpochMilli(call.startTime()).toString());
    }
  }

  static RestoreReport create(
      ClusterRestore restore, RestorePlan plan, boolean isStored, int maxLostCallCount) {
    List<CallRecord> calls = restore.listLostCalls(plan, isStored, maxLostCallCount + 1L);
    return new RestoreReport(
        isStored ? Timeline.formatId(plan.timelineId()) : null,
        Timeline.formatId(plan.source().id()),
        plan.getCompleteTime().toString(),
        plan.isComplete(),
        plan.partitions().stream()
            .map(
                partition ->
                    new PartitionReport(
                        partition.partition(),
                        partition.point().entry().index(),
                        Instant.ofEpochMilli(partition.completeTimeMillis()).toString(),
                        partition.omittedEntryCount()))
            .toList(),
        restore.listErasedKeys(plan),
        calls.stream().limit(maxLostCallCount).map(LostCall::create).toList(),
        calls.size() > maxLostCallCount);
  }

  List<String> formatLines() {
    List<String> lines =
        new ArrayList<>(
            OutputFormat.formatTable(
                List.of("PARTITION", "LAST INDEX", "LOST FROM", "ARCHIVED ENTRIES OMITTED"),
                partitions.stream()
                    .map(row -> List.of(row.id, row.lastIndex, row.lostFrom, row.omittedEntryCount))
                    .toList()));
    lines.add("The cut of timeline %s is consistent.".formatted(sourceTimeline));
    lines.add("Lost interval: from %s until the old cluster stopped.".formatted(lostFrom));
    lines.add(
        archivedCallsResume
            ? "Services with archived intents resume by themselves. Other calls wait for 'dockslip enable-calls'."
            : "All calls wait for 'dockslip enable-calls'.");
    if (!erasedKeys.isEmpty()) {
      lines.add(
          "These keys were erased after the cut, and are erased again. Their resent inputs and messages are dropped, unless the content differs:");
      erasedKeys.forEach(key -> lines.add("  " + key));
    }
    lines.addAll(formatLostCalls());
    return lines;
  }

  private List<String> formatLostCalls() {
    List<String> lines = new ArrayList<>();
    if (!lostCalls.isEmpty() || hasMoreLostCalls) {
      lines.add(
          "These calls are lost, and may have taken effect. Their keys are paused until 'dockslip key retry' or 'dockslip key retry-all --lost-calls':");
      lines.addAll(
          OutputFormat.formatTable(
              List.of("KEY TYPE", "KEY", "SERVICE", "CALL", "ID", "TIME"),
              lostCalls.stream()
                  .map(
                      row ->
                          List.of(
                              row.keyType, row.key, row.service, row.name, row.callId, row.time))
                  .toList()));
    }
    if (hasMoreLostCalls) {
      lines.add("Further calls are lost; raise --max-lost-calls to print them.");
    }
    lines.add(
        "Calls without a record in the archive are not listed and pause no key, so reconcile the lost interval with the services.");
    return lines;
  }
}
