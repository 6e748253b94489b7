package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Outcome;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.MemoryReservation;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.journal.PayloadJson;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/**
 * Turns the outcomes of a batch into its response. Each reply and error is charged as it arrives,
 * and omitted if it does not fit. Used on the HTTP loop only.
 */
final class BatchResults {
  /** The most by which a result without its detail is longer than its line in the request. */
  private static final int EXCESS_BYTES_PER_LINE = 32;

  private static final int MAX_LISTED_CONFLICT_COUNT = 1000;

  /** {@code results} omits events that reached the requested outcome silently. */
  private record BatchResult(
      Outcome.Status outcome,
      int eventCount,
      int duplicateCount,
      int unverifiedCount,
      int failedCount,
      long resumePosition,
      List<RawValue> results) {}

  private record IdempotentBatchResult(
      Outcome.Status outcome, int eventCount, int failedCount, List<RawValue> results) {}

  private record LineResult(
      int line,
      @Nullable Long position,
      Outcome.Status outcome,
      @Nullable Object reply,
      @Nullable String error,
      @Nullable Boolean detailOmitted) {}

  private final List<Line> lines;
  private final boolean awaitsProcessing;
  private final MemoryReservation memory;
  private final SortedMap<Integer, RawValue> resultsByLine = new TreeMap<>();

  /** A recent dead letter is reported twice, because its outcome is retained too. */
  private final BitSet failedLineNumbers = new BitSet();

  private final BitSet conflictingLineNumbers = new BitSet();
  private long resumePosition;
  private int unverifiedCount;
  private boolean hasReservedBytes;
  private int maxReplyBytes = Integer.MAX_VALUE;
  private int duplicateCount;
  private boolean isProcessed = true;

  BatchResults(List<Line> lines, boolean awaitsProcessing, MemoryReservation memory) {
    this.lines = lines;
    this.awaitsProcessing = awaitsProcessing;
    this.memory = memory;
  }

  long getResumePosition() {
    return resumePosition;
  }

  /** Must precede the first outcome. */
  void setResumePosition(long position) {
    resumePosition = position;
  }

  boolean isDuplicate(Line line) {
    return line.submission().position() <= resumePosition;
  }

  /** Throws if the position of a line was used for another event. */
  void checkNoConflict() {
    if (!conflictingLineNumbers.isEmpty()) {
      int firstLine = conflictingLineNumbers.nextSetBit(0);
      throw new Problem(
              ProblemType.POSITION_CONFLICT,
              "the producer has used the positions of %d lines for other events, first that of line %d; those lines are not applied, and a new source needs a new producer name"
                  .formatted(conflictingLineNumbers.cardinality(), firstLine))
          .addMember("line", firstLine)
          .addMember(
              "conflicting_lines",
              conflictingLineNumbers.stream().limit(MAX_LISTED_CONFLICT_COUNT).toArray());
    }
  }

  /** Takes in what the producer reports for {@code line}. */
  void addOutcome(Line line, Outcome outcome) {
    isProcessed &= outcome.status() != Outcome.Status.ACCEPTED && outcome.isDurable();
    if (isDuplicate(line)) {
      duplicateCount++;
    }
    if (outcome.status() == Outcome.Status.CONFLICT) {
      conflictingLineNumbers.set(line.number());
    } else if (outcome.status() == Outcome.Status.POSITION_USED) {
      unverifiedCount++;
    } else if (!isDuplicate(line)) {
      addResult(line, outcome);
    }
  }

  /** Takes in the durable outcome of a line that has no position. */
  void addNewOutcome(Line line, Outcome outcome) {
    isProcessed &= outcome.status() != Outcome.Status.ACCEPTED;
    addResult(line, outcome);
  }

  /** Takes in the current outcome of a duplicate, unless no line has {@code position}. */
  void addEarlierOutcome(Outcome outcome, long position) {
    int index =
        Collections.binarySearch(
            lines,
            new Line(0, lines.getFirst().submission().withPosition(position)),
            Comparator.comparingLong(line -> line.submission().position()));
    if (index < 0) {
      return;
    }
    if (outcome.status() == Outcome.Status.PROCESSED && outcome.reply() == null) {
      // The partition has omitted a reply above maxReplyBytes.
      putResultWithoutDetail(lines.get(index), outcome);
    } else {
      addResult(lines.get(index), outcome);
    }
  }

  /** Returns a length below that of every reply that did not fit. Longer ones need not be read. */
  int getMaxReplyBytes() {
    return maxReplyBytes;
  }

  ApiResponse createResponse() {
    Outcome.Status durableStatus = isProcessed ? Outcome.Status.PROCESSED : Outcome.Status.ACCEPTED;
    return ApiResponse.ofJson(
        new BatchResult(
            unverifiedCount > 0 ? Outcome.Status.POSITION_USED : durableStatus,
            lines.size(),
            duplicateCount,
            unverifiedCount,
            failedLineNumbers.cardinality(),
            Math.max(resumePosition, lines.isEmpty() ? 0 : lines.getLast().submission().position()),
            List.copyOf(resultsByLine.values())));
  }

  ApiResponse createResponseWithoutPositions() {
    return ApiResponse.ofJson(
        new IdempotentBatchResult(
            isProcessed ? Outcome.Status.PROCESSED : Outcome.Status.ACCEPTED,
            lines.size(),
            failedLineNumbers.cardinality(),
            List.copyOf(resultsByLine.values())));
  }

  private void addResult(Line line, Outcome outcome) {
    if (outcome.reply() != null || outcome.error() != null) {
      byte[] result = encodeResult(line, outcome, /* omitsDetail= */ false);
      if (tryReserveBytes(result.length)) {
        putResult(line, outcome, result);
      } else {
        putResultWithoutDetail(line, outcome);
      }
    } else if (outcome.status() == Outcome.Status.ACCEPTED && awaitsProcessing) {
      putResult(line, outcome, encodeResult(line, outcome, /* omitsDetail= */ false));
    }
  }

  private void putResultWithoutDetail(Line line, Outcome outcome) {
    if (outcome.reply() != null) {
      maxReplyBytes = Math.clamp(outcome.reply().length - 1L, 0, maxReplyBytes);
    }
    putResult(line, outcome, encodeResult(line, outcome, /* omitsDetail= */ true));
  }

  private void putResult(Line line, Outcome outcome, byte[] result) {
    failedLineNumbers.set(line.number(), outcome.status() == Outcome.Status.FAILED);
    resultsByLine.put(line.number(), new RawValue(new String(result, UTF_8)));
  }

  /** The first reservation also covers the results without a detail, so the response fits. */
  private boolean tryReserveBytes(int byteCount) {
    boolean fits =
        memory.tryReserveBytes(
            byteCount + (hasReservedBytes ? 0 : (lines.size() + 1) * EXCESS_BYTES_PER_LINE));
    hasReservedBytes |= fits;
    return fits;
  }

  private static byte[] encodeResult(Line line, Outcome outcome, boolean omitsDetail) {
    byte[] reply = omitsDetail ? null : outcome.reply();
    return Json.encode(
        new LineResult(
            line.number(),
            line.idempotencyKey() == null ? Long.valueOf(line.submission().position()) : null,
            outcome.status(),
            reply == null ? null : PayloadJson.convertToJson(reply),
            omitsDetail ? null : outcome.error(),
            omitsDetail ? Boolean.TRUE : null));
  }
}
