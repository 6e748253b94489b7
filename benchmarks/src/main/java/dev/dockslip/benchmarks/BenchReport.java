package dev.dockslip.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.load.Measurement;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one rate. A run that fails verification has one report, without figures.
 *
 * @param footprint at the end of the rate; null for a remote cluster
 * @param violations the first failed checks
 */
@SnakeCaseJson
record BenchReport(
    boolean verified,
    String distribution,
    int keyCount,
    long seed,
    int durationSeconds,
    @JsonUnwrapped @Nullable Measurement measurement,
    @JsonAnyGetter Map<String, Number> secondaryFigures,
    @JsonUnwrapped @Nullable ServerFootprint footprint,
    long violationCount,
    List<String> violations) {
  private static final Codec<BenchReport> CODEC = Codec.json(BenchReport.class);

  String formatJson() {
    return new String(CODEC.encode(this), UTF_8);
  }

  String formatTable() {
    if (measurement == null) {
      return "Verification FAILED with %d violations (seed %d):%n  %s"
          .formatted(violationCount, seed, String.join("\n  ", violations));
    }
    StringBuilder table = new StringBuilder();
    appendRow(
        table,
        "workload",
        "%s, %,d keys, rate %s, %d s, seed %d",
        distribution,
        keyCount,
        measurement.rate(),
        durationSeconds,
        seed);
    appendRow(
        table, "events/s", "%,d (%s)", measurement.eventsPerSecond(), describeLoad(measurement));
    appendRow(
        table,
        "commit latency",
        "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms",
        measurement.commitP50Ms(),
        measurement.commitP99Ms(),
        measurement.commitP999Ms(),
        measurement.commitMaxMs());
    appendRow(table, "  worst 10 s", "p99 %.1f ms", measurement.worstWindowCommitP99Ms());
    appendRow(
        table,
        "  call-free",
        "p50 %.1f, p99 %.1f ms",
        measurement.callFreeCommitP50Ms(),
        measurement.callFreeCommitP99Ms());
    appendRow(
        table,
        "emit latency",
        "p50 %.1f, p99 %.1f ms",
        measurement.emitP50Ms(),
        measurement.emitP99Ms());
    if (measurement.firedTimerCount() > 0) {
      appendRow(
          table,
          "timer lateness",
          "p99 %.1f, max %.1f ms, of %,d timers",
          measurement.timerLatenessP99Ms(),
          measurement.timerLatenessMaxMs(),
          measurement.firedTimerCount());
    }
    appendRow(
        table,
        "generator",
        "%.1f cores, send delay p99 %.1f ms",
        measurement.generatorCores(),
        measurement.sendDelayP99Ms());
    if (footprint != null) {
      appendRow(
          table,
          "servers",
          "%s us CPU per event, %,d MiB resident, %,d MiB on disk",
          String.valueOf(measurement.cpuUsPerEvent()),
          footprint.serverRssMib(),
          footprint.serverDiskMib());
    }
    secondaryFigures.forEach((name, value) -> appendRow(table, "", "%s %s", name, value));
    appendRow(table, "verified", "%s", "state, emits and calls of every key");
    return table.toString();
  }

  private static String describeLoad(Measurement measurement) {
    if (measurement.rate().equals(Rate.MAX.toString())) {
      return "saturation";
    }
    if (measurement.sustained()) {
      return "sustained";
    }
    return measurement.backlogGrowing() || measurement.unsentCount() > 0
        ? "not sustained: growing backlog"
        : "not sustained: p99 above 100 ms";
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static void appendRow(StringBuilder table, String name, String format, Object... values) {
    table.append("%-16s%s%n".formatted(name, String.format(Locale.ROOT, format, values)));
  }
}
