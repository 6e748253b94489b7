package dev.dockslip.protocol;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The W3C Trace Context of an input. It is stored with the input, and passed to the calls, messages
 * and emits that result from it.
 *
 * @param tracestate empty if there is none
 */
public record TraceContext(String traceparent, String tracestate) {
  public static final String TRACEPARENT_HEADER = "traceparent";
  public static final String TRACESTATE_HEADER = "tracestate";

  /** The size that the specification asks every vendor to propagate. */
  private static final int MAX_LENGTH = 512;

  private static final String IDS_AND_FLAGS =
      "-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}";

  /** A later version may append fields. */
  private static final Pattern TRACEPARENT =
      Pattern.compile(
          "00" + IDS_AND_FLAGS + "|(?!00|ff)[0-9a-f]{2}" + IDS_AND_FLAGS + "(-[!-~]{0,200})?");

  /** Keeps the value safe to send as a header. Its members are for the vendors to interpret. */
  private static final Pattern TRACESTATE =
      Pattern.compile("([!-~][\\t -~]{0," + (MAX_LENGTH - 1) + "})?");

  public TraceContext {
    if (!TRACEPARENT.matcher(traceparent).matches()) {
      throw new IllegalArgumentException(
          "traceparent must have the form 00-<32 hex digits>-<16 hex digits>-<2 hex digits>, in lower case and with nonzero ids");
    }
    if (!TRACESTATE.matcher(tracestate).matches()) {
      throw new IllegalArgumentException(
          "tracestate must be at most " + MAX_LENGTH + " printable ASCII characters");
    }
  }

  public static TraceContext createSampled(String traceId, String spanId, String tracestate) {
    return new TraceContext("00-" + traceId + "-" + spanId + "-01", tracestate);
  }

  /** Parses received headers. As the specification requires, invalid ones are ignored. */
  public static @Nullable TraceContext parseHeaders(String traceparent, String tracestate) {
    return !TRACEPARENT.matcher(traceparent).matches()
        ? null
        : new TraceContext(traceparent, TRACESTATE.matcher(tracestate).matches() ? tracestate : "");
  }

  public static ByteWriter writeNullable(@Nullable TraceContext context, ByteWriter writer) {
    writer.writeBoolean(context != null);
    return context == null ? writer : context.writeTo(writer);
  }

  /** Reads what {@link #writeNullable} has written. */
  public static @Nullable TraceContext readNullable(ByteReader reader) {
    return reader.readBoolean() ? readFrom(reader) : null;
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeString(traceparent).writeString(tracestate);
  }

  public static TraceContext readFrom(ByteReader reader) {
    try {
      return new TraceContext(reader.readString(), reader.readString());
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException(String.valueOf(exception.getMessage()));
    }
  }

  /** Returns the bytes that {@code context} adds to whatever carries it. */
  public static int getSize(@Nullable TraceContext context) {
    return context == null ? 0 : context.traceparent.length() + context.tracestate.length();
  }

  /** Returns the 32 hexadecimal digits that identify the trace. */
  public String extractTraceId() {
    return traceparent.substring(3, 35);
  }

  /** Returns the 16 hexadecimal digits that identify the parent span. */
  public String extractSpanId() {
    return traceparent.substring(36, 52);
  }

  public boolean isSampled() {
    return (Character.digit(traceparent.charAt(54), 16) & 1) != 0;
  }
}
