package dev.dockslip.benchmarks.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.dockslip.protocol.Limits;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Departures from the standard workload. They travel as fields of the events, so the cluster needs
 * no settings for them.
 */
public final class Variation {
  @Option(
      names = "--timers-per-key",
      paramLabel = "N",
      description = "Timers that the preload sets on each key (default: 1, or 10 for fleet).")
  int timerCount = 1;

  @Option(
      names = "--always-call",
      description =
          "Every event after the preload calls the service, except on hub keys, and the service answers at once.")
  boolean alwaysCalls;

  @Option(
      names = "--padding",
      paramLabel = "BYTES",
      description = "Random letters added to each event after the preload.")
  int paddingBytes;

  @Option(
      names = "--map-entries",
      paramLabel = "N",
      description = "Every event also increments one of N map entries of its key.")
  int mapEntryCount;

  @Option(
      names = "--send",
      description =
          "Every event after the preload sends its progress to a second key, which stores and emits it.")
  boolean sendsProgress;

  @Option(
      names = "--call-async",
      description = "Calls use callAsync, and their results update the state.")
  boolean callsAsynchronously;

  @Option(
      names = "--hub-share",
      paramLabel = "FRACTION",
      description =
          "The share of the first hub key in skewed, and of the other nine together (default: 1/30).")
  double hubShare = 1.0 / 30;

  @Option(
      names = "--max-calling-share",
      paramLabel = "FRACTION",
      description =
          "Limits the share of each key in skewed that is not a hub, and so makes calls (default: no limit).")
  double maxCallingShare = 1;

  @Option(
      names = "--reminder-interval",
      paramLabel = "N",
      description =
          "Every Nth event, except on hub keys, also sets a timer that fires after 5 s (default: none).")
  int reminderInterval;

  /** Throws {@link IllegalArgumentException} if a value is out of range. */
  public void validate() {
    if (reminderInterval < 0 || !(maxCallingShare > 0)) {
      throw new IllegalArgumentException(
          "--reminder-interval is %d and --max-calling-share is %s; expected at least 0, and above 0"
              .formatted(reminderInterval, maxCallingShare));
    }
    if (timerCount < 1
        || mapEntryCount < 0
        || paddingBytes < 0
        || paddingBytes > Limits.MAX_PAYLOAD_BYTES / 2
        || !(hubShare > 0 && hubShare < 0.5)) {
      throw new IllegalArgumentException(
          "expected --timers-per-key of at least 1, --map-entries of at least 0, --padding from 0 to "
              + Limits.MAX_PAYLOAD_BYTES / 2
              + " and --hub-share between 0 and 0.5");
    }
  }

  @Override
  public String toString() {
    return "timers per key %d, always call %b, padding %d, map entries %d, hub share %s, max calling share %s, reminder interval %d, send %b, call async %b"
        .formatted(
            timerCount,
            alwaysCalls,
            paddingBytes,
            mapEntryCount,
            hubShare,
            maxCallingShare,
            reminderInterval,
            sendsProgress,
            callsAsynchronously);
  }

  public int getServiceLatencyMs() {
    return alwaysCalls ? 0 : Workload.SERVICE_LATENCY_MS;
  }

  public boolean callsAsynchronously() {
    return callsAsynchronously;
  }

  public boolean usesMap() {
    return mapEntryCount > 0;
  }

  /** Appends this variation's fields to an event's JSON. */
  void appendFields(
      StringBuilder json, boolean isPreload, @Nullable String palletId, RandomGenerator random) {
    if (callsAsynchronously) {
      json.append(",\"calls_asynchronously\":true");
    }
    if (isPreload) {
      if (timerCount > 1) {
        json.append(",\"milestone_count\":").append(timerCount - 1);
      }
      return;
    }
    if (alwaysCalls) {
      json.append(",\"needs_hold\":true");
    }
    if (sendsProgress) {
      json.append(",\"sends_progress\":true");
    }

    if (palletId != null) {
      json.append(",\"pallet_id\":\"").append(palletId).append('"');
    }
    if (paddingBytes > 0) {
      String notes = createLetters(random);
      json.append(",\"notes\":\"")
          .append(notes)
          .append("\",\"notes_hash\":")
          .append(notes.hashCode());
    }
  }

  private String createLetters(RandomGenerator random) {
    byte[] letters = new byte[paddingBytes];
    random.nextBytes(letters);
    for (int index = 0; index < letters.length; index++) {
      letters[index] = (byte) ('a' + (letters[index] & 0xFF) * 26 / 256);
    }
    return new String(letters, US_ASCII);
  }
}
