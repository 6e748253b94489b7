package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Checks that {@link DirectJson} either declines, or agrees with the general path. */
final class DirectJsonComparison {
  /** A property whose value is a scalar. */
  private static final Pattern PROPERTY =
      Pattern.compile("\"([^\"]+)\":(\"(?:[^\"\\\\]|\\\\.)*+\"|[\\w.+-]+)");

  private static final List<String> VALUES =
      List.of(
          ("null true false 0 -0 -0.0 1 1.0 1.5 1e3 1e999 255 2147483648 9223372036854775808 1782896400 1782896400000 "
                  + "'' 'x' '1' '1.0' 'NaN' 'true' 'yes' 'null' 'FRIDAY' 'friday' '2026-07-01' '2026-02-30' '2026-07-01T09:00:00Z' '\\ud800' "
                  + "[] [1] [null] ['x'] [[]] {} {'a':1} {'a':1,'a':2} {'field0':null} 01 +1 nul")
              .replace('\'', '"')
              .split(" "));

  private final Random random;
  int encodedCount;
  int decodedCount;
  int declinedCount;

  DirectJsonComparison(Random random) {
    this.random = random;
  }

  /** Compares the JSON of {@code value}, and how that and random changes of it are decoded. */
  <T> void compareValue(Class<T> type, DirectJson direct, T value, int mutationCount) {
    byte[] bytes;
    try {
      bytes = JsonCodec.forMessages(type).encode(value);
    } catch (IllegalArgumentException refusal) {
      return;
    }
    if (isProven(type, value) && direct.tryEncode(value) != null) {
      encodedCount++;
      assertThat(toText(direct.tryEncode(value)))
          .isEqualTo(
              toText(Mappers.getMapper(Usage.MESSAGE).writerFor(type).writeValueAsBytes(value)))
          .isEqualTo(
              toText(
                  UntypedSubtypes.createWriter(Mappers.getOutputMapper(), type)
                      .writeValueAsBytes(value)));
    }
    if (!compareDecoding(type, direct, toText(bytes))) {
      return;
    }
    for (int count = 0; count < mutationCount; count++) {
      String json = mutateJson(toText(bytes));
      compareDecoding(type, direct, random.nextBoolean() ? json : mutateJson(json));
    }
  }

  /** Returns false if the direct path declines {@code json}, whose chars are the bytes. */
  boolean compareDecoding(Class<?> type, DirectJson direct, String json) {
    byte[] bytes = json.getBytes(ISO_8859_1);
    Object actual = direct.tryDecode(bytes, CodecScope.getCurrent());
    if (actual == null) {
      declinedCount++;
      return false;
    }
    decodedCount++;
    for (Usage usage : List.of(Usage.MESSAGE, Usage.OUTPUT)) {
      Object expected;
      try {
        expected =
            new JsonReading<>(type, usage, Set.of()).decodeBytes(bytes, CodecScope.getCurrent());
      } catch (RuntimeException rejection) {
        throw new AssertionError("only the direct path accepts " + json, rejection);
      }
      assertThat(describeValue(actual)).as(json).isEqualTo(describeValue(expected));
    }
    return true;
  }

  private static boolean isProven(Class<?> type, Object value) {
    Traversal traversal = new Traversal();
    return new TypeAnalysis(Mappers.getMapper(Usage.MESSAGE), Usage.MESSAGE)
            .getProof(Classes.toJavaType(type))
            .covers(value, traversal)
        && !traversal.needsRoundTrip();
  }

  private static String describeValue(Object value) {
    List<String> orders = new ArrayList<>();
    return ExactnessPropertyTest.describeValue(value, orders) + orders;
  }

  private String mutateJson(String json) {
    List<MatchResult> properties = PROPERTY.matcher(json).results().toList();
    if (properties.isEmpty() || random.nextInt(8) == 0) {
      int offset = random.nextInt(json.length() + 1);
      return json.substring(0, offset)
          + pickOne(List.of("", " ", ",", "}", "]", "\"", "\\", "\n", "\u00ff", "{}"))
          + json.substring(Math.min(json.length(), offset + random.nextInt(3)));
    }
    MatchResult match = pickOne(properties);
    String name = match.group(1);
    String otherName =
        pickOne(
            List.of(
                name,
                name.toUpperCase(Locale.ROOT),
                name.replace("_", ""),
                "is_" + name,
                "\\u%04x%s".formatted((int) name.charAt(0), name.substring(1)),
                "unknown",
                "alias",
                pickOne(properties).group(1)));
    String other =
        "\"" + otherName + "\":" + (random.nextInt(3) == 0 ? match.group(2) : pickOne(VALUES));
    return json.substring(0, match.start())
        + pickOne(
            List.of(
                other,
                other + "," + match.group(),
                match.group() + "," + other,
                "\"" + name + "\":" + pickOne(VALUES)))
        + json.substring(match.end());
  }

  private <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
