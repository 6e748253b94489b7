package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowReader;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Table#SPLIT_ANCESTRY} row: the partitions that have owned the keys of a child before.
 *
 * @param ancestors the founding partition first, and the parent last
 * @param recoveryId that of the parent's term at the cutover. The rows may not reflect it yet
 * @param sharedBytes see {@link Cutover}
 * @param cutoverPoints those of the ancestors that have cut over at format 5 or later
 */
public record Ancestry(
    List<Ancestor> ancestors, int recoveryId, long sharedBytes, List<CutoverPoint> cutoverPoints) {
  public static final Ancestry NONE = new Ancestry(List.of(), 0, 0, List.of());

  static final byte[] ROW_KEY = Table.SPLIT_ANCESTRY.getPrefix();

  /** A partition, and its {@link PartitionHeader#recordIndexOffset}. */
  public record Ancestor(int partitionId, long recordIndexOffset) {}

  /**
   * Where an ancestor's history was at its cutover. A recovery of the ancestor can discard that
   * point, while the child keeps the keys.
   */
  public record CutoverPoint(int partitionId, long term, List<Response.OutboxEnd> outboxEnds) {
    private static CutoverPoint readFrom(ByteReader reader) {
      return new CutoverPoint(
          reader.readVarintAsInt(),
          reader.readVarint(),
          reader.readList(Response.OutboxEnd::readFrom));
    }

    private void writeTo(ByteWriter writer) {
      writer
          .writeVarint(partitionId)
          .writeVarint(term)
          .writeList(outboxEnds, Response.OutboxEnd::writeTo);
    }
  }

  public static Ancestry load(RowReader rows) {
    byte[] value = rows.get(ROW_KEY);
    if (value == null) {
      return NONE;
    }
    ByteReader reader = new ByteReader(value);
    return new Ancestry(
        reader.readList(source -> new Ancestor(source.readVarintAsInt(), source.readVarint())),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.hasRemaining() ? reader.readList(CutoverPoint::readFrom) : List.of());
  }

  /** Returns the ancestor whose log has {@code recordIndex}, which is below the child's offset. */
  public Ancestor findAncestor(long recordIndex) {
    return ancestors.reversed().stream()
        .filter(ancestor -> ancestor.recordIndexOffset() < recordIndex)
        .findFirst()
        .orElse(ancestors.getFirst());
  }

  public @Nullable CutoverPoint findCutoverPoint(int ancestorId) {
    return cutoverPoints.stream()
        .filter(point -> point.partitionId() == ancestorId)
        .findFirst()
        .orElse(null);
  }

  public List<Response.OutboxEnd> listOutboxEnds() {
    return cutoverPoints.stream().flatMap(point -> point.outboxEnds().stream()).toList();
  }

  /** {@code parentPoint} is null before format 5. */
  Ancestry createForChild(
      Ancestor parent,
      int parentRecoveryId,
      long childSharedBytes,
      @Nullable CutoverPoint parentPoint) {
    return new Ancestry(
        Stream.concat(ancestors.stream(), Stream.of(parent)).toList(),
        parentRecoveryId,
        childSharedBytes,
        Stream.concat(cutoverPoints.stream(), Stream.ofNullable(parentPoint)).toList());
  }

  byte[] encode() {
    ByteWriter row =
        new ByteWriter()
            .writeList(
                ancestors,
                (ancestor, writer) ->
                    writer
                        .writeVarint(ancestor.partitionId())
                        .writeVarint(ancestor.recordIndexOffset()))
            .writeVarint(recoveryId)
            .writeVarint(sharedBytes);
    if (!cutoverPoints.isEmpty()) {
      row.writeList(cutoverPoints, CutoverPoint::writeTo);
    }
    return row.toByteArray();
  }
}
