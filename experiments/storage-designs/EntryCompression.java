import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.protocol.ByteWriter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compares LZ4 with zstd on the entries that capture-entries.patch has written. The arguments are
 * that file, and the number of invocation records to take from its end.
 */
final class EntryCompression {
  private static final int ROUND_COUNT = 5;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  /** Converts all of {@code source}, and returns the number of bytes written to {@code target}. */
  private interface Converter {
    int convertBytes(byte[] source, byte[] target);
  }

  private record Codec(String name, Converter compressor, Converter decompressor) {}

  private record Entry(byte[] operations, int recordCount) {}

  public static void main(String[] arguments) throws IOException {
    List<Entry> entries = readLastEntries(arguments[0], Integer.parseInt(arguments[1]));
    Codec lz4 = new Codec("LZ4", LZ4.fastCompressor()::compress, LZ4.safeDecompressor()::decompress);
    for (int minRecordCount : new int[] {0, 100}) {
      List<Entry> merged = mergeEntries(entries, minRecordCount);
      double recordCount = merged.stream().mapToLong(Entry::recordCount).sum();
      System.out.printf(
          "%.1f records per entry, %.0f bytes per record%n",
          recordCount / merged.size(),
          merged.stream().mapToLong(entry -> entry.operations.length).sum() / recordCount);
      for (Codec codec : List.of(lz4, createZstd(-1), createZstd(1))) {
        measureCodec(codec, merged, recordCount);
      }
    }
  }

  private static Codec createZstd(int level) {
    ZstdCompressCtx compressor =
        new ZstdCompressCtx().setLevel(level).setContentSize(false).setMagicless(true);
    ZstdDecompressCtx decompressor = new ZstdDecompressCtx().setMagicless(true);
    return new Codec(
        "zstd " + level,
        (source, target) -> compressor.compress(target, source),
        (source, target) -> decompressor.decompress(target, source));
  }

  private static void measureCodec(Codec codec, List<Entry> entries, double recordCount) {
    List<byte[]> inputs = entries.stream().map(Entry::operations).toList();
    byte[] buffer = new byte[64 << 20];
    List<byte[]> outputs = new ArrayList<>();
    for (byte[] input : inputs) {
      outputs.add(Arrays.copyOf(buffer, codec.compressor.convertBytes(input, buffer)));
      int length = codec.decompressor.convertBytes(outputs.getLast(), buffer);
      if (!Arrays.equals(input, 0, input.length, buffer, 0, length)) {
        throw new IllegalStateException(codec.name + " changed entry " + outputs.size());
      }
    }
    System.out.printf(
        "  %-8s %4.0f bytes, %.2f us to compress, %.2f us to decompress%n",
        codec.name,
        outputs.stream().mapToLong(output -> output.length).sum() / recordCount,
        measureCpuMicros(codec.compressor, inputs, buffer) / recordCount,
        measureCpuMicros(codec.decompressor, outputs, buffer) / recordCount);
  }

  /** Returns the thread CPU time of the fastest round. */
  private static double measureCpuMicros(Converter converter, List<byte[]> inputs, byte[] buffer) {
    var threads = ManagementFactory.getThreadMXBean();
    long minNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      inputs.forEach(input -> converter.convertBytes(input, buffer));
      minNanos = Math.min(minNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    return minNanos / 1000.0;
  }

  private static List<Entry> readLastEntries(String file, int maxRecordCount) throws IOException {
    ArrayDeque<Entry> entries = new ArrayDeque<>();
    int recordCount = 0;
    try (var input = new DataInputStream(new BufferedInputStream(new FileInputStream(file)))) {
      while (input.available() > 0) {
        byte[] operations = input.readNBytes(input.readInt());
        entries.add(new Entry(operations, countRecords(operations)));
        recordCount += entries.getLast().recordCount;
        while (recordCount > maxRecordCount) {
          recordCount -= entries.remove().recordCount;
        }
      }
    }
    return List.copyOf(entries);
  }

  private static int countRecords(byte[] operations) {
    byte[] compressed = LZ4.fastCompressor().compress(operations);
    ByteWriter command = new ByteWriter().writeByte(2).writeVarint(operations.length);
    command.writeRaw(compressed, 0, compressed.length);
    int recordCount = 0;
    for (EntryCursor cursor = EntryFormat.openCursor(command.toByteArray()); cursor.advance(); ) {
      recordCount += cursor.isRecordStart() ? 1 : 0;
    }
    return recordCount;
  }

  /** Concatenates consecutive entries, which approximates those of a higher rate. */
  private static List<Entry> mergeEntries(List<Entry> entries, int minRecordCount) {
    List<Entry> merged = new ArrayList<>();
    ByteWriter operations = new ByteWriter();
    int recordCount = 0;
    for (Entry entry : entries) {
      operations.writeRaw(entry.operations, 0, entry.operations.length);
      recordCount += entry.recordCount;
      if (recordCount >= minRecordCount) {
        merged.add(new Entry(operations.toByteArray(), recordCount));
        operations.clear();
        recordCount = 0;
      }
    }
    return merged;
  }
}
