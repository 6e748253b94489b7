package dev.dockslip.engine.invocation;

import dev.dockslip.api.codec.VersionedCodec;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The state that one run has written, in an invocation that data format 1 may have started. That
 * format read a set back in the order of its hashes, which the journaled calls may reflect.
 */
final class WrittenState {
  private final boolean usesFormat1;

  /** Keyed by the identity of the stored array, which is released when its state is overwritten. */
  private final Map<Object, byte[]> format1Values = new WeakHashMap<>();

  private boolean hasWrite;
  private boolean hasReadAfterWrite;

  WrittenState(boolean usesFormat1) {
    this.usesFormat1 = usesFormat1;
  }

  <T> void recordWrite(VersionedCodec<T> codec, T value, byte[] stored) {
    hasWrite = true;
    if (usesFormat1) {
      format1Values.put(stored, codec.encodeFormat1(value));
    }
  }

  /** Returns the bytes to decode instead of {@code stored}. */
  byte[] recordRead(byte[] stored) {
    hasReadAfterWrite |= hasWrite;
    return format1Values.getOrDefault(stored, stored);
  }

  boolean hasReadAfterWrite() {
    return hasReadAfterWrite;
  }
}
