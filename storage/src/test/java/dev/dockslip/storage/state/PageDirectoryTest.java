package dev.dockslip.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PageDirectoryTest {
  /** Zeros look like the padding of a shorter key, and the other bytes differ in their sign. */
  private static final byte[] KEY_BYTES = {0, 1, (byte) 0x80, (byte) 0xFF};

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 12, 30})
  void matchesATreeMapWhileItGrowsAndEmpties(int commonPrefixLength) {
    SplittableRandom random = new SplittableRandom(commonPrefixLength);
    PageDirectory directory = new PageDirectory();
    NavigableMap<byte[], OrderedRowPage> expected = new TreeMap<>(RowKeys.ORDER);
    for (int step = 0; step < 30_000; step++) {
      byte[] key = new byte[commonPrefixLength + random.nextInt(10)];
      for (int index = commonPrefixLength; index < key.length; index++) {
        key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
      }
      assertThat(directory.findFloor(key)).isSameAs(getPage(expected.floorEntry(key)));
      assertThat(directory.findHigher(key)).isSameAs(getPage(expected.higherEntry(key)));

      boolean isGrowing = step % 10_000 < 4000;
      if (random.nextInt(10) < (isGrowing ? 9 : 1)) {
        if (!expected.containsKey(key)) {
          expected.put(key, new OrderedRowPage(key));
          directory.add(expected.get(key));
        }
      } else if (!expected.isEmpty()) {
        byte[] ceiling = expected.ceilingKey(key);
        directory.remove(expected.remove(ceiling != null ? ceiling : expected.firstKey()));
      }
    }
  }

  private static OrderedRowPage getPage(Map.Entry<byte[], OrderedRowPage> entry) {
    return entry == null ? null : entry.getValue();
  }
}
