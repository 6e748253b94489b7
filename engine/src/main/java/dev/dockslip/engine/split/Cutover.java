package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A {@link Table#SPLIT_CHILD} row. Its commit ends the parent's ownership of a range.
 *
 * @param requiredProgress what the child had on all its voters when this row was last written.
 *     Until it is active, the parent keeps the last batch
 * @param cleanupIndex about the log index at which the parent has deleted the last rows of the
 *     range, or 0 until then
 * @param sharedBytes the size of the rows that both parent and child have kept
 * @param streamEnds the last sequence of each stream that kept emits or messages at the cutover
 * @param receivedSequences the positions of the outboxes, which the child inherits. A restore needs
 *     them only until the child is active
 */
public record Cutover(
    int childId,
    long firstHash,
    ImportProgress requiredProgress,
    long cleanupIndex,
    long sharedBytes,
    SortedMap<String, Long> streamEnds,
    SortedMap<Long, Long> receivedSequences) {

  /** Returns a partition's cutovers, the oldest first. */
  static List<Cutover> loadAll(RowReader rows) {
    List<Cutover> cutovers = new ArrayList<>();
    byte[] prefix = Table.SPLIT_CHILD.getPrefix();
    rows.scan(prefix, prefix, (key, value) -> cutovers.add(decode(key, value)));
    return cutovers;
  }

  public static Cutover decode(byte[] rowKey, byte[] value) {
    ByteReader reader = new ByteReader(value);
    Cutover cutover =
        new Cutover(
            Table.readFields(rowKey).readInt(),
            reader.readLong(),
            ImportProgress.readFrom(reader),
            reader.readVarint(),
            reader.readVarint(),
            new TreeMap<>(),
            new TreeMap<>());
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      cutover.receivedSequences.put(reader.readVarint(), reader.readVarint());
    }
    while (reader.hasRemaining()) {
      cutover.streamEnds.put(reader.readString(), reader.readVarint());
    }
    return cutover;
  }

  static byte[] createBatchKey(int childId) {
    return Table.SPLIT_BATCH.startKey().writeInt(childId).toByteArray();
  }

  Cutover markActive() {
    return new Cutover(
        childId,
        firstHash,
        ImportProgress.ACTIVE,
        cleanupIndex,
        sharedBytes,
        streamEnds,
        new TreeMap<>());
  }

  boolean isCleanedUp() {
    return cleanupIndex != 0;
  }

  Cutover markCleanedUp(long index) {
    return new Cutover(
        childId, firstHash, requiredProgress, index, sharedBytes, streamEnds, receivedSequences);
  }

  void save(Journal journal) {
    ByteWriter value =
        requiredProgress
            .writeTo(new ByteWriter().writeLong(firstHash))
            .writeVarint(cleanupIndex)
            .writeVarint(sharedBytes);
    value.writeVarint(receivedSequences.size());
    receivedSequences.forEach((id, sequence) -> value.writeVarint(id).writeVarint(sequence));
    streamEnds.forEach((name, sequence) -> value.writeString(name).writeVarint(sequence));
    journal.put(Table.SPLIT_CHILD.startKey().writeInt(childId).toByteArray(), value);
  }
}
