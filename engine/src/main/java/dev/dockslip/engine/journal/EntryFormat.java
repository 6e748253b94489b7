package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.storage.state.RowCache;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The command of a log entry: a batch of invocation records and row changes, which commit together.
 *
 * <pre>
 * command   = version:byte  length:varint  lz4(operation*)
 * operation = PUT key value | INSERT key value | DELETE key | DELETE_PREFIX prefix
 *           | BEGIN_RECORD description | END_RECORD
 * </pre>
 *
 * <p>A record describes one invocation and encloses its row changes. Followers apply the changes
 * without reading anything, so they need no application code and none of the leader's logic.
 */
public final class EntryFormat {
  static final int PUT = 0;
  static final int DELETE = 1;
  static final int DELETE_PREFIX = 2;
  static final int BEGIN_RECORD = 3;
  static final int END_RECORD = 4;
  static final int INSERT = 5;

  private static final int VERSION = 1;
  private static final int MAX_HEADER_BYTES = 6;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private record Operations(byte[] buffer, int length) {}

  /** Reused between entries, so that a small one allocates only its command. */
  private byte[] reusableBuffer = new byte[0];

  /** Returns the command that holds the first {@code length} bytes of {@code operations}. */
  byte[] encode(byte[] operations, int length) {
    ByteWriter header = new ByteWriter().writeByte(VERSION).writeVarint(length);
    byte[] buffer = getBuffer(MAX_HEADER_BYTES + COMPRESSOR.maxCompressedLength(length));
    System.arraycopy(header.getBuffer(), 0, buffer, 0, header.getSize());
    int compressedLength = COMPRESSOR.compress(operations, 0, length, buffer, header.getSize());
    return Arrays.copyOf(buffer, header.getSize() + compressedLength);
  }

  /** Returns a cursor before the first operation. It is valid until this format is used again. */
  public EntryCursor openCursor(byte[] command) {
    Operations operations = decompress(command);
    return new EntryCursor(operations.buffer(), operations.length());
  }

  /** Applies the row changes of {@code command} to {@code rows}. */
  public void apply(byte[] command, RowCache rows) {
    Operations operations = decompress(command);
    byte[] buffer = operations.buffer();
    ByteReader reader = new ByteReader(buffer, 0, operations.length());
    ByteReader lookahead = new ByteReader(buffer, 0, operations.length());
    while (reader.hasRemaining()) {
      if (reader.getOffset() == lookahead.getOffset()) {
        prefetchRows(buffer, lookahead, rows);
      }
      int operation = reader.readByte();
      switch (operation) {
        case PUT -> {
          int keyLength = reader.readVarintAsInt();
          int keyOffset = reader.skip(keyLength);
          int valueLength = reader.readVarintAsInt();
          rows.put(buffer, keyOffset, keyLength, reader.skip(valueLength), valueLength);
        }
        case INSERT -> rows.insert(reader.readBytes(), reader.readBytes());
        case DELETE -> rows.delete(reader.readBytes());
        case DELETE_PREFIX -> rows.deletePrefix(reader.readBytes());
        case BEGIN_RECORD -> reader.skip(reader.readVarintAsInt());
        case END_RECORD -> {}
        default -> throw new MalformedDataException("unknown log entry operation " + operation);
      }
    }
  }

  /** Advances {@code reader} over one batch of puts, and prefetches their rows. */
  private static void prefetchRows(byte[] buffer, ByteReader reader, RowCache rows) {
    int putCount = 0;
    while (reader.hasRemaining() && putCount < RowCache.PREFETCH_BATCH_SIZE) {
      int operation = reader.readByte();
      if (operation != END_RECORD) {
        int length = reader.readVarintAsInt();
        int offset = reader.skip(length);
        if (operation == PUT) {
          rows.addToPrefetchBatch(buffer, offset, length);
          putCount++;
        }
      }
      if (operation == PUT || operation == INSERT) {
        reader.skip(reader.readVarintAsInt());
      }
    }
    rows.prefetchBatch(/* isForReading= */ false);
  }

  /** Returns the operations of {@code command}. */
  private Operations decompress(byte[] command) {
    ByteReader header = new ByteReader(command);
    int version = header.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "log entry has format version " + version + "; this release reads " + VERSION);
    }
    int length = header.readVarintAsInt();
    byte[] buffer = getBuffer(length);
    int offset = header.getOffset();
    return new Operations(
        buffer,
        DECOMPRESSOR.decompress(command, offset, command.length - offset, buffer, 0, length));
  }

  private byte[] getBuffer(int capacity) {
    if (capacity > ByteWriter.MAX_RETAINED_BYTES) {
      return new byte[capacity];
    }
    if (reusableBuffer.length < capacity) {
      reusableBuffer = new byte[capacity + capacity / 4];
    }
    return reusableBuffer;
  }
}
