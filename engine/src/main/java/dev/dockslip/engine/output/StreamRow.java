package dev.dockslip.engine.output;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/** The stored row of an {@link EmitStream}. */
public final class StreamRow {
  final long trimmedSequence;
  final long lastEpoch;
  final StreamHistory history = new StreamHistory();
  private final long lastSequence;
  private final Map<String, EmitStream.Cursor> cursors = new TreeMap<>();

  private StreamRow(ByteReader reader) {
    lastSequence = reader.readVarint();
    trimmedSequence = reader.readVarint();
    lastEpoch = reader.readVarint();
    history.readFrom(reader);
    while (reader.hasRemaining()) {
      cursors.put(
          reader.readString(), new EmitStream.Cursor(reader.readVarint(), reader.readVarint()));
    }
  }

  public static StreamRow decode(byte[] value) {
    return new StreamRow(new ByteReader(value));
  }

  static byte[] encode(
      long lastSequence,
      long trimmedSequence,
      long lastEpoch,
      StreamHistory history,
      Map<String, EmitStream.Cursor> cursors) {
    ByteWriter value =
        new ByteWriter()
            .writeVarint(lastSequence)
            .writeVarint(trimmedSequence)
            .writeVarint(lastEpoch);
    history.writeTo(value);
    cursors.forEach(
        (subscriber, cursor) ->
            value
                .writeString(subscriber)
                .writeVarint(cursor.epoch())
                .writeVarint(cursor.sequence()));
    return value.toByteArray();
  }

  /**
   * Returns the row of a split's child: no emits, and the same subscriptions with the same claims.
   */
  public byte[] encodeForChild() {
    Map<String, EmitStream.Cursor> startCursors = new TreeMap<>(cursors);
    startCursors.replaceAll((_, cursor) -> new EmitStream.Cursor(cursor.epoch(), 0));
    return encode(
        /* lastSequence= */ 0,
        /* trimmedSequence= */ 0,
        lastEpoch,
        new StreamHistory(),
        startCursors);
  }

  public long getTrimmedSequence() {
    return trimmedSequence;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public Map<String, EmitStream.Cursor> getCursors() {
    return cursors;
  }
}
