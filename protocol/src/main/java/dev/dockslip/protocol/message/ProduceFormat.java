package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.TraceContext;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of {@link Request.Produce}. Each input is encoded as
 *
 * <pre>
 * +-------------------------+-------------------------+------------+-----+---------+-------+
 * | position delta (varint) | key type index (varint) | [key type] | key | payload | trace |
 * +-------------------------+-------------------------+------------+-----+---------+-------+
 * </pre>
 *
 * <p>The trace is followed by the submit time, as a varint difference from the previous input's.
 *
 * <p>Key types are numbered in order of first use in the batch, and only that use has the name.
 */
final class ProduceFormat {
  /**
   * A typical size of an input's position delta, key type index, length prefixes, trace flag and
   * submit time.
   */
  private static final int INPUT_HEADER_BYTES = 12;

  /** Bounds the objects that one frame decodes into. Clients and outboxes send far fewer. */
  private static final int MAX_INPUT_COUNT = 1 << 17;

  private static final int ALLOWS_REFUSED_INPUTS = 1;

  private static final int HAS_INSTANCE_ID = 2;

  private static final int HAS_LEGACY_INPUTS = 4;
  private static final int HAS_SKIPPED_COUNT = 8;

  private ProduceFormat() {}

  static int estimateSize(Request.Produce produce) {
    int byteCount = produce.producer().length();
    for (Input input : produce.inputs()) {
      byteCount += INPUT_HEADER_BYTES + input.key().length() + input.payload().length;
    }
    return byteCount;
  }

  static void writeFields(Request.Produce produce, ByteWriter writer) {
    writer
        .writeVarint(produce.partition())
        .writeString(produce.producer())
        .writeVarint(produce.epoch())
        .writeVarint(produce.previousPosition())
        .writeVarint(produce.settledPosition())
        .writeVarint(produce.answeredPosition())
        .writeVarint(
            (produce.allowsRefusedInputs() ? ALLOWS_REFUSED_INPUTS : 0)
                | (produce.instanceId() != 0 ? HAS_INSTANCE_ID : 0)
                | (produce.lastLegacyPosition() != 0 ? HAS_LEGACY_INPUTS : 0)
                | (produce.skippedCount() != 0 ? HAS_SKIPPED_COUNT : 0));
    if (produce.skippedCount() != 0) {
      writer.writeVarint(produce.skippedCount());
    }
    if (produce.lastLegacyPosition() != 0) {
      writer.writeVarint(produce.lastLegacyPosition());
    }
    if (produce.instanceId() != 0) {
      writer.writeLong(produce.instanceId());
    }
    produce.token().writeTo(writer).writeVarint(produce.inputs().size());
    List<String> keyTypes = new ArrayList<>();
    long position = produce.previousPosition();
    long submitNanos = 0;
    for (Input input : produce.inputs()) {
      writer.writeVarint(input.position() - position);
      position = input.position();
      int keyTypeIndex = keyTypes.indexOf(input.keyType());
      if (keyTypeIndex >= 0) {
        writer.writeVarint(keyTypeIndex);
      } else {
        writer.writeVarint(keyTypes.size()).writeString(input.keyType());
        keyTypes.add(input.keyType());
      }
      writer.writeString(input.key()).writeBytes(input.payload());
      TraceContext.writeNullable(input.traceContext(), writer);
      writer.writeVarint(input.submitNanos() - submitNanos);
      submitNanos = input.submitNanos();
    }
  }

  static Request.Produce readFields(ByteReader reader) {
    int partition = reader.readVarintAsInt();
    String producer = reader.readString();
    long epoch = reader.readVarint();
    long previousPosition = reader.readVarint();
    long settledPosition = reader.readVarint();
    long answeredPosition = reader.readVarint();
    int flags = reader.readVarintAsInt();
    if (flags > (ALLOWS_REFUSED_INPUTS | HAS_INSTANCE_ID | HAS_LEGACY_INPUTS | HAS_SKIPPED_COUNT)) {
      throw new MalformedDataException("a batch has the unknown flags " + flags);
    }
    long skippedCount = (flags & HAS_SKIPPED_COUNT) != 0 ? reader.readVarint() : 0;
    long lastLegacyPosition = (flags & HAS_LEGACY_INPUTS) != 0 ? reader.readVarint() : 0;
    long instanceId = (flags & HAS_INSTANCE_ID) != 0 ? reader.readLong() : 0;
    PositionToken token = PositionToken.read(reader);
    List<Input> inputs = reader.readList(new InputReader(previousPosition)::readInput);
    return new Request.Produce(
        partition,
        producer,
        epoch,
        previousPosition,
        settledPosition,
        answeredPosition,
        (flags & ALLOWS_REFUSED_INPUTS) != 0,
        inputs,
        instanceId,
        token,
        lastLegacyPosition,
        skippedCount);
  }

  /** The decoding state that the inputs of one batch share. */
  private static final class InputReader {
    private final List<String> keyTypes = new ArrayList<>();
    private long position;
    private long submitNanos;
    private int inputCount;

    InputReader(long previousPosition) {
      position = previousPosition;
    }

    Input readInput(ByteReader reader) {
      if (++inputCount > MAX_INPUT_COUNT) {
        throw new MalformedDataException("batch has more than " + MAX_INPUT_COUNT + " inputs");
      }
      position += reader.readVarint();
      int keyTypeIndex = reader.readVarintAsInt();
      if (keyTypeIndex == keyTypes.size()) {
        keyTypes.add(reader.readString());
      } else if (keyTypeIndex > keyTypes.size()) {
        throw new MalformedDataException(
            "key type index "
                + keyTypeIndex
                + " exceeds the "
                + keyTypes.size()
                + " defined so far");
      }
      String key = reader.readString();
      byte[] payload = reader.readBytes();
      TraceContext traceContext = TraceContext.readNullable(reader);
      submitNanos += reader.readVarint();
      return new Input(
          position, keyTypes.get(keyTypeIndex), key, payload, traceContext, submitNanos);
    }
  }
}
