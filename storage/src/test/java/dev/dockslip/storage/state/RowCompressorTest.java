package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowCompressorTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 256})
  void randomRowsComeBackEqual(int alphabetSize) {
    for (int trial = 0; trial < 100; trial++) {
      List<byte[]> rows = new ArrayList<>();
      for (int count = 0; count < 40; count++) {
        byte[] row = new byte[random.nextInt(1, random.nextBoolean() ? 20 : 3000)];
        for (int index = 0; index < row.length; index++) {
          row[index] = (byte) random.nextInt(alphabetSize);
        }
        rows.add(row);
      }
      compressAndVerify(rows);
    }
  }

  @Test
  void bytesThatRowsShareTakeLittleSpace() {

    List<byte[]> rows = random.longs(1000).mapToObj(RowCompressorTest::createRow).toList();

    assertThat(compressAndVerify(rows)).isLessThan(1000 * 30);
  }

  @Test
  void shortFieldsBetweenRandomBytesAreMatched() {
    List<byte[]> rows = new ArrayList<>();
    for (int count = 0; count < 1000; count++) {
      byte[] row = new byte[160];
      random.nextBytes(row);
      for (int offset = 3; offset < row.length; offset += 16) {
        Arrays.fill(row, offset, offset + 8, (byte) offset);
      }
      rows.add(row);
    }

    assertThat(compressAndVerify(rows)).isLessThan(1000 * 140);
  }

  private static byte[] createRow(long id) {
    return toBytes("a header that every row of this kind has " + HexFormat.of().toHexDigits(id));
  }

  /** Returns the compressed size. */
  private static int compressAndVerify(List<byte[]> rows) {
    RowCompressor compressor = new RowCompressor();
    List<byte[]> compressed = new ArrayList<>();
    for (byte[] row : rows) {
      byte[] target = new byte[RowCompressor.getMaxCompressedLength(row.length)];
      compressed.add(Arrays.copyOf(target, compressor.compress(row, 0, row.length, target, 0)));
    }
    byte[] dictionary = compressor.copyDictionary();
    for (int index = 0; index < rows.size(); index++) {
      byte[] row = rows.get(index);
      byte[] restored = RowCompressor.decompress(dictionary, compressed.get(index), 0, row.length);
      assertThat(Arrays.mismatch(restored, row)).isEqualTo(-1);
    }
    return compressed.stream().mapToInt(bytes -> bytes.length).sum();
  }
}
