package dev.dockslip.benchmarks.fleet.application;

import dev.dockslip.examples.freight.SnakeCaseJson;

/**
 * The request to either service.
 *
 * @param triggerId the id of the event, or the due time of the firing
 */
@SnakeCaseJson
public record ServiceRequest(String shipmentId, String triggerId) {
  public static ServiceRequest createText(String shipmentId, long dueAt) {
    return new ServiceRequest(shipmentId, Long.toString(dueAt));
  }
}
