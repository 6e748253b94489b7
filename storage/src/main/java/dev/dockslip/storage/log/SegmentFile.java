package dev.dockslip.storage.log;

import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import java.io.IOException;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * An open file that holds one segment at a time.
 *
 * @param writtenBytes a length that was already written, within which an fsync is cheap
 */
record SegmentFile(long number, DiskFile handle, long writtenBytes) {
  private static final String PREFIX = "segment-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "(0|[1-9][0-9]{0,17})");

  /** Opens the file with {@code number}, which is created if it does not exist. */
  static SegmentFile open(Disk disk, long number) throws IOException {
    DiskFile handle = disk.openFile(PREFIX + number);
    return new SegmentFile(number, handle, handle.getSize());
  }

  /** Returns the numbers of the segment files on {@code disk}. */
  static TreeSet<Long> listNumbers(Disk disk) throws IOException {
    TreeSet<Long> numbers = new TreeSet<>();
    for (String name : disk.listFiles()) {
      if (NAME.matcher(name).matches()) {
        numbers.add(Long.parseLong(name.substring(PREFIX.length())));
      }
    }
    return numbers;
  }

  static String formatName(long number) {
    return PREFIX + number;
  }

  String getName() {
    return formatName(number);
  }
}
