package dev.dockslip.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * A consumer that reports a response that arrives too slowly for {@code request.timeout.ms}.
 * Kafka's client would discard it, and repeat the same fetch, without an error and without end. See
 * journal/slow-kafka-links.md.
 */
final class MonitoredConsumer extends KafkaConsumer<byte[], byte[]> {
  private static final long MAX_SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MIN_SAMPLES_PER_TIMEOUT = 16;

  /** A single pause of the caller or the broker also stretches a response, over fewer samples. */
  private static final int MIN_PROGRESS_COUNT = 3;

  /**
   * A broker's counters.
   *
   * @param startTimeNanos of the first sample with {@code responseCount}
   * @param progressCount how many samples since then had a higher {@code byteCount}
   */
  private record Sample(
      Object responseCount, Object byteCount, long startTimeNanos, int progressCount) {}

  private final Duration requestTimeout;
  private final Runnable timeoutExtension;
  private final long sampleIntervalNanos;
  private final Map<MetricName, Sample> samples = new HashMap<>();
  private long sampleTimeNanos = System.nanoTime();
  private boolean isReceivingResponse;

  /** {@code timeoutExtension} gives later consumers more than {@code requestTimeout}. */
  MonitoredConsumer(
      Map<String, Object> properties, Duration requestTimeout, Runnable timeoutExtension) {
    super(properties);
    this.requestTimeout = requestTimeout;
    this.timeoutExtension = timeoutExtension;
    sampleIntervalNanos =
        Math.min(MAX_SAMPLE_INTERVAL_NANOS, requestTimeout.toNanos() / MIN_SAMPLES_PER_TIMEOUT);
  }

  /**
   * @throws TimeoutException if a response has been arriving for half of the request timeout. The
   *     caller must replace this consumer
   */
  @Override
  public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    if (System.nanoTime() - sampleTimeNanos >= sampleIntervalNanos) {
      sampleTimeNanos = System.nanoTime();
      sampleResponses();
    }
    return super.poll(timeout);
  }

  /** Returns whether an incomplete response has grown between the last two samples. */
  boolean isReceivingResponse() {
    return isReceivingResponse;
  }

  private void sampleResponses() {
    isReceivingResponse = false;
    Map<MetricName, ? extends Metric> metrics = metrics();
    metrics.forEach(
        (name, responses) -> {
          if (name.name().equals("response-total") && name.tags().containsKey("node-id")) {
            Metric bytes =
                metrics.get(new MetricName("incoming-byte-total", name.group(), "", name.tags()));
            if (bytes != null) {
              recordSample(name, responses.metricValue(), bytes.metricValue());
            }
          }
        });
  }

  private void recordSample(MetricName name, Object responseCount, Object byteCount) {
    Sample previous = samples.get(name);
    if (previous == null || !previous.responseCount().equals(responseCount)) {
      samples.put(name, new Sample(responseCount, byteCount, sampleTimeNanos, 0));
    } else if (!previous.byteCount().equals(byteCount)) {
      isReceivingResponse = true;
      int progressCount = previous.progressCount() + 1;
      samples.put(
          name, new Sample(responseCount, byteCount, previous.startTimeNanos(), progressCount));
      Duration duration = Duration.ofNanos(sampleTimeNanos - previous.startTimeNanos());
      if (progressCount >= MIN_PROGRESS_COUNT
          && duration.compareTo(requestTimeout.dividedBy(2)) >= 0) {
        timeoutExtension.run();
        throw new TimeoutException(
            "a response of broker %s has been arriving for %d ms, so the link is too slow for a request.timeout.ms of %d; the next attempt has a longer one"
                .formatted(
                    name.tags().get("node-id"), duration.toMillis(), requestTimeout.toMillis()));
      }
    }
  }
}
