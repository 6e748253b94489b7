package dev.dockslip.benchmarks.fleet.application;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.workload.Workload;
import java.time.Duration;

/**
 * The settings of the application, and the decisions that depend on them.
 *
 * @param milestonePeriodMs how long after its due time a milestone is due again
 * @param maxTextsPerSecond the rate limit of each text service
 * @param maxRouteLength the most positions in a {@link Route}; 0 to store none
 * @param generatorCount each generator has its own output and services
 * @param consumerCount the outputs and pairs of services of each generator
 * @param hubCallInterval one in this many events of the first hub makes a call; 0 for none
 * @param laneCount the values of the search attribute {@code lane}; 0 to declare no attribute
 */
public record FleetRules(
    long milestonePeriodMs,
    boolean callsServices,
    int maxTextsPerSecond,
    boolean revisesManifest,
    int maxRouteLength,
    int generatorCount,
    int consumerCount,
    int hubCallInterval,
    int laneCount) {
  public static final int FIRINGS_PER_TEXT = 25;
  public static final String CHECK_IN_TIMER = "check-in";
  public static final Duration CHECK_IN_INTERVAL = Duration.ofHours(2);

  private static final Codec<FleetRules> CODEC = Codec.json(FleetRules.class);

  public static FleetRules parseJson(String json) {
    return CODEC.decode(json.getBytes(UTF_8));
  }

  public String formatJson() {
    return new String(CODEC.encode(this), UTF_8);
  }

  public static String formatMilestoneName(int milestoneIndex) {
    return "milestone-" + milestoneIndex;
  }

  /**
   * Returns the index of the endpoints of {@code key}, which is its generator's modulo their count.
   */
  int findEndpointsIndex(String key) {
    int endpointsCount = generatorCount * consumerCount;
    return endpointsCount == 1 ? 0 : ShipmentIds.parseShipmentNumber(key) % endpointsCount;
  }

  /** Returns whether an event calls the payment service: one in 100, except on hubs. */
  public boolean requiresHold(String key, String eventId) {
    if (!callsServices) {
      return false;
    }
    int shipmentNumber = ShipmentIds.parseShipmentNumber(key);
    return (shipmentNumber == 0 && hubCallInterval > 0)
        ? Math.floorMod(Workload.hashText(eventId), hubCallInterval) == 0
        : Workload.requiresCall(shipmentNumber, eventId, /* needsHold= */ false);
  }

  /** Returns whether a firing calls the text service: one in 25, and none of a hub. */
  public boolean requiresText(String key, long dueAt) {
    return callsServices
        && Math.floorMod(Workload.hashText(key + dueAt), FIRINGS_PER_TEXT) == 0
        && !ShipmentIds.isHub(key);
  }
}
