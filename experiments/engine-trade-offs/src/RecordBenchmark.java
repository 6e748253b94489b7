package dev.dockslip.engine.journal;

import dev.dockslip.experiments.LogGenerator;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/**
 * Re-encodes the production leader's entries in each format, and applies them to one follower per
 * format. Prints bytes, leader time and follower time per event.
 */
public final class RecordBenchmark {
  private static final int EVENT_COUNT = 200_000;
  private static final int[] BATCH_SIZES = {4, 32, 256};
  private static final int DELTA = 100;
  private static final int MAX_ENTRY_BYTES = 2 << 20;

  private final byte[] compressed = new byte[MAX_ENTRY_BYTES];
  private final byte[] decompressed = new byte[MAX_ENTRY_BYTES];
  private final ByteWriter deltaOperations = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();
  private final Compression productionCompression = Compression.createLz4();

  /** The rows before the current entry. A real leader has read them for the handler already. */
  private final RowCache leaderRows = createRows();

  private final List<Format> formats = new ArrayList<>();

  private final class Format {
    final boolean usesDeltas;
    final Compression compression;
    final RowCache followerRows = createRows();
    long byteCount;
    long leaderNanos;
    long followerNanos;

    Format(boolean usesDeltas, Compression compression) {
      this.usesDeltas = usesDeltas;
      this.compression = compression;
    }

    void replicateEntry(byte[] operations, int length) {
      long startNanos = System.nanoTime();
      int compressedLength = compression.compressor().apply(operations, length, compressed);
      long sentNanos = System.nanoTime();
      applyOperations(
          compression.decompressor().apply(compressed, compressedLength, decompressed),
          followerRows);
      followerNanos += System.nanoTime() - sentNanos;
      leaderNanos += sentNanos - startNanos;
      byteCount += compressedLength;
    }

    String formatResult() {
      return " | %5.1f %.2f %.2f"
          .formatted(
              (double) byteCount / EVENT_COUNT,
              leaderNanos / 1e3 / EVENT_COUNT,
              followerNanos / 1e3 / EVENT_COUNT);
    }
  }

  void main() {
    for (boolean usesDeltas : new boolean[] {false, true}) {
      formats.add(new Format(usesDeltas, Compression.createNone()));
      formats.add(new Format(usesDeltas, Compression.createLz4()));
      formats.add(new Format(usesDeltas, Compression.createZstd(List.of())));
      formats.add(new Format(usesDeltas, Compression.createZstd(collectSamples(usesDeltas))));
    }
    LogGenerator generator = new LogGenerator();
    generator.preloadKeys(this::replicateEntry);
    generator.generateEntries(EVENT_COUNT * 2, 32, this::replicateEntry);
    String[] lines = new String[formats.size()];
    Arrays.fill(lines, "");
    for (int batchSize : BATCH_SIZES) {
      formats.forEach(format -> format.byteCount = format.leaderNanos = format.followerNanos = 0);
      generator.generateEntries(EVENT_COUNT, batchSize, this::replicateEntry);
      Arrays.setAll(lines, index -> lines[index] + formats.get(index).formatResult());
    }
    generator.verifyLeader(_ -> {});
    System.out.println("bytes, leader us, follower us at batch sizes " + Arrays.toString(BATCH_SIZES));
    for (int index = 0; index < lines.length; index++) {
      Format format = formats.get(index);
      generator.verifyFollower(format.followerRows::get);
      System.out.printf(
          "%-5s %-9s%s%n", format.usesDeltas ? "delta" : "full", format.compression.name(), lines[index]);
    }
  }

  /** Returns entries for training a dictionary, from a run with another seed and producer. */
  private List<byte[]> collectSamples(boolean usesDeltas) {
    LogGenerator generator = new LogGenerator();
    RowCache rows = createRows();
    List<byte[]> samples = new ArrayList<>();
    generator.preloadKeys(command -> swapRows(decompressCommand(command), rows));
    generator.generateEntries(
        8_000,
        4,
        command -> {
          byte[] operations = decompressCommand(command);
          encodeDeltas(operations, swapRows(operations, rows));
          samples.add(usesDeltas ? deltaOperations.toByteArray() : operations);
        });
    return samples;
  }

  private void replicateEntry(byte[] command) {
    byte[] operations = decompressCommand(command);
    Queue<byte[]> previousValues = swapRows(operations, leaderRows);
    long startNanos = System.nanoTime();
    encodeDeltas(operations, previousValues);
    long deltaNanos = System.nanoTime() - startNanos;
    for (Format format : formats) {
      if (format.usesDeltas) {
        format.leaderNanos += deltaNanos;
        format.replicateEntry(deltaOperations.getBuffer(), deltaOperations.getSize());
      } else {
        format.replicateEntry(operations, operations.length);
      }
    }
  }

