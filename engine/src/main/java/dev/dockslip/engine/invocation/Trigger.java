package dev.dockslip.engine.invocation;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/** The input of an invocation. */
public sealed interface Trigger {
  /** Returns the encoded event, timer payload or call response. */
  byte[] payload();

  /** Returns the trace that this input continues. A timer continues none. */
  default @Nullable TraceContext traceContext() {
    return null;
  }

  /** Returns a short description for operators. */
  String describe();

  void writeTo(ByteWriter writer);

  static Trigger readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Event.TAG ->
          new Event(
              reader.readString(),
              reader.readVarint(),
              reader.readBytes(),
              TraceContext.readNullable(reader));
      case Timer.FORMAT_3_TAG -> Timer.readFields(reader);
      case Timer.TAG -> {
        Timer timer = Timer.readFields(reader);
        yield timer.withInputWatermark(timer.dueTime() - reader.readVarint());
      }
      case AsyncResult.TAG ->
          new AsyncResult(
              reader.readString(),
              reader.readString(),
              reader.readVarintAsSignedInt(),
              reader.readBytes(),
              TraceContext.readNullable(reader));
      default -> throw new MalformedDataException("unknown trigger tag " + tag);
    };
  }

  /** An event at {@code position} of a client's producer, or of another partition's outbox. */
  record Event(
      String producerId, long position, byte[] payload, @Nullable TraceContext traceContext)
      implements Trigger {
    private static final int TAG = 0;

    @Override
    public String describe() {
      return "event";
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(producerId).writeVarint(position).writeBytes(payload);
      TraceContext.writeNullable(traceContext, writer);
    }
  }

  /**
   * A named timer, ordered by due time and then by name.
   *
   * @param inputWatermark that of its firing, and otherwise the due time
   */
  record Timer(String name, long dueTime, byte[] payload, long inputWatermark) implements Trigger {
    /** A firing without a watermark. Its handler has acted as if its inputs were complete. */
    private static final int FORMAT_3_TAG = 1;

    private static final int TAG = 3;

    public Timer(String name, long dueTime, byte[] payload) {
      this(name, dueTime, payload, dueTime);
    }

    Timer withInputWatermark(long watermark) {
      return new Timer(name, dueTime, payload, Math.min(watermark, dueTime));
    }

    static Timer readFields(ByteReader reader) {
      return new Timer(reader.readString(), reader.readVarint(), reader.readBytes());
    }

    void writeFields(ByteWriter writer) {
      writer.writeString(name).writeVarint(dueTime).writeBytes(payload);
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

  /** The result of an asynchronous call. */
  record AsyncResult(
      String name,
      String callId,
      int refusalStatus,
      byte[] payload,
      @Nullable TraceContext traceContext)
      implements Trigger {
    private static final int TAG = 2;

    @Override
    public String describe() {
      return "result of call " + name;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeByte(TAG)
          .writeString(name)
          .writeString(callId)
          .writeVarint(refusalStatus)
          .writeBytes(payload);
      TraceContext.writeNullable(traceContext, writer);
    }
  }
}
