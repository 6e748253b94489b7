package dev.dockslip.verification.chaos.application;

import java.util.Base64;
import java.util.random.RandomGenerator;

/**
 * An input that could stop a node or delay other keys.
 *
 * @param argument as {@code action} describes
 * @param padding only makes the event larger
 */
public record PoisonEvent(Action action, long argument, String padding) {
  /** What {@link PoisonHandler} does, after it has counted the event. */
  public enum Action {
    NONE,
    /** Replies with the key's count. */
    REPLY,
    /** Blocks until the epoch millisecond {@code argument}, and then sends many large messages. */
    SEND_BURST,
    /** Sends this event to its own key twice. */
    SEND_TWO_COPIES,
    ALLOCATE_WITHOUT_BOUND,
    ALLOCATE_LARGEST_ARRAY,
    EXIT_JVM,
    /** Stores {@code argument} large map entries, under new keys. */
    STORE_ENTRIES,
    /** Computes for {@code argument} milliseconds. */
    COMPUTE,
    /** Reads from the loopback port {@code argument} until the connection closes. */
    READ_SOCKET,
    /** Makes a call that fails until the epoch millisecond {@code argument}. */
    CALL
  }

  public static PoisonEvent of(Action action) {
    return of(action, 0);
  }

  public static PoisonEvent of(Action action, long argument) {
    return new PoisonEvent(action, argument, "");
  }

  /** Returns this event with about {@code byteCount} bytes of padding that barely compresses. */
  public PoisonEvent withPadding(int byteCount, RandomGenerator random) {
    return new PoisonEvent(action, argument, createRandomText(byteCount, random));
  }

  static String createRandomText(int length, RandomGenerator random) {
    byte[] bytes = new byte[length / 4 * 3];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
