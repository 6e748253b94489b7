package dev.dockslip.benchmarks.fleet.application;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event of one shipment. Times are in epoch milliseconds. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface FleetEvent {
  String eventId();

  long recordedAt();

  /** A tracking device's position. */
  @JsonTypeName("gps_ping")
  @SnakeCaseJson
  record GpsPing(
      String eventId,
      String shipmentId,
      double lat,
      double lon,
      double speedKph,
      int heading,
      String deviceId,
      long recordedAt)
      implements FleetEvent {}

  /** A carrier's status report. */
  @JsonTypeName("carrier_message")
  @SnakeCaseJson
  record CarrierMessage(
      String eventId,
      String shipmentId,
      String carrierId,
      String status,
      String text,
      long recordedAt)
      implements FleetEvent {}

  /** Pallets that were scanned at the facility of one of the load's stops. */
  @JsonTypeName("dock_scan")
  @SnakeCaseJson
  record DockScan(
      String eventId,
      String shipmentId,
      String facilityId,
      String dockId,
      int palletCount,
      long recordedAt)
      implements FleetEvent {}

  /**
   * The first event of a shipment.
   *
   * @param milestoneTimes the due times of its timers, ascending
   * @param documents empty in the standard workload
   * @param manifest null in the standard workload
   */
  @JsonTypeName("booking")
  @SnakeCaseJson
  record Booking(
      String eventId,
      Load load,
      String deviceId,
      Position origin,
      List<Long> milestoneTimes,
      List<Document> documents,
      @Nullable Manifest manifest,
      long recordedAt)
      implements FleetEvent {}

  /** The last event of a shipment. */
  @JsonTypeName("delivery")
  @SnakeCaseJson
  record Delivery(String eventId, long recordedAt) implements FleetEvent {}
}
