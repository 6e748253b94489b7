package dev.dockslip.protocol.message;

import com.dynatrace.hash4j.hashing.Hashing;

/**
 * A key with input that its partition has not accepted yet. See {@link Request.ReportInputs}.
 *
 * @param submitNanos the submit time of its first such input, on the client's monotonic clock
 */
public record BufferedKey(long keyHash, long submitNanos) {
  /** Returns XXH3-64 of the UTF-16LE bytes of {@code key}, plus the hash code of its type. */
  public static long hashKey(String keyType, String key) {
    return Hashing.xxh3_64().hashCharsToLong(key) + keyType.hashCode();
  }
}
