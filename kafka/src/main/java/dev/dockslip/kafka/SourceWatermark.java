package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Producer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the timers up to which time a source has read its topic. A thread of its own asks the
 * leaders for their end offsets, and the watermark advances to the time of that request once the
 * source has passed them. So it stops whatever holds up the source or a leader. Thread-safe.
 */
final class SourceWatermark implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceWatermark.class);

  /** Timers wait for the next request, so this adds to their delay. */
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);

  private static final int REQUEST_TIMEOUT_MILLIS = 2000;

  /** A source that takes longer to reach the end offsets reports its partitions as lagging. */
  private static final long MAX_CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Progress(SourcePartition partition, long unreadOffset) {}

  private final AdminClient admin;
  private final Producer producer;
  private final Thread thread;
  private final Map<TopicPartition, Progress> progressByPartition = new HashMap<>();

  /** Starts the watermark of {@code producer} at the current time. */
  SourceWatermark(String sourceName, AdminClient admin, Producer producer) {
    this.admin = admin;
    this.producer = producer;
    producer.advanceSourceWatermark(Duration.ZERO);
    thread = Thread.ofPlatform().name("watermark-" + sourceName).daemon().unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  /** Takes in what the source has submitted. Called on the source's thread. */
  synchronized void recordProgress(List<SourcePartition> partitions) {
    for (SourcePartition partition : partitions) {
      progressByPartition.put(
          partition.getTopicPartition(), new Progress(partition, partition.getUnreadOffset()));
    }
    notifyAll();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        long startNanos = System.nanoTime();
        try {
          advanceWatermark(startNanos);
        } catch (ExecutionException exception) {
          LOGGER.debug("The watermark stays behind without the end offsets", exception);
        }
        Thread.sleep(REQUEST_INTERVAL.minusNanos(System.nanoTime() - startNanos));
      }
    } catch (InterruptedException _) {
      // The source is closed.
    }
  }

  private void advanceWatermark(long startNanos) throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetSpec> request = createRequest();
    if (!request.isEmpty()) {
      ListOffsetsOptions options =
          new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(REQUEST_TIMEOUT_MILLIS);
      awaitOffsets(admin.listOffsets(request, options).all().get());
      producer.advanceSourceWatermark(Duration.ofNanos(System.nanoTime() - startNanos));
    }
  }

  private synchronized Map<TopicPartition, OffsetSpec> createRequest() {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    progressByPartition.keySet().forEach(partition -> request.put(partition, OffsetSpec.latest()));
    return request;
  }

  private synchronized void awaitOffsets(Map<TopicPartition, ListOffsetsResultInfo> ends)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + MAX_CATCH_UP_NANOS;
    for (List<SourcePartition> lagging = listLaggingPartitions(ends);
        !lagging.isEmpty();
        lagging = listLaggingPartitions(ends)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        lagging.forEach(partition -> partition.reportLag(OptionalLong.empty()));
        deadlineNanos = System.nanoTime() + MAX_CATCH_UP_NANOS;
      }
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  private List<SourcePartition> listLaggingPartitions(
      Map<TopicPartition, ListOffsetsResultInfo> ends) {
    return ends.entrySet().stream()
        .filter(end -> getProgress(end.getKey()).unreadOffset() < end.getValue().offset())
        .map(end -> getProgress(end.getKey()).partition())
        .toList();
  }

  private Progress getProgress(TopicPartition partition) {
    return requireNonNull(progressByPartition.get(partition));
  }
}
