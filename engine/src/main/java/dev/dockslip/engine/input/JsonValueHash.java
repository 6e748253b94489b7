package dev.dockslip.engine.input;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.dockslip.api.codec.JsonDocuments;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A hash of a JSON value that ignores whitespace, member order, escapes and number notation. It is
 * part of {@link InputChecksum}, and so frozen.
 */
final class JsonValueHash {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** Separate the kinds of JSON values, so that "1" differs from 1 and {} from []. */
  private static final long OBJECT_SEED = 1;

  private static final long ARRAY_SEED = 2;
  private static final long STRING_SEED = 3;
  private static final long NUMBER_SEED = 4;
  private static final long LITERAL_SEED = 5;

  /** The digits of a number with at most this many characters fit a long. */
  private static final int MAX_SHORT_NUMBER_LENGTH = 18;

  private static final int MAX_CACHED_NAME_LENGTH = 64;

  private record HashedName(String name, long hash) {}

  /** A direct-mapped cache. Its entries are immutable, so threads share it without a lock. */
  private static final @Nullable HashedName[] HASHED_NAMES = new HashedName[1024];

  private JsonValueHash() {}

  /** Hashes the bytes of a {@code payload} that is not exactly one JSON value. */
  static long hashPayload(byte[] payload) {
    Long hash = JsonDocuments.tryRead(payload, JsonValueHash::hashValue);
    return hash != null ? hash : HASHER.hashBytesToLong(payload);
  }

  /** The parser's limit on nesting bounds the recursion. */
  private static long hashValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        long memberSum = 0;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          memberSum += HASHER.hashLongLongToLong(hashName(name), hashValue(parser));
        }
        yield HASHER.hashLongLongToLong(OBJECT_SEED, memberSum);
      }
      case START_ARRAY -> {
        long hash = ARRAY_SEED;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          hash = HASHER.hashLongLongToLong(hash, hashValue(parser));
        }
        yield hash;
      }
      case VALUE_STRING -> hashText(STRING_SEED, parser.getString());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> hashNumber(parser);
      default -> hashText(LITERAL_SEED, parser.getString());
    };
  }

  private static long hashName(String name) {
    int index = name.hashCode() & (HASHED_NAMES.length - 1);
    HashedName cached = HASHED_NAMES[index];
    if (cached != null && cached.name().equals(name)) {
      return cached.hash();
    }
    long hash = HASHER.hashCharsToLong(name);
    if (name.length() <= MAX_CACHED_NAME_LENGTH) {
      HASHED_NAMES[index] = new HashedName(name, hash);
    }
    return hash;
  }

  private static long hashText(long seed, String text) {
    return HASHER.hashLongLongToLong(seed, HASHER.hashCharsToLong(text));
  }

  /** Equals {@link #hashDecimal}, but a short number without an exponent needs no BigDecimal. */
  private static long hashNumber(JsonParser parser) {
    int length = parser.getStringLength();
    if (length > MAX_SHORT_NUMBER_LENGTH) {
      return hashDecimal(parser.getDecimalValue());
    }
    char[] characters = parser.getStringCharacters();
    int offset = parser.getStringOffset();
    boolean isNegative = characters[offset] == '-';
    long magnitude = 0;
    int scale = 0;
    for (int index = isNegative ? 1 : 0; index < length; index++) {
      char character = characters[offset + index];
      if (character >= '0' && character <= '9') {
        magnitude = magnitude * 10 + (character - '0');
      } else if (character == '.') {
        scale = length - index - 1;
      } else {
        return hashDecimal(parser.getDecimalValue());
      }
    }
    while (magnitude != 0 && magnitude % 10 == 0) {
      magnitude /= 10;
      scale--;
    }
    return hashScaledValue(
        magnitude == 0 ? 0 : scale, encodeTwosComplement(isNegative ? -magnitude : magnitude));
  }

  private static long hashDecimal(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    return hashScaledValue(stripped.scale(), stripped.unscaledValue().toByteArray());
  }

  private static long hashScaledValue(int scale, byte[] unscaledValue) {
    return HASHER.hashLongLongLongToLong(NUMBER_SEED, scale, HASHER.hashBytesToLong(unscaledValue));
  }

  /** Returns the bytes of {@link java.math.BigInteger#toByteArray}. */
  private static byte[] encodeTwosComplement(long value) {
    int bitLength = Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value);
    byte[] bytes = new byte[bitLength / Byte.SIZE + 1];
    for (int index = 0; index < bytes.length; index++) {
      bytes[bytes.length - 1 - index] = (byte) (value >> (index * Byte.SIZE));
    }
    return bytes;
  }
}
