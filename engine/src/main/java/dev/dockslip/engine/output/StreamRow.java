package dev.dockslip.engine.output;

import dev.dockslip.protocol.ByteReader;
import java.util.Map;
import java.util.TreeMap;

/** The stored row of an {@link EmitStream}, whose {@code flush} writes it. */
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

  public long getLastSequence() {
    return lastSequence;
  }

  public Map<String, EmitStream.Cursor> getCursors() {
    return cursors;
  }
}
