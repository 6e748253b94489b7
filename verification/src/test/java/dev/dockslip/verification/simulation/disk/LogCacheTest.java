package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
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

  @Test
  void servesMostOfItsSizeWithoutRetainingThePayloads() throws IOException {
    int entryBytes = 64 << 10;
    var settings = new WriteAheadLog.Settings(1 << 20, 64 << 20, 16 << 20);
    LogProcess process = new LogProcess(new SimulatedDisk(1), settings);
    PartitionLog log = process.store.getLog(0);
    List<WeakReference<byte[]>> payloads = new ArrayList<>();
    for (int index = 1; index <= 300; index++) {
      Entry entry = createEntry(index, entryBytes);
      payloads.add(new WeakReference<>(entry.payload()));
      log.append(entry);
      process.flushUntilIdle();
    }

    System.gc();

    assertThat(payloads.stream().filter(payload -> !payload.refersTo(null)).count())
        .as("reachable payloads")
        .isLessThanOrEqualTo((4 << 20) / entryBytes);
    assertThat(log.readCached(1, 300, Integer.MAX_VALUE)).isEmpty();
    checkEntries(log.readCached(121, 300, Integer.MAX_VALUE), 121, 300, entryBytes);
    checkEntries(process.readEntries(0), 1, 300, entryBytes);
    LogWindow window = log.openWindow(1, 300);
    checkEntries(
        LongStream.rangeClosed(1, 300).mapToObj(window::readEntry).toList(), 1, 300, entryBytes);
    window.close();
  }

  private static Entry createEntry(int index, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(index).nextBytes(payload);
    Entry.Type type = index % 7 == 0 ? Entry.Type.NO_OP : Entry.Type.COMMAND;
    return new Entry(index, 1 + index / 50, type, payload);
  }

  private static void checkEntries(
      List<Entry> entries, int firstIndex, int lastIndex, int payloadBytes) {
    assertThat(entries).hasSize(lastIndex - firstIndex + 1);
    for (int index = firstIndex; index <= lastIndex; index++) {
      assertThat(entries.get(index - firstIndex))
          .usingRecursiveComparison()
          .withEqualsForType(Arrays::equals, byte[].class)
          .isEqualTo(createEntry(index, payloadBytes));
    }
  }
}
