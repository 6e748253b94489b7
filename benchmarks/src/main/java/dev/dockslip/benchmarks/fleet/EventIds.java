package dev.dockslip.benchmarks.fleet;

import java.math.BigInteger;
import java.util.HexFormat;

/** A bijection between sequence numbers and ids of 16 hexadecimal digits that do not compress. */
record EventIds(long offset) {
  private static final long MULTIPLIER = 0xD6E8_FEB8_6659_FD93L;
  private static final long INVERSE =
      BigInteger.valueOf(MULTIPLIER).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();

  String formatEventId(int sequence) {
    return HexFormat.of().toHexDigits(permuteBits(offset + sequence, MULTIPLIER));
  }

  /** Returns the sequence number of {@code eventId}, or -1 if the id is from another run. */
  int parseSequence(String eventId) {
    long sequence = permuteBits(HexFormat.fromHexDigitsToLong(eventId), INVERSE) - offset;
    return sequence >= 0 && sequence <= Integer.MAX_VALUE ? (int) sequence : -1;
  }

  /** The inverse of {@code multiplier} gives the inverse permutation. */
  private static long permuteBits(long bits, long multiplier) {
    long product = bits * multiplier;
    return (product ^ (product >>> Integer.SIZE)) * multiplier;
  }
}
