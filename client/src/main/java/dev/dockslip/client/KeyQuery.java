package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Attribute;
import dev.dockslip.api.KeyType;
import dev.dockslip.protocol.message.KeyScan;

/** Selects keys of one type, for a {@link KeyReader}. Immutable. */
public final class KeyQuery {
  /** How an attribute's value must compare with a given one. */
  public enum Comparison {
    EQUAL("="),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">=");

    private final String operator;

    Comparison(String operator) {
      this.operator = operator;
    }
  }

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

  /**
   * Adds a condition, which a key without {@code attribute} fails. The first condition's attribute
   * orders the listing, and its index is scanned, so start with the most selective one.
   */
  public <T> KeyQuery where(Attribute<T> attribute, Comparison comparison, T value) {
    return where(
        attribute.name() + comparison.operator + new String(attribute.encodeValue(value), UTF_8));
  }

  /**
   * Adds conditions such as {@code status = overdue and carrier = "Smith and Sons"}. If they are
   * invalid, the listing fails with {@code INVALID_REQUEST}.
   */
  public KeyQuery where(String filter) {
    if (filter.isBlank()) {
      throw new IllegalArgumentException("the filter is empty");
    }
    return new KeyQuery(
        scan.withFilter(scan.filter().isEmpty() ? filter : scan.filter() + " and " + filter));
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
    return "the keys of type '"
        + scan.keyType()
        + "'"
        + (scan.filter().isEmpty() ? "" : " with " + scan.filter());
  }

  KeyScan getScan() {
    return scan;
  }
}
