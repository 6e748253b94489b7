package dev.dockslip.engine.invocation;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.UUID;

/**
 * Derives the ids and the random seed of an invocation from the cluster id, the time of its
 * partition's first invocation, the key and the invocation id. They do not depend on the node,
 * term, attempt or random numbers drawn.
 */
record StableIds(UUID clusterId, long firstInvocationTime, KeyId keyId, long invocationId) {
  /** Separates the sequences, so that drawing from one never shifts another. */
  enum Purpose {
    CALL,
    ASYNC_CALL,
    NEW_ID,
    RANDOM_SEED
  }

  /** Returns a version 8 UUID made of a SHA-256 hash. */
  UUID deriveId(Purpose purpose, String name, int occurrence) {
    return createUuid(createDigest().digest(encodeFields(purpose, name, occurrence).toByteArray()));
  }

  /**
   * Returns the id of a new call. It covers the request, because an invocation that a restored copy
   * holds can have made another one in the lost history.
   */
  String deriveCallId(Purpose purpose, String name, int occurrence, String service, byte[] body) {
    MessageDigest digest = createDigest();
    digest.update(encodeFields(purpose, name, occurrence).writeString(service).toByteArray());
    return createUuid(digest.digest(body)).toString();
  }

  /** Returns whether an invocation's first synchronous call has an id without its request. */
  boolean isFormat2CallId(CallRequest firstCall) {
    return firstCall.callId().equals(deriveId(Purpose.CALL, firstCall.name(), 0).toString());
  }

  private ByteWriter encodeFields(Purpose purpose, String name, int occurrence) {
    ByteWriter input =
        new ByteWriter(128)
            .writeLong(clusterId.getMostSignificantBits())
            .writeLong(clusterId.getLeastSignificantBits())
            .writeLong(firstInvocationTime);
    return keyId
        .writeTo(input)
        .writeLong(invocationId)
        .writeEnum(purpose)
        .writeString(name)
        .writeInt(occurrence);
  }

  private static UUID createUuid(byte[] digest) {
    ByteReader hash = new ByteReader(digest);
    return new UUID(
        (hash.readLong() & ~0xF000L) | 0x8000L, (hash.readLong() >>> 2) | Long.MIN_VALUE);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform has SHA-256", exception);
    }
  }
}
