package dev.dockslip.api.codec;

import java.io.File;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.BitSet;
import java.util.Collection;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Random values of the JDK's types, with many extremes. Public for the generated classes. */
@SuppressWarnings({"JavaUtilDate", "JavaLocalTimeGetNano", "UnnecessaryStringBuilder"})
public final class Samples {
  /** If {@code isSupported}, a codec must accept every value. Otherwise it may refuse some. */
  record Scalar(Class<?> type, boolean isSupported, Function<Random, ?> generator) {}

  private static final List<String> ZONES = ZoneId.getAvailableZoneIds().stream().sorted().toList();

  static final List<Scalar> SCALARS =
      List.of(
          new Scalar(String.class, true, random -> createText(random, "")),
          new Scalar(Integer.class, true, random -> (int) createLong(random)),
          new Scalar(Long.class, true, Samples::createLong),
          new Scalar(DayOfWeek.class, true, random -> pickOne(random, DayOfWeek.values())),
          new Scalar(UUID.class, true, random -> new UUID(createLong(random), createLong(random))),
          new Scalar(BigDecimal.class, true, Samples::createDecimal),
          new Scalar(LocalDate.class, true, Samples::createDate),
          new Scalar(
              Instant.class,
              true,
              random ->
                  pickOne(
                      random,
                      Instant.MIN,
                      Instant.MAX,
                      createDateTime(random).toInstant(ZoneOffset.UTC))),
          new Scalar(Boolean.class, true, Random::nextBoolean),
          new Scalar(Short.class, true, random -> (short) createLong(random)),
          new Scalar(Byte.class, true, random -> (byte) createLong(random)),
          new Scalar(String.class, true, random -> createText(random, "\ud800\udfff")),
          new Scalar(
              Character.class, true, random -> pickOne(random, '\0', ' ', '7', '"', 'é', '\ud800')),
          new Scalar(
              Float.class,
              true,
              random ->
                  pickOne(
                      random,
                      (float) createDouble(random),
                      Float.intBitsToFloat(random.nextInt()))),
          new Scalar(Double.class, true, Samples::createDouble),
          new Scalar(
              BigInteger.class, true, random -> createDecimal(random).unscaledValue().pow(3)),
          new Scalar(
              byte[].class, true, random -> BigInteger.valueOf(createLong(random)).toByteArray()),
          new Scalar(char[].class, true, random -> createText(random, "\ud800").toCharArray()),
          new Scalar(double[].class, true, random -> new double[] {createDouble(random)}),
          new Scalar(float[].class, true, random -> new float[] {(float) createDouble(random)}),
          new Scalar(long[].class, true, random -> new long[] {createLong(random)}),
          new Scalar(
              Currency.class, true, random -> Currency.getInstance(pickOne(random, "EUR", "XXX"))),
          new Scalar(
              Duration.class,
              true,
              random -> Duration.ofSeconds(createLong(random), createTime(random).getNano())),
          new Scalar(
              Period.class,
              true,
              random ->
                  Period.of(
                      (int) createLong(random),
                      (int) createLong(random),
                      (int) createLong(random))),
          new Scalar(LocalTime.class, true, Samples::createTime),
          new Scalar(LocalDateTime.class, true, Samples::createDateTime),
          new Scalar(MonthDay.class, true, random -> MonthDay.from(createDate(random))),
          new Scalar(Month.class, true, random -> pickOne(random, Month.values())),
          new Scalar(
              OffsetTime.class, true, random -> createTime(random).atOffset(createOffset(random))),
          new Scalar(
              OffsetDateTime.class,
              true,
              random -> createDateTime(random).atOffset(createOffset(random))),
          new Scalar(ZonedDateTime.class, true, Samples::createZonedTime),
          new Scalar(ZoneId.class, true, Samples::createZone),
          new Scalar(ZoneOffset.class, true, Samples::createOffset),
          new Scalar(Date.class, true, random -> new Date(random.nextInt() * 1001L)),
          new Scalar(
              URI.class, true, random -> URI.create(pickOne(random, "", "a:b", "/a%20b?c#d"))),
          new Scalar(AtomicLong.class, true, random -> new AtomicLong(createLong(random))),
          new Scalar(
              StringBuilder.class, true, random -> new StringBuilder(createText(random, ""))),
          new Scalar(
              BigDecimal.class,
              false,
              random -> new BigDecimal("7".repeat(995 + random.nextInt(10)))),
          new Scalar(String.class, false, random -> "k".repeat(49_998 + random.nextInt(5))),
          new Scalar(
              OptionalInt.class,
              false,
              random -> pickOne(random, OptionalInt.empty(), OptionalInt.of(0))),
          new Scalar(OptionalLong.class, false, random -> OptionalLong.of(createLong(random))),
          new Scalar(
              OptionalDouble.class, false, random -> OptionalDouble.of(createDouble(random))),
          new Scalar(Year.class, false, random -> Year.from(createDate(random))),
          new Scalar(YearMonth.class, false, random -> YearMonth.from(createDate(random))),
          new Scalar(
              Date.class,
              false,
              random -> Timestamp.from(Instant.ofEpochSecond(0, createTime(random).getNano()))),
          new Scalar(
              Locale.class,
              false,
              random ->
                  Locale.forLanguageTag(
                      pickOne(random, "", "de-CH", "sr-Latn-RS", "th-u-nu-thai"))),
          new Scalar(
              Pattern.class,
              false,
              random -> Pattern.compile("a+", pickOne(random, 0, Pattern.CASE_INSENSITIVE))),
          new Scalar(
              BitSet.class, false, random -> BitSet.valueOf(new long[] {createLong(random)})),
          new Scalar(
              ByteBuffer.class,
              false,
              random -> ByteBuffer.allocate(4).position(random.nextInt(3))),
          new Scalar(File.class, false, random -> new File(pickOne(random, "a", "/a"))),
          new Scalar(
              CharSequence.class, false, random -> pickOne(random, "a", new StringBuilder("a"))),
          new Scalar(Number.class, false, Samples::createNumber),
          new Scalar(Object.class, false, Samples::createUntyped),
          new Scalar(
              JsonNode.class,
              false,
              random -> JsonMapper.shared().valueToTree(createUntyped(random))));

