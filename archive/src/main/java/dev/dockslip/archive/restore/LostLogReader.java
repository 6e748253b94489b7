package dev.dockslip.archive.restore;

import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.raft.Entry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads entries that a restore does not apply. It skips missing and damaged segments, which can be
 * the reason for the earlier cut.
 */
final class LostLogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostLogReader.class);

  private LostLogReader() {}

  /**
   * Passes each entry of the segments that {@code filter} selects once, in the order of indexes.
   */
  static void readEntries(
      ArchiveStream stream,
      Predicate<SegmentRange> filter,
      Executor readExecutor,
      Consumer<Entry> consumer)
      throws IOException {
    List<SegmentRange> ranges =
        stream.listAllSegments().reversed().stream()
            .filter(range -> !range.isEmpty() && filter.test(range))
            .toList();
    ReadAhead<List<Entry>> segments =
        new ReadAhead<>(
            ranges.size(), number -> readSegment(stream, ranges.get(number)), readExecutor);
    for (long lastIndex = 0; segments.hasNext(); ) {
      for (Entry entry : segments.readNext()) {
        if (entry.index() > lastIndex) {
          lastIndex = entry.index();
          consumer.accept(entry);
        }
      }
    }
  }

  private static List<Entry> readSegment(ArchiveStream stream, SegmentRange range)
      throws IOException {
    try {
      return stream.readSegment(range).entries();
    } catch (ArchiveException damage) {
      LOGGER.warn(
          "Resent inputs of this segment can create erased keys again: {}", damage.getMessage());
      return List.of();
    }
  }
}
