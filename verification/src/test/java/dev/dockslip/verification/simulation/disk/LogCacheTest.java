package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LogCacheTest {
  private static final int RETENTION_BYTES = 16_384;
  private static final int PAYLOAD_BYTES = 512;

  @Test
  void retainsNoMorePayloadsThanTheRetention() throws IOException {
    var settings = new WriteAheadLog.Settings(4096, RETENTION_BYTES, 32 << 20);
    LogProcess process = new LogProcess(new SimulatedDisk(1), settings);
    PartitionLog log = process.store.getLog(0);
    List<WeakReference<byte[]>> payloads = new ArrayList<>();
    for (int index = 1; index <= 1000; index++) {
      byte[] payload = new byte[PAYLOAD_BYTES];
      payloads.add(new WeakReference<>(payload));
      log.append(new Entry(index, 1, Entry.Type.COMMAND, payload));
      process.flushUntilIdle();
      log.release(index);
    }

    System.gc();

    assertThat(payloads.stream().filter(payload -> !payload.refersTo(null)).count())
        .as("reachable payloads")
        .isBetween(1L, (long) RETENTION_BYTES / PAYLOAD_BYTES);
    // The last use keeps the log reachable during the collection.
    assertThat(log.getLastIndex()).isEqualTo(1000);
  }
}
