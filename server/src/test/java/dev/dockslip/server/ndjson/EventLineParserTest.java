package dev.dockslip.server.ndjson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventLineParserTest {
  private static final int LINE_COUNT = 1 << 20;

  /** A gzip body of 32 KiB holds 32 million of them, which the HTTP loop parses in one task. */
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", " \t\n", "\uFEFF\n"})
  void blankLinesAreCountedWithoutAllocation(String blankLine) {
    List<Integer> lineNumbers = new ArrayList<>();
    EventLineParser parser = new EventLineParser(line -> lineNumbers.add(line.number()));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    byte[] event = "{\"key_type\":\"a\",\"key\":\"b\",\"event\":1}\n".getBytes(UTF_8);
    byte[] blankLines = blankLine.repeat(LINE_COUNT).getBytes(UTF_8);
    parser.addBytes(event);

    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    parser.addBytes(blankLines);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
    parser.addBytes(event);

    assertThat(allocatedBytes).isLessThan(LINE_COUNT);
    assertThat(lineNumbers).containsExactly(1, LINE_COUNT + 2);
  }
}
