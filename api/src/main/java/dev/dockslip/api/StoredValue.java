package dev.dockslip.api;

import java.util.Optional;

/**
 * The current key's value of a {@link ValueState}. Each read decodes a new object, so a change to
 * that object is stored only by {@link #set}. A value that cannot be decoded pauses the key.
 */
public interface StoredValue<T> {
  /** Returns the value, including this invocation's changes. */
  Optional<T> get();

  /** Returns the value, or {@code defaultValue} if none is stored. */
  default T orElse(T defaultValue) {
    return get().orElse(defaultValue);
  }

  /** Encodes {@code value} now, and stores it when the invocation commits. */
  void set(T value);

  /** Removes the value. */
  void clear();
}
