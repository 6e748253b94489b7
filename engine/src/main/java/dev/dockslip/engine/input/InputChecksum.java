package dev.dockslip.engine.input;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.dockslip.protocol.message.Input;

/** The checksum of an input's key type, key and payload. Checksums are stored, so it is frozen. */
final class InputChecksum {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private InputChecksum() {}

  /**
   * Returns the checksum of {@code input}. With {@code comparesJson}, a JSON payload's whitespace,
   * member order, escapes and number notation do not change it.
   */
  static int computeChecksum(Input input, boolean comparesJson) {
    long keyHash =
        HASHER.hashLongLongToLong(
            HASHER.hashCharsToLong(input.keyType()), HASHER.hashCharsToLong(input.key()));
    long payloadHash =
        comparesJson
            ? JsonValueHash.hashPayload(input.payload())
            : HASHER.hashBytesToLong(input.payload());
    return (int) HASHER.hashLongLongToLong(keyHash, payloadHash);
  }

  /** Returns whether an instance with either setting of comparesJson computed {@code checksum}. */
  static boolean matchesChecksum(Input input, int checksum) {
    return computeChecksum(input, /* comparesJson= */ false) == checksum
        || computeChecksum(input, /* comparesJson= */ true) == checksum;
  }
}
