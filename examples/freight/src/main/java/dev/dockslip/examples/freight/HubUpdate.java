package dev.dockslip.examples.freight;

/** The totals of hub {@code hubId} after a notification from {@code shipmentId}. */
@SnakeCaseJson
public record HubUpdate(String hubId, String shipmentId, Hub totals) {}
