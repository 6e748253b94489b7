package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Selects the keys of one type whose {@link dev.dockslip.protocol.Placement#hashKey} is from {@code
 * firstHash} to {@code lastHash}.
 */
public record KeyScan(String keyType, long firstHash, long lastHash, Detail detail) {

  /** What the answer has of each key. */
  public enum Detail {
    COUNT,
    KEY,
    STATE
  }

  public static KeyScan createForAllKeys(String keyType) {
    return new KeyScan(keyType, 0, Long.MAX_VALUE, Detail.KEY);
  }

  public KeyScan withHashRange(long newFirstHash, long newLastHash) {
    return new KeyScan(keyType, newFirstHash, newLastHash, detail);
  }

  public KeyScan withDetail(Detail newDetail) {
    return new KeyScan(keyType, firstHash, lastHash, newDetail);
  }

  /** Returns a position that no entry of this scan precedes. */
  public byte[] getFirstPosition() {
    return new ByteWriter(Long.BYTES).writeLong(firstHash).toByteArray();
  }

  /** Returns the later of {@code position} and {@link #getFirstPosition}. */
  public byte[] clampPosition(byte[] position) {
    byte[] firstPosition = getFirstPosition();
    return Arrays.compareUnsigned(position, firstPosition) > 0 ? position : firstPosition;
  }

  /** Returns true only if every entry of this scan precedes {@code position}. */
  public boolean endsBefore(byte[] position) {
    return Arrays.compareUnsigned(
            position, new ByteWriter(Long.BYTES).writeLong(lastHash + 1).toByteArray())
        >= 0;
  }
}
