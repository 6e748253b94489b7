package dev.dockslip.engine.input;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.dockslip.protocol.message.Input;
import java.math.BigDecimal;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** The checksum of an input's key type, key and payload. Checksums are stored, so it is frozen. */
final class InputChecksum {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

  /** Separate the kinds of JSON values, so that "1" differs from 1 and {} from []. */
  private static final long OBJECT_SEED = 1;

  private static final long ARRAY_SEED = 2;
  private static final long STRING_SEED = 3;
  private static final long NUMBER_SEED = 4;
  private static final long LITERAL_SEED = 5;

  private InputChecksum() {}

  /**
   * Returns the checksum of {@code input}. With {@code comparesJson}, a JSON payload's whitespace,
   * member order, escapes and number notation do not change it.
   */
  static int computeChecksum(Input input, boolean comparesJson) {
    long keyHash =
        HASHER.hashLongLongToLong(
            HASHER.hashCharsToLong(input.keyType()), HASHER.hashCharsToLong(input.key()));
    long payloadHash =
        comparesJson ? hashJson(input.payload()) : HASHER.hashBytesToLong(input.payload());
    return (int) HASHER.hashLongLongToLong(keyHash, payloadHash);
  }

  /** Returns whether an instance with either setting of comparesJson computed {@code checksum}. */
  static boolean matchesChecksum(Input input, int checksum) {
    return computeChecksum(input, /* comparesJson= */ false) == checksum
        || computeChecksum(input, /* comparesJson= */ true) == checksum;
  }

  /** Hashes the bytes of a payload that is not exactly one JSON value. */
  private static long hashJson(byte[] payload) {
    try (JsonParser parser = JSON_FACTORY.createParser(ObjectReadContext.empty(), payload)) {
      if (parser.nextToken() != null) {
        long hash = hashValue(parser);
        if (parser.nextToken() == null) {
          return hash;
        }
      }
      return HASHER.hashBytesToLong(payload);
    } catch (JacksonException | NumberFormatException | ArithmeticException _) {
      return HASHER.hashBytesToLong(payload);
    }
  }

  /** The parser's limit on nesting bounds the recursion. */
  private static long hashValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        long memberSum = 0;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          memberSum += HASHER.hashLongLongToLong(HASHER.hashCharsToLong(name), hashValue(parser));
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
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        BigDecimal number = parser.getDecimalValue().stripTrailingZeros();
        yield HASHER.hashLongLongLongToLong(
            NUMBER_SEED,
            number.scale(),
            HASHER.hashBytesToLong(number.unscaledValue().toByteArray()));
      }
      default -> hashText(LITERAL_SEED, parser.getString());
    };
  }

  private static long hashText(long seed, String text) {
    return HASHER.hashLongLongToLong(seed, HASHER.hashCharsToLong(text));
  }
}
