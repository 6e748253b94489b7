package dev.dockslip.examples.freight;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import org.jspecify.annotations.Nullable;

/** What a shipment receives. The JSON field {@code type} selects the record. */
@SnakeCaseJson
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface ShipmentEvent {
  String eventId();

  /** Returns the time at the source, in epoch milliseconds. */
  long recordedAt();

  /** A carrier agreed to haul the shipment to hub {@code hubId}. Its payment is put on hold. */
  @JsonTypeName("tender_accepted")
  record TenderAccepted(
      String eventId,
      String carrierId,
      String driverPhone,
      String hubId,
      long rateCents,
      long recordedAt)
      implements ShipmentEvent {
    public TenderAccepted {
      Fields.checkId("event_id", eventId);
      Fields.checkId("carrier_id", carrierId);
      Fields.checkId("driver_phone", driverPhone);
      Fields.checkId("hub_id", hubId);
      Fields.checkRange("rate_cents", (double) rateCents, 1, 100_000_000);
    }
  }

  /** A position from the truck's tracking device. It counts as the driver's check-in. */
  @JsonTypeName("gps_ping")
  record GpsPing(
      String eventId,
      @JsonProperty(required = true) double lat,
      @JsonProperty(required = true) double lon,
      double speedKph,
      double heading,
      @Nullable String deviceId,
      long recordedAt)
      implements ShipmentEvent {
    public GpsPing {
      Fields.checkId("event_id", eventId);
      Fields.checkRange("lat", lat, -90, 90);
      Fields.checkRange("lon", lon, -180, 180);
    }
  }

  /** A status from the carrier. {@link #APPROACHING} and {@link #DELIVERED} trigger actions. */
  @JsonTypeName("carrier_message")
  record CarrierMessage(
      String eventId,
      @Nullable String carrierId,
      String status,
      @Nullable String text,
      long recordedAt)
      implements ShipmentEvent {
    public static final String APPROACHING = "approaching";
    public static final String DELIVERED = "delivered";

    public CarrierMessage {
      Fields.checkId("event_id", eventId);
      Fields.checkId("status", status);
    }
  }

  /** Pallets of the shipment were scanned at hub {@code facilityId}. */
  @JsonTypeName("dock_scan")
  record DockScan(
      String eventId, String facilityId, @Nullable String dockId, int palletCount, long recordedAt)
      implements ShipmentEvent {
    public DockScan {
      Fields.checkId("event_id", eventId);
      Fields.checkId("facility_id", facilityId);
      Fields.checkRange("pallet_count", palletCount, 0, 10_000);
    }
  }
}
