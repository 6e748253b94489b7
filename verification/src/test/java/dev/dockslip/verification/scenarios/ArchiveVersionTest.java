package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A release of format 4 reads only objects of version 1, and must restore no later format. */
class ArchiveVersionTest extends ArchiveScenario {
  /** The version follows the magic number. */
  private static final int VERSION_OFFSET = Integer.BYTES;

  @ParameterizedTest
  @CsvSource({"4, 1", "5, 2"})
  void segmentHasTheVersionOfItsFormat(int formatVersion, byte expectedVersion) throws IOException {
    startClusterAtFormat(formatVersion);
    runFor(Duration.ofSeconds(5));
    processEvent("key", "event");
    runFor(Duration.ofSeconds(5));

    var stream = getArchive().findLastStream(cluster.getPlacement().timelineId(), 0);
    byte[] contents = store.getObject(stream.getSegmentName(stream.findSegment(Long.MAX_VALUE)));

    assertThat(contents[VERSION_OFFSET]).isEqualTo(expectedVersion);
  }
}
