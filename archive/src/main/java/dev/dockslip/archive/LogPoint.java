package dev.dockslip.archive;

import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Entry;
import java.util.List;

/** A partition after {@code entry}. Nothing modifies {@code summary}. */
public record LogPoint(ArchivedEntry entry, PartitionSummary summary) {
  public static LogPoint readFrom(ByteReader reader) {
    long index = reader.readVarint();
    long term = reader.readVarint();
    int checksum = reader.readInt();
    PartitionSummary summary = PartitionSummary.readFrom(reader);
    return new LogPoint(new ArchivedEntry(index, term, checksum, summary.getTimeMillis()), summary);
  }

  public void writeTo(ByteWriter writer) {
    summary.writeTo(
        writer.writeVarint(entry.index()).writeVarint(entry.term()).writeInt(entry.checksum()));
  }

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
