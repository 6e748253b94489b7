package dev.dockslip.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
