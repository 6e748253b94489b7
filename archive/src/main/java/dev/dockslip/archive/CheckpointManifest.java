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
 * @param timeMillis when the upload started, by a majority's clocks, or 0 if that was unknown
 * @param requiredIndex the commit index when the stream started. The stream is a backup only once
 *     it has that entry, because its base can be much older. 0 in the manifests of format 4
 */
public record CheckpointManifest(
    Checkpoint checkpoint,
    long uploadId,
    int chunkCount,
    long byteCount,
    long logOffset,
    boolean isBase,
    long timeMillis,
    long requiredIndex) {
  static CheckpointManifest readFrom(ByteReader reader) {
    return new CheckpointManifest(
        Checkpoint.readFrom(ByteBuffer.wrap(reader.readBytes())),
        reader.readLong(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readVarint(),
        reader.hasRemaining() ? reader.readVarint() : 0);
  }

  ByteWriter encode() {
    return new ByteWriter()
        .writeBytes(checkpoint.encode())
        .writeLong(uploadId)
        .writeVarint(chunkCount)
        .writeVarint(byteCount)
        .writeVarint(logOffset)
        .writeBoolean(isBase)
        .writeVarint(timeMillis)
        .writeVarint(requiredIndex);
  }
}
