package dev.dockslip.examples.freight;

import org.jspecify.annotations.Nullable;

/**
 * A change of a shipment, for downstream systems.
 *
 * @param sourceId the id of the event or the text; null for a missed check-in or a refused text
 */
@SnakeCaseJson
public record ShipmentUpdate(
    String shipmentId, Cause cause, @Nullable String sourceId, long eventCount, String status) {
  /** What triggered the change. */
  public enum Cause {
    EVENT,
    CHECK_IN_MISSED,
    DRIVER_TEXTED,
    DRIVER_UNREACHABLE
  }
}
