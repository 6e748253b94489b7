package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.RowReader;
import java.util.List;
import java.util.stream.Stream;

/**
 * The {@link Table#SPLIT_ANCESTRY} row: the partitions that have owned the keys of a child before.
 *
 * @param ancestors the founding partition first, and the parent last
 * @param recoveryId that of the parent's term at the cutover. The rows may not reflect it yet
 * @param sharedBytes see {@link Cutover}
 */
public record Ancestry(List<Ancestor> ancestors, int recoveryId, long sharedBytes) {
  public static final Ancestry NONE = new Ancestry(List.of(), 0, 0);

  static final byte[] ROW_KEY = Table.SPLIT_ANCESTRY.getPrefix();

  /** A partition, and its {@link PartitionHeader#recordIndexOffset}. */
  public record Ancestor(int partitionId, long recordIndexOffset) {}

  static Ancestry load(RowReader rows) {
    byte[] value = rows.get(ROW_KEY);
    if (value == null) {
      return NONE;
    }
    ByteReader reader = new ByteReader(value);
    return new Ancestry(
        reader.readList(source -> new Ancestor(source.readVarintAsInt(), source.readVarint())),
        reader.readVarintAsInt(),
        reader.readVarint());
  }

  /** Returns the ancestor whose log has {@code recordIndex}, which is below the child's offset. */
  public Ancestor findAncestor(long recordIndex) {
    return ancestors.reversed().stream()
        .filter(ancestor -> ancestor.recordIndexOffset() < recordIndex)
        .findFirst()
        .orElse(ancestors.getFirst());
  }

  Ancestry createForChild(Ancestor parent, int parentRecoveryId, long childSharedBytes) {
    return new Ancestry(
        Stream.concat(ancestors.stream(), Stream.of(parent)).toList(),
        parentRecoveryId,
        childSharedBytes);
  }

  byte[] encode() {
    return new ByteWriter()
        .writeList(
            ancestors,
            (ancestor, writer) ->
                writer
                    .writeVarint(ancestor.partitionId())
                    .writeVarint(ancestor.recordIndexOffset()))
        .writeVarint(recoveryId)
        .writeVarint(sharedBytes)
        .toByteArray();
  }
}
