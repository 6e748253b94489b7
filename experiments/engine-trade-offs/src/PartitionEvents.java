package dev.dockslip.experiments;

import dev.dockslip.api.Application;
import dev.dockslip.benchmarks.workload.Distribution;
import dev.dockslip.benchmarks.workload.Shard;
import dev.dockslip.benchmarks.workload.Variation;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.Services;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Input;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import picocli.CommandLine;

/**
 * The events that one of 12 partitions receives from the skewed workload at 500,000 events/s. The
 * partition does not own the first hub key. The first {@link #getKeyCount} events preload its keys.
 */
public final class PartitionEvents {
  static final Application APPLICATION =
      new WorkloadApplication()
          .createApplication(Map.of(FreightApplication.SERVICES_URL, "http://127.0.0.1"));
  static final Placement PLACEMENT =
      Placement.createUniform(
          UUID.randomUUID(), List.of(new Placement.Member(1, "node:1", "node:2")), 12, 1);
  static final int PARTITION = (PLACEMENT.findPartition(Workload.formatKey(0)).id() + 1) % 12;
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long SERVICE_LATENCY_NANOS = Workload.SERVICE_LATENCY_MS * 1_000_000L;

  private static final int TOTAL_KEY_COUNT = 1_000_000;
  private static final long NANOS_PER_EVENT = 2_000;

  private final Workload workload;
  private final BitSet ownedKeys = new BitSet();
  private final long[] expectedChecksums = new long[TOTAL_KEY_COUNT];
  private int sequence;

  /** Creates a stream with a new seed. {@code variationOptions} are those of bin/bench. */
  PartitionEvents(String... variationOptions) {
    Variation variation = CommandLine.populateCommand(new Variation(), variationOptions);
    long seed = new SplittableRandom().nextLong();
    workload = new Workload(Distribution.SKEWED, TOTAL_KEY_COUNT, seed, variation, Shard.ALL_KEYS);
    for (int index = 0; index < TOTAL_KEY_COUNT; index++) {
      ownedKeys.set(index, PLACEMENT.findPartition(Workload.formatKey(index)).id() == PARTITION);
    }
  }

  int getKeyCount() {
    return ownedKeys.cardinality();
  }

  List<String> listKeys() {
    return ownedKeys.stream().mapToObj(Workload::formatKey).toList();
  }

  /** Returns the simulated time at which {@code input} arrives. */
  static long getArrivalNanos(Input input) {
    return input.position() * NANOS_PER_EVENT;
  }

  /** Returns the mock service's answer to {@code callId}. */
  static byte[] createResponse(String callId) {
    return WorkloadApplication.PAYMENTS
        .responseCodec()
        .encode(new Services.Confirmation(callId));
  }

  List<Input> takeInputs(int count) {
    List<Input> inputs = new ArrayList<>(count);
    for (; inputs.size() < count; sequence++) {
      int keyIndex = workload.getKeyIndex(sequence);
      if (ownedKeys.get(keyIndex)) {
        String key = Workload.formatKey(keyIndex);
        long recordedAt = START_MILLIS + sequence * NANOS_PER_EVENT / 1_000_000;
        byte[] payload = workload.encodeEvent(sequence, key, recordedAt);
        inputs.add(new Input(sequence + 1, WorkloadApplication.SHIPMENTS.name(), key, payload));
        expectedChecksums[keyIndex] =
            Workload.updateChecksum(expectedChecksums[keyIndex], workload.formatEventId(sequence));
      }
    }
    return inputs;
  }

  /** Checks that the state of each key reflects all of its inputs, in order. */
  void verifyStates(Function<String, byte[]> readState) {
    for (String key : listKeys()) {
      long expected = expectedChecksums[Workload.parseKeyIndex(key)];
      long actual = WorkloadApplication.STATE.codec().decode(readState.apply(key)).checksum;
      if (actual != expected) {
        throw new IllegalStateException(
            "key %s has checksum %d, expected %d".formatted(key, actual, expected));
      }
    }
  }
}
