package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

class ReadBackCodecTest {
  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @interface Sparse {}

  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @JsonIgnoreProperties("count")
  @interface WithoutCount {}

  enum Status {
    OPEN,
    CLOSED
  }

  /** Each decoding increments {@code generation}. */
  record Stop(@Nullable String name, @Nullable Status status, int generation) {
    Stop {
      generation++;
    }
  }

  @Sparse
  record License(@Nullable String number) {}

  static class Driver {
    @Nullable License license = new License("pending");
    @Nullable String name = "unassigned";
    boolean isActive;
  }

  static final class Trainee extends Driver {}

  @Sparse
  static final class Trip {
    final List<@Nullable Stop> stops = new ArrayList<>();
    @Nullable String lastNote = "none";
    @Nullable Driver driver;
    @Nullable Driver backupDriver;
    @Nullable List<@Nullable Long> weights;
    long eventCount;
    double speed;
    transient int cachedCount;
  }

  record IgnoredComponent(@JsonIgnore int count) {}

  @WithoutCount
  record IgnoredByBundle(int count) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record OmitsEmpty(String name) {}

  @WithoutCount
  interface Uncounted {}

  record IgnoredByInterface(int count) implements Uncounted {}

  record Untyped(Object value) {}

  record OptionalValue(Optional<String> value) {}

  record Unordered(Set<String> names) {}

  record Recursive(List<Recursive> children) {}

  enum Ambiguous {
    FIRST,
    SECOND;

    @Override
    public String toString() {
      return "ambiguous";
    }
  }

  static final class Clamped {
    int count;

    public void setCount(int count) {
      this.count = Math.min(count, 10);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Codec<Trip> json = new JsonCodec<>(Trip.class, /* isStrict= */ true);
  private final Codec<Trip> codec =
      new ReadBackCodec<>(
          Codec.of(json::encode, this::parseTrip),
          requireNonNull(StateCopier.tryCreate(Trip.class)));
  private int parseCount;

  @Test
  void returnsWhatParsingWouldWithoutParsing() {
    for (int count = 0; count < 2_000; count++) {
      byte[] bytes = codec.encode(drawTrip());

      assertThat(codec.decode(bytes))
          .as(new String(bytes, UTF_8))
          .usingRecursiveComparison()
          .withStrictTypeChecking()
          .withComparatorForType(
              Comparator.comparingLong(Double::doubleToRawLongBits), Double.class)
          .isEqualTo(json.decode(bytes));
    }

    assertThat(parseCount).isOne();
  }

  @Test
  void sharesNoObjectWithTheWriterOrAnotherReader() {
    Trip trip = readBackNewTrip();
    Driver driver = new Driver();
    trip.driver = driver;
    trip.backupDriver = driver;
    byte[] bytes = codec.encode(trip);

    trip.stops.add(null);
    driver.isActive = true;
    Trip first = codec.decode(bytes);

    assertThat(parseCount).isOne();
    assertThat(json.encode(first)).isEqualTo(bytes);
    assertThat(first.driver).isNotSameAs(first.backupDriver);
    assertThat(first.lastNote).isNotSameAs(trip.lastNote);
    assertThat(codec.decode(bytes)).isNotSameAs(first);
  }

  @Test
  void parsesAnArrayThatHasChangedSinceItWasReturned() {
    byte[] bytes = codec.encode(readBackNewTrip());

    bytes[new String(bytes, UTF_8).indexOf("none")] = 'd';

    assertThat(codec.decode(bytes).lastNote).isEqualTo("done");
  }

  @Test
  void parsesAValueThatHoldsASubclass() {
    Trip trip = readBackNewTrip();
    trip.driver = new Trainee();

    assertThat(codec.decode(codec.encode(trip)).driver).isExactlyInstanceOf(Driver.class);
    assertThat(parseCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        IgnoredComponent.class,
        IgnoredByBundle.class,
        IgnoredByInterface.class,
        OmitsEmpty.class,
        Untyped.class,
        OptionalValue.class,
        Unordered.class,
        Recursive.class,
        Ambiguous.class,
        Clamped.class,
        Trainee.class,
        Instant.class,
        byte[].class
      })
  void hasNoCopierForATypeThatJsonMayChange(Class<?> type) {
    assertThat(StateCopier.tryCreate(type)).isNull();
  }

  private Trip readBackNewTrip() {
    return codec.decode(codec.encode(new Trip()));
  }

  private Trip parseTrip(byte[] bytes) {
    parseCount++;
    return json.decode(bytes);
  }

  private Trip drawTrip() {
    Trip trip = new Trip();
    trip.stops.addAll(
        drawList(
            () ->
                new Stop(
                    drawNullable(this::drawString),
                    drawNullable(() -> Status.values()[random.nextInt(2)]),
                    random.nextInt())));
    trip.lastNote = drawNullable(this::drawString);
    trip.driver = drawNullable(Driver::new);
    if (trip.driver != null) {
      trip.driver.name = drawNullable(this::drawString);
      trip.driver.license = drawNullable(() -> new License(drawNullable(this::drawString)));
      trip.driver.isActive = random.nextBoolean();
    }
    trip.weights = drawNullable(() -> drawList(() -> random.nextLong() >> random.nextInt(64)));
    trip.eventCount = random.nextLong() << random.nextInt(64);
    // The shifts favor zeros, infinities and NaNs with any sign and payload.
    trip.speed =
        Double.longBitsToDouble((random.nextLong() >> random.nextInt(16)) << random.nextInt(64));
    trip.cachedCount = random.nextInt();
    return trip;
  }

  private String drawString() {
    String alphabet = "a \"\\/\n\0é\uD83D\uDE9A\uFEFF\uFFFF";
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(5); count > 0; count--) {
      text.append(alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return text.toString();
  }

  private <T> List<@Nullable T> drawList(Supplier<T> elements) {
    return Stream.<@Nullable T>generate(() -> drawNullable(elements))
        .limit(random.nextInt(3))
        .toList();
  }

  private <T> @Nullable T drawNullable(Supplier<T> values) {
    return random.nextInt(4) == 0 ? null : values.get();
  }
}
