package benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.benchmarks.fleet.FleetSystem;
import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetUpdate;
import dev.dockslip.benchmarks.fleet.verify.ShipmentReader;
import dev.dockslip.benchmarks.load.EmitReader;
import dev.dockslip.benchmarks.load.EventSubmitter;
import dev.dockslip.client.Outcome;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The clients of the fleet workload. An event counts as acknowledged once its emit is read, committed. */
final class KafkaFleet implements FleetSystem {
    private static final Outcome PROCESSED = new Outcome(Outcome.Status.PROCESSED, null, null);

    private final FleetWorkload workload;
    private final Map<Integer, CompletableFuture<Outcome>> outcomesBySequence = new ConcurrentHashMap<>();

    KafkaFleet(FleetWorkload workload) {
        this.workload = workload;
    }

    @Override
    public EventSubmitter createSubmitter(int senderIndex) {
        return new TopicWriter();
    }

    @Override
    public EmitReader createEmitReader(Consumer<FleetUpdate> listener) {
        return new TopicReader(listener);
    }

    @Override
    public ShipmentReader createShipmentReader() {
        return StateEndpoint::fetchShipments;
    }

    private final class TopicWriter implements EventSubmitter {
        private final KafkaProducer<byte[], byte[]> producer = Clients.createProducer();

        @Override
        public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
            CompletableFuture<Outcome> outcome = new CompletableFuture<>();
            outcomesBySequence.put(sequence, outcome);
            producer.send(new ProducerRecord<>(Settings.INPUT_TOPIC, key.getBytes(UTF_8), event), (_, failure) -> {
                if (failure != null) {
                    outcome.complete(new Outcome(Outcome.Status.UNKNOWN, null, failure.toString()));
                }
            });
            return outcome;
        }

        @Override
        public void close() {
            producer.close(Duration.ZERO);
        }
    }

    private final class TopicReader implements EmitReader {
        private final int threadCount = Math.min(3, Settings.getInt("PARTITIONS"));
        private final ExecutorService threads = Executors.newFixedThreadPool(threadCount);
        private final CompletableFuture<Object> termination;
        private volatile boolean isClosed;

        TopicReader(Consumer<FleetUpdate> listener) {
            termination = CompletableFuture.anyOf(IntStream.range(0, threadCount)
                    .mapToObj(index -> CompletableFuture.runAsync(() -> readEmits(index, listener), threads))
                    .toArray(CompletableFuture<?>[]::new));
        }

        private void readEmits(int threadIndex, Consumer<FleetUpdate> listener) {
            try (var consumer = Clients.createEmitConsumer(threadIndex, threadCount)) {
                while (!isClosed) {
                    for (var record : consumer.poll(Duration.ofMillis(100))) {
                        FleetUpdate emit = FleetApplication.UPDATES.codec().decode(record.value());
                        listener.accept(emit);
                        // A firing's emit names an event that has already been acknowledged.
                        var outcome = outcomesBySequence.remove(workload.parseSequence(emit.eventId()));
                        if (outcome != null) {
                            outcome.complete(PROCESSED);
                        }
                    }
                }
            }
        }

        @Override
        public Future<?> getTermination() {
            return termination;
        }

        @Override
        public void close() {
            isClosed = true;
            threads.close();
        }
    }
}
