package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** {@link DirectJsonComparison} checks each recognized value against Jackson's. */
class PlainPropertyScannerTest {
  private static final PlainPropertyScanner.Token NAME = PlainPropertyScanner.Token.ofName("a");

  private final Random random = new Random(Long.getLong("exactness.seed", 1));
  private final DirectJsonComparison comparison = new DirectJsonComparison(random);

  record Reading(String text, int count, long total, double ratio, boolean valid, Part part) {}

  record Part(long number) {}

  @Test
  void recognizesPlainValuesWithOrWithoutSpaces() {
    assertThat(scanValue("\"\"", Kind.STRING)).isEqualTo("");
    assertThat(scanValue(" \"over eight bytes\"", Kind.STRING)).isEqualTo("over eight bytes");
    assertThat(scanValue("true", Kind.BOOLEAN)).isEqualTo(true);
    assertThat(scanValue(" false", Kind.BOOLEAN)).isEqualTo(false);
    assertThat(scanValue("-2147483648", Kind.INT)).isEqualTo(Integer.MIN_VALUE);
    assertThat(scanValue("9223372036854775807", Kind.LONG)).isEqualTo(Long.MAX_VALUE);
    assertThat(scanValue("-87.623177", Kind.DOUBLE)).isEqualTo(-87.623177);
    assertThat(scanValue("0", Kind.DOUBLE)).isEqualTo(0.0);
  }

  @Test
  void leavesOtherNumbersToJackson() {
    for (String value :
        "01 - -0 -0.0 +1 1. .5 1e3 1.5E3 1x null 9223372036854775808 18446744073709551617"
            .split(" ", -1)) {
      for (Kind kind : List.of(Kind.INT, Kind.LONG, Kind.DOUBLE)) {
        assertThat(scanValue(value, kind)).as("%s as %s", value, kind).isNull();
      }
    }
    assertThat(scanValue("2147483648", Kind.INT)).isNull();
    assertThat(scanValue("1.0", Kind.LONG)).isNull();
    assertThat(scanValue("0.9007199254740993", Kind.DOUBLE)).isNull();
  }

  @Test
  void randomNumbersEqualThoseOfTheJdk() {
    int recognizedCount = 0;
    for (int count = 0; count < 200_000; count++) {
      String integer =
          (random.nextBoolean() ? "-" : "") + (random.nextLong() >>> 1 >>> random.nextInt(63));
      String decimal = integer + "." + "0".repeat(random.nextInt(4)) + random.nextInt(100_000_000);
      if (scanValue(integer, Kind.LONG) instanceof Long value) {
        assertThat(value).isEqualTo(Long.parseLong(integer));
      }
      if (scanValue(decimal, Kind.DOUBLE) instanceof Double value) {
        assertThat(value).as(decimal).isEqualTo(Double.valueOf(decimal));
        recognizedCount++;
      }
    }
    assertThat(recognizedCount).isGreaterThan(40_000);
  }

  @Test
  void everyChangeOfOneByteAgreesWithTheGeneralPath() {
    DirectJson direct = new DirectJson(Reading.class);
    String json =
        "{'text':'0123456789abcdefg','count': -12, 'total':1234567890123456789,'other':'x','ratio':10.25,'part':{'number':7},'valid':true}"
            .replace('\'', '"');
    for (int offset = 0; offset < json.length(); offset++) {
      String prefix = json.substring(0, offset);
      assertThat(comparison.compareDecoding(Reading.class, direct, prefix)).isFalse();
      comparison.compareDecoding(Reading.class, direct, prefix + json.substring(offset + 1));
      for (char character = 0; character <= 0xff; character++) {
        // This restores the predicted order of the properties.
        assertThat(direct.tryDecode(json.getBytes(ISO_8859_1), CodecScope.getCurrent()))
            .isNotNull();
        comparison.compareDecoding(
            Reading.class, direct, prefix + character + json.substring(offset + 1));
      }
    }
  }

  private static Object scanValue(String value, Kind kind) {
    byte[] document = ("{\"a\":" + value + "}").getBytes(ISO_8859_1);
    return new PlainPropertyScanner().scanProperty(document, 1, /* isFirst= */ true, NAME, kind);
  }
}
