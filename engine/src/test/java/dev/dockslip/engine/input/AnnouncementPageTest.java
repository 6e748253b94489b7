package dev.dockslip.engine.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.AnnouncedInput;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnnouncementPageTest {
  private static final long FIRST_POSITION = 1L << 40;
  private static final long FIRST_TIME = 1L << 41;

  private final AnnouncementPage page = new AnnouncementPage(FIRST_POSITION, FIRST_TIME);

  @Test
  void searchByKeyAgreesWithALinearSearch() {
    SplittableRandom random = new SplittableRandom(1);
    long[] keyHashes = random.longs(50).toArray();
    List<AnnouncedInput> inputs = new ArrayList<>();
    for (long position = FIRST_POSITION;
        page.canAddInput(position, FIRST_TIME);
        position += random.nextInt(1, 4)) {
      inputs.add(new AnnouncedInput(position, keyHashes[random.nextInt(keyHashes.length)]));
      page.addInput(inputs.getLast(), FIRST_TIME + inputs.size());
      long keyHash = keyHashes[random.nextInt(keyHashes.length)];
      long admittedPosition = random.nextLong(FIRST_POSITION - 2, position);
      int expectedIndex =
          IntStream.range(0, inputs.size())
              .filter(index -> inputs.get(index).position() > admittedPosition)
              .filter(index -> inputs.get(index).keyHash() == keyHash)
              .findFirst()
              .orElse(-1);

      assertThat(page.findKeyAfter(keyHash, admittedPosition)).isEqualTo(expectedIndex);
      assertThat(page.getLastPosition()).isEqualTo(position);
      assertThat(page.getTime(inputs.size() - 1)).isEqualTo(FIRST_TIME + inputs.size());
    }
  }

  @Test
  void takesNoInputWhoseOffsetsWouldOverflow() {
    assertThat(page.canAddInput(FIRST_POSITION + (1L << 31), FIRST_TIME)).isFalse();
    assertThat(page.canAddInput(FIRST_POSITION, FIRST_TIME + (1 << 15))).isFalse();
  }
}
