package dev.dockslip.engine.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaTest {
  private final DeltaEncoder encoder = new DeltaEncoder();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 256})
  void randomEditsConvertInBothDirectionsAndStayBounded(int alphabetSize) {
    for (int trial = 0; trial < 3000; trial++) {
      byte[] source = drawBytes(random.nextInt(trial % 10 == 0 ? 5000 : 60), alphabetSize);
      byte[] target = source;
      for (int editCount = random.nextInt(6); editCount > 0; editCount--) {
        int offset = random.nextInt(target.length + 1);
        int removedCount = random.nextInt(Math.min(300, target.length - offset) + 1);
        target = splice(target, offset, removedCount, drawBytes(random.nextInt(40), alphabetSize));
      }

      assertThat(encodeAndVerify(source, target))
          .hasSizeLessThanOrEqualTo(source.length + target.length + 12);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 10_000, 1_000_000})
  void sizeFollowsTheChangesAndNotTheValue(int length) {
    byte[] source = drawBytes(length, 256);
    byte[] target = splice(source, length, 0, drawBytes(30, 256));
    target = splice(target, length / 2, 8, drawBytes(8, 256));
    target = splice(target, length / 4, 3, drawBytes(4, 256));
    target = splice(target, 10, 30, new byte[0]);

    assertThat(encodeAndVerify(source, target)).hasSizeLessThan(30 + 8 + 4 + 30 + 30);
    assertThat(encodeAndVerify(source, source)).hasSizeLessThan(6);
  }

  @Test
  void overwrittenRangesConvertAtEveryAlignment() {
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] source = drawBytes(1 + random.nextInt(trial % 10 == 0 ? 600 : 40), 256);
      byte[] target = source;
      int maxDeltaBytes = 4;
      for (int editCount = random.nextInt(4); editCount > 0; editCount--) {
        int offset = random.nextInt(target.length);
        int length = random.nextInt(Math.min(200, target.length - offset) + 1);
        target = splice(target, offset, length, drawBytes(length, 256));
        maxDeltaBytes += length + 2 * Long.BYTES + 6;
      }

      assertThat(encodeAndVerify(source, target)).hasSizeLessThanOrEqualTo(maxDeltaBytes);
    }
  }

  @Test
  void shiftIsFoundInARowThatKeepsItsLength() {
    byte[] source = drawBytes(10_000, 256);
    byte[] target = splice(source, 5, 4, drawBytes(4, 256));
    target = splice(splice(target, 10_000, 0, drawBytes(20, 256)), 100, 20, new byte[0]);

    assertThat(encodeAndVerify(source, target)).hasSizeLessThan(4 + 20 + 20 + 20);
  }

  @Test
  void equalBytesAreFoundAfterALargeInsertion() {
    byte[] source = drawBytes(500_000, 256);
    byte[] target = splice(splice(source, 499_990, 1, new byte[2]), 5, 0, drawBytes(100_000, 256));

    assertThat(encodeAndVerify(source, target)).hasSizeLessThan(100_100);
  }

  @Test
  void rowOfAnotherLengthIsRefused() {
    byte[] delta = encodeAndVerify(new byte[20], drawBytes(20, 256));

    for (int length : new int[] {19, 21}) {
      assertThatThrownBy(() -> Delta.redo(delta, new byte[length]))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private byte[] encodeAndVerify(byte[] source, byte[] target) {
    ByteWriter writer = new ByteWriter();
    encoder.writeDelta(SectionedRow.of(source), SectionedRow.of(target), 1, writer);
    byte[] delta = writer.toByteArray();
    assertThat(Arrays.mismatch(Delta.redo(delta, source), target)).isEqualTo(-1);
    assertThat(Arrays.mismatch(Delta.undo(delta, target), source)).isEqualTo(-1);
    return delta;
  }

  private byte[] drawBytes(int length, int alphabetSize) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) random.nextInt(alphabetSize);
    }
    return bytes;
  }

  private static byte[] splice(byte[] bytes, int offset, int removedCount, byte[] inserted) {
    int endOffset = offset + removedCount;
    return new ByteWriter()
        .writeRaw(bytes, 0, offset)
        .writeRaw(inserted)
        .writeRaw(bytes, endOffset, bytes.length - endOffset)
        .toByteArray();
  }
}