  private byte[] decompressCommand(byte[] command) {
    ByteReader header = new ByteReader(command);
    header.readByte();
    byte[] operations = new byte[header.readVarintAsInt()];
    byte[] block = Arrays.copyOfRange(command, header.getOffset(), command.length);
    productionCompression.decompressor().apply(block, block.length, operations);
    return operations;
  }

  /** Writes the point rows of an entry, and returns their previous values, empty for new rows. */
  private static Queue<byte[]> swapRows(byte[] operations, RowCache rows) {
    Queue<byte[]> previousValues = new ArrayDeque<>();
    for (Operation operation = new Operation(operations, operations.length); operation.advance(); ) {
      if (operation.isPointPut()) {
        byte[] previous = rows.get(operation.copyKey());
        previousValues.add(previous == null ? new byte[0] : previous);
        rows.put(operation.copyKey(), operation.copyValue());
      } else if (operation.type == EntryFormat.DELETE) {
        rows.delete(operation.copyKey());
      }
    }
    return previousValues;
  }

  private void encodeDeltas(byte[] operations, Queue<byte[]> previousValues) {
    deltaOperations.clear();
    int copiedOffset = 0;
    for (Operation operation = new Operation(operations, operations.length); operation.advance(); ) {
      byte[] previous = operation.isPointPut() ? previousValues.remove() : null;
      if (previous != null && previous.length > 0) {
        int end = operation.valueOffset + operation.valueLength;
        RowDelta.encodeDelta(previous, operations, operation.valueOffset, end, scratch.clear());
        deltaOperations
            .writeRaw(operations, copiedOffset, operation.offset - copiedOffset)
            .writeByte(DELTA)
            .writeVarint(operation.keyLength)
            .writeRaw(operations, operation.keyOffset, operation.keyLength)
            .writeVarint(scratch.getSize())
            .writeRaw(scratch.getBuffer(), 0, scratch.getSize());
        copiedOffset = end;
      }
    }
    deltaOperations.writeRaw(operations, copiedOffset, operations.length - copiedOffset);
  }

  /** Like {@link EntryFormat#apply}, with deltas and without prefetching. */
  private void applyOperations(int length, RowCache rows) {
    for (Operation operation = new Operation(decompressed, length); operation.advance(); ) {
      switch (operation.type) {
        case EntryFormat.PUT ->
            rows.put(
                decompressed,
                operation.keyOffset,
                operation.keyLength,
                operation.valueOffset,
                operation.valueLength);
        case DELTA -> {
          byte[] key = operation.copyKey();
          scratch.clear().writeRaw(key);
          RowDelta.applyDelta(
              rows.get(key), decompressed, operation.valueOffset, operation.valueLength, scratch);
          rows.put(scratch.getBuffer(), 0, key.length, key.length, scratch.getSize() - key.length);
        }
        case EntryFormat.INSERT -> rows.insert(operation.copyKey(), operation.copyValue());
        case EntryFormat.DELETE -> rows.delete(operation.copyKey());
        case EntryFormat.DELETE_PREFIX -> rows.deletePrefix(operation.copyKey());
        default -> {}
      }
    }
  }

  private static RowCache createRows() {
    return new RowCache(new InMemoryStateStore().openPartition(0));
  }

  /** Like {@link EntryCursor}, but it exposes offsets and knows {@link #DELTA}. */
  private static final class Operation {
    private final byte[] buffer;
    private final ByteReader reader;
    int type;
    int offset;
    int keyOffset;
    int keyLength;
    int valueOffset;
    int valueLength;

    Operation(byte[] buffer, int length) {
      this.buffer = buffer;
      reader = new ByteReader(buffer, 0, length);
    }

    boolean advance() {
      if (!reader.hasRemaining()) {
        return false;
      }
      offset = reader.getOffset();
      type = reader.readByte();
      keyLength = type == EntryFormat.END_RECORD ? 0 : reader.readVarintAsInt();
      keyOffset = reader.skip(keyLength);
      boolean hasValue = type == EntryFormat.PUT || type == EntryFormat.INSERT || type == DELTA;
      valueLength = hasValue ? reader.readVarintAsInt() : 0;
      valueOffset = reader.skip(valueLength);
      return true;
    }

    boolean isPointPut() {
      return type == EntryFormat.PUT && buffer[keyOffset] == RowCache.POINT_ROW_TAG;
    }

    byte[] copyKey() {
      return Arrays.copyOfRange(buffer, keyOffset, keyOffset + keyLength);
    }

    byte[] copyValue() {
      return Arrays.copyOfRange(buffer, valueOffset, valueOffset + valueLength);
    }
  }
}
