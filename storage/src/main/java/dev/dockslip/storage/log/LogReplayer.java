package dev.dockslip.storage.log;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.log.LogStore.Condition;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the batches of a manifest's segments, and applies their records to a {@link
 * LogContents}. A complete segment with a valid {@link SegmentSummary} is not read.
 *
 * <p>Replay ends at the first invalid batch that its {@link BatchParity} cannot repair. That batch
 * is a torn tail, unless there is proof that it was durable: it lies before the manifest's sealed
 * address, or a later batch exists.
 */
final class LogReplayer {
  /** The most that one request reads, unless a single batch is longer. */
  private static final int WINDOW_BYTES = 32 << 20;

  private final Manifest manifest;
  private final LogContents contents;
  private final Disk disk;
  private final int blockBytes;
  private final Arena arena;
  private long position;
  private Condition condition;
  private @Nullable BatchHeader lastHeader;

  /** Holds the log's bytes from {@link #windowAddress} on, within one segment. */
  private ByteBuffer window = ByteBuffer.allocate(0);

  private long windowAddress;

  /** The offset up to which the current segment's file is read. */
  private long readableBytes;

  LogReplayer(Manifest manifest, LogContents contents, Disk disk, Arena arena) {
    this.manifest = manifest;
    this.contents = contents;
    this.disk = disk;
    this.blockBytes = disk.getBlockBytes();
    this.arena = arena;
    position = manifest.position();
    condition = manifest.condition();
  }

  long getPosition() {
    return position;
  }

  Condition getCondition() {
    return condition;
  }

  /**
   * Replays {@code segments} and sets their end addresses. The head must reach {@code
   * minEndAddress}.
   */
  void replaySegments(List<Segment> segments, long minEndAddress) throws IOException {
    List<String> fileNames = disk.listFiles();
    for (int i = 0; i < segments.size(); i++) {
      Segment segment = segments.get(i);
      boolean isHead = i == segments.size() - 1;
      long durableAddress = isHead ? minEndAddress : segments.get(i + 1).startAddress;
      if (!isHead
          && fileNames.contains(SegmentSummary.formatName(segment.file))
          && replaySummary(segment, durableAddress)) {
        continue;
      }
      long fileBytes = segment.file.writtenBytes();
      readableBytes =
          isHead ? fileBytes : Math.min(fileBytes, durableAddress - segment.startAddress);
      window.limit(0);
      replayBatches(segment);
      boolean hasLaterBatch = isHead && hasLaterBatch(segment);
      if (isHead && !hasLaterBatch && repairLastBatch(segment)) {
        replayBatches(segment);
      }
      if (segment.endAddress < durableAddress || hasLaterBatch) {
        throw new CorruptLogException(
            "the durable batch at offset %d of %s is damaged"
                .formatted(segment.getUsedBytes(), segment.file.getName()));
      }
      if (!isHead) {
        segment.writeSummary(disk);
      }
    }
    for (PartitionIndex partition : contents.getPartitions()) {
      partition.finishRecovery();
    }
  }

  /**
   * Checks that no sealed batch follows the replayed ones, although one manifest file may be
   * invalid, and leaves the proof of that for a restart after this one has torn a manifest file.
   *
   * <p>Only a batch that overwrites its predecessor's parity is sealed in a single file. An intact
   * parity thus proves that no such batch became durable.
   */
  void verifyEnd(Segment head, boolean hasInvalidManifestFile) throws IOException {
    BatchHeader header = lastHeader;
    if (header == null
        || header.address() < head.startAddress
        || header.nonce() != manifest.nonce()
        || head.endAddress != manifest.sealedAddress()) {
      return;
    }
    int paddedBytes = Blocks.roundUp(header.batchBytes(), blockBytes);
    ByteBuffer blocks = Blocks.allocateBuffer(arena, paddedBytes + blockBytes, blockBytes);
    head.file.handle().read(header.address() - head.startAddress, blocks);
    if (BatchParity.hasParity(blocks.rewind(), blockBytes)) {
      return;
    }
    if (hasInvalidManifestFile) {
      throw new CorruptLogException(
          "a manifest file is damaged, and so is the batch at offset %d of %s that it may have sealed"
              .formatted(head.getUsedBytes(), head.file.getName()));
    }
    BatchParity.writeParity(blocks, blockBytes);
    head.file.handle().write(head.getUsedBytes(), blocks.slice(paddedBytes, blockBytes));
  }

  /** Returns whether {@code segment} has a valid summary, which is then applied. */
  private boolean replaySummary(Segment segment, long endAddress) throws IOException {
    SegmentSummary summary = SegmentSummary.readFile(disk, segment, endAddress);
    if (summary != null) {
      summary.visitRecords(
          (buffer, start, address) -> applyRecord(buffer, start, address, segment));
      position = Math.max(position, summary.getPosition());
      segment.endAddress = endAddress;
    }
    return summary != null;
  }

