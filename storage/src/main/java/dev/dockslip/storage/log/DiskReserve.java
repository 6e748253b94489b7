package dev.dockslip.storage.log;

import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/**
 * A file of zeros beside the log's segments. A node must write before it can delete a segment, so
 * on a full disk a lower retention takes effect only with this space.
 */
final class DiskReserve {
  private static final String FILE_NAME = "reserve";
  private static final int MAX_WRITE_BYTES = 1 << 20;

  private DiskReserve() {}

  /**
   * Extends the file to {@code targetBytes}, rounded down to whole blocks, by at most {@code
   * maxAddedBytes}.
   */
  static void extendFile(Disk disk, long targetBytes, long maxAddedBytes) throws IOException {
    int blockBytes = disk.getBlockBytes();
    try (DiskFile file = disk.openFile(FILE_NAME);
        Arena arena = Arena.ofConfined()) {
      long offset = file.getSize() / blockBytes * blockBytes;
      long endOffset = Math.min(targetBytes, offset + maxAddedBytes) / blockBytes * blockBytes;
      if (offset >= endOffset) {
        return;
      }
      ByteBuffer zeros = Blocks.allocateBuffer(arena, MAX_WRITE_BYTES, blockBytes);
      for (; offset < endOffset; offset += MAX_WRITE_BYTES) {
        file.write(
            offset, zeros.clear().limit((int) Math.min(MAX_WRITE_BYTES, endOffset - offset)));
      }
      file.sync();
      disk.syncDirectory();
    }
  }

  /**
   * Deletes the file if the log exceeds what {@code settings} retain. Otherwise a supervisor's
   * restarts would use up the space before an operator has lowered the retention.
   */
  static void deleteFileIfLogCanShrink(Disk disk, WriteAheadLog.Settings settings)
      throws IOException {
    if (!disk.listFiles().contains(FILE_NAME)) {
      return;
    }
    long logBytes = 0;
    for (long number : SegmentFile.listNumbers(disk)) {
      try (DiskFile file = disk.openFile(SegmentFile.formatName(number))) {
        logBytes += file.getSize();
      }
    }
    // The head and the oldest segment can exceed the retention too.
    long slackBytes = (SegmentChain.MAX_SPARE_FILES + 2L) * settings.segmentBytes();
    if (logBytes > settings.retentionBytes() + slackBytes) {
      disk.deleteFile(FILE_NAME);
      disk.syncDirectory();
    }
  }
}
