package dev.dockslip.engine.history;

import dev.dockslip.api.codec.VersionedCodec;
import org.jspecify.annotations.Nullable;

/** Clients expand packed state values to JSON, so the limit of a page counts that size. */
public final class UnpackedSize {
  private UnpackedSize() {}

  /** Returns the size of a stored value as a client presents it, or 0 for null. */
  public static int measureValue(byte @Nullable [] stored) {
    if (stored == null) {
      return 0;
    }
    try {
      return Math.max(stored.length, VersionedCodec.unpackValue(stored).length);
    } catch (RuntimeException _) {
      return stored.length; // The client reports the malformed value.
    }
  }
}
