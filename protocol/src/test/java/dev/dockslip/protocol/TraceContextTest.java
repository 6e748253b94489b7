package dev.dockslip.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceContextTest {
  private static final String TRACE_ID = "1234567890abcdef1234567890abcdef";
  private static final String TRACEPARENT = "00-" + TRACE_ID + "-00000000000000a1-01";

  @Test
  void absentContextTakesOneByte() {
    assertThat(TraceContext.writeNullable(null, new ByteWriter()).toByteArray()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        TRACEPARENT + "-extra",
        TRACEPARENT + "\n",
        "ff-" + TRACE_ID + "-00000000000000a1-01",
        "00-" + TRACE_ID + "-00000000000000A1-01",
        "00-" + TRACE_ID + "-0000000000000000-01",
        "00-00000000000000000000000000000000-00000000000000a1-01"
      })
  void invalidTraceparentIsIgnoredInHeadersAndRefusedElsewhere(String traceparent) {
    assertThat(TraceContext.parseHeaders(traceparent, "a=b")).isNull();
    byte[] encoded =
        new ByteWriter().writeBoolean(true).writeString(traceparent).writeString("").toByteArray();
    assertThatThrownBy(() -> TraceContext.readNullable(new ByteReader(encoded)))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void invalidTracestateIsDroppedAlone() {
    assertThat(TraceContext.parseHeaders(TRACEPARENT, "a=b\r\nx: y"))
        .isEqualTo(new TraceContext(TRACEPARENT, ""));
    assertThat(TraceContext.parseHeaders(TRACEPARENT, "a".repeat(513)))
        .isEqualTo(new TraceContext(TRACEPARENT, ""));
  }

  @Test
  void laterVersionMayHaveMoreFields() {
    assertThat(
            new TraceContext("01-" + TRACE_ID + "-00000000000000a1-01-extra", "").extractTraceId())
        .isEqualTo(TRACE_ID);
  }
}
