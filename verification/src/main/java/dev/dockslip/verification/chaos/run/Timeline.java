package dev.dockslip.verification.chaos.run;

import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Summarizes a history by second, to be read next to the nodes' logs. */
final class Timeline {
  private static final long MIN_STALL_US = 80_000;

  private static final class Second {
    long acknowledgedCount;
    long maxLiveLatencyUs;
    long emitCount;
    long firedTimerCount;
    long callAttemptCount;
    final StringJoiner steps = new StringJoiner("; ");
  }

  private final Map<Long, Second> seconds = new TreeMap<>();

  /** The beginning or end of a fault, or another step of the run. */
  record Step(long timeUs, String description) {}

  Timeline(History history, List<Step> steps) {
    steps.forEach(step -> getSecond(step.timeUs()).steps.add(step.description()));
    for (Acknowledgement acknowledgement : history.acknowledgements()) {
      History.Input input = history.inputs().get(acknowledgement.inputId());
      Second second = getSecond(acknowledgement.timeUs());
      second.acknowledgedCount += acknowledgement.isDurable() ? 1 : 0;
      if (input.source().name().equals(Workload.LIVE_LOAD)) {
        second.maxLiveLatencyUs =
            Math.max(second.maxLiveLatencyUs, acknowledgement.timeUs() - input.submitUs());
      }
    }
    for (History.Delivery delivery : history.deliveries()) {
      Second second = getSecond(delivery.timeUs());
      second.emitCount++;
      second.firedTimerCount +=
          delivery.getInvocation().trigger() == Invocation.Trigger.TIMER ? 1 : 0;
    }
    history.callAttempts().forEach(attempt -> getSecond(attempt.timeUs()).callAttemptCount++);
  }

  void writeCsv(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add(
        "time,acknowledged_count,max_live_latency_ms,emit_count,fired_timer_count,call_attempt_count,steps");
    seconds.forEach(
        (epochSecond, second) ->
            lines.add(
                "%tT,%d,%d,%d,%d,%d,\"%s\""
                    .formatted(
                        LocalTime.ofInstant(
                            Instant.ofEpochSecond(epochSecond), ZoneId.systemDefault()),
                        second.acknowledgedCount,
                        second.maxLiveLatencyUs / 1000,
                        second.emitCount,
                        second.firedTimerCount,
                        second.callAttemptCount,
                        second.steps)));
    Files.write(file, lines);
  }

  /** Lists the stalls that a latency limit could notice. */
  static void writeStallsCsv(Statistics statistics, Path file) throws IOException {
    List<String> lines = new ArrayList<>(List.of("start_time,partition,duration_ms"));
    for (Statistics.Stall stall : statistics.listStalls(MIN_STALL_US)) {
      Interval interval = stall.interval();
      lines.add(
          "%tT.%<tL,%d,%d"
              .formatted(
                  Instant.EPOCH
                      .plus(interval.startUs(), ChronoUnit.MICROS)
                      .atZone(ZoneId.systemDefault()),
                  stall.partition(),
                  (interval.endUs() - interval.startUs()) / 1000));
    }
    Files.write(file, lines);
  }

  private Second getSecond(long timeUs) {
    return seconds.computeIfAbsent(timeUs / 1_000_000, _ -> new Second());
  }
}
