package dev.dockslip.protocol.message;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes frames.
 *
 * <pre>
 * +-------------+---------+--------------------+------------------+
 * | version (1) | tag (1) | requestId (varint) | message's fields |
 * +-------------+---------+--------------------+------------------+
 * </pre>
 *
 * <p>To add a message, give it an unused tag in {@link RequestFormats} or {@link ResponseFormats}.
 * Changing the fields of a released message requires a new tag or version.
 */
public final class FrameCodec {
  private static final int VERSION = 3;
  private static final int TAG_COUNT = 256;
  private static final int DEFAULT_CAPACITY = 64;

  private static final Map<Class<?>, MessageFormat<?>> FORMATS_BY_TYPE = new HashMap<>();
  private static final @Nullable MessageFormat<?>[] FORMATS_BY_TAG =
      new MessageFormat<?>[TAG_COUNT];

  static {
    Stream.of(
            RequestFormats.ALL,
            ResponseFormats.ALL,
            JournalFormats.ALL,
            ControlFormats.ALL,
            DeploymentFormats.ALL,
            OperatorFormats.ALL,
            KeySetFormats.ALL,
            PositionFormats.ALL,
            WatermarkFormats.ALL,
            RecoveryFormats.ALL,
            SplitFormats.ALL,
            ArchiveFormats.ALL,
            PermitFormats.ALL)
        .flatMap(List::stream)
        .forEach(FrameCodec::registerFormat);
  }

  /** The type of a frame's message, and its request id. */
  public record Header(Class<?> type, long requestId) {}

  private FrameCodec() {}

  public static byte[] encode(Frame frame) {
    Message message = frame.message();
    MessageFormat<?> format =
        requireNonNull(FORMATS_BY_TYPE.get(message.getClass()), "message has no format");
    ByteWriter writer = new ByteWriter(estimateSize(message));
    writer.writeByte(VERSION).writeByte(format.tag()).writeVarint(frame.requestId());
    format.writeFields(message, writer);
    return writer.toByteArray();
  }

  /**
   * Returns the notification that {@code refusedFrame} is malformed. {@link Response.Failure} has
   * the same encoding in all versions, so a client of an older one gets it in its own.
   */
  public static byte[] encodeRefusal(byte[] refusedFrame, MalformedDataException cause) {
    boolean isOlder = refusedFrame.length > 0 && refusedFrame[0] > 0 && refusedFrame[0] < VERSION;
    String message =
        isOlder
            ? "the client has protocol version %d, but the node requires %d; upgrade the client"
                .formatted(refusedFrame[0], VERSION)
            : "malformed frame: " + cause.getMessage();
    byte[] refusal =
        encode(
            new Frame(
                Frame.NOTIFICATION_ID, new Response.Failure(ErrorCode.INVALID_REQUEST, message)));
    if (isOlder) {
      refusal[0] = refusedFrame[0];
    }
    return refusal;
  }

  /**
   * Decodes one frame.
   *
   * @throws MalformedDataException if {@code bytes} are not a frame of this version
   */
  public static Frame decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    MessageFormat<?> format = readFormat(reader);
    Frame frame = new Frame(reader.readVarint(), format.fieldReader().apply(reader));
    if (reader.hasRemaining()) {
      throw new MalformedDataException(
          "%s frame has %d trailing bytes"
              .formatted(format.type().getSimpleName(), bytes.length - reader.getOffset()));
    }
    return frame;
  }

  /** Like {@link #decode}, without reading the message's fields. */
  public static Header decodeHeader(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new Header(readFormat(reader).type(), reader.readVarint());
  }

  private static MessageFormat<?> readFormat(ByteReader reader) {
    int version = reader.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "frame has protocol version " + version + "; expected " + VERSION);
    }
    int tag = reader.readByte();
    MessageFormat<?> format = FORMATS_BY_TAG[tag];
    if (format == null) {
      throw new MalformedDataException("unknown message tag " + tag);
    }
    return format;
  }

  /** Returns a buffer capacity that saves the large, frequent messages from repeated growth. */
  private static int estimateSize(Message message) {
    if (message instanceof Request.Produce produce) {
      return DEFAULT_CAPACITY + ProduceFormat.estimateSize(produce);
    }
    if (message instanceof Response.Emits emits) {
      return DEFAULT_CAPACITY + emits.block().length;
    }
    return DEFAULT_CAPACITY;
  }

  private static void registerFormat(MessageFormat<?> format) {
    if (FORMATS_BY_TAG[format.tag()] != null) {
      throw new IllegalStateException("two messages have tag " + format.tag());
    }
    FORMATS_BY_TAG[format.tag()] = format;
    FORMATS_BY_TYPE.put(format.type(), format);
  }
}
