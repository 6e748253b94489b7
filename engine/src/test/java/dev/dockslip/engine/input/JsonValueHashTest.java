package dev.dockslip.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Compares the hash with its definition, which uses a new parser and BigDecimal. */
class JsonValueHashTest {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

  /** Separate the kinds of JSON values, so that "1" differs from 1 and {} from []. */
  private static final long OBJECT_SEED = 1;

  private static final long ARRAY_SEED = 2;
  private static final long STRING_SEED = 3;
  private static final long NUMBER_SEED = 4;
  private static final long LITERAL_SEED = 5;

  private static final List<String> EDGE_CASES =
      List.of(
          "",
          " ",
          "0",
          "-0",
          "-0.0",
          "0.000",
          "127",
          "128",
          "-128",
          "-129",
          "100",
          "1.50",
          "1e2",
          "1E-2",
          "999999999999999999",
          "-99999999999999999",
          "9223372036854775808",
          "1 ",
          "1 2",
          "01",
          "1.",
          "-",
          "true",
          "truex",
          "null",
          "\"a",
          "\"\\u00e9\"",
          "\"Aa\"",
          "]",
          "{}}",
          "\ufeff{}",
          "{\"Aa\":1,\"BB\":2}",
          "{\"a\":1,\"a\":2}",
          "1e9999999999");

  private final Random random = new Random(1);

  @Test
  void hashDoesNotDependOnThePreviousPayload() {
    for (String previous : EDGE_CASES) {
      for (String payload : EDGE_CASES) {
        assertHashMatches(previous.getBytes(UTF_8));
        assertHashMatches(payload.getBytes(UTF_8));
      }
    }
  }

  @Test
  void randomAndTruncatedPayloadsMatchTheDefinition() {
    for (int count = 0; count < 5000; count++) {
      byte[] payload = generateValue(/* maxDepth= */ 3).getBytes(UTF_8);
      assertHashMatches(payload);
      if (random.nextInt(8) == 0) {
        assertHashMatches(Arrays.copyOf(payload, random.nextInt(payload.length + 1)));
      }
    }
  }

  private static void assertHashMatches(byte[] payload) {
    assertThat(JsonValueHash.hashPayload(payload))
        .as(() -> new String(payload, UTF_8))
        .isEqualTo(hashJson(payload));
  }

  private String generateValue(int maxDepth) {
    return switch (random.nextInt(maxDepth == 0 ? 3 : 5)) {
      case 0 ->
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(Long.SIZE), random.nextInt(-3, 9))
              .toPlainString();
      case 1 -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-9, 9)));
      case 2 -> "\"" + "é\\n".repeat(random.nextInt(1 << random.nextInt(12))) + "\"";
      case 3 ->
          Stream.generate(() -> generateValue(maxDepth - 1))
              .limit(random.nextInt(4))
              .collect(Collectors.joining(", ", "[", "]"));
      default ->
          Stream.generate(() -> "\"n" + random.nextInt(5000) + "\":" + generateValue(maxDepth - 1))
              .limit(random.nextInt(4))
              .collect(Collectors.joining(",", "{", "}\n"));
    };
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
