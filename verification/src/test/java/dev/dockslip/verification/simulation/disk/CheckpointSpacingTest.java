package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.verification.simulation.disk.LogProcess.CheckpointRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions that start together and grow at the same rate must not checkpoint together. */
final class CheckpointSpacingTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final int SEGMENTS_PER_INTERVAL = 64;
  private static final int INTERVAL_COUNT = 5;

  /** Eight of them fill a segment. */
  private static final int BATCH_BYTES = 7 << 10;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 12, 120})
  void requestsAreSpreadOverTheIntervalAndAreNoMoreFrequent(int partitionCount) throws IOException {
    long intervalBytes = (long) SEGMENTS_PER_INTERVAL * SEGMENT_BYTES;
    LogProcess process =
        new LogProcess(
            new SimulatedDisk(1), new WriteAheadLog.Settings(SEGMENT_BYTES, 2 * intervalBytes, 0));
    List<Integer> requestCounts = new ArrayList<>();
    for (long bytes = 0; bytes < INTERVAL_COUNT * intervalBytes; bytes += BATCH_BYTES) {
      for (int partition = 0; partition < partitionCount; partition++) {
        PartitionLog log = process.store.getLog(partition);
        byte[] payload = new byte[BATCH_BYTES / partitionCount - 30];
        log.append(new Entry(log.getLastIndex() + 1, 1, Entry.Type.COMMAND, payload));
      }
      process.flushUntilIdle();
      requestCounts.add(process.checkpointRequests.size());
      for (CheckpointRequest request : process.checkpointRequests) {
        PartitionLog log = process.store.getLog(request.partition());
        log.release(log.getLastIndex());
      }
      process.checkpointRequests.clear();
    }

    // One batch can cause a segment's early requests, and those whose deadline is in a segment.
    int maxCountPerSegment = Math.ceilDiv(partitionCount, SEGMENTS_PER_INTERVAL * 3 / 4);
    assertThat(Collections.max(requestCounts))
        .isLessThanOrEqualTo(Math.min(2 * maxCountPerSegment, Math.max(1, partitionCount / 2)));
    assertThat(requestCounts.stream().mapToInt(count -> count).sum())
        .isBetween((INTERVAL_COUNT - 1) * partitionCount, (INTERVAL_COUNT + 1) * partitionCount);
  }
}
