package dev.dockslip.engine.invocation;

import dev.dockslip.api.codec.VersionedCodec;
import java.util.HashMap;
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

  /** The main row returns copies, so this keeps the arrays that the value states were set to. */
  private final Map<String, byte[]> valuesByName = new HashMap<>();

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

  void recordValue(String name, byte[] stored) {
    valuesByName.put(name, stored);
  }

  /** Returns the array of which {@code copy} is a copy, if this run has set value {@code name}. */
  byte[] findOriginal(String name, byte[] copy) {
    return valuesByName.getOrDefault(name, copy);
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
