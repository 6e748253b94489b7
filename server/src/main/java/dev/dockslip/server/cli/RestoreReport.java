package dev.dockslip.server.cli;

import dev.dockslip.archive.Timeline;
import dev.dockslip.archive.restore.RestorePlan;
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
 */
record RestoreReport(
    @Nullable String plan,
    String sourceTimeline,
    String lostFrom,
    boolean archivedCallsResume,
    List<PartitionReport> partitions,
    List<String> erasedKeys) {
  record PartitionReport(int id, long lastIndex, String lostFrom, long omittedEntryCount) {}

  static RestoreReport create(ClusterRestore restore, RestorePlan plan, boolean isStored) {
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
        restore.listErasedKeys(plan));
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
          "These keys were erased after the cut, and are erased again. Their resent inputs are dropped, but another key's handler that runs again can send them a new message:");
      erasedKeys.forEach(key -> lines.add("  " + key));
    }
    return lines;
  }
}
