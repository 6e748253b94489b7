package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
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
 *           | PATCH key patch | BEGIN_RECORD description | END_RECORD
 * patch     = previousHeadLength:varint  head  delta+
 * </pre>
 *
 * <p>A record describes one invocation and encloses its row changes. A patch changes a {@link
 * SectionedRow}, and deletes it if nothing remains; version 1 has none. Followers need no
 * application code and none of the leader's logic.
 */
public final class EntryFormat {
  static final int PUT = 0;
  static final int DELETE = 1;
  static final int DELETE_PREFIX = 2;
  static final int BEGIN_RECORD = 3;
  static final int END_RECORD = 4;
  static final int INSERT = 5;
  static final int PATCH = 6;

  private static final int VERSION = 2;
  private static final int MAX_HEADER_BYTES = 6;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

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

  /** Returns a cursor before the first operation. */
  public static EntryCursor openCursor(byte[] command) {
    return new EntryCursor(decompress(command));
  }

  /** Returns the operations of {@code command}. */
  static byte[] decompress(byte[] command) {
    ByteReader header = new ByteReader(command);
    int version = header.readByte();
    if (version < 1 || version > VERSION) {
      throw new MalformedDataException(
          "log entry has format version " + version + "; this release reads 1 to " + VERSION);
    }
    byte[] operations = new byte[header.readVarintAsInt()];
    int offset = header.getOffset();
    DECOMPRESSOR.decompress(command, offset, command.length - offset, operations, 0);
    return operations;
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
