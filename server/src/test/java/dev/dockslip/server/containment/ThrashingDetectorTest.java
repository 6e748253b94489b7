package dev.dockslip.server.containment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrashingDetectorTest {
  @ParameterizedTest
  @CsvSource({
    // pause, interval, collections until one frees the heap, expected collections until detection
    "  900,  1000, 100,  6",
    "20000, 20100, 100,  4",
    "   90,   100, 100, 51",
    "  500,  1000, 100,  0",
    "20000, 20100,   4,  0",
    "   90,   100,  40,  0"
  })
  void detectsOnlyLastingCollectionsOfAFullHeap(
      long pauseMillis, long intervalMillis, int freeingInterval, int expectedCount) {
    ThrashingDetector detector = new ThrashingDetector();
    int detectionCount = 0;

    for (int count = 1; count < 100 && detectionCount == 0; count++) {
      boolean isHeapCritical = count % freeingInterval != 0;
      if (detector.addSample(count * intervalMillis, count * pauseMillis, count, isHeapCritical)) {
        detectionCount = count;
      }
    }

    assertThat(detectionCount).isEqualTo(expectedCount);
  }
}