  private void replayBatches(Segment segment) throws IOException {
    for (BatchHeader header; (header = readHeader(segment, segment.endAddress)) != null; ) {
      ByteBuffer batch = readBytes(segment, header.address(), header.batchBytes());
      if (!header.matchesRecords(batch)) {
        return;
      }
      for (int start = BatchHeader.BYTES;
          start < header.batchBytes();
          start += LogRecord.readEncodedBytes(batch, start)) {
        applyRecord(batch, start, header.address() + start, segment);
      }
      segment.summary.addBatch(batch, header);
      position = Math.max(position, header.position());
      lastHeader = header;
      segment.endAddress += Blocks.roundUp(header.batchBytes(), blockBytes);
    }
  }

  private void applyRecord(ByteBuffer batch, int start, long address, Segment segment) {
    switch (LogRecord.readKind(batch, start)) {
      case APPEND, RELOCATE -> applyEntry(batch, start, address, segment);
      case RESET, BASE -> {
        LogRecord record = LogRecord.decode(batch, start, address);
        contents.getPartition(record.partition).setBase(record);
      }
      case METADATA -> {
        LogRecord record = LogRecord.decode(batch, start, address);
        contents.metadataRecords.put(record.getMetadataName(), record);
      }
      case INTACT -> {
        if (address >= manifest.sealedAddress()) {
          condition = Condition.INTACT;
        }
      }
    }
  }

  /**
   * Reads the fields in place: a log holds millions of entries, and their payloads stay on disk.
   */
  private void applyEntry(ByteBuffer batch, int start, long address, Segment segment) {
    PartitionIndex partition = contents.getPartition(LogRecord.readPartition(batch, start));
    long index = LogRecord.readIndex(batch, start);
    if (LogRecord.readKind(batch, start) == LogRecord.Kind.APPEND) {
      partition.discardFrom(index);
    }
    partition.slots.putEntry(
        index, LogRecord.readTerm(batch, start), address, LogRecord.readEncodedBytes(batch, start));
    segment.includeEntry(partition.partition, index);
    if (LogRecord.readType(batch, start) == Entry.Type.MEMBERSHIP) {
      partition.putMembershipEntry(LogRecord.decode(batch, start, address).entry);
    }
  }

  /** Returns whether an invalid batch follows the valid ones, and is now repaired in the file. */
  private boolean repairLastBatch(Segment head) throws IOException {
    long tailBytes = Math.min(readableBytes - head.getUsedBytes(), WINDOW_BYTES);
    ByteBuffer tail = readBytes(head, head.endAddress, (int) (tailBytes - tailBytes % blockBytes));
    int offset =
        BatchParity.repairBlock(tail, blockBytes, header -> isCurrent(header, head.endAddress));
    if (offset >= 0) {
      head.file.handle().write(head.getUsedBytes() + offset, tail.slice(offset, blockBytes));
    }
    return offset >= 0;
  }

  private boolean hasLaterBatch(Segment head) throws IOException {
    for (long offset = head.getUsedBytes() + blockBytes;
        offset < readableBytes;
        offset += blockBytes) {
      if (readHeader(head, head.startAddress + offset) != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the header that was written at {@code address}, or null if none or a stale one was. */
  private @Nullable BatchHeader readHeader(Segment segment, long address) throws IOException {
    BatchHeader header = BatchHeader.decode(readBytes(segment, address, BatchHeader.BYTES));
    return header != null && isCurrent(header, address) ? header : null;
  }

  private boolean isCurrent(BatchHeader header, long address) {
    return header.address() == address
        && (address < manifest.sealedAddress() || header.nonce() == manifest.nonce());
  }

  /** Returns {@code byteCount} bytes from a block's {@code address}, or none if the file ends. */
  private ByteBuffer readBytes(Segment segment, long address, int byteCount) throws IOException {
    long offset = address - segment.startAddress;
    if (byteCount < 0 || offset + byteCount > readableBytes) {
      return ByteBuffer.allocate(0);
    }
    if (address < windowAddress || address + byteCount > windowAddress + window.limit()) {
      int readBytes = (int) Math.min(readableBytes - offset, Math.max(byteCount, WINDOW_BYTES));
      if (window.capacity() < readBytes) {
        int capacity = Math.max(readBytes, Integer.highestOneBit(readBytes - 1) * 2);
        window = Blocks.allocateBuffer(arena, capacity, blockBytes);
      }
      window.clear().limit(Blocks.roundUp(readBytes, blockBytes));
      segment.file.handle().read(offset, window);
      window.flip();
      windowAddress = address;
    }
    return window.slice((int) (address - windowAddress), byteCount);
  }
}
