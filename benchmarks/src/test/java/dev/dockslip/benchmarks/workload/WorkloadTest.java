package dev.dockslip.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class WorkloadTest {
  private static final int KEY_COUNT = 1_000;
  private static final int SAMPLE_COUNT = 3_000_000;

  @Test
  void skewedKeysHaveTheirShares() {
    int[] counts = countEventsByKey(Distribution.SKEWED);
    assertThat(counts[0]).isCloseTo(SAMPLE_COUNT / 30, withinPercentage(2));
    for (int keyIndex = 1; keyIndex < 10; keyIndex++) {
      assertThat(counts[keyIndex]).isCloseTo(SAMPLE_COUNT / 30 / 9, withinPercentage(5));
    }
    assertThat((double) counts[10] / counts[109])
        .isCloseTo(Math.pow(100, 0.7), withinPercentage(5));
  }

  @Test
  void shardsTogetherHaveTheWholeDistribution() {
    int[] counts = new int[KEY_COUNT];
    for (int index = 0; index < 3; index++) {
      Shard shard = new Shard(index, 3, Workload::parseKeyIndex);
      Workload workload = new Workload(Distribution.SKEWED, KEY_COUNT, 1, new Variation(), shard);
      for (int count = 0; count < SAMPLE_COUNT * workload.getEventShare(); count++) {
        int keyIndex = workload.getKeyIndex(KEY_COUNT + count);
        counts[keyIndex] += keyIndex % 3 == index ? 1 : SAMPLE_COUNT;
      }
    }
    assertThat(IntStream.of(counts).sum()).isCloseTo(SAMPLE_COUNT, within(3));
    assertThat(counts[0]).isCloseTo(SAMPLE_COUNT / 30, withinPercentage(2));
    assertThat((double) counts[10] / counts[11]).isCloseTo(Math.pow(2, 0.7), withinPercentage(5));
  }

  @Test
  void maxCallingShareLimitsOnlyTheBusiestCallingKeys() {
    Variation variation = CommandLine.populateCommand(new Variation(), "--max-calling-share=0.01");
    double[] weights = Distribution.SKEWED.computeWeights(KEY_COUNT, variation);
    double totalWeight = DoubleStream.of(weights).sum();
    assertThat(weights[0] / totalWeight).isCloseTo(1.0 / 30, withinPercentage(0.1));
    assertThat(weights[10] / totalWeight).isCloseTo(0.01, withinPercentage(10));
    assertThat(weights[11]).isEqualTo(weights[10]);
    assertThat(weights[109]).isEqualTo(Math.pow(100, -0.7));
  }

  @Test
  void uniformKeysAreEquallyLikely() {
    for (int count : countEventsByKey(Distribution.UNIFORM)) {
      assertThat(count).isCloseTo(SAMPLE_COUNT / KEY_COUNT, withinPercentage(10));
    }
  }

  @Test
  void hubHasOneKey() {
    assertThat(countEventsByKey(Distribution.HUB)).containsExactly(SAMPLE_COUNT);
  }

  @Test
  void eventsHaveTheirTypeSharesSizeAndCallRate() {
    Workload workload = new Workload(Distribution.UNIFORM, KEY_COUNT, 1);
    Map<String, Integer> countsByType = new HashMap<>();
    int eventCount = 200_000;
    int byteCount = 0;
    int callCount = 0;
    for (int sequence = 10_000_000; sequence < 10_000_000 + eventCount; sequence++) {
      byte[] json = workload.encodeEvent(sequence, Workload.formatKey(42), 1_800_000_000_000L);
      WorkloadApplication.Event event = WorkloadApplication.SHIPMENTS.eventCodec().decode(json);
      assertThat(workload.parseSequence(event.eventId)).isEqualTo(sequence);
      assertThat(Workload.requiresCall(9, event.eventId, false)).isFalse();
      countsByType.merge(event.type, 1, Integer::sum);
      byteCount += json.length;
      callCount += Workload.requiresCall(10, event.eventId, false) ? 1 : 0;
    }
    assertThat(countsByType.get("gps_ping")).isCloseTo(eventCount * 90 / 100, withinPercentage(1));
    assertThat(countsByType.get("carrier_message"))
        .isCloseTo(eventCount * 7 / 100, withinPercentage(5));
    assertThat(countsByType.get("dock_scan")).isCloseTo(eventCount * 3 / 100, withinPercentage(5));
    assertThat(byteCount / eventCount).isCloseTo(200, withinPercentage(5));
    assertThat(callCount).isCloseTo(eventCount / 100, withinPercentage(10));
  }

  private static int[] countEventsByKey(Distribution distribution) {
    Workload workload = new Workload(distribution, KEY_COUNT, 1);
    int[] counts = new int[workload.getKeyCount()];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      counts[workload.getKeyIndex(workload.getKeyCount() + index)]++;
    }
    return counts;
  }
}
