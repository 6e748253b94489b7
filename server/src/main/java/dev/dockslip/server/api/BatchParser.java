package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Limits;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Parses and validates the lines of an NDJSON batch as its chunks arrive. */
final class BatchParser {
  static final int MAX_EVENT_COUNT = 100_000;

  /** Room for an event of the largest size in Base64, and for the other fields. */
  static final int MAX_LINE_BYTES = 2 * Limits.MAX_PAYLOAD_BYTES;

  /** An event, and the number of its line, from 1. */
  record Line(int number, Submission submission) {}

  private final Set<String> keyTypes;
  private final List<Line> lines = new ArrayList<>();
  private final ByteArrayOutputStream openLine = new ByteArrayOutputStream();
  private int lineNumber = 1;
  private long lastPosition;

  BatchParser(Set<String> keyTypes) {
    this.keyTypes = keyTypes;
  }

  /** Throws a {@link Problem} that names the first invalid line. */
  void addChunk(ByteBuf chunk) {
    byte[] bytes = ByteBufUtil.getBytes(chunk);
    int start = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == '\n') {
        extendLine(bytes, start, index);
        finishLine();
        start = index + 1;
      }
    }
    extendLine(bytes, start, bytes.length);
  }

  /** Parses the last line, which needs no line break, and returns all events in position order. */
  List<Line> finishBatch() {
    finishLine();
    return lines;
  }

  private void extendLine(byte[] bytes, int start, int end) {
    if (openLine.size() + end - start > MAX_LINE_BYTES) {
      throw createProblem(
          ProblemType.CONTENT_TOO_LARGE, "the line exceeds " + MAX_LINE_BYTES + " bytes");
    }
    openLine.write(bytes, start, end - start);
  }

  private void finishLine() {
    // Files that were concatenated have a byte order mark on later lines too.
    byte[] line = Json.removeByteOrderMark(openLine.toByteArray());
    openLine.reset();
    try (JsonParser parser = Json.createParser(line)) {
      if (parser.nextToken() != null) {
        addSubmission(parseSubmission(parser, line));
      }
    } catch (JacksonException exception) {
      throw createProblem(ProblemType.INVALID_REQUEST, exception.getOriginalMessage());
    } catch (IllegalArgumentException exception) {
      throw createProblem(ProblemType.INVALID_REQUEST, requireNonNull(exception.getMessage()));
    }
    lineNumber++;
  }

  private void addSubmission(Submission submission) {
    if (!keyTypes.contains(submission.keyType())) {
      throw new IllegalArgumentException(
          "unknown key type '" + submission.keyType() + "'; the application has " + keyTypes);
    }
    Limits.checkKey("key", submission.key());
    if (submission.position() <= lastPosition) {
      throw new IllegalArgumentException(
          "position " + submission.position() + " must exceed the previous one, " + lastPosition);
    }
    if (lines.size() == MAX_EVENT_COUNT) {
      throw createProblem(
          ProblemType.CONTENT_TOO_LARGE, "the batch exceeds " + MAX_EVENT_COUNT + " events");
    }
    lastPosition = submission.position();
    lines.add(new Line(lineNumber, submission));
  }

  private static Submission parseSubmission(JsonParser parser, byte[] line) {
    if (!parser.isExpectedStartObjectToken()) {
      throw new IllegalArgumentException("expected one JSON object on each line");
    }
    Long position = null;
    String keyType = null;
    String key = null;

    byte[] event = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "position" -> position = setOnce(name, position, readInteger(parser));
        case "key_type" -> keyType = setOnce(name, keyType, readString(parser));
        case "key" -> key = setOnce(name, key, readString(parser));
        case "event" -> event = setOnce("event", event, copyValue(parser, line));
        case "event_base64" ->
            event = setOnce("event", event, Base64.getDecoder().decode(readString(parser)));
        default ->
            throw new IllegalArgumentException(
                "unknown field '" + name + "'; expected position, key_type, key and event");
      }
    }
    if (parser.nextToken() != null) {
      throw new IllegalArgumentException("the line has more than one JSON value");
    }
    return Submission.ofBytes(
            requireField("key_type", keyType),
            requireField("key", key),
            requireField("event", event))
        .withPosition(requireField("position", position));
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

  private Problem createProblem(ProblemType type, String cause) {
    return new Problem(type, "line " + lineNumber + ": " + cause).addMember("line", lineNumber);
  }
}
