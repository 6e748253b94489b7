package benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.benchmarks.fleet.application.FleetRules;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.streams.state.KeyValueStore;

/**
 * One partition's timers. A shipment's due times are one value, its schedule, with the check-in first. Only
 * the earliest is in the index, which is ordered by due time.
 */
final class FleetTimers {
    static final String SCHEDULE = "schedule";
    static final int CHECK_IN_INDEX = 0;

    /** Handles a due timer, and returns its next due time. */
    interface Listener {
        long fireTimer(String key, int timerIndex, long dueAt);
    }

    private final KeyValueStore<byte[], byte[]> store;
    /** Lower bound of the due times in the index; avoids iterating over tombstones. */
    private long earliestDueAt;

    FleetTimers(KeyValueStore<byte[], byte[]> store) {
        this.store = store;
    }

    static Map<String, Long> decodeMilestones(byte[] schedule) {
        long[] dueTimes = decodeSchedule(schedule);
        return IntStream.range(1, dueTimes.length).boxed().collect(
                Collectors.toMap(index -> FleetRules.formatMilestoneName(index - 1), index -> dueTimes[index]));
    }

    void writeSchedule(String key, long[] dueTimes) {
        ByteBuffer schedule = ByteBuffer.allocate(dueTimes.length * Long.BYTES);
        schedule.asLongBuffer().put(dueTimes);
        store.put(FleetStores.encodeDetailKey(key, SCHEDULE), schedule.array());
        int timerIndex = findEarliestIndex(dueTimes);
        store.put(encodeIndexKey(dueTimes[timerIndex], key), new byte[] {(byte) timerIndex});
        earliestDueAt = Math.min(earliestDueAt, dueTimes[timerIndex]);
    }

    void removeFromIndex(String key) {
        long[] dueTimes = readSchedule(key);
        store.put(encodeIndexKey(dueTimes[findEarliestIndex(dueTimes)], key), null);
    }

    void fireDueTimers(long now, Listener listener) {
        if (now <= earliestDueAt) {
            return;
        }
        try (var entries = store.range(encodeIndexKey(earliestDueAt, ""), encodeIndexKey(now, ""))) {
            earliestDueAt = now;
            entries.forEachRemaining(entry -> {
                store.put(entry.key, null);
                String key = new String(entry.key, Long.BYTES, entry.key.length - Long.BYTES, UTF_8);
                long[] dueTimes = readSchedule(key);
                int timerIndex = entry.value[0];
                dueTimes[timerIndex] = listener.fireTimer(key, timerIndex, dueTimes[timerIndex]);
                writeSchedule(key, dueTimes);
            });
        }
    }

    private long[] readSchedule(String key) {
        return decodeSchedule(store.get(FleetStores.encodeDetailKey(key, SCHEDULE)));
    }

    private static long[] decodeSchedule(byte[] schedule) {
        long[] dueTimes = new long[schedule.length / Long.BYTES];
        ByteBuffer.wrap(schedule).asLongBuffer().get(dueTimes);
        return dueTimes;
    }

    private static int findEarliestIndex(long[] dueTimes) {
        return IntStream.range(0, dueTimes.length)
                .reduce((earliest, index) -> dueTimes[index] < dueTimes[earliest] ? index : earliest).orElseThrow();
    }

    /** The first byte of a due time is 0, so the index precedes all other keys of the store. */
    private static byte[] encodeIndexKey(long dueAt, String key) {
        return ByteBuffer.allocate(Long.BYTES + key.length()).putLong(dueAt).put(key.getBytes(UTF_8)).array();
    }
}