  /** This many of the first {@link #SCALARS} must also work as map keys. */
  static final int KEY_SCALAR_COUNT = 10;

  private Samples() {}

  public static Object createScalar(int index, Random random) {
    return SCALARS.get(index).generator().apply(random);
  }

  public static <T> T createOrNull(Random random, Supplier<T> generator) {
    return random.nextInt(6) == 0 ? null : generator.get();
  }

  public static <E, C extends Collection<E>> C fillCollection(
      Random random, C collection, Supplier<E> elements) {
    for (int count = random.nextInt(4); count > 0; count--) {
      collection.add(elements.get());
    }
    return collection;
  }

  public static <K, V, M extends Map<K, V>> M fillMap(
      Random random, M map, Supplier<K> keys, Supplier<V> values) {
    for (int count = random.nextInt(4); count > 0; count--) {
      map.put(keys.get(), values.get());
    }
    return map;
  }

  @SafeVarargs
  private static <T> T pickOne(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String createText(Random random, String furtherChars) {
    String alphabet = "aA1 .\"\\\n\0é€\uffff" + furtherChars;
    StringBuilder text =
        new StringBuilder(pickOne(random, "", "", "", "null", "NaN", "🚚", "@type"));
    random
        .ints(random.nextInt(4), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    return text.toString();
  }

  private static long createLong(Random random) {
    return pickOne(
        random,
        0L,
        -1L,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        1L << 31,
        random.nextLong() >> random.nextInt(64));
  }

  private static double createDouble(Random random) {
    return pickOne(
        random,
        0.0,
        -0.0,
        0.1,
        1e23,
        Double.NaN,
        Double.NEGATIVE_INFINITY,
        Double.MIN_VALUE,
        Double.MAX_VALUE,
        random.nextDouble(),
        Double.longBitsToDouble(random.nextLong()));
  }

  private static BigDecimal createDecimal(Random random) {
    return pickOne(
        random,
        new BigDecimal("1.5"),
        new BigDecimal("1.50"),
        new BigDecimal("12345678901234567.89"),
        new BigDecimal("-123456789012345678901234567890.10"),
        BigDecimal.valueOf(createLong(random), pickOne(random, 0, 2, -3, 40, 20_000, -20_000)));
  }

  private static Number createNumber(Random random) {
    return Samples.<Number>pickOne(
        random,
        1,
        (short) 1,
        1.5f,
        createLong(random),
        createDouble(random),
        createDecimal(random),
        BigInteger.TEN.pow(random.nextInt(30)));
  }

  private static Object createUntyped(Random random) {
    return switch (random.nextInt(6)) {
      case 0 -> List.of(createUntyped(random));
      case 1 -> Map.of(pickOne(random, "a", "b", 1), createUntyped(random));
      case 2 ->
          pickOne(random, true, "a", 'a', Set.of(1), Instant.EPOCH, DayOfWeek.MONDAY, new byte[1]);
      default -> createNumber(random);
    };
  }

  private static LocalDate createDate(Random random) {
    return pickOne(
        random,
        LocalDate.MIN,
        LocalDate.MAX,
        LocalDate.ofEpochDay(random.nextInt() >> random.nextInt(20)));
  }

  private static LocalTime createTime(Random random) {
    return pickOne(
        random,
        LocalTime.MIDNIGHT,
        LocalTime.MAX,
        LocalTime.ofNanoOfDay(random.nextLong(86_400_000_000_000L)));
  }

  private static LocalDateTime createDateTime(Random random) {
    return createDate(random).atTime(createTime(random));
  }

  private static ZoneOffset createOffset(Random random) {
    return pickOne(
        random,
        ZoneOffset.UTC,
        ZoneOffset.MIN,
        ZoneOffset.ofTotalSeconds(1),
        ZoneOffset.ofTotalSeconds(random.nextInt(64_800)));
  }

  private static ZoneId createZone(Random random) {
    return pickOne(
        random,
        createOffset(random),
        ZoneId.of("UTC"),
        ZoneId.of("GMT+2"),
        ZoneId.of(ZONES.get(random.nextInt(ZONES.size()))));
  }

  private static ZonedDateTime createZonedTime(Random random) {
    ZonedDateTime inOverlap = ZonedDateTime.parse("2030-11-03T01:30-06:00[America/Chicago]");
    return pickOne(random, inOverlap, createDateTime(random).atZone(createZone(random)));
  }
}
