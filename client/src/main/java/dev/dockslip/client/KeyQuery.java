package dev.dockslip.client;

import dev.dockslip.api.KeyType;
import dev.dockslip.protocol.message.KeyScan;

/** Selects keys of one type, for a {@link KeyReader}. Immutable. */
public final class KeyQuery {
  private final KeyScan scan;

  private KeyQuery(KeyScan scan) {
    this.scan = scan;
  }

  /** Selects all keys of {@code keyType}. */
  public static KeyQuery of(KeyType<?> keyType) {
    return of(keyType.name());
  }

  /** Selects all keys of the type with the name {@code keyType}. */
  public static KeyQuery of(String keyType) {
    return new KeyQuery(KeyScan.createForAllKeys(keyType));
  }

  /** Makes each listed key carry its values, maps and timers. */
  public KeyQuery withState() {
    return new KeyQuery(scan.withDetail(KeyScan.Detail.STATE));
  }

  /**
   * Selects one of {@code sliceCount} disjoint parts of about equal size, which together have every
   * key, for listings in parallel. {@code index} starts at 0.
   */
  public KeyQuery withSlice(int index, int sliceCount) {
    Ranges.checkRange("sliceCount", sliceCount, 1, Integer.MAX_VALUE);
    Ranges.checkRange("index", index, 0, sliceCount - 1);
    long width = Long.MAX_VALUE / sliceCount;
    return new KeyQuery(
        scan.withHashRange(
            index * width, index == sliceCount - 1 ? Long.MAX_VALUE : (index + 1) * width - 1));
  }

  @Override
  public String toString() {
    return "the keys of type '" + scan.keyType() + "'";
  }

  KeyScan getScan() {
    return scan;
  }
}
