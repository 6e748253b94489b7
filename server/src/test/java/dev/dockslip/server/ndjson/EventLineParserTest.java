package dev.dockslip.server.ndjson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.dockslip.server.http.Json;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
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

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100, 100_000})
  void eventsKeepTheirBytesInChunksOfAnySize(int chunkBytes) {
    List<String> events =
        List.of("1.50", "\"a\\\"b\"", "{ \"a\": [1, {}] }", "null", "\"" + "x".repeat(5000) + "\"");
    List<String> expected = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < 200; index++) {
      expected.add(events.get(index % events.size()));
      text.append(
          (index % 2 == 0
                  ? "{\"event\":%s,\"key_type\":\"a\",\"key\":\"b\"}\n"
                  : "\uFEFF {\"key_type\":\"a\",\"key\":\"b\",\"event\": %s}\r\n")
              .formatted(expected.getLast()));
    }
    List<String> actual = new ArrayList<>();
    EventLineParser parser =
        new EventLineParser(
            line -> {
              actual.add(new String(line.submission().payload(), UTF_8));
              // The thread's parser is shared with other documents.
              assertThat(Json.findSyntaxError(line.submission().payload())).isNull();
            });

    byte[] bytes = text.toString().getBytes(UTF_8);
    for (int offset = 0; offset < bytes.length; offset += chunkBytes) {
      parser.addBytes(
          Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + chunkBytes)));
    }

    assertThat(actual).isEqualTo(expected);
  }
}
