package dev.dockslip.archive;

/**
 * The entries of a segment: those after {@code previousIndex}, up to {@code lastIndex}. Names sort
 * by descending index, because a store lists only forward and the newest is needed most.
 */
public record SegmentRange(long previousIndex, long lastIndex) {
  static SegmentRange parseName(String directory, String name) throws ArchiveException {
    long[] indexes = Names.parseNumbers(directory, name, 2);
    return new SegmentRange(~indexes[1], ~indexes[0]);
  }

  /** Returns a name just before those of the segments that end at {@code lastIndex} or earlier. */
  static String formatStart(long lastIndex) {
    return Names.formatNumber(~lastIndex);
  }

  String formatName() {
    return Names.formatNumber(~lastIndex) + "-" + Names.formatNumber(~previousIndex);
  }

  public boolean contains(long index) {
    return previousIndex < index && index <= lastIndex;
  }

  public boolean isEmpty() {
    return previousIndex == lastIndex;
  }
}
