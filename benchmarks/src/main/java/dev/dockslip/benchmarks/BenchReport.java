package dev.dockslip.benchmarks;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.dockslip.benchmarks.load.Measurement;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.benchmarks.resources.ResourceUsage;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of one rate. A run that fails verification has one report, without figures.
 *
 * @param usage null for a remote cluster
 * @param violations the first failed checks
 */
@SnakeCaseJson
public record BenchReport(
    boolean verified,
    String workload,
    String distribution,
    int keyCount,
    long seed,
    int durationSeconds,
    @JsonUnwrapped @Nullable Measurement measurement,
    @JsonAnyGetter Map<String, Number> secondaryFigures,
    @JsonUnwrapped @Nullable ResourceUsage usage,
    long violationCount,
    List<String> violations) {

  /** Returns one report for each of {@code results}, or one without figures after a violation. */
  public static List<BenchReport> createReports(
      String workload,
      String distribution,
      int keyCount,
      long seed,
      int durationSeconds,
      List<RateResult> results,
      Violations violations) {
    if (violations.getCount() > 0) {
      return List.of(
          new BenchReport(
              false,
              workload,
              distribution,
              keyCount,
              seed,
              durationSeconds,
              null,
              Map.of(),
              null,
              violations.getCount(),
              violations.getDescriptions()));
    }
    return results.stream()
        .map(
            result ->
                new BenchReport(
                    true,
                    workload,
                    distribution,
                    keyCount,
                    seed,
                    durationSeconds,
                    result.measurement(),
                    result.secondaryFigures(),
                    result.usage(),
                    0,
                    List.of()))
        .toList();
  }

  public String formatJson() {
    return JsonMapper.shared().writeValueAsString(this);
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
        "%s, %s, %,d keys, rate %s, %d s, seed %d",
        workload,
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
    if (usage != null) {
      appendRow(
          table,
          "servers",
          "%s us CPU per event, %,d MiB resident, %,d MiB on disk",
          String.valueOf(measurement.cpuUsPerEvent()),
          usage.serverRssMib(),
          usage.serverDiskMib());
      appendRow(
          table,
          "  per event",
          "%s bytes to disk, %s bytes to peers",
          String.valueOf(usage.diskBytesPerEvent()),
          String.valueOf(usage.peerBytesPerEvent()));
      appendRow(table, "  max resident", "%s MiB", usage.maxRssMibByNode());
      appendRow(table, "  disk space", "%s MiB", usage.diskMibOverTime());
      appendRow(table, "  CPU us", "%s", usage.cpuUsByThreadGroup());
      appendRow(table, "  switches", "%s", usage.contextSwitchesPerEvent());
      appendRow(table, "  TCP segments", "%s", usage.tcpSegmentsPerEvent());
      if (!usage.systemCallsPerEvent().isEmpty()) {
        appendRow(table, "  system calls", "%s", usage.systemCallsPerEvent());
      }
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
        : "not sustained: latency above its goal";
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static void appendRow(StringBuilder table, String name, String format, Object... values) {
    table.append("%-16s%s%n".formatted(name, String.format(Locale.ROOT, format, values)));
  }
}
