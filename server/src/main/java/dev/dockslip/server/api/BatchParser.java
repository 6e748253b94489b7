package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Submission;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.server.http.BodyHandler;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.ndjson.EventLineParser;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import dev.dockslip.server.ndjson.InvalidLineException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects and validates the lines of an NDJSON batch as its chunks arrive. */
final class BatchParser {
  static final int MAX_EVENT_COUNT = 100_000;

  /** The approximate heap size of a line's submission, pending input and futures. */
  private static final int OBJECT_BYTES_PER_LINE = BodyHandler.MAX_OBJECT_BYTES / MAX_EVENT_COUNT;

  private final Set<String> keyTypes;
  private final boolean hasProducer;
  private final List<Line> lines = new ArrayList<>();
  private final EventLineParser parser = new EventLineParser(this::addLine);

  /** With {@code hasProducer}, each line needs a position, and otherwise an idempotency key. */
  BatchParser(Set<String> keyTypes, boolean hasProducer) {
    this.hasProducer = hasProducer;
    this.keyTypes = keyTypes;
  }

  /** Throws a {@link Problem} that names the first invalid line. */
  void addChunk(ByteBuf chunk) {
    runParser(() -> parser.addBytes(ByteBufUtil.getBytes(chunk)));
  }

  int estimateObjectBytes() {
    return lines.size() * OBJECT_BYTES_PER_LINE;
  }

  /** Parses the last line, which needs no line break, and returns all events in position order. */
  List<Line> finishBatch() {
    runParser(parser::finishInput);
    return lines;
  }

  /** Returns the events of {@code batchLines}, each with {@code traceContext}. */
  static List<Submission> listSubmissions(
      List<Line> batchLines, @Nullable TraceContext traceContext) {
    return batchLines.stream()
        .map(Line::submission)
        .map(event -> traceContext == null ? event : event.withTraceContext(traceContext))
        .toList();
  }

  private void addLine(Line line) {
    Submission submission = line.submission();
    boolean hasPosition = submission.position() != Submission.NEXT_POSITION;
    if (hasProducer ? line.idempotencyKey() != null : hasPosition) {
      throw new IllegalArgumentException(
          hasProducer
              ? "field 'idempotency_key' excludes parameter 'producer'"
              : "parameter 'producer' is missing, and field 'position' needs it");
    }
    if (!hasPosition && line.idempotencyKey() == null) {
      throw new IllegalArgumentException(
          "field '%s' is missing".formatted(hasProducer ? "position" : "idempotency_key"));
    }
    if (!keyTypes.contains(submission.keyType())) {
      throw new IllegalArgumentException(
          "unknown key type '" + submission.keyType() + "'; the application has " + keyTypes);
    }
    if (lines.size() == MAX_EVENT_COUNT) {
      throw new Problem(
              ProblemType.CONTENT_TOO_LARGE,
              "line " + line.number() + ": the batch exceeds " + MAX_EVENT_COUNT + " events")
          .addMember("line", line.number());
    }
    lines.add(line);
  }

  private static void runParser(Runnable step) {
    try {
      step.run();
    } catch (InvalidLineException exception) {
      throw new Problem(
              exception.isTooLong() ? ProblemType.CONTENT_TOO_LARGE : ProblemType.INVALID_REQUEST,
              requireNonNull(exception.getMessage()))
          .addMember("line", exception.getLineNumber());
    }
  }
}
