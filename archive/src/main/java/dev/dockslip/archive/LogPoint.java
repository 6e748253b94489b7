package dev.dockslip.archive;

import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.raft.Entry;
import java.util.List;

/** A partition after {@code entry}. Nothing modifies {@code summary}. */
public record LogPoint(ArchivedEntry entry, PartitionSummary summary) {
  /** Returns the point after {@code entries}, which directly follow this one. */
  public LogPoint advancePast(List<Entry> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    PartitionSummary next = summary.copy();
    entries.forEach(next::applyEntry);
    Entry last = entries.getLast();
    return new LogPoint(
        new ArchivedEntry(
            last.index(), last.term(), ArchivedEntry.computeChecksum(last), next.getTimeMillis()),
        next);
  }
}
