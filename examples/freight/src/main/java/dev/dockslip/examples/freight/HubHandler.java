package dev.dockslip.examples.freight;

import static dev.dockslip.examples.freight.FreightApplication.HUB_UPDATES;

import dev.dockslip.api.Context;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.StoredMap;

/**
 * Keeps the inventory of a hub. A port is a hot key with many shipments, so they are entries of a
 * {@link MapState}: an event reads and writes one entry, whatever the size of the inventory.
 */
final class HubHandler implements KeyedHandler<HubEvent> {
  private static final MapState<Long> PALLETS_BY_SHIPMENT = MapState.of("pallets", Long.class);

  @Override
  public void onEvent(Context context, HubEvent event) {
    StoredMap<Long> inventory = context.state(PALLETS_BY_SHIPMENT);
    long heldCount = inventory.get(event.shipmentId()).orElse(0L);
    long change =
        switch (event) {
          case HubEvent.PalletsScanned scan -> {
            inventory.put(scan.shipmentId(), heldCount + scan.palletCount());
            yield scan.palletCount();
          }
          case HubEvent.ShipmentDeparted departure -> {
            inventory.remove(departure.shipmentId());
            yield -heldCount;
          }
        };
    Hub previous = context.state(Hub.STATE).orElse(Hub.EMPTY);
    Hub hub = new Hub(previous.eventCount() + 1, previous.palletCount() + change);
    context.state(Hub.STATE).set(hub);
    context.emit(HUB_UPDATES, new HubUpdate(context.key(), event.shipmentId(), hub));
  }
}
