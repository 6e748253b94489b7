package dev.dockslip.benchmarks.secondary;

import dev.dockslip.benchmarks.load.Rate;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that add a {@link SecondaryLoad}. */
public final class SecondaryOptions {
  @Option(
      names = "--state-reads",
      paramLabel = "N",
      description = "Also reads the state of N keys per second, drawn like the events' keys.")
  int stateReadsPerSecond;

  @Option(
      names = "--journal-reads",
      paramLabel = "N",
      description =
          "Also reads the last 100 records of N keys per second, from the busiest to the 10,000th.")
  int journalReadsPerSecond;

  @Option(
      names = "--consumer-pause",
      paramLabel = "SECONDS",
      description =
          "Stops the consumer for this long after the warm-up of a fixed rate, and measures how it catches up.")
  int consumerPauseSeconds;

  /** Throws {@link IllegalArgumentException} if a value is out of range. */
  public void validate(List<Rate> rates, int durationSeconds) {
    if (stateReadsPerSecond < 0 || journalReadsPerSecond < 0 || consumerPauseSeconds < 0) {
      throw new IllegalArgumentException(
          "--state-reads, --journal-reads and --consumer-pause must not be negative");
    }
    if (consumerPauseSeconds > 0
        && (consumerPauseSeconds >= durationSeconds || rates.contains(Rate.MAX))) {
      throw new IllegalArgumentException(
          "--consumer-pause needs a fixed --rate, and a longer --duration");
    }
  }
}
