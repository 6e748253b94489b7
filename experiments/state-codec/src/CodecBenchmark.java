package dev.dockslip.benchmarks.fleet;

import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.fleet.application.*;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.*;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Prints "encode ns + decode ns, bytes" per shape for one candidate: the median of the measured
 * rounds, in the thread's CPU time. All shapes share the JVM, as they do in a node.
 */
public final class CodecBenchmark {
  private static final int VALUE_COUNT = 256;
  private static final int WARM_UP_ROUNDS = 35;
  private static final int MEASURED_ROUNDS = 11;
  private static final long SAMPLE_NANOS = 10_000_000;
  private static final Random RANDOM = new Random();
  private static final RandomValues VALUES = new RandomValues(RANDOM.nextLong());
  private static final Object[] RESULTS = new Object[VALUE_COUNT];

  /** A shape that is not in the fleet workload: the JDK's value types and a map. */
  public record Invoice(
      UUID id, BigDecimal amount, Instant issuedAt, DayOfWeek payday, Map<String, Long> charges) {}

  record Shape<T>(String name, Codec<T> codec, List<T> values, List<byte[]> encoded) {
    static <T> Shape<T> create(String candidate, Class<T> type, Supplier<T> generator) {
      return create(type.getSimpleName(), Candidates.createCodec(candidate, type), generator);
    }

    static <T> Shape<T> create(String name, Codec<T> codec, Supplier<T> generator) {
      List<T> values = Stream.generate(generator).limit(VALUE_COUNT).toList();
      for (T value : values) {
        JsonMapper json = JsonMapper.shared();
        if (!json.valueToTree(codec.decode(codec.encode(value))).equals(json.valueToTree(value))) {
          throw new AssertionError(name + " changed " + value);
        }
      }
      return new Shape<>(name, codec, values, values.stream().map(codec::encode).toList());
    }

    long measureNanos(boolean encodes) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      long count = 0;
      long elapsed;
      do {
        for (int index = 0; index < VALUE_COUNT; index++) {
          RESULTS[index] =
              encodes ? codec.encode(values.get(index)) : codec.decode(encoded.get(index));
        }
        count += VALUE_COUNT;
        elapsed = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
      } while (elapsed < SAMPLE_NANOS);
      return elapsed / count;
    }
  }

  public static void main(String[] arguments) {
    String candidate = arguments[0];
    List<Shape<?>> shapes =
        candidate.equals("json-options") ? JsonOptions.createShapes() : createShapes(candidate);
    long[][] samples = new long[2 * shapes.size()][MEASURED_ROUNDS];
    for (int round = -WARM_UP_ROUNDS; round < MEASURED_ROUNDS; round++) {
      for (int index = 0; index < samples.length; index++) {
        samples[index][Math.max(round, 0)] = shapes.get(index / 2).measureNanos(index % 2 == 0);
      }
    }
    Arrays.stream(samples).forEach(Arrays::sort);
    StringBuilder line = new StringBuilder(candidate);
    for (int index = 0; index < shapes.size(); index++) {
      Shape<?> shape = shapes.get(index);
      line.append(
          " | %s %d + %d, %d"
              .formatted(
                  shape.name,
                  samples[2 * index][MEASURED_ROUNDS / 2],
                  samples[2 * index + 1][MEASURED_ROUNDS / 2],
                  shape.encoded.stream().mapToInt(bytes -> bytes.length).sum() / VALUE_COUNT));
    }
    System.out.println(line);
  }

  private static List<Shape<?>> createShapes(String candidate) {
    String json = candidate.startsWith("dockslip") ? "dockslip-json" : "json-blackbird";
    return List.of(
        Shape.create(candidate, ShipmentState.class, CodecBenchmark::drawState),
        Shape.create(candidate, Load.class, VALUES::drawLoad),
        Shape.create(
            candidate, StopProgress.class, () -> new StopProgress(3, 40, VALUES.drawId("D"))),
        Shape.create(candidate, Manifest.class, () -> VALUES.drawManifest(10_000)),
        Shape.create(
            candidate,
            Route.class,
            () -> new Route(Stream.generate(VALUES::drawPosition).limit(100).toList())),
        Shape.create(candidate, Invoice.class, CodecBenchmark::drawInvoice),
        // A node also decodes events and encodes emits, as JSON, through the same library code.
        Shape.create(json, FleetEvent.class, CodecBenchmark::drawPing),
        Shape.create(json, FleetUpdate.class, CodecBenchmark::drawUpdate));
  }

  static FleetUpdate drawUpdate() {
    return drawState().createEventUpdate(null);
  }

  static FleetEvent drawPing() {
    return VALUES.drawPing(
        Long.toHexString(RANDOM.nextLong()),
        VALUES.drawId("SHP-"),
        VALUES.drawId("DEV-"),
        System.currentTimeMillis() + RANDOM.nextInt());
  }

  private static ShipmentState drawState() {
    ShipmentState state = new ShipmentState();
    state.eventCount = RANDOM.nextInt(1000);
    state.checksum = RANDOM.nextLong();
    state.applyEvent(VALUES.drawId("SHP-"), drawPing());
    state.checkInDueAt = state.recordedAt + 7_200_000;
    return state;
  }

  private static Invoice drawInvoice() {
    Map<String, Long> charges = new HashMap<>();
    Stream.of("freight", "fuel", "tolls", "detention")
        .forEach(name -> charges.put(name, RANDOM.nextLong(100_000)));
    return new Invoice(
        UUID.randomUUID(),
        BigDecimal.valueOf(RANDOM.nextInt(10_000_000), 2),
        Instant.ofEpochMilli(System.currentTimeMillis() + RANDOM.nextInt()),
        DayOfWeek.of(1 + RANDOM.nextInt(7)),
        charges);
  }
}
