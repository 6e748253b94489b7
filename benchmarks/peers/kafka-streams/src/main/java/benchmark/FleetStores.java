package benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.api.ValueState;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetRules;
import dev.dockslip.benchmarks.fleet.application.ShipmentState;
import dev.dockslip.benchmarks.fleet.application.StopProgress;
import dev.dockslip.benchmarks.fleet.verify.StoredShipment;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * One partition's data. The value that every event rewrites has a store of its own, so the rest is neither
 * logged nor compacted with it. Values have the codecs of the Dockslip application.
 */
record FleetStores(KeyValueStore<byte[], byte[]> states, KeyValueStore<byte[], byte[]> details, FleetTimers timers) {
    static final String STATE_STORE = "shipments";
    static final String DETAIL_STORE = "details";

    FleetStores(KeyValueStore<byte[], byte[]> states, KeyValueStore<byte[], byte[]> details) {
        this(states, details, new FleetTimers(details));
    }

    /** A shipment's details are adjacent, so that one block read serves them all. */
    static byte[] encodeDetailKey(String key, String name) {
        return (key + "/" + name).getBytes(UTF_8);
    }

    ShipmentState readState(String key) {
        byte[] stored = states.get(key.getBytes(UTF_8));
        return stored == null ? new ShipmentState() : FleetApplication.STATE.codec().decode(stored);
    }

    void writeState(String key, ShipmentState state) {
        states.put(key.getBytes(UTF_8), encodeState(FleetApplication.STATE.codec(), state));
    }

    <T> Optional<T> readValue(String key, ValueState<T> state) {
        return Optional.ofNullable(details.get(encodeDetailKey(key, state.name()))).map(state.codec()::decode);
    }

    <T> void writeValue(String key, ValueState<T> state, T value) {
        details.put(encodeDetailKey(key, state.name()), encodeState(state.codec(), value));
    }

    StopProgress readStop(String key, String facilityId) {
        return FleetApplication.STOPS.valueCodec().decode(details.get(encodeDetailKey(key, facilityId)));
    }

    void writeStop(String key, String facilityId, StopProgress progress) {
        details.put(encodeDetailKey(key, facilityId), encodeState(FleetApplication.STOPS.valueCodec(), progress));
    }

    void deleteShipment(String key) {
        timers.removeFromIndex(key);
        // put(key, null) omits the read that delete(key) performs.
        states.put(key.getBytes(UTF_8), null);
        readDetails(key).keySet().forEach(name -> details.put(encodeDetailKey(key, name), null));
    }

    /** Returns everything that is stored for {@code key}. Any thread may call this. */
    StoredShipment readShipment(String key) {
        StoredShipment shipment = new StoredShipment(new HashMap<>(), new HashMap<>(), new HashMap<>());
        readDetails(key).forEach((name, value) -> {
            if (name.equals(FleetTimers.SCHEDULE)) {
                shipment.timers().putAll(FleetTimers.decodeMilestones(value));
            } else if (name.startsWith("FAC-")) {
                shipment.stops().put(name, FleetApplication.STOPS.valueCodec().decode(value));
            } else {
                shipment.values().put(name, value);
            }
        });
        byte[] state = states.get(key.getBytes(UTF_8));
        if (state != null) {
            shipment.values().put(FleetApplication.STATE.name(), state);
            shipment.timers().put(FleetRules.CHECK_IN_TIMER, FleetApplication.STATE.codec().decode(state).checkInDueAt);
        }
        return shipment;
    }

    private Map<String, byte[]> readDetails(String key) {
        Map<String, byte[]> valuesByName = new HashMap<>();
        try (var entries = details.range(encodeDetailKey(key, ""), encodeDetailKey(key, "~"))) {
            entries.forEachRemaining(
                    entry -> valuesByName.put(new String(entry.key, UTF_8).substring(key.length() + 1), entry.value));
        }
        return valuesByName;
    }

    /** Returns the packed form in which a Dockslip node stores {@code value}. */
    private static <T> byte[] encodeState(Codec<T> codec, T value) {
        return VersionedCodec.fromCodec(codec).encodeStored(value, Integer.MAX_VALUE);
    }
}
