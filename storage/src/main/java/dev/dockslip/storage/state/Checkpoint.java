package dev.dockslip.storage.state;

import java.nio.ByteBuffer;

/** The log entry up to which a partition's stored rows are complete. */
public record Checkpoint(long index, long term) {
  /** The checkpoint of an empty partition. */
  public static final Checkpoint EMPTY = new Checkpoint(0, 0);

  static final int ENCODED_BYTES = 2 * Long.BYTES;

  static Checkpoint readFrom(ByteBuffer buffer) {
    return new Checkpoint(buffer.getLong(), buffer.getLong());
  }

  ByteBuffer writeTo(ByteBuffer buffer) {
    return buffer.putLong(index).putLong(term);
  }

  /** Refuses to label rows that are complete up to {@code stored} with an earlier index. */
  void checkNotBefore(Checkpoint stored) {
    if (index < stored.index) {
      throw new IllegalArgumentException("%s precedes the stored %s".formatted(this, stored));
    }
  }
}
