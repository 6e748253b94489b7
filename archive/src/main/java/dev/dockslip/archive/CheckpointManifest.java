package dev.dockslip.archive;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.Checkpoint;
import java.nio.ByteBuffer;

/**
 * Describes the uploaded rows of a partition. It is written after their chunks.
 *
 * @param uploadId distinguishes uploads, because replicas divide the same rows differently
 * @param byteCount the stored size of all chunks
 * @param logOffset the {@link SegmentHeader#endOffset} of the stream when the upload started
 * @param isBase whether the archive may lack the entries up to {@code checkpoint}
 * @param timeMillis when the upload ended
 */
public record CheckpointManifest(
    Checkpoint checkpoint,
    long uploadId,
    int chunkCount,
    long byteCount,
    long logOffset,
    boolean isBase,
    long timeMillis) {
  static CheckpointManifest readFrom(ByteReader reader) {
    return new CheckpointManifest(
        Checkpoint.readFrom(ByteBuffer.wrap(reader.readBytes())),
        reader.readLong(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readVarint());
  }

  ByteWriter encode() {
    return new ByteWriter()
        .writeBytes(checkpoint.encode())
        .writeLong(uploadId)
        .writeVarint(chunkCount)
        .writeVarint(byteCount)
        .writeVarint(logOffset)
        .writeBoolean(isBase)
        .writeVarint(timeMillis);
  }
}
