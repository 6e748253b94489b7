package dev.dockslip.server.ndjson;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.codec.JsonDocuments;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Limits;
import dev.dockslip.server.http.Json;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Parses one event per line, as the bytes arrive. Blank lines are skipped. The first invalid line
 * throws {@link InvalidLineException}.
 */
public final class EventLineParser {
  /** Room for an event of the largest size in Base64, and for the other fields. */
  public static final int MAX_LINE_BYTES = 2 * Limits.MAX_PAYLOAD_BYTES;

  /**
   * An event, and the number of its line, from 1.
   *
   * @param submission has {@link Submission#NEXT_POSITION} if the line names no position
   */
  public record Line(int number, Submission submission, @Nullable String idempotencyKey) {
    public Line(int number, Submission submission) {
      this(number, submission, null);
    }
  }

  private final Consumer<Line> listener;
  private final ByteArrayOutputStream openLine = new ByteArrayOutputStream();
  private int lineNumber = 1;
  private long lastPosition;

  /** {@code listener} refuses a line by throwing {@link IllegalArgumentException}. */
  public EventLineParser(Consumer<Line> listener) {
    this.listener = listener;
  }

  public void addBytes(byte[] bytes) {
    int start = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == '\n') {
        // Only the first line can have begun in an earlier chunk.
        if (start > 0 && isBlank(bytes, start, index)) {
          lineNumber = Math.incrementExact(lineNumber);
        } else if (start > 0 && index - start <= MAX_LINE_BYTES) {
          handleLine(Arrays.copyOfRange(bytes, start, index));
        } else {
          extendLine(bytes, start, index);
          finishLine();
        }
        start = index + 1;
      }
    }
    extendLine(bytes, start, bytes.length);
  }

  /** Parses the last line, which needs no line break. */
  public void finishInput() {
    finishLine();
  }

  /** A compressed batch can hold millions of blank lines, which must not cost a parser each. */
  private static boolean isBlank(byte[] bytes, int start, int end) {
    for (int index = Json.skipByteOrderMark(bytes, start); index < end; index++) {
      if (bytes[index] != ' ' && bytes[index] != '\t' && bytes[index] != '\r') {
        return false;
      }
    }
    return true;
  }

  private void extendLine(byte[] bytes, int start, int end) {
    if (openLine.size() + end - start > MAX_LINE_BYTES) {
      throw new InvalidLineException(
          lineNumber, "the line exceeds " + MAX_LINE_BYTES + " bytes", /* isTooLong= */ true);
    }
    openLine.write(bytes, start, end - start);
  }

  private void finishLine() {
    byte[] line = openLine.toByteArray();
    openLine.reset();
    handleLine(line);
  }

  private void handleLine(byte[] markedLine) {
    // Files that were concatenated have a byte order mark on later lines too.
    byte[] line = Json.removeByteOrderMark(markedLine);
    try {
      Line parsed =
          JsonDocuments.tryRead(line, parser -> parseLine(parser, line, /* checksEnd= */ false));
      if (parsed == null) {
        parsed = parseUnusualLine(line);
      }
      if (parsed != null) {
        acceptLine(parsed);
      }
    } catch (JacksonException exception) {
      throw new InvalidLineException(
          lineNumber,
          "expected one JSON object in UTF-8: " + exception.getOriginalMessage(),
          /* isTooLong= */ false);
    } catch (IllegalArgumentException exception) {
      throw new InvalidLineException(
          lineNumber, requireNonNull(exception.getMessage()), /* isTooLong= */ false);
    }
    lineNumber = Math.incrementExact(lineNumber);
  }

  /** Returns null for a blank line. Unlike the reused parser, this throws a line's error. */
  private @Nullable Line parseUnusualLine(byte[] line) {
    try (JsonParser parser = Json.createParser(line)) {
      return parser.nextToken() == null ? null : parseLine(parser, line, /* checksEnd= */ true);
    }
  }

  private void acceptLine(Line line) {
    Submission submission = line.submission();
    Limits.checkKey("key", submission.key());
    if (submission.position() != Submission.NEXT_POSITION) {
      if (submission.position() <= lastPosition) {
        throw new IllegalArgumentException(
            "position " + submission.position() + " must exceed the previous one, " + lastPosition);
      }
      lastPosition = submission.position();
    }
    listener.accept(line);
  }

  private Line parseLine(JsonParser parser, byte[] line, boolean checksEnd) {
    if (!parser.isExpectedStartObjectToken()) {
      throw new IllegalArgumentException("expected one JSON object on each line");
    }
    Long position = null;
    String keyType = null;
    String key = null;
    String idempotencyKey = null;
    byte[] event = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "position" -> position = setOnce(name, position, readInteger(parser));
        case "idempotency_key" ->
            idempotencyKey = setOnce(name, idempotencyKey, readString(parser));
        case "key_type" -> keyType = setOnce(name, keyType, readString(parser));
        case "key" -> key = setOnce(name, key, readString(parser));
        case "event" -> event = setOnce("event", event, copyValue(parser, line));
        case "event_base64" ->
            event = setOnce("event", event, Base64.getDecoder().decode(readString(parser)));
        default ->
            throw new IllegalArgumentException(
                "unknown field '"
                    + name
                    + "'; expected position or idempotency_key, key_type, key and event");
      }
    }
    if (checksEnd && parser.nextToken() != null) {
      throw new IllegalArgumentException(
          "the line has more than one JSON value; lines must end with LF or CRLF");
    }
    Submission submission =
        Submission.ofBytes(
            requireField("key_type", keyType),
            requireField("key", key),
            requireField("event", event));
    if (idempotencyKey != null) {
      Limits.checkKey("idempotency key", idempotencyKey);
    }
    return new Line(
        lineNumber,
        position == null ? submission : submission.withPosition(position),
        idempotencyKey);
  }

  /** Returns the bytes of the current value as they were sent, so that no number is rounded. */
  private static byte[] copyValue(JsonParser parser, byte[] line) {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    return Arrays.copyOfRange(line, start, (int) parser.currentLocation().getByteOffset());
  }

  private static long readInteger(JsonParser parser) {
    if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      throw new IllegalArgumentException("field '" + parser.currentName() + "' must be an integer");
    }
    return parser.getLongValue();
  }

  private static String readString(JsonParser parser) {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw new IllegalArgumentException("field '" + parser.currentName() + "' must be a string");
    }
    return parser.getString();
  }

  private static <T> T setOnce(String name, @Nullable T previous, T value) {
    if (previous != null) {
      throw new IllegalArgumentException("field '" + name + "' is repeated");
    }
    return value;
  }

  private static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("field '" + name + "' is missing");
    }
    return value;
  }
}
