package dev.dockslip.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FileAppenderTest {
  @ParameterizedTest
  @ValueSource(ints = {300, 100_000, 700_000})
  void writesWholeChunksAndThenTheRemainder(int maxRecordBytes, @TempDir Path directory)
      throws IOException {
    SplittableRandom random = new SplittableRandom(maxRecordBytes);
    Path path = directory.resolve("file");
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    try (FileAppender file = new FileAppender(path)) {
      while (expected.size() < 3 << 19) {
        byte[] record = new byte[random.nextInt(maxRecordBytes)];
        random.nextBytes(record);
        ByteBuffer buffer = file.reserveBytes(record.length);
        int offset = buffer.position();
        buffer.put(record);
        expected.writeBytes(record);

        assertThat(file.computeChecksumFrom(offset))
            .isEqualTo(ImmutableFile.computeChecksum(record, 0, record.length));
        assertThat(Files.size(path) % FileAppender.CHUNK_BYTES).isZero();
      }
      file.sync();
    }

    assertThat(Arrays.mismatch(Files.readAllBytes(path), expected.toByteArray())).isEqualTo(-1);
  }
}
