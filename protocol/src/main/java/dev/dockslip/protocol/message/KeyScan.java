package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Selects the keys of one type whose {@link dev.dockslip.protocol.Placement#hashKey} is from {@code
 * firstHash} to {@code lastHash}.
 *
 * @param filter conditions on attributes, which the partitions parse, or empty
 */
public record KeyScan(String keyType, String filter, long firstHash, long lastHash, Detail detail) {

  /** What the answer has of each key. */
  public enum Detail {
    COUNT,
    KEY,
    STATE
  }

  public static KeyScan createForAllKeys(String keyType) {
    return new KeyScan(keyType, "", 0, Long.MAX_VALUE, Detail.KEY);
  }

  public KeyScan withFilter(String newFilter) {
    return new KeyScan(keyType, newFilter, firstHash, lastHash, detail);
  }

  public KeyScan withHashRange(long newFirstHash, long newLastHash) {
    return new KeyScan(keyType, filter, newFirstHash, newLastHash, detail);
  }

  public KeyScan withDetail(Detail newDetail) {
    return new KeyScan(keyType, filter, firstHash, lastHash, newDetail);
  }

  /** Returns whether positions start with the key's hash, instead of an attribute's value. */
  public boolean isInHashOrder() {
    return filter.isEmpty();
  }

  /** Returns a position that no entry of this scan precedes. */
  public byte[] getFirstPosition() {
    return isInHashOrder() ? encodeHash(firstHash) : new byte[0];
  }

  /** Returns the later of {@code position} and {@link #getFirstPosition}. */
  public byte[] clampPosition(byte[] position) {
    byte[] firstPosition = getFirstPosition();
    return Arrays.compareUnsigned(position, firstPosition) > 0 ? position : firstPosition;
  }

  /** Returns true only if every entry of this scan precedes {@code position}. */
  public boolean endsBefore(byte[] position) {
    return isInHashOrder() && Arrays.compareUnsigned(position, encodeHash(lastHash + 1)) >= 0;
  }

  private static byte[] encodeHash(long hash) {
    return new ByteWriter(Long.BYTES).writeLong(hash).toByteArray();
  }
}
