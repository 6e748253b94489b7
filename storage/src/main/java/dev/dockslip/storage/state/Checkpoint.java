package dev.dockslip.storage.state;

import dev.dockslip.raft.Entry;
import dev.dockslip.raft.Membership;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The log entry up to which a partition's stored rows are complete.
 *
 * @param membership that of the last membership entry up to {@code index}, or null if there is none
 */
public record Checkpoint(long index, long term, @Nullable Membership membership) {
  /** The checkpoint of an empty partition. */
  public static final Checkpoint EMPTY = new Checkpoint(0, 0);

  /** The index, the term and the length of the membership. */
  static final int MIN_ENCODED_BYTES = 2 * Long.BYTES + Short.BYTES;

  public Checkpoint(long index, long term) {
    this(index, term, null);
  }

  /**
   * Reads the result of {@link #encode}.
   *
   * @throws IllegalArgumentException if {@code buffer} does not start with a checkpoint
   */
  public static Checkpoint readFrom(ByteBuffer buffer) {
    try {
      long index = buffer.getLong();
      long term = buffer.getLong();
      byte[] membership = new byte[Short.toUnsignedInt(buffer.getShort())];
      buffer.get(membership);
      return new Checkpoint(
          index, term, membership.length == 0 ? null : Membership.decode(membership));
    } catch (java.nio.BufferUnderflowException cause) {
      throw new IllegalArgumentException("checkpoint is truncated", cause);
    }
  }

  public byte[] encode() {
    byte[] membershipBytes = membership == null ? new byte[0] : membership.encode();
    return ByteBuffer.allocate(MIN_ENCODED_BYTES + membershipBytes.length)
        .putLong(index)
        .putLong(term)
        .putShort((short) membershipBytes.length)
        .put(membershipBytes)
        .array();
  }

  /** Returns the checkpoint after {@code entry}, which directly follows this one. */
  public Checkpoint advanceTo(Entry entry) {
    return new Checkpoint(
        entry.index(),
        entry.term(),
        entry.type() == Entry.Type.MEMBERSHIP ? Membership.decode(entry.payload()) : membership);
  }

  /** Refuses to label rows that are complete up to {@code stored} with an earlier index. */
  void checkNotBefore(Checkpoint stored) {
    if (index < stored.index) {
      throw new IllegalArgumentException("%s precedes the stored %s".formatted(this, stored));
    }
  }
}
