package benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.application.FleetRules;
import dev.dockslip.benchmarks.fleet.application.FleetUpdate;
import dev.dockslip.benchmarks.fleet.application.Load;
import dev.dockslip.benchmarks.fleet.application.Manifest;
import dev.dockslip.benchmarks.fleet.application.Position;
import dev.dockslip.benchmarks.fleet.application.Route;
import dev.dockslip.benchmarks.fleet.application.ShipmentState;
import dev.dockslip.benchmarks.fleet.application.StopProgress;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;

/**
 * The fleet workload's handler. A ping re-arms the check-in only in the shipment's state; its stale timer is
 * moved when it comes due.
 */
final class FleetProcessor implements Processor<byte[], byte[], byte[], byte[]> {
    private final FleetRules rules;
    private final FleetServices services;
    private final Map<Integer, FleetStores> storesByPartition;
    private ProcessorContext<byte[], byte[]> context;
    private FleetStores stores;

    FleetProcessor(FleetRules rules, FleetServices services, Map<Integer, FleetStores> storesByPartition) {
        this.rules = rules;
        this.services = services;
        this.storesByPartition = storesByPartition;
    }

    @Override
    public void init(ProcessorContext<byte[], byte[]> context) {
        this.context = context;
        stores = new FleetStores(
                context.getStateStore(FleetStores.STATE_STORE), context.getStateStore(FleetStores.DETAIL_STORE));
        storesByPartition.put(context.taskId().partition(), stores);
        context.schedule(Duration.ofMillis(Settings.getInt("PUNCTUATION_MS")), PunctuationType.WALL_CLOCK_TIME,
                now -> stores.timers().fireDueTimers(now, this::fireTimer));
    }

    @Override
    public void process(Record<byte[], byte[]> record) {
        String key = new String(record.key(), UTF_8);
        FleetEvent event = FleetApplication.SHIPMENTS.eventCodec().decode(record.value());
        ShipmentState state = stores.readState(key);
        state.applyEvent(key, event);
        if (rules.requiresHold(key, event.eventId())) {
            state.holdId = services.placeHold(key, event.eventId());
        }
        String detail = null;
        switch (event) {
            case FleetEvent.GpsPing ping -> {
                armCheckIn(state);
                extendRoute(key, ping);
            }
            case FleetEvent.CarrierMessage _ -> detail = readLoad(key).describeRate();
            case FleetEvent.DockScan scan -> {
                detail = readLoad(key).describeStop(scan.facilityId());
                stores.writeStop(key, scan.facilityId(), stores.readStop(key, scan.facilityId()).addScan(scan));
            }
            case FleetEvent.Booking booking -> {
                armCheckIn(state);
                storeBooking(key, booking, state.checkInDueAt);
            }
            case FleetEvent.Delivery _ -> {
                emitUpdate(state.createEventUpdate(null));
                stores.deleteShipment(key);
                return;
            }
        }
        reviseManifest(key);
        stores.writeState(key, state);
        emitUpdate(state.createEventUpdate(detail));
    }

    private long fireTimer(String key, int timerIndex, long dueAt) {
        ShipmentState state = stores.readState(key);
        if (timerIndex == FleetTimers.CHECK_IN_INDEX) {
            if (state.checkInDueAt == dueAt) {
                armCheckIn(state);
                stores.writeState(key, state);
            }
            return state.checkInDueAt;
        }
        if (rules.requiresText(key, dueAt)) {
            state.textId = services.sendText(key, dueAt);
        }
        state.firingCount++;
        stores.writeState(key, state);
        emitUpdate(state.createFiringUpdate(dueAt));
        return dueAt + rules.milestonePeriodMs();
    }

    private void storeBooking(String key, FleetEvent.Booking booking, long checkInDueAt) {
        stores.writeValue(key, FleetApplication.LOAD, booking.load());
        booking.load().stops().forEach(stop -> stores.writeStop(key, stop.facilityId(), StopProgress.UNVISITED));
        stores.timers().writeSchedule(key, Stream.concat(Stream.of(checkInDueAt), booking.milestoneTimes().stream())
                .mapToLong(Long::longValue).toArray());
        for (int index = 0; index < booking.documents().size(); index++) {
            stores.writeValue(key, FleetApplication.DOCUMENTS.get(index), booking.documents().get(index));
        }
        if (booking.manifest() != null) {
            stores.writeValue(key, FleetApplication.MANIFEST, booking.manifest());
        }
    }

    private void armCheckIn(ShipmentState state) {
        state.checkInDueAt = context.currentSystemTimeMs() + FleetRules.CHECK_IN_INTERVAL.toMillis();
    }

    private Load readLoad(String key) {
        return stores.readValue(key, FleetApplication.LOAD).orElseThrow();
    }

    private void extendRoute(String key, FleetEvent.GpsPing ping) {
        if (rules.maxRouteLength() > 0) {
            Route route = stores.readValue(key, FleetApplication.ROUTE).orElse(Route.EMPTY);
            stores.writeValue(key, FleetApplication.ROUTE,
                    route.appendPosition(new Position(ping.lat(), ping.lon()), rules.maxRouteLength()));
        }
    }

    private void reviseManifest(String key) {
        if (rules.revisesManifest()) {
            Manifest manifest = stores.readValue(key, FleetApplication.MANIFEST).orElseThrow();
            stores.writeValue(key, FleetApplication.MANIFEST, manifest.incrementRevision());
        }
    }

    private void emitUpdate(FleetUpdate update) {
        context.forward(new Record<>(update.key().getBytes(UTF_8), FleetApplication.UPDATES.codec().encode(update),
                context.currentSystemTimeMs()));
    }
}
