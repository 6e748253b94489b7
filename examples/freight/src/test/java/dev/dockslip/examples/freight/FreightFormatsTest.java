package dev.dockslip.examples.freight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class FreightFormatsTest {
  @Test
  void decodesEachEventType() {
    assertThat(
            decodeEvent(
                """
        {"event_id":"e1","shipment_id":"SHP-1","type":"gps_ping","lat":41.5,"lon":-87.25,
         "speed_kph":88.5,"heading":270,"device_id":"DEV-1","recorded_at":5}"""))
        .isEqualTo(new ShipmentEvent.GpsPing("e1", 41.5, -87.25, 88.5, 270, "DEV-1", 5));
    assertThat(
            decodeEvent(
                """
        {"type":"carrier_message","event_id":"e2","carrier_id":"C","status":"late","text":"t","recorded_at":6}"""))
        .isEqualTo(new ShipmentEvent.CarrierMessage("e2", "C", "late", "t", 6));
    assertThat(
            decodeEvent(
                """
        {"type":"dock_scan","event_id":"e3","facility_id":"F","dock_id":"D","pallet_count":4,"recorded_at":7}"""))
        .isEqualTo(new ShipmentEvent.DockScan("e3", "F", "D", 4, 7));
  }

  @Test
  void invalidEventNamesItsField() {
    assertThatThrownBy(() -> decodeEvent("{\"type\":\"gps_ping\",\"lat\":1,\"lon\":1}"))
        .hasMessageContaining("event_id");
    assertThatThrownBy(() -> decodeEvent("{\"type\":\"gps_ping\",\"event_id\":\"e\",\"lon\":1}"))
        .hasMessageContaining("lat");
    assertThatThrownBy(
            () -> decodeEvent("{\"type\":\"gps_ping\",\"event_id\":\"e\",\"lat\":91,\"lon\":1}"))
        .hasMessageContaining("lat is 91.0");
    assertThatThrownBy(() -> decodeEvent("{\"type\":\"teleport\"}"))
        .hasMessageContaining("teleport");
  }

  @Test
  void stateSurvivesRoundTripAndShowsEventCount() {
    Shipment shipment = new Shipment();
    shipment.eventCount = 3;
    shipment.contract = new Shipment.Contract("C", "+15550100", "H", 1000, "hold-1");
    shipment.position = new Shipment.Position(1, 2, 3, 4);
    byte[] json = Shipment.STATE.codec().encode(shipment);

    assertThat(new String(json, UTF_8)).contains("\"event_count\":3", "\"hold_id\":\"hold-1\"");
    assertThat(Shipment.STATE.codec().decode(json)).usingRecursiveComparison().isEqualTo(shipment);
  }

  @Test
  void invalidPropertyIsNamed() {
    FreightApplication provider = new FreightApplication();
    assertThatThrownBy(() -> provider.createApplication(Map.of()))
        .hasMessageContaining("services.url");
    assertThatThrownBy(
            () ->
                provider.createApplication(
                    Map.of("services.url", "http://127.0.0.1:1", "check-in.interval", "2 hours")))
        .hasMessageContaining("check-in.interval is '2 hours'");
  }

  private static ShipmentEvent decodeEvent(String json) {
    return FreightApplication.SHIPMENTS.eventCodec().decode(json.getBytes(UTF_8));
  }
}
