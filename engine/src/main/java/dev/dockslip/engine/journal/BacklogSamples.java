package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Estimates each key's part of the backlog. The owner of about one byte per interval is stored in
 * {@link Table#BACKLOG_SAMPLE} until that byte's row is removed, so the cost does not depend on the
 * number of keys or rows.
 */
public final class BacklogSamples {
  private record Sample(byte[] sampleKey, KeyId owner, long byteCount) {}

  private final Journal journal;
  private final Map<ByteBuffer, List<Sample>> samplesByRowKey = new HashMap<>();
  private final Map<KeyId, Long> byteCountsByOwner = new HashMap<>();

  /** Varies the intervals, which could otherwise match a periodic order of keys. */
  private final SplittableRandom random;

  private long intervalBytes;
  private long bytesUntilSample;

  BacklogSamples(Journal journal, long seed) {
    this.journal = journal;
    random = new SplittableRandom(seed);
  }

  /**
   * Loads the stored samples. From now on, a new one is taken about every {@code intervalBytes}.
   */
  public void startSampling(long intervalBytes) {
    this.intervalBytes = intervalBytes;
    bytesUntilSample = random.nextLong(intervalBytes + 1);
    byte[] prefix = Table.BACKLOG_SAMPLE.getPrefix();
    journal.scan(
        prefix,
        prefix,
        (key, value) -> {
          ByteReader reader = new ByteReader(value);
          addSample(
              Table.readFields(key).readBytes(),
              new Sample(key, KeyId.readFrom(reader), reader.readVarint()));
          return true;
        });
  }

  /** Attributes {@code byteCount} bytes of a row that {@link Journal#removeBacklog} will delete. */
  public void attributeBytes(KeyId owner, int byteCount, Supplier<byte[]> rowKeySupplier) {
    bytesUntilSample -= byteCount;
    if (bytesUntilSample >= 0) {
      return;
    }
    if (intervalBytes == 0) {
      bytesUntilSample = 0;
      return;
    }
    long sampledBytes = 0;
    for (; bytesUntilSample < 0; sampledBytes += intervalBytes) {
      bytesUntilSample += intervalBytes / 2 + random.nextLong(intervalBytes + 1);
    }
    byte[] rowKey = rowKeySupplier.get();
    int index = samplesByRowKey.getOrDefault(ByteBuffer.wrap(rowKey), List.of()).size();
    byte[] key =
        Table.BACKLOG_SAMPLE.startKey().writeBytes(rowKey).writeVarint(index).toByteArray();
    journal.insert(key, owner.writeTo(new ByteWriter()).writeVarint(sampledBytes).toByteArray());
    addSample(rowKey, new Sample(key, owner, sampledBytes));
  }

  public long estimateBytes(KeyId owner) {
    return byteCountsByOwner.getOrDefault(owner, 0L);
  }

  /** Returns the keys that have a sample. */
  public Collection<KeyId> listOwners() {
    return byteCountsByOwner.keySet();
  }

  /** Removes the name of {@code owner} from its samples, whose rows may have other owners too. */
  public void eraseOwner(KeyId owner) {
    if (byteCountsByOwner.containsKey(owner)) {
      samplesByRowKey.entrySet().stream()
          .filter(row -> row.getValue().stream().anyMatch(sample -> sample.owner().equals(owner)))
          .map(row -> row.getKey().array())
          .sorted(Arrays::compareUnsigned)
          .toList()
          .forEach(this::removeSamples);
    }
  }

  void removeSamples(byte[] rowKey) {
    List<Sample> samples = samplesByRowKey.remove(ByteBuffer.wrap(rowKey));
    if (samples == null) {
      return;
    }
    for (Sample sample : samples) {
      journal.delete(sample.sampleKey());
      byteCountsByOwner.merge(sample.owner(), -sample.byteCount(), Long::sum);
      byteCountsByOwner.remove(sample.owner(), 0L);
    }
  }

  private void addSample(byte[] rowKey, Sample sample) {
    samplesByRowKey.computeIfAbsent(ByteBuffer.wrap(rowKey), _ -> new ArrayList<>()).add(sample);
    byteCountsByOwner.merge(sample.owner(), sample.byteCount(), Long::sum);
  }
}
