package dev.dockslip.protocol;

import java.util.List;

/** The size limits of what users submit and handlers produce. */
public final class Limits {
  /** A key, a map entry's key, or the name of a timer, call, producer or subscription, in UTF-8. */
  public static final int MAX_KEY_BYTES = 512;

  /** An event, state value, map entry, timer payload, emit, reply, request or response. */
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;

  /** All state changes, timers, emits, messages and asynchronous calls of one invocation. */
  public static final int MAX_EFFECT_BYTES = 4 << 20;

  /** The requests and results of all synchronous calls of one invocation. */
  public static final int MAX_CALL_LOG_BYTES = 4 << 20;

  /** The synchronous calls of one invocation. */
  public static final int MAX_CALL_COUNT = 256;

  /** The map entries that a handler reads at once, with their keys. The last one may exceed it. */
  public static final int MAX_MAP_PAGE_BYTES = 16 << 20;

  /** The value states of one key. */
  public static final int MAX_VALUE_STATE_COUNT = 24;

  /** The earlier events that a single event names. */
  public static final int MAX_PREDECESSOR_COUNT = 64;

  private Limits() {}

  /** Throws {@link IllegalArgumentException} if there are too many keys, or one is invalid. */
  public static void checkPreviousIdempotencyKeys(List<String> keys) {
    if (keys.size() > MAX_PREDECESSOR_COUNT) {
      throw new IllegalArgumentException(
          "an event names %d previous idempotency keys; the limit is %d"
              .formatted(keys.size(), MAX_PREDECESSOR_COUNT));
    }
    keys.forEach(key -> checkKey("previous idempotency key", key));
  }

  /**
   * Checks that {@code text} is not empty, is well-formed Unicode and fits {@link #MAX_KEY_BYTES}.
   *
   * @throws IllegalArgumentException with {@code description} in its message
   */
  public static void checkKey(String description, String text) {
    int byteCount = 0;
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(
            description + " has an unpaired surrogate at index " + index);
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    if (byteCount == 0) {
      throw new IllegalArgumentException(description + " is empty");
    }
    checkSize(description, byteCount, MAX_KEY_BYTES);
  }

  /**
   * Returns {@code payload} if it fits {@link #MAX_PAYLOAD_BYTES}.
   *
   * @throws IllegalArgumentException with {@code description} in its message
   */
  public static byte[] checkPayload(String description, byte[] payload) {
    checkSize(description, payload.length, MAX_PAYLOAD_BYTES);
    return payload;
  }

  /** Throws {@link IllegalArgumentException} if {@code byteCount} exceeds {@code maxBytes}. */
  public static void checkSize(String description, long byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new IllegalArgumentException(
          description + " has " + byteCount + " bytes; the limit is " + maxBytes);
    }
  }
}
