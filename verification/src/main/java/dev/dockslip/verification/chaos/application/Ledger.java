package dev.dockslip.verification.chaos.application;

/**
 * The value state of a key.
 *
 * @param version the number of committed invocations
 * @param checksum an order-sensitive hash of their receipts
 */
public record Ledger(int version, long checksum) {
  public static final Ledger EMPTY = new Ledger(0, 0);

  /** Returns the state after {@code invocation}. */
  public Ledger append(Invocation invocation) {
    long hash = mixHash(checksum, invocation.trigger().ordinal());
    hash = mixHash(hash, invocation.inputId());
    hash = mixHash(hash, invocation.nowMs());
    hash = mixHash(hash, invocation.dueTimeMs());
    hash = mixHash(hash, invocation.watermarkMs());
    return new Ledger(version + 1, mixHash(hash, invocation.result()));
  }

  static long mixHash(long hash, long value) {
    long mixed = (hash + value + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }
}
