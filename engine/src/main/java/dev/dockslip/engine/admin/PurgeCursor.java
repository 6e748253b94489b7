package dev.dockslip.engine.admin;

import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a {@link Request.Purge}, which the client carries as a page token. The first
 * request only fixes the {@code bound}, so no delayed attempt deletes what has arrived since.
 *
 * @param bound the last sequence, id or record index to delete
 * @param state the version of an inbox's key, the phase of a key type's purge, or 0
 * @param position where in its table the next page starts, or empty
 * @param letterBound the bound for the last phase of a key type's purge, or {@link #NO_BOUND}
 */
record PurgeCursor(long bound, long state, byte[] position, long letterBound) {
  private static final long NO_BOUND = Long.MAX_VALUE;

  static PurgeCursor create(long bound, long state) {
    return new PurgeCursor(bound, state, RowWriter.EMPTY_VALUE, NO_BOUND);
  }

  /**
   * Returns null for the first request.
   *
   * @param recoveryId that of the partition. A recovery or a restore issues bounds again
   */
  static @Nullable PurgeCursor readFrom(Request.Purge request, int recoveryId) {
    ByteReader reader = new ByteReader(request.pageToken());
    try {
      if (!reader.hasRemaining()) {
        return null;
      }
      long bound = reader.readLong();
      long state = reader.readLong();
      byte[] position = reader.readBytes();
      // Earlier releases neither write nor read the recovery id and the letterBound.
      if (reader.hasRemaining() && reader.readVarint() != recoveryId) {
        throw new RequestException(
            ErrorCode.CONFLICT,
            "partition %d was restored or recovered after the deletion had started, so its data may be newer than the deletion; start a new one"
                .formatted(request.partition()));
      }
      return new PurgeCursor(
          bound, state, position, reader.hasRemaining() ? reader.readVarint() : NO_BOUND);
    } catch (MalformedDataException exception) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST, "pageToken is malformed: " + exception.getMessage());
    }
  }

  PurgeCursor withPosition(byte[] newPosition) {
    return new PurgeCursor(bound, state, newPosition, letterBound);
  }

  /** Returns a cursor at the start of its table. */
  PurgeCursor withState(long newState) {
    return new PurgeCursor(bound, newState, RowWriter.EMPTY_VALUE, letterBound);
  }

  byte[] encode(int recoveryId) {
    ByteWriter writer =
        new ByteWriter()
            .writeLong(bound)
            .writeLong(state)
            .writeBytes(position)
            .writeVarint(recoveryId);
    return (letterBound == NO_BOUND ? writer : writer.writeVarint(letterBound)).toByteArray();
  }
}
