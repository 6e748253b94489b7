package dev.dockslip.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.raft.Entry;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentTest {
  private static final String NAME = "cluster/log/segment";
  private static final Segment SEGMENT =
      new Segment(
          new SegmentHeader(
              new LogPoint(new ArchivedEntry(6, 2, 77, 0), new PartitionSummary()), 1234, 99),
          List.of(
              new Entry(7, 3, Entry.Type.NO_OP, new byte[0]),
              new Entry(8, 3, Entry.Type.COMMAND, new byte[] {1, 2, 3})));

  private final byte[] contents = SEGMENT.encode(NAME, FormatVersions.MAX);

  @Test
  void decodesWhatWasEncoded() throws ArchiveException {
    assertThat(Segment.decode(NAME, contents)).usingRecursiveComparison().isEqualTo(SEGMENT);
  }

  @Test
  void everyTruncationIsNamed() {
    for (int length = 0; length < contents.length; length++) {
      byte[] truncated = Arrays.copyOf(contents, length);
      assertThatThrownBy(() -> Segment.decode(NAME, truncated))
          .hasMessageContaining(NAME + " is truncated");
    }
  }

  @Test
  void everyFlippedBitIsNamed() {
    for (int bit = 0; bit < contents.length * Byte.SIZE; bit++) {
      byte[] damaged = contents.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(() -> Segment.decode(NAME, damaged))
          .isInstanceOf(ArchiveException.class)
          .hasMessageContaining(NAME);
    }
  }

  @Test
  void copyUnderAnotherNameIsForeign() {
    assertThatThrownBy(() -> Segment.decode("other", contents))
        .hasMessage("archive object other is foreign: it was written as " + NAME);
  }

  @Test
  void namesSortByDescendingIndex() throws ArchiveException {
    List<SegmentRange> ranges =
        List.of(new SegmentRange(16, 16), new SegmentRange(9, 16), new SegmentRange(0, 9));
    assertThat(ranges).map(SegmentRange::formatName).isSorted();
    assertThat(SegmentRange.parseName("", ranges.get(1).formatName())).isEqualTo(ranges.get(1));
  }
}
