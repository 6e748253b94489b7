package dev.dockslip.examples.freight;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;

/** What a shipment tells its hub. The JSON field {@code type} selects the record. */
@SnakeCaseJson
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface HubEvent {
  String shipmentId();

  /** More pallets of the shipment are at the hub. */
  @JsonTypeName("pallets_scanned")
  record PalletsScanned(String shipmentId, int palletCount) implements HubEvent {
    public PalletsScanned {
      Fields.checkId("shipment_id", shipmentId);
      Fields.checkRange("pallet_count", palletCount, 0, 10_000);
    }
  }

  /** All pallets of the shipment have left the hub. */
  @JsonTypeName("shipment_departed")
  record ShipmentDeparted(String shipmentId) implements HubEvent {
    public ShipmentDeparted {
      Fields.checkId("shipment_id", shipmentId);
    }
  }
}
