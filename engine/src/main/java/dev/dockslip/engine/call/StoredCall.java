package dev.dockslip.engine.call;

import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/**
 * A committed request without a result.
 *
 * @param deadline epoch milliseconds after which no node sends it
 * @param startTime when its intent was recorded
 * @param waitEndTime when the handler's bounded wait for it ends, or {@link TimeIndex#NO_TIME}
 * @param stopTime if an operator has stopped it, when to check that its attempts have ended, and
 *     otherwise {@link TimeIndex#NO_TIME}
 * @param mayHaveLostAttempt whether its invocation precedes a recovery, whose lost history may have
 *     sent the same call
 */
public record StoredCall(
    KeyId keyId,
    CallRequest request,
    Mode mode,
    long deadline,
    @Nullable TraceContext traceContext,
    long startTime,
    long waitEndTime,
    long stopTime,
    Attempts attempts,
    CallOrigin origin,
    boolean mayHaveLostAttempt) {

  /** Where the result goes. The ordinal is stored. */
  public enum Mode {
    /** To the key's open invocation. */
    AWAITED,
    /** To the key's inbox. */
    ASYNC,
    /** To the key's inbox, because the handler's wait has timed out. */
    LATE,
    /** Like {@link #ASYNC}, from a version that overrides {@code onCallResult}. Since format 5. */
    ASYNC_WITH_HANDLER
  }

  /** The {@code startTime} of a row of format 1, which ends after its trace context. */
  public static final long UNKNOWN_START_TIME = 0;

  private static final int LOST_ATTEMPT_FLAG = 1;

  /** Since format 5. */
  private static final int RELEASED_ORIGIN_FLAG = 2;

  /**
   * The attempts that have started, and why the last finished one had no definite result.
   *
   * @param retryTime the epoch milliseconds until which the service has asked to wait, or 0
   * @param refusalWait set if the call was evicted after these attempts
   */
  record Attempts(long count, String lastError, long retryTime, @Nullable RefusalWait refusalWait) {
    static final Attempts NONE = new Attempts(0, "");

    private static final int MAX_ERROR_LENGTH = 500;

    Attempts(long count, String lastError) {
      this(count, lastError, 0, null);
    }

    Attempts {
      lastError =
          lastError.length() > MAX_ERROR_LENGTH
              ? lastError.substring(0, MAX_ERROR_LENGTH)
              : lastError;
    }

    /** Returns whether one of these attempts may have had an unknown outcome. */
    boolean mayBeAmbiguous() {
      return count > 0 && (refusalWait == null || refusalWait.ambiguityNanos() != null);
    }

    Attempts withRefusalWait(@Nullable RefusalWait newWait) {
      return new Attempts(count, lastError, retryTime, newWait);
    }
  }

  public static StoredCall readFrom(ByteReader reader) {
    KeyId keyId = KeyId.readFrom(reader);
    CallRequest request = CallRequest.readFrom(reader);
    Mode mode = reader.readEnum(Mode.values());
    long deadline = reader.readVarint();
    TraceContext traceContext = TraceContext.readNullable(reader);
    long startTime = reader.hasRemaining() ? reader.readVarint() : UNKNOWN_START_TIME;
    long waitEndTime = readOptionalTime(reader);
    long stopTime = readOptionalTime(reader);
    Attempts attempts =
        reader.hasRemaining()
            ? new Attempts(reader.readVarint(), reader.readString())
            : Attempts.NONE;
    CallOrigin origin = reader.hasRemaining() ? CallOrigin.readFrom(reader) : CallOrigin.UNKNOWN;
    if (reader.hasRemaining()) {
      attempts = new Attempts(attempts.count(), attempts.lastError(), reader.readVarint(), null);
    }
    int flags = reader.hasRemaining() ? reader.readByte() : 0;
    if (reader.hasRemaining()) {
      attempts = attempts.withRefusalWait(RefusalWait.readFrom(reader));
    }
    return new StoredCall(
        keyId,
        request,
        mode,
        deadline,
        traceContext,
        startTime,
        waitEndTime,
        stopTime,
        attempts,
        origin.withReleased((flags & RELEASED_ORIGIN_FLAG) != 0),
        /* mayHaveLostAttempt= */ (flags & LOST_ATTEMPT_FLAG) != 0);
  }

  ByteWriter writeTo(ByteWriter writer) {
    request.writeTo(keyId.writeTo(writer));
    TraceContext.writeNullable(traceContext, writer.writeEnum(mode).writeVarint(deadline));
    writer.writeVarint(startTime);
    writeOptionalTime(waitEndTime, writer);
    writeOptionalTime(stopTime, writer);
    origin.writeTo(writer.writeVarint(attempts.count()).writeString(attempts.lastError()));
    RefusalWait refusalWait = attempts.refusalWait();
    int flags =
        (mayHaveLostAttempt ? LOST_ATTEMPT_FLAG : 0)
            | (origin.isReleased() ? RELEASED_ORIGIN_FLAG : 0);
    if (attempts.retryTime() != 0 || flags != 0 || refusalWait != null) {
      writer.writeVarint(attempts.retryTime()).writeByte(flags);
    }
    return refusalWait == null ? writer : refusalWait.writeTo(writer);
  }

  public boolean isAsync() {
    return mode != Mode.AWAITED;
  }

  public boolean hasOrigin() {
    return !origin.equals(CallOrigin.UNKNOWN);
  }

  boolean isStopped() {
    return stopTime != TimeIndex.NO_TIME;
  }

  /** Returns the time of its {@link Table#CALL_TIMEOUT} row, or {@link TimeIndex#NO_TIME}. */
  long getTimeoutTime() {
    return Math.min(waitEndTime, stopTime);
  }

  String describe() {
    return "call '%s' to service '%s' with id %s"
        .formatted(request.name(), request.service(), request.callId());
  }

  StoredCall withDeadline(long newDeadline) {
    return new StoredCall(
        keyId,
        request,
        mode,
        newDeadline,
        traceContext,
        startTime,
        waitEndTime,
        stopTime,
        attempts,
        origin,
        mayHaveLostAttempt);
  }

  StoredCall withStartTime(long newStartTime) {
    return new StoredCall(
        keyId,
        request,
        mode,
        deadline,
        traceContext,
        newStartTime,
        waitEndTime,
        stopTime,
        attempts,
        origin,
        mayHaveLostAttempt);
  }

  StoredCall withStopTime(long newStopTime) {
    return new StoredCall(
        keyId,
        request,
        mode,
        deadline,
        traceContext,
        startTime,
        waitEndTime,
        newStopTime,
        attempts,
        origin,
        mayHaveLostAttempt);
  }

  StoredCall withAttempts(Attempts newAttempts) {
    return new StoredCall(
        keyId,
        request,
        mode,
        deadline,
        traceContext,
        startTime,
        waitEndTime,
        stopTime,
        newAttempts,
        origin,
        mayHaveLostAttempt);
  }

  StoredCall withOrigin(CallOrigin newOrigin) {
    return new StoredCall(
        keyId,
        request,
        mode,
        deadline,
        traceContext,
        startTime,
        waitEndTime,
        stopTime,
        attempts,
        newOrigin,
        mayHaveLostAttempt);
  }

  StoredCall toLate() {
    return new StoredCall(
        keyId,
        request,
        Mode.LATE,
        deadline,
        traceContext,
        startTime,
        TimeIndex.NO_TIME,
        stopTime,
        attempts,
        origin,
        mayHaveLostAttempt);
  }

  private static long readOptionalTime(ByteReader reader) {
    long time = reader.hasRemaining() ? reader.readVarint() : 0;
    return time == 0 ? TimeIndex.NO_TIME : time;
  }

  private static void writeOptionalTime(long time, ByteWriter writer) {
    writer.writeVarint(time == TimeIndex.NO_TIME ? 0 : time);
  }
}
