package dev.dockslip.storage.state;

import java.util.Arrays;

/** A point row's value in a {@link RowCache}'s own memory, until the next use of that cache. */
public record ValueView(byte[] buffer, int offset, int length) {
  /** Returns whether the value equals the first {@code otherLength} bytes of {@code other}. */
  public boolean hasBytes(byte[] other, int otherLength) {
    return Arrays.equals(buffer, offset, offset + length, other, 0, otherLength);
  }
}
