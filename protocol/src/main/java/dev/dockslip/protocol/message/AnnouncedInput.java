package dev.dockslip.protocol.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;

/** An input that a producer has yet to deliver. See {@link Request.AnnounceInputs}. */
public record AnnouncedInput(long position, long keyHash) {
  public static AnnouncedInput fromInput(Input input) {
    return new AnnouncedInput(input.position(), hashKey(input.keyType(), input.key()));
  }

  /** Returns XXH3-64 of the UTF-8 bytes of {@code keyType}, a slash and {@code key}. */
  public static long hashKey(String keyType, String key) {
    return Hashing.xxh3_64().hashBytesToLong((keyType + "/" + key).getBytes(UTF_8));
  }
}
