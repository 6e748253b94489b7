package dev.dockslip.verification.simulation.application;

import java.util.SplittableRandom;

/** Creates the values that scripts store and emit, and the short digests that stand for them. */
public final class Payloads {
  /** Random text, so that compression does not hide the size of large values. */
  private static final String PADDING =
      new SplittableRandom(1)
          .ints(1 << 17, 'a', 'z' + 1)
          .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
          .toString();

  private Payloads() {}

  /** Returns {@code label} followed by {@code paddingLength} characters. */
  static String createValue(String label, int paddingLength) {
    int offset = label.hashCode() & 0xffff;
    return label + "#" + PADDING.substring(offset, offset + paddingLength);
  }

  /** Returns the label of {@code value} and a hash of all of it; other text stands for itself. */
  public static String computeDigest(String value) {
    int labelLength = value.indexOf('#');
    return labelLength < 0
        ? value
        : value.substring(0, labelLength + 1) + Integer.toHexString(value.hashCode());
  }
}
