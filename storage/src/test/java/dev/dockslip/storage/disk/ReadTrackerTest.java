package dev.dockslip.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadTrackerTest {
  private final ReadTracker tracker = new ReadTracker();

  @Test
  void overlappingReadsThatCompleteDoNotBlockAnEpoch() {
    for (int step = 0; step < 5; step++) {
      ReadTracker.Epoch read = tracker.startRead();
      assertThat(tracker.tryAdvanceEpoch()).isTrue();
      read.finishRead();
    }
  }

  @Test
  void sequenceBlocksAnEpochOnlyWithoutProgress() {
    try (ReadTracker.Sequence reads = tracker.startSequence()) {
      for (int step = 0; step < 5; step++) {
        assertThat(tracker.tryAdvanceEpoch()).isTrue();
        assertThat(tracker.tryAdvanceEpoch()).isFalse();
        reads.recordProgress();
      }
    }

    assertThat(tracker.tryAdvanceEpoch()).isTrue();
    assertThat(tracker.tryAdvanceEpoch()).isTrue();
  }

  @Test
  void blockedReadShowsAmongReadsThatComplete() {
    ReadTracker.Epoch blockedRead = tracker.startRead();
    assertThat(tracker.tryAdvanceEpoch()).isTrue();

    for (int step = 0; step < 5; step++) {
      tracker.startRead().finishRead();
      assertThat(tracker.tryAdvanceEpoch()).isFalse();
    }

    blockedRead.finishRead();
    assertThat(tracker.tryAdvanceEpoch()).isTrue();
  }
}
