package dev.dockslip.engine.invocation;

/**
 * Keeps a handler's stack overflow out of code that other keys share. An overflow can strike
 * between any two calls, such as after a lock is taken and before the block that releases it.
 */
public final class StackReserve {
  /** At least 8 KiB when compiled, which exceeds an interpreted read of the state store. */
  private static final int FRAME_COUNT = 512;

  private StackReserve() {}

  /** Throws {@link StackOverflowError} now, unless the stack has room for shared code. */
  public static void checkAvailable() {
    pushFrames(FRAME_COUNT);
  }

  private static void pushFrames(int count) {
    if (count > 0) {
      pushFrames(count - 1);
    }
  }
}
