package benchmark;

import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The Kafka clients of the load generators. */
final class Clients {
    private Clients() {}

    static KafkaProducer<byte[], byte[]> createProducer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", Settings.BOOTSTRAP_SERVERS,
                        "acks", "all",
                        "linger.ms", Settings.getInt("INPUT_LINGER_MS"),
                        "batch.size", 128 << 10,
                        "buffer.memory", 256L << 20,
                        "max.request.size", 8 << 20,
                        "send.buffer.bytes", -1,
                        "compression.type", Settings.getString("COMPRESSION")),
                new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Returns a consumer of the committed records in its share of the output topic's partitions. */
    static KafkaConsumer<byte[], byte[]> createEmitConsumer(int consumerIndex, int consumerCount) {
        var consumer = new KafkaConsumer<>(
                Map.<String, Object>of("bootstrap.servers", Settings.BOOTSTRAP_SERVERS,
                        "isolation.level", "read_committed",
                        "auto.offset.reset", "earliest",
                        "receive.buffer.bytes", -1,
                        "fetch.max.wait.ms", Settings.getInt("EMIT_FETCH_WAIT_MS"),
                        "max.poll.records", 2_000),
                new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(IntStream.range(0, Settings.getInt("PARTITIONS"))
                .filter(partition -> partition % consumerCount == consumerIndex)
                .mapToObj(partition -> new TopicPartition(Settings.OUTPUT_TOPIC, partition)).toList());
        return consumer;
    }
}
