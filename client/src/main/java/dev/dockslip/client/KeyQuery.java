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
    return new KeyQuery(new KeyScan(keyType, 0, Long.MAX_VALUE, KeyScan.Detail.KEY));
  }

  KeyScan getScan() {
    return scan;
  }
}
