package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.server.http.Problem;
import dev.dockslip.server.ndjson.EventLineParser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchParserTest {
  private final BatchParser parser = new BatchParser(Set.of("item"), /* hasProducer= */ true);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1000})
  void savedFileIsReadWhateverItsChunks(int chunkBytes) {
    List<String> events =
        List.of(
            "{\"n\": 0.10000000000000000001, \"s\": \"港\\n\"}", "\"text\"", "12", "null", "[ ]");
    StringBuilder text = new StringBuilder("\uFEFF");
    for (int index = 0; index < events.size(); index++) {
      text.append(
          "\r\n \t\r\n{\"event\": %s , \"position\": %d, \"key_type\": \"item\", \"key\": \"ü\"}"
              .formatted(events.get(index), index + 1));
    }
    ByteBuf body = Unpooled.copiedBuffer(text, UTF_8);
    while (body.isReadable()) {
      parser.addChunk(body.readSlice(Math.min(chunkBytes, body.readableBytes())));
    }

    List<EventLineParser.Line> lines = parser.finishBatch();

    assertThat(lines)
        .extracting(line -> new String(line.submission().payload(), UTF_8))
        .isEqualTo(events);
    assertThat(lines).extracting(EventLineParser.Line::number).containsExactly(3, 5, 7, 9, 11);
    assertThat(lines).allMatch(line -> line.submission().key().equals("ü"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      [1]                                                          | one JSON object
      {"position":2,"key_type":"item","key":"k"}                   | 'event' is missing
      {"key_type":"item","key":"k","event":1}                      | 'position' is missing
      {"position":1,"key_type":"item","key":"k","event":1}         | must exceed the previous one, 1
      {"position":0,"key_type":"item","key":"k","event":1}         | positions start at 1
      {"position":2.5,"key_type":"item","key":"k","event":1}       | must be an integer
      {"position":2,"key_type":"truck","key":"k","event":1}        | unknown key type 'truck'
      {"position":2,"key_type":"item","key":7,"event":1}           | must be a string
      {"position":2,"key_type":"item","key":"","event":1}          | key is empty
      {"position":2,"position":3}                                  | is repeated
      {"position":2,"type":"item"}                                 | unknown field 'type'
      {"position":2,"key_type":"item","key":"k","event":1} {}      | more than one
      {"position":2,"key_type":"item","key":"k","event":{"a":      | end-of-input
      """)
  void invalidLineIsNamedWithItsCause(String line, String cause) {
    addText(createLine(1, "1"));
    assertThatThrownBy(() -> addText(line + "\n"))
        .isInstanceOf(Problem.class)
        .hasMessageStartingWith("line 2: ")
        .hasMessageContaining(cause);
  }

  @Test
  void otherEncodingIsRefused() {
    assertThatThrownBy(() -> parser.addChunk(Unpooled.copiedBuffer(createLine(1, "1"), UTF_16)))
        .hasMessageStartingWith("line 1: ");
  }

  @Test
  void base64EventIsDecoded() {
    addText("{\"position\":1,\"key_type\":\"item\",\"key\":\"k\",\"event_base64\":\"AP8=\"}");
    assertThat(parser.finishBatch().getFirst().submission().payload()).containsExactly(0, -1);
  }

  @Test
  void lineIsRefusedAtItsLimitBeforeItEnds() {
    addText(" ".repeat(EventLineParser.MAX_LINE_BYTES));
    assertThatThrownBy(() -> addText(" ")).hasMessageContaining("line 1: the line exceeds");
  }

  @Test
  void eventCountIsBounded() {
    for (int position = 1; position <= BatchParser.MAX_EVENT_COUNT; position++) {
      addText(createLine(position, "1"));
    }
    assertThatThrownBy(() -> addText(createLine(BatchParser.MAX_EVENT_COUNT + 1, "1")))
        .hasMessageContaining("the batch exceeds");
  }

  private void addText(String text) {
    parser.addChunk(Unpooled.copiedBuffer(text, UTF_8));
  }

  private static String createLine(int position, String event) {
    return "{\"position\":"
        + position
        + ",\"key_type\":\"item\",\"key\":\"k\",\"event\":"
        + event
        + "}\n";
  }
}
