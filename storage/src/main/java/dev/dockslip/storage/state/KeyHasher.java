package dev.dockslip.storage.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Hashes the keys of point rows. Outsiders may choose the keys, so this is a universal hash with a
 * secret seed. Stores with the same seed list their point rows in the same order.
 */
public final class KeyHasher {
  private final Hasher64 hasher;

  KeyHasher(long seed) {
    hasher = Hashing.polymurHash2_0(0, seed);
  }

  /** Returns an odd number, so that no used slot of {@link HashSlots} is zero. */
  int hashKey(byte[] source, int offset, int length) {
    return (int) hasher.hashBytesToLong(source, offset, length) | 1;
  }

  int hashKey(byte[] key) {
    return hashKey(key, 0, key.length);
  }

  /** Returns the position of {@code key} in a listing, which a few other keys may share. */
  long getPosition(byte[] key) {
    return HashSlots.getPosition(hashKey(key));
  }
}
