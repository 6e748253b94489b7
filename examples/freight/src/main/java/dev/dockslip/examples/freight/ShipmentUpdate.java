package dev.dockslip.examples.freight;

import org.jspecify.annotations.Nullable;

/**
 * A change of a shipment, for downstream systems.
 *
 * @param sourceId the id of the event, text or booking; null for a missed check-in, or a refused or
 *     unconfirmed text or booking
 */
@SnakeCaseJson
public record ShipmentUpdate(
    String shipmentId, Cause cause, @Nullable String sourceId, long eventCount, String status) {
  /** What triggered the change. */
  public enum Cause {
    EVENT,
    CHECK_IN_MISSED,
    DRIVER_TEXTED,
    DRIVER_UNREACHABLE,
    // The results of calls that their events have stopped waiting for.
    HOLD_PLACED,
    HOLD_REFUSED,
    DOCK_BOOKED,
    DOCK_REFUSED,
    /** The text may not have been sent. Sending it again could text the driver twice. */
    TEXT_UNCONFIRMED
  }
}
