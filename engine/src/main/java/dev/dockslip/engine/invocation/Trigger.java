package dev.dockslip.engine.invocation;

import dev.dockslip.engine.message.MessageOrigins;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Emit;
import org.jspecify.annotations.Nullable;

/** The input of an invocation. */
public sealed interface Trigger {
  /** Returns the encoded event, timer payload or call response. */
  byte[] payload();

  /** Returns the trace that this input continues. A timer continues none. */
  default @Nullable TraceContext traceContext() {
    return null;
  }

  /** Returns whether a release before data format 4 has stored the payload. */
  boolean isLegacy();

  /** Returns a short description for operators. */
  String describe();

  void writeTo(ByteWriter writer);

  static Trigger readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Event.FORMAT_3_TAG, Event.TAG, Event.ORIGIN_TAG ->
          new Event(
              reader.readString(),
              reader.readVarint(),
              reader.readBytes(),
              TraceContext.readNullable(reader),
              tag == Event.FORMAT_3_TAG,
              tag == Event.ORIGIN_TAG ? reader.readLong() : Emit.NO_ORIGIN);
      case Timer.FORMAT_3_TAG -> Timer.readFields(reader);
      case Timer.TAG -> {
        Timer timer = Timer.readFields(reader);
        yield timer.withInputWatermark(timer.dueTime() - reader.readVarint());
      }
      case AsyncResult.FORMAT_3_TAG ->
          AsyncResult.readFields(reader, "", /* isLate= */ false, /* needsHandler= */ false);
      case AsyncResult.TAG, AsyncResult.NEEDS_HANDLER_TAG ->
          AsyncResult.readFields(
              reader,
              reader.readString(),
              reader.readBoolean(),
              tag == AsyncResult.NEEDS_HANDLER_TAG);
      case AsyncResult.UNROUTED_TAG -> {
        boolean needsHandler = reader.readBoolean();
        yield AsyncResult.readFields(
                reader, reader.readString(), reader.readBoolean(), needsHandler)
            .withLeaderFields(needsHandler, reader.readBytes());
      }
      default -> throw new MalformedDataException("unknown trigger tag " + tag);
    };
  }

  /**
   * An event at {@code position} of a client's producer, or of another partition's outbox.
   *
   * @param origin see {@link Emit#origin}. That of a client's event has only flags
   */
  record Event(
      String producerId,
      long position,
      byte[] payload,
      @Nullable TraceContext traceContext,
      boolean isLegacy,
      long origin)
      implements Trigger {
    private static final int FORMAT_3_TAG = 0;
    private static final int TAG = 4;

    /** Since format 5. */
    private static final int ORIGIN_TAG = 11;

    public Event(
        String producerId, long position, byte[] payload, @Nullable TraceContext traceContext) {
      this(producerId, position, payload, traceContext, /* isLegacy= */ false, Emit.NO_ORIGIN);
    }

    @Override
    public String describe() {
      return "event";
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeByte(origin != Emit.NO_ORIGIN ? ORIGIN_TAG : isLegacy ? FORMAT_3_TAG : TAG)
          .writeString(producerId)
          .writeVarint(position)
          .writeBytes(payload);
      TraceContext.writeNullable(traceContext, writer);
      if (origin != Emit.NO_ORIGIN) {
        writer.writeLong(origin);
      }
    }

    /**
     * Writes what this event shares with its repetition after a recovery or a restore, apart from
     * its key and payload. A repeated message has another position.
     */
    public ByteWriter writeIdentity(ByteWriter writer) {
      long hash = MessageOrigins.getHash(origin);
      return hash == Emit.NO_ORIGIN
          ? writer.writeString(producerId).writeVarint(position)
          : writer.writeString("").writeLong(hash);
    }

    public Event withOrigin(long newOrigin) {
      return new Event(producerId, position, payload, traceContext, isLegacy, newOrigin);
    }
  }

  /**
   * A named timer, ordered by due time and then by name.
   *
   * @param inputWatermark that of its firing, and otherwise the due time
   */
  record Timer(String name, long dueTime, byte[] payload, boolean isLegacy, long inputWatermark)
      implements Trigger {
    /** Set in the stored due time, which is below it, if data format 4 has written a payload. */
    static final long PAYLOAD_MARK = 1L << 48;

    /** A firing without a watermark. Its handler has acted as if its inputs were complete. */
    private static final int FORMAT_3_TAG = 1;

    private static final int TAG = 3;

    public Timer(String name, long dueTime, byte[] payload, boolean isLegacy) {
      this(name, dueTime, payload, isLegacy, dueTime);
    }

    Timer withInputWatermark(long watermark) {
      return new Timer(name, dueTime, payload, isLegacy, Math.min(watermark, dueTime));
    }

    public Timer(String name, long dueTime, byte[] payload) {
      this(name, dueTime, payload, /* isLegacy= */ false);
    }

    static Timer readFields(ByteReader reader) {
      String name = reader.readString();
      long markedTime = reader.readVarint();
      byte[] payload = reader.readBytes();
      return new Timer(
          name,
          markedTime & ~PAYLOAD_MARK,
          payload,
          payload.length > 0 && (markedTime & PAYLOAD_MARK) == 0);
    }

    void writeFields(ByteWriter writer) {
      writer.writeString(name).writeVarint(getMarkedTime()).writeBytes(payload);
    }

    /** Returns the size of {@link #writeFields}. */
    int measureFields() {
      return ByteWriter.measureString(name)
          + ByteWriter.measureVarint(getMarkedTime())
          + ByteWriter.measureVarint(payload.length)
          + payload.length;
    }

    private long getMarkedTime() {
      return payload.length == 0 || isLegacy ? dueTime : dueTime | PAYLOAD_MARK;
    }

    @Override
    public String describe() {
      return "timer " + name;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeFields(writer.writeByte(TAG));
      writer.writeVarint(dueTime - inputWatermark);
    }
  }

  /**
   * The result of an asynchronous call.
   *
   * @param service empty if it was stored before format 4
   * @param isLate whether the call was synchronous until its {@code maxWait} passed
   * @param needsHandler whether the version that made the call is known to override {@code
   *     onCallResult}
   * @param unroutedRequest the call's request if it has found no route, so that a redrive can send
   *     it again
   */
  record AsyncResult(
      String service,
      boolean isLate,
      String name,
      String callId,
      int refusalStatus,
      byte[] payload,
      @Nullable TraceContext traceContext,
      boolean needsHandler,
      byte @Nullable [] unroutedRequest)
      implements Trigger {
    private static final int FORMAT_3_TAG = 2;
    private static final int TAG = 8;

    /** Since format 5. */
    private static final int NEEDS_HANDLER_TAG = 9;

    /** Since format 5. */
    private static final int UNROUTED_TAG = 10;

    static AsyncResult readFields(
        ByteReader reader, String service, boolean isLate, boolean needsHandler) {
      return new AsyncResult(
          service,
          isLate,
          reader.readString(),
          reader.readString(),
          reader.readVarintAsSignedInt(),
          reader.readBytes(),
          TraceContext.readNullable(reader),
          needsHandler,
          /* unroutedRequest= */ null);
    }

    @Override
    public boolean isLegacy() {
      return service.isEmpty();
    }

    AsyncResult withResult(AttemptResult.Definite result) {
      return new AsyncResult(
          service,
          isLate,
          name,
          callId,
          result.refusalStatus(),
          result.body(),
          traceContext,
          needsHandler,
          unroutedRequest);
    }

    /** Replaces the fields that only a partition's leader uses. */
    AsyncResult withLeaderFields(boolean newNeedsHandler, byte @Nullable [] newRequest) {
      return new AsyncResult(
          service,
          isLate,
          name,
          callId,
          refusalStatus,
          payload,
          traceContext,
          newNeedsHandler,
          newRequest);
    }

    @Override
    public String describe() {
      return "result of call " + name;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      if (unroutedRequest == null) {
        writer.writeByte(needsHandler ? NEEDS_HANDLER_TAG : TAG);
      } else {
        writer.writeByte(UNROUTED_TAG).writeBoolean(needsHandler);
      }
      writer
          .writeString(service)
          .writeBoolean(isLate)
          .writeString(name)
          .writeString(callId)
          .writeVarint(refusalStatus)
          .writeBytes(payload);
      TraceContext.writeNullable(traceContext, writer);
      if (unroutedRequest != null) {
        writer.writeBytes(unroutedRequest);
      }
    }
  }
}
