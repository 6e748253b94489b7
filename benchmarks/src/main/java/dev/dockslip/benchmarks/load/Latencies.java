package dev.dockslip.benchmarks.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * A histogram of latencies as plain arrays, which generators can exchange as JSON.
 *
 * @param counts how often each element of {@code micros} occurred
 */
public record Latencies(List<Long> micros, List<Long> counts) {
  static Latencies copyOf(Histogram histogram) {
    Latencies latencies = new Latencies(new ArrayList<>(), new ArrayList<>());
    for (var bucket : histogram.recordedValues()) {
      latencies.micros.add(histogram.lowestEquivalentValue(bucket.getValueIteratedTo()));
      latencies.counts.add(bucket.getCountAtValueIteratedTo());
    }
    return latencies;
  }

  /** Returns the histogram of all latencies in {@code parts}. */
  static Histogram mergeAll(Stream<Latencies> parts) {
    Histogram histogram = Phase.createHistogram();
    parts.forEach(
        part -> {
          for (int index = 0; index < part.micros.size(); index++) {
            histogram.recordValueWithCount(part.micros.get(index), part.counts.get(index));
          }
        });
    return histogram;
  }
}
