package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes an expected property whose value is <em>plain</em>: an ASCII string without escapes, a
 * boolean, or a short number without an exponent. It rejects nothing, because Jackson's tokenizer
 * reads whatever it does not recognize. See journal/plain-properties.md.
 */
final class PlainPropertyScanner {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** So many digits fit an unsigned long. */
  private static final int MAX_DIGIT_COUNT = 19;

  /** Up to this value, a double represents every integer. */
  private static final long MAX_EXACT_SIGNIFICAND = 1L << 53;

  /** All are exact as doubles, so a division of an exact significand is correctly rounded. */
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_DIGIT_COUNT).toArray();

  private static final Token TRUE = new Token(new byte[] {'t', 'r', 'u', 'e'});
  private static final Token FALSE = new Token(new byte[] {'f', 'a', 'l', 's', 'e'});

  /** Expected bytes, as little-endian words. None of them is zero. */
  static final class Token {
    private final long[] words;
    private final long lastWordMask;
    private final int length;

    Token(byte[] bytes) {
      length = bytes.length;
      words = new long[(length + Long.BYTES - 1) / Long.BYTES];
      Arrays.setAll(words, index -> getWord(bytes, index * Long.BYTES));
      lastWordMask = -1L >>> (Byte.SIZE * (words.length * Long.BYTES - length));
    }

    /** Returns the quoted {@code name} and its colon. */
    static Token ofName(String name) {
      return new Token(DirectWriters.encodeName(name));
    }

    private boolean isAt(byte[] document, int offset) {
      int last = words.length - 1;
      for (int index = 0; index < last; index++) {
        if (getWord(document, offset + index * Long.BYTES) != words[index]) {
          return false;
        }
      }
      return (getWord(document, offset + last * Long.BYTES) & lastWordMask) == words[last];
    }
  }

  /** The offset after the value that {@link #scanProperty} has last returned. */
  int endOffset;

  /**
   * Returns the value of the property that starts at {@code startOffset}, after a comma unless it
   * {@code isFirst}. Returns null unless it has {@code name} and a plain value of {@code kind}.
   */
  @Nullable Object scanProperty(
      byte[] document, int startOffset, boolean isFirst, Token name, Kind kind) {
    if (!isFirst && getByte(document, startOffset) != ',') {
      return null;
    }
    int nameOffset = skipSpace(document, isFirst ? startOffset : startOffset + 1);
    if (!name.isAt(document, nameOffset)) {
      return null;
    }
    int offset = skipSpace(document, nameOffset + name.length);
    if (kind == Kind.STRING) {
      return scanString(document, offset);
    }
    Object value =
        kind == Kind.BOOLEAN ? scanBoolean(document, offset) : scanNumber(document, offset, kind);
    int next = getByte(document, endOffset);
    return next == ',' || next == '}' ? value : null;
  }

  private @Nullable String scanString(byte[] document, int quoteOffset) {
    if (getByte(document, quoteOffset) != '"') {
      return null;
    }
    int startOffset = quoteOffset + 1;
    int offset = startOffset;
    long stopBits;
    while ((stopBits = findStopBits(getWord(document, offset))) == 0) {
      offset += Long.BYTES;
    }
    offset += Long.numberOfTrailingZeros(stopBits) / Byte.SIZE;
    if (getByte(document, offset) != '"') {
      return null;
    }
    endOffset = offset + 1;
    return new String(document, startOffset, offset - startOffset, ISO_8859_1);
  }

  /**
   * The lowest set bit is in the first quote, backslash, control character or byte beyond ASCII. A
   * borrow can set only the bits above it.
   */
  private static long findStopBits(long word) {
    long quotes = (word ^ (LOW_BITS * '"')) - LOW_BITS;
    long backslashes = (word ^ (LOW_BITS * '\\')) - LOW_BITS;
    long controls = word - LOW_BITS * ' ';
    return (quotes | backslashes | controls | word) & HIGH_BITS;
  }

  private @Nullable Boolean scanBoolean(byte[] document, int offset) {
    boolean value = getByte(document, offset) == 't';
    Token literal = value ? TRUE : FALSE;
    endOffset = offset + literal.length;
    return literal.isAt(document, offset) ? value : null;
  }

  private @Nullable Object scanNumber(byte[] document, int signOffset, Kind kind) {
    boolean isNegative = getByte(document, signOffset) == '-';
    int startOffset = isNegative ? signOffset + 1 : signOffset;
    long significand = appendDigits(0, document, startOffset);
    int integerLength = endOffset - startOffset;
    if (integerLength == 0 || (integerLength > 1 && document[startOffset] == '0')) {
      return null;
    }
    int fractionLength = 0;
    if (kind == Kind.DOUBLE && getByte(document, endOffset) == '.') {
      int fractionOffset = endOffset + 1;
      significand = appendDigits(significand, document, fractionOffset);
      fractionLength = endOffset - fractionOffset;
      if (fractionLength == 0) {
        return null;
      }
    }
    if (integerLength + fractionLength > MAX_DIGIT_COUNT
        || significand < 0
        || (isNegative && significand == 0)) {
      return null;
    }
    long signed = isNegative ? -significand : significand;
    if (kind == Kind.LONG) {
      return signed;
    } else if (kind == Kind.INT) {
      return signed == (int) signed ? (int) signed : null;
    }
    return significand <= MAX_EXACT_SIGNIFICAND
        ? (double) signed / POWERS_OF_TEN[fractionLength]
        : null;
  }

  /** Moves {@link #endOffset} past the digits at {@code startOffset}. The result may overflow. */
  private long appendDigits(long prefix, byte[] document, int startOffset) {
    long value = prefix;
    int offset = startOffset;
    int digitCount;
    do {
      long digits = getWord(document, offset) ^ (LOW_BITS * '0');
      // A carry can set only the bits above the first byte that is no digit.
      long stopBits = (digits | (digits + LOW_BITS * (0x80 - 10))) & HIGH_BITS;
      digitCount = Long.numberOfTrailingZeros(stopBits) / Byte.SIZE;
      if (digitCount > 0) {
        long leftAligned = digits << (Long.SIZE - Byte.SIZE * digitCount);
        value = value * POWERS_OF_TEN[digitCount] + combineDigits(leftAligned);
      }
      offset += digitCount;
    } while (digitCount == Long.BYTES);
    endOffset = offset;
    return value;
  }

  /** Returns the number whose eight digits are the bytes of {@code digits}, from the lowest. */
  private static long combineDigits(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFFFFFFL;
  }

  /** Many serializers write a space after each comma and colon. */
  private static int skipSpace(byte[] document, int offset) {
    return getByte(document, offset) == ' ' ? offset + 1 : offset;
  }

  /** Returns 0 past the end. */
  private static int getByte(byte[] document, int offset) {
    return offset < document.length ? document[offset] : 0;
  }

  /** Returns a little-endian word, whose bytes past the end are 0. */
  private static long getWord(byte[] document, int offset) {
    return offset <= document.length - Long.BYTES
        ? (long) PackedWriter.LONGS.get(document, offset)
        : getPartialWord(document, offset);
  }

  private static long getPartialWord(byte[] document, int offset) {
    long word = 0;
    for (int index = document.length - 1; index >= offset; index--) {
      word = (word << Byte.SIZE) | (document[index] & 0xff);
    }
    return word;
  }
}
