package dev.dockslip.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LogTailBufferTest {
  /** A reopened log does not start at address 0. */
  private static final long FIRST_ADDRESS = (1L << 33) + 12_345;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 64 << 10, 192 << 10})
  void returnsExactlyTheLastBytesWritten(int capacityBytes) {
    LogTailBuffer buffer = new LogTailBuffer(capacityBytes);
    byte[] log = new byte[4 << 20];
    random.nextBytes(log);
    for (int endOffset = 0; endOffset < 3 << 20; ) {
      int writeLength = random.nextInt(1, random.nextInt(10) == 0 ? 300_000 : 20_000);
      buffer.writeBytes(
          FIRST_ADDRESS + endOffset,
          ByteBuffer.wrap(log, endOffset, writeLength).slice(),
          writeLength);
      endOffset += writeLength;

      int startOffset = Math.max(0, endOffset - capacityBytes);
      int length = endOffset - startOffset;
      assertThat(buffer.readBytes(FIRST_ADDRESS + startOffset - 1, 1)).isNull();
      assertThat(buffer.readBytes(FIRST_ADDRESS + startOffset, length + 1)).isNull();
      for (int offset : new int[] {startOffset, startOffset + random.nextInt(length + 1)}) {
        byte[] bytes = buffer.readBytes(FIRST_ADDRESS + offset, endOffset - offset);
        assertThat(Arrays.equals(bytes, Arrays.copyOfRange(log, offset, endOffset))).isTrue();
      }
    }
  }
}
